package io.tidemark.cli.cluster;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.TextTable;
import io.tidemark.protocol.HostPort;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.ShardSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Write the configuration and credentials of a cluster on real machines.")
final class ClusterInitCommand extends BaseCommand {
  /** Added to all ports of each further node on the same host. */
  private static final int PORT_STEP = 10;

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description = "One line per shard with its three hosts. The first host is the shard's seed.")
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
          "The HTTP port; the binary, Raft and feed ports follow it. Default: ${DEFAULT-VALUE}.")
  private int httpPort;

  @Override
  protected void run() throws IOException {
    checkUsage(nodeDataDirectory.isAbsolute(), "--node-data-dir must be an absolute path");
    List<String> hosts = HostList.read(hostsFile);
    List<NodeSpec> nodes = parseArgument(() -> createNodes(hosts));
    ClusterDirectory directory = new ClusterDirectory(outputDirectory);
    directory.initialize(nodes, Map.of(), Map.of());
    PrivateFiles.createDirectories(directory.getBundlesDirectory());
    directory.writeDerivedFiles();

    TextTable table = new TextTable("SHARD", "NODE", "HOST", "BUNDLE");
    for (NodeSpec node : nodes) {
      table.addRow(
          node.shard(), node.id(), node.host(), directory.getBundlesDirectory().resolve(node.id()));
    }
    printResult(table.toString());
    for (ShardSpec shard : directory.loadConfig().shards()) {
      if (shard.nodes().stream().map(node -> getMachineName(node.host())).distinct().count()
          < ShardSpec.NODES_PER_SHARD) {
        printProgress(
            "Warning: shard "
                + shard.shard()
                + " has several nodes on one host, and cannot survive its loss.");
      }
    }
    printProgress("Copy each bundle to /etc/tidemark on its host, and run there:");
    printProgress("  tidemark node --config /etc/tidemark/cluster.yaml --node-id NODE");
  }

  /** Every node also listens on 127.0.0.1, so all loopback addresses share their ports. */
  private static String getMachineName(String host) {
    return HostPort.isLoopback(host) ? "localhost" : host.toLowerCase(Locale.ROOT);
  }

  private List<NodeSpec> createNodes(List<String> hosts) {
    List<NodeSpec> nodes = new ArrayList<>();
    Set<HostPort> addresses = new HashSet<>();
    List<String> machines = hosts.stream().map(ClusterInitCommand::getMachineName).toList();
    for (int index = 0; index < hosts.size(); index++) {
      String host = hosts.get(index);
      int offset =
          PORT_STEP * Collections.frequency(machines.subList(0, index), machines.get(index));
      int firstPort = httpPort + offset;
      Ports ports =
          new Ports(mysqlPort + offset, firstPort, firstPort + 1, firstPort + 2, firstPort + 3);
      for (int port : ports.toList()) {
        checkUsage(
            addresses.add(new HostPort(machines.get(index), port)),
            "--mysql-port and --http-port both assign port " + port + " on " + host);
      }
      String id = ClusterDirectory.getNodeId(index);
      nodes.add(
          new NodeSpec(
              id,
              index / ShardSpec.NODES_PER_SHARD,
              host,
              NodeSpec.getDefaultBindHost(host),
              ports,
              nodeDataDirectory.resolve(id),
              Map.of()));
    }
    return nodes;
  }
}
