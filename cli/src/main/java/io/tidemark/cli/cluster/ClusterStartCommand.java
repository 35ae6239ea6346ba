package io.tidemark.cli.cluster;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.node.NodeSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description =
        "Start the nodes that have no process, and wait until every shard accepts writes.")
final class ClusterStartCommand extends LocalClusterCommand {
  private static final int MAX_PORT = 65_535;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "The shard count of a new cluster. Default: 1.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first port of a new cluster, which uses 20 per shard. Default: 7100.")
  private @Nullable Integer basePort;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Also run N gateways, which clients discover. Default: as many as last time.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--spares",
      paramLabel = "N",
      description = "Add spare machines until there are N, to which 'nodes move' moves voters.")
  private int spareCount;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the primaries. Default: 2m, plus 10s per shard.")
  private @Nullable Duration timeout;

  @Override
  protected void run() throws IOException, InterruptedException {
    checkUsage(
        gatewayCount == null || (gatewayCount >= 0 && gatewayCount <= LocalGateways.MAX_COUNT),
        "--gateways must be between 0 and " + LocalGateways.MAX_COUNT);
    checkUsage(
        spareCount >= 0 && spareCount <= Spares.MAX_LOCAL_COUNT,
        "--spares must be between 0 and " + Spares.MAX_LOCAL_COUNT);
    ClusterDirectory directory = new ClusterDirectory(dataDirectory);
    if (directory.isInitialized()) {
      ClusterConfig config = directory.loadConfig();
      checkOptionsMatch(config);
      // Reports an invalid setting here, before each node would report it in its log.
      SettingsBinder.bind(config.settings(), NodeSettings.class);
    } else {
      initializeCluster();
    }
    LocalCluster cluster = LocalCluster.open(dataDirectory);
    printProgress("Starting the cluster in " + directory.path() + " ...");
    if (timeout == null) {
      cluster.start();
    } else {
      cluster.start(timeout);
    }
    new Spares(directory).raiseCount(spareCount);
    LocalGateways gateways = new LocalGateways(cluster);
    if (gatewayCount != null) {
      gateways.setCount(gatewayCount);
    }
    gateways.start();
    List<NodeStatus> statuses = cluster.getStatuses();
    printResult(StatusReport.formatTables(statuses, gateways.getStatuses()));
    printProgress("Client configuration: " + cluster.getClientConfigFile());
    printProgress("Console: " + statuses.get(0).httpUrl() + "/ (sign in with that file's api_key)");
  }

  private void initializeCluster() throws IOException {
    int newShardCount = Objects.requireNonNullElse(shardCount, 1);
    int newBasePort = Objects.requireNonNullElse(basePort, LocalCluster.DEFAULT_BASE_PORT);
    checkUsage(
        newShardCount >= 1 && newShardCount <= LocalCluster.MAX_SHARD_COUNT,
        "--shards must be between 1 and " + LocalCluster.MAX_SHARD_COUNT);
    int maxBasePort = MAX_PORT + 1 - newShardCount * LocalCluster.PORTS_PER_SHARD;
    checkUsage(
        newBasePort >= 1 && newBasePort <= maxBasePort,
        "--base-port must be between 1 and " + maxBasePort);
    LocalCluster.initialize(dataDirectory, newShardCount, newBasePort);
  }

  private void checkOptionsMatch(ClusterConfig config) {
    int existingShardCount = config.shards().size();
    int existingBasePort = config.getNodes().get(0).ports().mysql();
    checkUsage(
        shardCount == null || shardCount == existingShardCount,
        dataDirectory
            + " was created with --shards "
            + existingShardCount
            + ", which cannot change");
    checkUsage(
        basePort == null || basePort == existingBasePort,
        dataDirectory
            + " was created with --base-port "
            + existingBasePort
            + "; edit its cluster.yaml to change ports");
  }
}
