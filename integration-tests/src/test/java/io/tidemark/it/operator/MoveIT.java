package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.LocalCluster;
import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves voters under load, with a kill or pause of each participant at each step. */
@Tag("long")
class MoveIT {
  private static final String CASE_PATTERN = System.getProperty("move.cases", ".*");
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveIT.class);

  /** A fault starts when the command has printed {@code text}. */
  private enum Step {
    SEEDING("Waiting: "),
    SWITCHOVER("Moving the primary role"),
    COMMITTED(" is now generation ");

    final String text;

    Step(String text) {
      this.text = text;
    }
  }

  private enum Participant {
    COMMAND,
    OLD_MACHINE,
    NEW_MACHINE,
    SECOND_VOTER,
    THIRD_VOTER
  }

  private TestCluster cluster;
  private ReadBackLoad load;

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void movesThroughFaultsWithoutALostOrStaleWrite() throws Exception {
    // Each further spare takes the five ports below the lowest ones in use.
    int firstPort = TestPorts.reserveRange(200) + 180;
    UnaryOperator<NodeSpec> setPorts =
        node ->
            new NodeSpec(
                    node.id(),
                    0,
                    node.host(),
                    node.bindHost(),
                    Ports.startingAt(firstPort + 5 * (node.id().charAt(3) - 'a')),
                    node.dataDirectory(),
                    Map.of())
                .withZone(node.zone());
    try (TestCluster started =
        TestCluster.builder().configure(config -> config.mapNodes(setPorts)).start()) {
      cluster = started;
      cluster.executeSql(0, "CREATE DATABASE shop");
      try (ReadBackLoad running = new ReadBackLoad(cluster, "counters")) {
        load = running;
        for (Step step : Step.values()) {
          for (Participant participant : Participant.values()) {
            for (String signalName : List.of("KILL", "STOP")) {
              String name = step + "-" + participant + "-" + signalName;
              if (name.matches(CASE_PATTERN)) {
                moveWithFault(step, participant, signalName);
                LOGGER.info("Passed {}", name);
              }
            }
          }
        }
      }
      cluster.runCommand("check").assertSuccess();
    }
  }

  private void moveWithFault(Step step, Participant participant, String signalName)
      throws Exception {
    Launcher.runProcess(
            Launcher.createProcessBuilder(
                "cluster", "start", "--spares=1", "--data-dir=" + cluster.getDirectory()))
        .assertSuccess();
    ClusterConfig config = cluster.getConfig();
    NodeSpec previous = config.getNode(openCluster().getAdminClient().getPrimary(0).id());
    Path oldConfigFile =
        Files.copy(
            cluster.getLocalCluster().getDirectory().getConfigFile(),
            cluster.getDirectory().resolve("old.yaml"),
            StandardCopyOption.REPLACE_EXISTING);
    List<NodeSpec> others =
        config.getVoters().stream().filter(node -> !node.equals(previous)).toList();
    Path outputFile =
        cluster
            .getDirectory()
            .resolve("logs")
            .resolve("move-" + step + "-" + participant + "-" + signalName + ".log");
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
        "the command reaches " + step,
        () -> Files.readString(outputFile).contains(step.text) || !command.isAlive());
    assertThat(outputFile).content().contains(step.text);
    String machineId =
        switch (participant) {
          case COMMAND -> null;
          case OLD_MACHINE -> previous.getMachineId();
          case NEW_MACHINE -> config.spares().get(0).id();
          case SECOND_VOTER -> others.get(0).getMachineId();
          case THIRD_VOTER -> others.get(1).getMachineId();
        };
    List<ProcessIdentity> processes =
        (machineId == null
                ? ProcessIdentity.find(command.pid())
                : cluster.getLocalCluster().findProcess(machineId))
            .stream().toList();

    ProcessIdentity.sendSignal(processes, signalName);
    Thread.sleep(3000);
    if (signalName.equals("STOP")) {
      ProcessIdentity.sendSignal(processes, "CONT");
    } else if (machineId != null
        && (participant != Participant.OLD_MACHINE || step == Step.SEEDING)) {
      openCluster().startNode(machineId);
    }

    assertThat(command.waitFor(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .as(Files.readString(outputFile))
        .isTrue();
    if (participant == Participant.COMMAND && signalName.equals("KILL")) {
      cluster.runCommand("nodes", "move", previous.id(), "--timeout=120s").assertSuccess();
    } else {
      assertThat(command.exitValue()).as(Files.readString(outputFile)).isZero();
    }
    NodeSpec moved = cluster.getConfig().getNode(previous.id());
    assertThat(moved.generation()).isEqualTo(previous.generation() + 1);
    assertThat(moved.machine()).isEqualTo(config.spares().get(0).id());
    cluster.waitUntil(
        "all voters serve", () -> StatusReport.isHealthy(openCluster().getStatuses()));
    if (participant == Participant.OLD_MACHINE) {
      restartOldMachine(previous, oldConfigFile);
    }
    load.waitForProgress();
    DurableFiles.deleteRecursively(previous.dataDirectory());
  }

  /** It has its old disk, file and certificate, and must neither serve nor disturb the shard. */
  private void restartOldMachine(NodeSpec previous, Path oldConfigFile) throws Exception {
    var oldClient = new AdminClient(ClusterConfig.load(oldConfigFile).createClientConfig());
    Process process =
        ChildProcesses.start(
            Launcher.createProcessBuilder(
                    "node", "--config=" + oldConfigFile, "--node-id=" + previous.getMachineId())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD));
    try {
      cluster.waitUntil(
          "the old machine knows of its successor",
          () -> oldClient.fetchStatus(previous.id()).detail().startsWith("replaced by generation"));
      load.waitForProgress();
      assertThat(oldClient.fetchStatus(previous.id()).role()).isEqualTo(NodeRole.RECOVERING);
    } finally {
      process.destroy();
      process.waitFor();
    }
  }

  private LocalCluster openCluster() throws IOException {
    return LocalCluster.open(cluster.getDirectory());
  }
}
