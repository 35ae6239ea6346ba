package io.tidemark.cli.cluster;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Write the configuration and credentials of a cluster on real machines.")
final class ClusterInitCommand extends BaseCommand {

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description =
          "One line per shard with its three hosts, each as HOST or HOST@ZONE. The first host is the shard's seed.")
  private Path hostsFile;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory to write. Keep it: it holds the certificate authority's key.")
  private Path outputDirectory;

  @Option(
      names = "--node-data-dir",
      paramLabel = "DIRECTORY",
      defaultValue = "/var/lib/tidemark",
      description =
          "The parent of each node's data directory on its machine. Default: ${DEFAULT-VALUE}.")
  private Path nodeDataDirectory;

  @Option(
      names = "--mysql-port",
      paramLabel = "PORT",
      defaultValue = "3306",
      description = "MySQL's port. Default: ${DEFAULT-VALUE}.")
  private int mysqlPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      defaultValue = "7101",
      description =
          "The HTTP port; the binary, Raft, feed and binlog ports follow it. Default: ${DEFAULT-VALUE}.")
  private int httpPort;

  @Option(
      names = "--gateways",
      paramLabel = "FILE",
      description = "The gateways' machines, each as HOST or HOST@ZONE.")
  private @Nullable Path gatewaysFile;

  @Option(
      names = "--shard-sets",
      paramLabel = "N",
      description = "The number of gateway pools in each zone. Default: one for every 16 shards.")
  private @Nullable Integer shardSetCount;

  @Override
  protected void run() throws IOException {
    checkUsage(nodeDataDirectory.isAbsolute(), "--node-data-dir must be an absolute path");
    List<Machine> hosts = HostList.read(hostsFile);
    List<NodeSpec> nodes = parseArgument(() -> createNodes(hosts));
    try {
      ClusterDirectory.groupIntoShards(nodes).forEach(ShardSpec::checkZones);
    } catch (IllegalArgumentException e) {
      throw new CommandException(hostsFile + ": " + e.getMessage(), e);
    }
    List<GatewayLayout.Assignment> gateways =
        assignGateways(nodes.size() / ShardSpec.NODES_PER_SHARD);
    ClusterDirectory directory = new ClusterDirectory(outputDirectory);
    directory.initialize(nodes, Map.of(), Map.of());
    PrivateFiles.createDirectories(directory.getBundlesDirectory());
    directory.writeDerivedFiles();

    TextTable table = new TextTable("SHARD", "NODE", "HOST", "BUNDLE");
    for (NodeSpec node : nodes) {
      table.addRow(
          node.shard(),
          node.id(),
          Machine.of(node),
          directory.getBundlesDirectory().resolve(node.id()));
    }
    printResult(table.toString());
    for (ShardSpec shard : directory.loadConfig().shards()) {
      NodeLayout.findPlacementWarning(shard).ifPresent(this::printProgress);
    }
    printProgress("Copy each bundle to /etc/tidemark on its host, and run there:");
    printProgress("  tidemark node --config /etc/tidemark/cluster.yaml --node-id NODE");
    if (!gateways.isEmpty()) {
      writeGatewayBundles(directory, gateways);
    }
  }

  private List<GatewayLayout.Assignment> assignGateways(int shardCount) throws IOException {
    if (gatewaysFile == null) {
      checkUsage(shardSetCount == null, "--shard-sets needs --gateways");
      return List.of();
    }
    try {
      return GatewayLayout.assignShards(
          HostList.readUngrouped(gatewaysFile), shardCount, shardSetCount);
    } catch (IllegalArgumentException e) {
      throw new CommandException(gatewaysFile + ": " + e.getMessage(), e);
    }
  }

  private void writeGatewayBundles(
      ClusterDirectory directory, List<GatewayLayout.Assignment> gateways) throws IOException {
    TextTable table = new TextTable("GATEWAY", "SHARDS", "BUNDLE");
    for (GatewayLayout.Assignment gateway : gateways) {
      String host = gateway.machine().host();
      var files = new GatewayFiles(directory.path().resolve("gateways").resolve(host));
      directory.runLocked(() -> files.write(directory, host));
      files.writeOptions(gateway);
      table.addRow(gateway.machine(), gateway.shards(), files.directory());
    }
    printResult("\n" + table);
    printProgress(
        "Copy each gateway's bundle to /etc/tidemark-gateway on its host, and run there:");
    printProgress("  systemctl enable --now tidemark-gateway");
  }

  private List<NodeSpec> createNodes(List<Machine> hosts) {
    Ports ports =
        new Ports(mysqlPort, httpPort, httpPort + 1, httpPort + 2, httpPort + 3, httpPort + 4);
    checkUsage(
        Collections.frequency(ports.toList(), mysqlPort) == 1,
        "--mysql-port and --http-port both assign port " + mysqlPort);
    return new NodeLayout(ports, nodeDataDirectory).createNodes(List.of(), hosts);
  }
}
