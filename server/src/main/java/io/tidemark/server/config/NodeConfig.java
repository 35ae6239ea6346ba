package io.tidemark.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One node's view of the cluster configuration, with the cluster's secrets. Immutable. */
public record NodeConfig(
    Path file,
    ClusterConfig cluster,
    NodeSpec self,
    Credentials credentials,
    ShardOverrides overrides) {
  /** Creates a configuration without overrides. */
  public NodeConfig(Path file, ClusterConfig cluster, NodeSpec self, Credentials credentials) {
    this(file, cluster, self, credentials, ShardOverrides.NONE);
  }

  /**
   * Reads the cluster configuration and the credentials that it refers to.
   *
   * @throws ConfigException if a file is unreadable or invalid, or {@code nodeId} is unknown
   */
  public static NodeConfig load(Path clusterConfigFile, String nodeId) {
    ClusterConfig cluster =
        MachineAssignment.applyTo(ClusterConfig.load(clusterConfigFile), nodeId);
    NodeSpec self = cluster.getMachine(nodeId);
    return new NodeConfig(
        clusterConfigFile,
        cluster,
        self,
        Credentials.load(cluster.credentialsDirectory()),
        ShardOverrides.load(self.dataDirectory()));
  }

  /** Returns this node's view of {@code newCluster}. */
  public NodeConfig withCluster(ClusterConfig newCluster) {
    return new NodeConfig(file, newCluster, newCluster.getNode(self.id()), credentials, overrides);
  }

  /** Returns this configuration with those of {@code clusterOverrides} that apply to its shard. */
  public NodeConfig withOverrides(List<ConfigOverride> clusterOverrides) {
    return new NodeConfig(
        file, cluster, self, credentials, ShardOverrides.select(clusterOverrides, self.shard()));
  }

  /** Returns this node's shard, which lists it as a voter or as an observer. */
  public ShardSpec getShardSpec() {
    return cluster.shards().get(self.shard());
  }

  public boolean isVoter() {
    return getShardSpec().isVoter(self.id());
  }

  /** Returns the shard's voters, except this node. */
  public List<NodeSpec> getPeers() {
    return getShardSpec().nodes().stream().filter(node -> !node.id().equals(self.id())).toList();
  }

  public boolean isSeed() {
    return getShardSpec().seedNodeId().equals(self.id());
  }

  /** Returns this node's own memory-backed directory, which may not exist yet. */
  public Path getMarkerDirectory() {
    return cluster.markerDirectory().resolve(self.getMachineId());
  }

  /** Returns the user's {@code mysqld} options by name, in file order. */
  public Map<String, String> getMysqlOptions() {
    return overrides.applyToMysqlOptions(cluster.mysqlOptions());
  }

  /**
   * Returns the defaults of {@code type}, overridden by the file's {@code settings} section and
   * {@link #overrides}.
   *
   * @throws ConfigException for an unknown key or an invalid value
   * @see SettingsBinder
   */
  public <T> T bindSettings(Class<T> type) {
    return SettingsBinder.bind(overrides.applyToSettings(cluster.settings()), type);
  }
}
