package io.tidemark.cli.cluster;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "stop", description = "Stop every process and keep the data.")
final class ClusterStopCommand extends LocalClusterCommand {
  @Override
  protected void run() throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(dataDirectory);
    new LocalGateways(cluster).stop();
    cluster.stop();
    printProgress("Stopped the cluster in " + dataDirectory);
  }
}
