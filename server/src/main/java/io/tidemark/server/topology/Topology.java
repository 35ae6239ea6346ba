package io.tidemark.server.topology;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.ConfigOverride;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.security.ApiKeys;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's shards, nodes and gateways are. It holds no secret, and is only a routing hint.
 * The constructors reject malformed values with {@link IllegalArgumentException}; {@link
 * TopologyRules} checks the rest. See docs/topology.md. Immutable.
 *
 * @param version incremented by each change; 0 for the content of a {@code cluster.yaml}
 * @param shards in the order of their numbers, which are never reused
 * @param spares machines without a shard
 * @param settings the {@code settings} of {@code cluster.yaml}, as nested maps of strings
 * @param overrides the values of {@code config set}
 */
public record Topology(
    String clusterId,
    long version,
    List<Shard> shards,
    List<TopologyNode> spares,
    List<RegisteredGateway> gateways,
    Map<String, Object> settings,
    Map<String, Object> mysqlOptions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConfigOverride> overrides) {
  /** The shard whose log orders the changes. */
  public static final int HOME_SHARD = 0;

  /** Whether consumers subscribe to a shard. */
  public enum ShardState {
    /** The shard has its number and machines, but has not had a leader. */
    @JsonProperty("pending")
    PENDING,
    @JsonProperty("active")
    ACTIVE
  }

  /**
   * One shard. Immutable.
   *
   * @param keyRange reserved for splitting shards; null while the application assigns the keys
   * @param genesisId identifies the log that these voters hold; a restore begins another. Null
   *     until the shard has reported it
   * @param nodes the voters, copied from the shard
   * @param observers the copies that do not vote
   */
  public record Shard(
      int shard,
      ShardState state,
      @Nullable String keyRange,
      String seed,
      @Nullable String genesisId,
      List<TopologyNode> nodes,
      List<TopologyNode> observers) {
    public Shard {
      checkPresent(state, "state");
      nodes = copyElements(nodes, "nodes");
      observers = copyElements(observers, "observers");
      ShardSpec.checkNodeIds(shard, seed, nodes.stream().map(TopologyNode::id).toList());
    }

    public static Shard of(ShardSpec spec, ShardState state) {
      List<TopologyNode> nodes = spec.nodes().stream().map(TopologyNode::of).toList();
      return new Shard(
          spec.shard(),
          state,
          null,
          spec.seedNodeId(),
          null,
          nodes,
          spec.observers().stream().map(TopologyNode::of).toList());
    }

    /** Returns the voter {@code nodeId}, or null. */
    public @Nullable TopologyNode findVoter(String nodeId) {
      return nodes.stream().filter(node -> node.id().equals(nodeId)).findFirst().orElse(null);
    }

    /** See {@link ShardSpec#withVoters}. */
    public Shard withNodes(List<TopologyNode> newNodes) {
      ShardSpec spec = toShardSpec().withVoters(toNodeSpecs(newNodes));
      return new Shard(
          shard,
          state,
          keyRange,
          seed,
          genesisId,
          newNodes,
          spec.observers().stream().map(TopologyNode::of).toList());
    }

    public Shard withObservers(List<TopologyNode> newObservers) {
      return new Shard(shard, state, keyRange, seed, genesisId, nodes, newObservers);
    }

    Shard withGenesisId(@Nullable String newGenesisId) {
      return new Shard(shard, state, keyRange, seed, newGenesisId, nodes, observers);
    }

    public ShardSpec toShardSpec() {
      return new ShardSpec(shard, seed, toNodeSpecs(nodes), toNodeSpecs(observers));
    }

    private List<NodeSpec> toNodeSpecs(List<TopologyNode> topologyNodes) {
      return topologyNodes.stream().map(node -> node.toNodeSpec(shard)).toList();
    }
  }

  public Topology {
    overrides = copyElements(overrides, "overrides");
    checkPresent(clusterId, "cluster_id");
    shards = copyElements(shards, "shards");
    spares = copyElements(spares, "spares");
    gateways = copyElements(gateways, "gateways");
    settings = Objects.requireNonNullElse(settings, Map.of());
    mysqlOptions = Objects.requireNonNullElse(mysqlOptions, Map.of());
    if (shards.isEmpty()) {
      throw new IllegalArgumentException("field 'shards' is missing or empty");
    }
    for (int index = 0; index < shards.size(); index++) {
      if (shards.get(index).shard() != index) {
        throw new IllegalArgumentException(
            "shards[%d] has shard=%d; expected %d"
                .formatted(index, shards.get(index).shard(), index));
      }
    }
  }

  /** Returns the content of {@code config} as version 0. */
  public static Topology of(String clusterId, ClusterConfig config) {
    return new Topology(
        clusterId,
        0,
        config.shards().stream().map(shard -> Shard.of(shard, ShardState.ACTIVE)).toList(),
        config.spares().stream().map(TopologyNode::of).toList(),
        List.of(),
        config.settings().toPlainMap(),
        config.mysqlOptions().toPlainMap(),
        List.of());
  }

  /**
   * Returns the id that a cluster with {@code credentials} gets at its import. It is not random, so
   * that a restore keeps it, and a node recognizes the data directory of another cluster.
   */
  public static String deriveClusterId(Credentials credentials) {
    String hash = ApiKeys.hashKey("cluster id " + credentials.adminKey());
    return UUID.nameUUIDFromBytes(hash.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Returns the shards that consumers subscribe to: those up to the last active one. */
  public List<Shard> listRoutedShards() {
    int count = shards.size();
    while (count > 1 && shards.get(count - 1).state() == ShardState.PENDING) {
      count--;
    }
    return shards.subList(0, count);
  }

  /** Returns {@link #listRoutedShards} as in {@code client.json}. */
  public List<ClientConfig.Shard> listClientShards() {
    return listRoutedShards().stream().map(shard -> shard.toShardSpec().toClientShard()).toList();
  }

  /** Returns all voters, observers and spares. */
  public List<TopologyNode> listNodes() {
    return Stream.concat(
            shards.stream().flatMap(s -> Stream.concat(s.nodes().stream(), s.observers().stream())),
            spares.stream())
        .toList();
  }

  /** Returns a copy in which {@code shard} replaces the one of its number, or is the last. */
  public Topology withShard(Shard shard) {
    List<Shard> newShards = new ArrayList<>(shards);
    if (shard.shard() < shards.size()) {
      newShards.set(shard.shard(), shard);
    } else {
      newShards.add(shard);
    }
    List<String> observerIds = shard.observers().stream().map(TopologyNode::id).toList();
    List<TopologyNode> remainingSpares =
        spares.stream().filter(spare -> !observerIds.contains(spare.id())).toList();
    return new Topology(
        clusterId,
        version,
        newShards,
        remainingSpares,
        gateways,
        settings,
        mysqlOptions,
        overrides);
  }

  public Topology withSpares(List<TopologyNode> newSpares) {
    return new Topology(
        clusterId, version, shards, newSpares, gateways, settings, mysqlOptions, overrides);
  }

  Topology withGateways(List<RegisteredGateway> newGateways) {
    return new Topology(
        clusterId, version, shards, spares, newGateways, settings, mysqlOptions, overrides);
  }

  public Topology withVersion(long newVersion) {
    return new Topology(
        clusterId, newVersion, shards, spares, gateways, settings, mysqlOptions, overrides);
  }

  public Topology withSettings(Map<String, Object> newSettings, Map<String, Object> newOptions) {
    return new Topology(
        clusterId, version, shards, spares, gateways, newSettings, newOptions, overrides);
  }

  public Topology withOverrides(List<ConfigOverride> newOverrides) {
    return new Topology(
        clusterId, version, shards, spares, gateways, settings, mysqlOptions, newOverrides);
  }

  static <T> T checkPresent(@Nullable T value, String field) {
    if (value == null) {
      throw new IllegalArgumentException("field '" + field + "' is missing");
    }
    return value;
  }

  private static <T> List<T> copyElements(@Nullable List<T> elements, String field) {
    if (elements == null) {
      return List.of();
    }
    elements.forEach(element -> checkPresent(element, field + "[]"));
    return List.copyOf(elements);
  }
}
