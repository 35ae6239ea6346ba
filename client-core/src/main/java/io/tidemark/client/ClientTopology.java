package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The part of the topology that servers send to clients. For servers; not part of the client's API.
 * Immutable and thread-safe.
 */
public record ClientTopology(
    TopologyVersion version, List<ClientConfig.Shard> shards, List<RegisteredGateway> gateways) {
  /** What a client knows before a server has sent a topology. */
  public static final ClientTopology EMPTY =
      new ClientTopology(TopologyVersion.NONE, List.of(), List.of());

  /** Throws {@link IllegalArgumentException} unless the shards are in order from 0. */
  public ClientTopology {
    shards = List.copyOf(shards);
    gateways = List.copyOf(gateways);
    ClientConfig.checkShardNumbers(shards);
  }

  /** Returns the frame of a server that belongs to {@code ownShard}, or to none. */
  public Message.TopologyResult toMessage(int ownShard) {
    return new Message.TopologyResult(
        new Message.TopologyNotice(version, ownShard, sumGenerations(ownShard)),
        new String(Json.toBytes(shards), UTF_8),
        new String(Json.toBytes(gateways), UTF_8));
  }

  static ClientTopology parse(Message.TopologyResult result) throws IOException {
    return new ClientTopology(
        result.notice().version(),
        ClientConfigParser.parseShards(result.shardsJson()),
        ClientConfigParser.parseGateways(result.gatewaysJson()));
  }

  /** Returns whether the sender of {@code notice} knows something that this topology lacks. */
  boolean isBehind(Message.TopologyNotice notice) {
    return notice.version().isAfter(version)
        || notice.generationSum() > sumGenerations(notice.shard());
  }

  /** Returns the later of both topologies, with the higher generation of each node. */
  public ClientTopology mergeWith(ClientTopology other) {
    return other.version.isAfter(version)
        ? new ClientTopology(other.version, mergeShards(other.shards, shards), other.gateways)
        : new ClientTopology(version, mergeShards(shards, other.shards), gateways);
  }

  /**
   * Returns {@code preferred}, with the further shards and higher generations of {@code others}.
   */
  static List<ClientConfig.Shard> mergeShards(
      List<ClientConfig.Shard> preferred, List<ClientConfig.Shard> others) {
    List<ClientConfig.Shard> merged = new ArrayList<>(preferred);
    for (ClientConfig.Shard other : others) {
      if (other.shard() == merged.size()) {
        merged.add(other);
        continue;
      }
      List<ClientConfig.Node> nodes = new ArrayList<>(merged.get(other.shard()).nodes());
      for (ClientConfig.Node candidate : other.nodes()) {
        nodes.replaceAll(
            node ->
                node.id().equals(candidate.id()) && candidate.generation() > node.generation()
                    ? candidate
                    : node);
      }
      merged.set(other.shard(), new ClientConfig.Shard(other.shard(), nodes));
    }
    return merged;
  }

  private int sumGenerations(int shard) {
    return shard < 0 || shard >= shards.size()
        ? 0
        : shards.get(shard).nodes().stream()
            .filter(node -> !node.isObserver())
            .mapToInt(ClientConfig.Node::generation)
            .sum();
  }
}
