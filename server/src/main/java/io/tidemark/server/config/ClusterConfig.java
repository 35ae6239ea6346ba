package io.tidemark.server.config;

import io.tidemark.client.ClientConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.yaml}, which is the same on every machine and holds no secret.
 * Immutable.
 *
 * @param markerDirectory memory-backed parent of each node's recovery marker directory
 * @param mysqlOptions the user's own {@code mysqld} options
 * @param settings overrides of the components' defaults
 * @param spares machines that wait for a shard
 */
public record ClusterConfig(
    Path credentialsDirectory,
    Path markerDirectory,
    ConfigValue mysqlOptions,
    ConfigValue settings,
    List<ShardSpec> shards,
    List<NodeSpec> spares) {
  public static final String FILE_NAME = "cluster.yaml";

  public ClusterConfig {
    shards = List.copyOf(shards);
    spares = List.copyOf(spares);
  }

  /** Creates a configuration without spares. */
  public ClusterConfig(
      Path credentialsDirectory,
      Path markerDirectory,
      ConfigValue mysqlOptions,
      ConfigValue settings,
      List<ShardSpec> shards) {
    this(credentialsDirectory, markerDirectory, mysqlOptions, settings, shards, List.of());
  }

  /**
   * Reads {@code file}. Relative paths in it are resolved against its directory.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static ClusterConfig load(Path file) {
    return ClusterConfigFile.read(file);
  }

  /** Replaces {@code file} atomically. Comments in it are lost. */
  public void save(Path file) throws IOException {
    ClusterConfigFile.write(this, file);
  }

  /** Throws {@link ConfigException} if a node would reject this content in {@code file}. */
  public void checkValid(Path file) {
    ClusterConfigFile.formatValidCluster(this, file);
  }

  /** Returns the voters and observers of all shards. */
  public List<NodeSpec> getNodes() {
    return shards.stream().flatMap(shard -> shard.listAllNodes().stream()).toList();
  }

  /** Returns the voters, observers and spares. */
  public List<NodeSpec> getMachines() {
    return Stream.concat(getNodes().stream(), spares.stream()).toList();
  }

  /** Returns the entry of the machine {@code name}, or else of the node with that id. */
  public NodeSpec getMachine(String name) {
    return getMachines().stream()
        .filter(node -> node.getMachineId().equals(name))
        .findFirst()
        .orElseGet(() -> getNode(name));
  }

  public ClusterConfig withSpares(List<NodeSpec> newSpares) {
    return new ClusterConfig(
        credentialsDirectory, markerDirectory, mysqlOptions, settings, shards, newSpares);
  }

  public List<NodeSpec> getVoters() {
    return shards.stream().flatMap(shard -> shard.nodes().stream()).toList();
  }

  public NodeSpec getNode(String nodeId) {
    return getNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new ConfigException("the cluster has no node '" + nodeId + "'"));
  }

  /** Returns the content of {@code client.json}, from the stored credentials. */
  public ClientConfig createClientConfig() throws IOException {
    return createClientConfig(
        Credentials.load(credentialsDirectory),
        TextFiles.readText(credentialsDirectory.resolve(Credentials.AUTHORITY_FILE_NAME)));
  }

  /** Returns the content of {@code client.json} for the given secrets and authorities. */
  public ClientConfig createClientConfig(Credentials credentials, String authorityPem) {
    return new ClientConfig(
        credentials.apiKey(),
        credentials.adminKey(),
        new ClientConfig.MysqlAccount(
            credentials.applicationUser(), credentials.applicationPassword()),
        authorityPem,
        shards.stream().map(ShardSpec::toClientShard).toList(),
        List.of());
  }

  /** Returns a copy in which each node is replaced by the result of {@code mapper}. */
  public ClusterConfig mapNodes(UnaryOperator<NodeSpec> mapper) {
    return withShards(
        shards.stream()
            .map(
                shard ->
                    new ShardSpec(
                        shard.shard(),
                        shard.seedNodeId(),
                        shard.nodes().stream().map(mapper).toList(),
                        shard.observers().stream().map(mapper).toList()))
            .toList());
  }

  /** Returns a copy in which {@code shard} replaces the one of its number. */
  public ClusterConfig withShard(ShardSpec shard) {
    return withShards(
        shards.stream().map(other -> other.shard() == shard.shard() ? shard : other).toList());
  }

  /** Returns a copy with {@code newShards}, and without the spares that they have taken. */
  public ClusterConfig withShards(List<ShardSpec> newShards) {
    List<NodeSpec> remainingSpares =
        spares.stream()
            .filter(
                spare ->
                    newShards.stream()
                        .flatMap(shard -> shard.listAllNodes().stream())
                        .noneMatch(node -> node.getMachineId().equals(spare.id())))
            .toList();
    return new ClusterConfig(
        credentialsDirectory, markerDirectory, mysqlOptions, settings, newShards, remainingSpares);
  }
}
