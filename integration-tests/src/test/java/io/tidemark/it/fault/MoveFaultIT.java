package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.injection.ProxyNetwork;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves voters under a {@link FeatureLoad}, with a partition or a kill near each commit. The old
 * machine then returns with its disk and file, and the load's clients keep asking it.
 */
@Tag("long")
class MoveFaultIT {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveFaultIT.class);
  private static final long SEED = Long.getLong("fault.seed", 1);
  private static final int MOVE_COUNT = Integer.getInteger("fault.count", 8);

  /** From {@link #isCommitNear}. About half of the faults then precede the move's commit. */
  private static final int MAX_FAULT_DELAY_MS = 1200;

  /** Each spare takes the five ports below the lowest ones in use. */
  private static final int SPARE_PORT_COUNT = 5 * MOVE_COUNT;

  /** The proxies cannot partition the new machine, whose links get no {@code raft_addresses}. */
  private enum Fault {
    PARTITION_OLD_MACHINE,
    PARTITION_PRIMARY,
    PARTITION_THIRD_VOTER,
    PARTITION_PRIMARY_FROM_THIRD_VOTER,
    PARTITION_ALL,
    KILL_OLD_MACHINE,
    KILL_PRIMARY,
    KILL_NEW_MACHINE
  }

  private final Random random = new Random(SEED);
  private FaultCluster faultCluster;
  private TestCluster cluster;
  private volatile List<NodeSpec> machines;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void keepsPromisesThroughMovesWithFaults() throws Exception {
    int firstPort = TestPorts.reserveRange(SPARE_PORT_COUNT + 20) + SPARE_PORT_COUNT;
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    try (FaultCluster created =
        new FaultCluster(
            TestCluster.builder()
                .configure(config -> config.mapNodes(node -> assignPorts(node, firstPort))))) {
      faultCluster = created;
      cluster = created.getCluster();
      cluster.start();
      created.startGateway();
      machines = cluster.getConfig().getMachines();
      try (FeatureLoad load = new FeatureLoad(created, () -> machines, SEED)) {
        for (int index = 0; index < MOVE_COUNT; index++) {
          moveVoter(faults.get(index % faults.size()), load);
        }
        load.verifyHistory();
      }
      cluster.runCommand("check").assertSuccess();
    }
  }

  private void moveVoter(Fault fault, FeatureLoad load) throws Exception {
    cluster.runCommand("nodes", "add", "--spare").assertSuccess();
    ClusterConfig config = cluster.getConfig();
    machines = config.getMachines();
    NodeSpec spare = config.spares().get(0);
    NodeSpec previous = config.getVoters().get(random.nextInt(3));
    Path oldConfigFile =
        Files.copy(
            openCluster().getDirectory().getConfigFile(),
            cluster.getDirectory().resolve("old.yaml"),
            StandardCopyOption.REPLACE_EXISTING);
    Path outputFile = cluster.getLogFile("move-to-" + spare.id());
    Process command =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "nodes",
                    "move",
                    previous.id(),
                    "--timeout=120s",
                    "--client-config=" + cluster.getClientConfigFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile()));
    cluster.waitUntil(
        "the new machine serves, and " + previous.id() + " is not the primary",
        () -> !command.isAlive() || isCommitNear(previous, spare, outputFile));
    Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MS));
    LOGGER.info("{} in the move of {}: {}", fault, previous.id(), Files.readString(outputFile));
    injectFault(fault, previous, spare);

    assertThat(command.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .as(Files.readString(outputFile))
        .isTrue();
    assertThat(command.exitValue()).as(Files.readString(outputFile)).isZero();
    assertThat(cluster.getConfig().getNode(previous.id()).machine()).isEqualTo(spare.id());
    waitUntilHealthy();
    failOverBesideOldMachine(previous, spare, oldConfigFile);
    load.waitForStreams();
    DurableFiles.deleteRecursively(previous.dataDirectory());
  }

  private boolean isCommitNear(NodeSpec previous, NodeSpec spare, Path outputFile)
      throws IOException, InterruptedException {
    var client = openCluster().getAdminClient();
    return Files.readString(outputFile).contains(" is now generation ")
        || (client.getNodes().stream().anyMatch(node -> node.id().equals(spare.id()))
            && client.fetchStatus(spare.id()).role().isServing()
            && client.findPrimary(0).filter(node -> !node.id().equals(previous.id())).isPresent());
  }

  private void injectFault(Fault fault, NodeSpec previous, NodeSpec spare) throws Exception {
    List<String> otherIds = new ArrayList<>(listPeerIds(previous.id()));
    openCluster()
        .getAdminClient()
        .findPrimary(0)
        .filter(primary -> primary.id().equals(otherIds.get(1)))
        .ifPresent(primary -> Collections.reverse(otherIds));
    String primaryId = otherIds.get(0);
    ProxyNetwork network = faultCluster.getNetwork();
    String killedId = null;
    switch (fault) {
      case PARTITION_OLD_MACHINE -> isolateVoter(previous.id());
      case PARTITION_PRIMARY -> isolateVoter(primaryId);
      case PARTITION_THIRD_VOTER -> isolateVoter(otherIds.get(1));
      case PARTITION_PRIMARY_FROM_THIRD_VOTER ->
          network.partitionNode(primaryId, otherIds.subList(1, 2));
      case PARTITION_ALL -> otherIds.forEach(this::isolateVoter);
      case KILL_OLD_MACHINE -> killMachine(previous.getMachineId());
      case KILL_PRIMARY -> killedId = cluster.getConfig().getNode(primaryId).getMachineId();
      case KILL_NEW_MACHINE -> killedId = spare.id();
    }
    if (killedId != null) {
      killMachine(killedId);
    }
    Thread.sleep(random.nextInt(3000, 7000));
    if (random.nextBoolean()) {
      network.discardBlockedBytes();
    }
    network.healAll();
    if (killedId != null) {
      openCluster().startNode(killedId);
    }
  }

  /**
   * Restarts the new machine, so that its links use proxies, and then partitions the primary. The
   * old machine runs meanwhile, and must give neither side a quorum.
   */
  private void failOverBesideOldMachine(NodeSpec previous, NodeSpec spare, Path oldConfigFile)
      throws Exception {
    faultCluster.renewProxies();
    Process oldMachine =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "node", "--config=" + oldConfigFile, "--node-id=" + previous.getMachineId())
                .redirectErrorStream(true)
                .redirectOutput(cluster.getLogFile("return-after-" + spare.id()).toFile()));
    try {
      // The nodes load the file within a second.
      Thread.sleep(2000);
      killMachine(spare.id());
      openCluster().startNode(spare.id());
      waitUntilHealthy();
      isolateVoter(openCluster().getAdminClient().getPrimary(0).id());
      Thread.sleep(random.nextInt(3000, 5000));
      faultCluster.getNetwork().healAll();
      waitUntilHealthy();
      assertThat(oldMachine.isAlive()).as("the old machine runs").isTrue();
    } finally {
      oldMachine.destroy();
      oldMachine.waitFor();
    }
  }

  private void killMachine(String machineId) throws IOException, InterruptedException {
    // Unlike a newly opened cluster, this one never takes a voter's id for its later machine.
    List<ProcessIdentity> processes =
        cluster.getLocalCluster().findProcess(machineId).stream().toList();
    ProcessIdentity.sendSignal(processes, "KILL");
    cluster.waitUntil(
        machineId + " has ended", () -> processes.stream().noneMatch(ProcessIdentity::isRunning));
  }

  private void isolateVoter(String nodeId) {
    faultCluster.getNetwork().partitionNode(nodeId, listPeerIds(nodeId));
  }

  private List<String> listPeerIds(String nodeId) {
    return cluster.getConfig().getVoters().stream()
        .map(NodeSpec::id)
        .filter(id -> !id.equals(nodeId))
        .toList();
  }

  private void waitUntilHealthy() throws IOException, InterruptedException {
    cluster.waitUntil(
        "all voters serve", () -> StatusReport.isHealthy(openCluster().getStatuses()));
  }

  /** Returns the cluster with the current machines, which {@link TestCluster} does not follow. */
  private LocalCluster openCluster() throws IOException {
    return LocalCluster.open(cluster.getDirectory());
  }

  private static NodeSpec assignPorts(NodeSpec node, int firstPort) {
    Ports ports = Ports.startingAt(firstPort + 5 * (node.id().charAt(3) - 'a'));
    return new NodeSpec(
            node.id(), 0, node.host(), node.bindHost(), ports, node.dataDirectory(), Map.of())
        .withZone(node.zone());
  }
}
