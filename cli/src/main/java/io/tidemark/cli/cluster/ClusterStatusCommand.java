package io.tidemark.cli.cluster;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.GatewayStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show the role, processes and watermarks of every node.")
final class ClusterStatusCommand extends LocalClusterCommand {
  @Option(names = "--json", description = "Print JSON instead of a table.")
  private boolean isJson;

  @Override
  protected void run() throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(dataDirectory);
    List<NodeStatus> statuses = cluster.getStatuses();
    List<GatewayStatus> gateways = new LocalGateways(cluster).getStatuses();
    printResult(
        isJson
            ? StatusReport.formatJson(
                statuses,
                gateways,
                Map.of("spares", new Spares(cluster.getDirectory()).getStatuses()))
            : StatusReport.formatTables(statuses, gateways));
  }
}
