package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.GatewayStatus;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.config.TextFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The gateway processes of a local cluster. They serve all shards, take the zones in turn, and
 * listen on ports that the operating system assigns, which clients discover. Immutable.
 */
record LocalGateways(LocalCluster cluster) {
  static final int MAX_COUNT = 64;

  private static final String ZONES = "abc";
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(2);

  /** Stores the count, and stops the gateways beyond it. */
  void setCount(int count) throws IOException, InterruptedException {
    stopGateways(listGateways().stream().skip(count).toList());
    PrivateFiles.write(getCountFile(), count + "\n");
  }

  /** Starts the gateways that have no process, and waits until clients can discover all. */
  void start() throws IOException, InterruptedException {
    List<LocalNode> gateways = listGateways();
    cluster.runStartLocked(
        () -> {
          for (int index = 0; index < gateways.size(); index++) {
            if (gateways.get(index).findProcess().isEmpty()) {
              startProcess(gateways.get(index), getZone(index));
            }
          }
        });
    Polling.Condition areServing =
        () -> {
          for (LocalNode gateway : gateways) {
            gateway.checkRunning();
          }
          return getStatuses().stream()
              .limit(gateways.size())
              .allMatch(status -> status.consumerCount() != null);
        };
    if (!gateways.isEmpty() && !Polling.waitUntil(REGISTRATION_TIMEOUT, areServing)) {
      throw new CommandException(
          "not all gateways have registered after %d s; see 'cluster status' and their logs"
              .formatted(REGISTRATION_TIMEOUT.toSeconds()));
    }
  }

  void stop() throws IOException, InterruptedException {
    stopGateways(listGateways());
  }

  /** Returns this cluster's own gateways, and then any others that have registered. */
  List<GatewayStatus> getStatuses() throws IOException, InterruptedException {
    AdminClient client = cluster.getAdminClient();
    Map<String, GatewayStatus> registeredById = new LinkedHashMap<>();
    new TopologyClient(client)
        .fetchGatewayStatuses()
        .forEach(status -> registeredById.put(status.id(), status));
    List<GatewayStatus> statuses = new ArrayList<>();
    for (LocalNode gateway : listGateways()) {
      Long pid = gateway.findProcess().map(ProcessIdentity::pid).orElse(null);
      GatewayStatus status = registeredById.remove(gateway.id());
      if (status == null) {
        String zone = getZone(statuses.size());
        String detail = pid == null ? "no process" : "not in the topology";
        status =
            new GatewayStatus(gateway.id(), zone, pid, null, null, List.of(), "down", null, detail);
      }
      statuses.add(status.withPid(pid));
    }
    statuses.addAll(registeredById.values());
    return statuses;
  }

  private void startProcess(LocalNode gateway, String zone)
      throws IOException, InterruptedException {
    InetAddress host = InetAddress.getLoopbackAddress();
    List<String> arguments;
    try (var binarySocket = new ServerSocket(0, 1, host);
        var httpSocket = new ServerSocket(0, 1, host)) {
      arguments =
          List.of(
              "gateway",
              "--client-config=" + cluster.getClientConfigFile(),
              "--listen=" + LocalCluster.HOST + ":" + binarySocket.getLocalPort(),
              "--http-port=" + httpSocket.getLocalPort(),
              "--zone=" + zone,
              "--id=" + gateway.id());
    }
    gateway.startProcess(
        arguments, cluster.createNodeEnvironment(), /* endsWithThisProcess= */ false);
  }

  private static void stopGateways(List<LocalNode> gateways)
      throws IOException, InterruptedException {
    List<ProcessIdentity> processes = new ArrayList<>();
    for (LocalNode gateway : gateways) {
      gateway.findProcess().ifPresent(processes::add);
    }
    ProcessTrees.stopTrees(processes, "TERM", Duration.ZERO);
  }

  private List<LocalNode> listGateways() throws IOException {
    String count = Files.exists(getCountFile()) ? TextFiles.readText(getCountFile()).strip() : "0";
    if (!count.matches("[0-9]{1,2}")) {
      throw new CommandException(
          getCountFile() + " must contain a number, but has '" + count + "'");
    }
    return IntStream.range(0, Integer.parseInt(count))
        .mapToObj(index -> new LocalNode(cluster.getDirectory(), "gw-" + index))
        .toList();
  }

  private Path getCountFile() {
    return cluster.getDirectory().path().resolve("gateway-count");
  }

  private static String getZone(int index) {
    return String.valueOf(ZONES.charAt(index % ZONES.length()));
  }
}
