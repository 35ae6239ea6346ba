package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of an operator's command, with a kill or pause at one of its steps. Not thread-safe. */
final class FaultedCommand implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultedCommand.class);
  private static final String CASE_PATTERN = System.getProperty("fault.cases", ".*");
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(3);

  /** Every fault also pauses the command, from its step until the signal has been sent. */
  enum Fault {
    KILL_COMMAND,
    KILL_HOME_LEADER,
    STOP_HOME_LEADER,
    KILL_PRIMARY,
    STOP_PRIMARY,
    KILL_SUBJECT,
    STOP_SUBJECT;

    boolean isKill() {
      return name().startsWith("KILL");
    }

    boolean hitsSubject() {
      return this == KILL_SUBJECT || this == STOP_SUBJECT;
    }

    boolean hitsHomeLeader() {
      return this == KILL_HOME_LEADER || this == STOP_HOME_LEADER;
    }

    boolean hitsPrimary() {
      return this == KILL_PRIMARY || this == STOP_PRIMARY;
    }
  }

  private final TestCluster cluster;
  private final String caseName;
  private final Object[] arguments;
  private final Path outputFile;
  private Process process;

  FaultedCommand(TestCluster cluster, String caseName, Object... arguments)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.caseName = caseName;
    outputFile = cluster.getDirectory().resolve("logs").resolve(caseName + ".log");
    this.arguments = arguments;
    process = startProcess();
  }

  /**
   * Returns the pairs of a step and a fault whose {@code STEP-FAULT} matches {@code fault.cases}.
   */
  static Stream<Arguments> listCases(Enum<?>[] steps) {
    return Arrays.stream(steps)
        .flatMap(
            step ->
                Arrays.stream(Fault.values())
                    .filter(fault -> (step + "-" + fault).matches(CASE_PATTERN))
                    .map(fault -> Arguments.of(step, fault)));
  }

  /** Returns a client with the current addresses, which {@code cluster}'s own can lack. */
  static AdminClient createAdminClient(TestCluster cluster) throws IOException {
    return new AdminClient(cluster.getConfig().createClientConfig());
  }

  static Topology fetchTopology(TestCluster cluster) throws IOException, InterruptedException {
    return new TopologyChanges(cluster.getConfig().createClientConfig()).getTopology();
  }

  static boolean isListed(TestCluster cluster, String nodeId) {
    return cluster.getConfig().getNodes().stream().anyMatch(node -> node.id().equals(nodeId));
  }

  /** Waits until all nodes of {@code cluster.yaml} serve. */
  static void waitUntilHealthy(TestCluster cluster) throws IOException, InterruptedException {
    AdminClient client = createAdminClient(cluster);
    if (!Polling.waitUntil(
        TestCluster.TIMEOUT, () -> StatusReport.isHealthy(client.fetchStatuses()))) {
      throw new AssertionError(
          "not all nodes serve:\n" + StatusReport.formatTable(client.fetchStatuses()));
    }
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }

  /** Returns whether the command has sent a request. The JVM itself keeps one socket open. */
  boolean hasConnection() {
    int socketCount = 0;
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + process.pid() + "/fd"))) {
      for (Path descriptor : descriptors.toList()) {
        socketCount += Files.readSymbolicLink(descriptor).toString().startsWith("socket:") ? 1 : 0;
      }
    } catch (IOException closedDescriptor) {
      return false;
    }
    return socketCount > 2;
  }

  /** Pauses the command as soon as {@code isAtStep} holds. */
  void pauseAtStep(Polling.Condition isAtStep) throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    for (boolean isAlive = true; !isAtStep.isMet(); isAlive = process.isAlive()) {
      if (!isAlive || System.nanoTime() - startNs > TestCluster.TIMEOUT.toNanos()) {
        throw new AssertionError(caseName + " did not reach its step:\n" + readOutput());
      }
      // An early step lasts milliseconds, and a late one seconds.
      TimeUnit.NANOSECONDS.sleep((System.nanoTime() - startNs) / 200);
    }
    signalCommand("STOP");
  }

  /**
   * Resumes the command beside {@code fault}. A node stays down for a few seconds, and a primary
   * until it has a successor.
   *
   * @param shard the shard of {@link Fault#KILL_PRIMARY} and {@link Fault#STOP_PRIMARY}
   */
  void injectFault(Fault fault, int shard, String subjectId) throws Exception {
    LOGGER.info("{}: injecting; the command runs: {}", caseName, process.isAlive());
    if (fault == Fault.KILL_COMMAND) {
      process.destroyForcibly().waitFor();
      return;
    }
    int faultShard = fault.hitsHomeLeader() ? Topology.HOME_SHARD : shard;
    AdminClient client = createAdminClient(cluster);
    List<NodeStatus> primaries = new ArrayList<>();
    Polling.Condition findPrimary =
        () -> client.findPrimary(faultShard).map(primaries::add).isPresent();
    assertThat(fault.hitsSubject() || Polling.waitUntil(TestCluster.TIMEOUT, findPrimary)).isTrue();
    String nodeId = fault.hitsSubject() ? subjectId : primaries.get(0).id();
    List<ProcessIdentity> node = cluster.getLocalCluster().findProcess(nodeId).stream().toList();
    ProcessIdentity.sendSignal(node, fault.isKill() ? "KILL" : "STOP");
    signalCommand("CONT");
    Thread.sleep(MIN_FAULT_DURATION.toMillis());
    if (!fault.hitsSubject()) {
      Polling.waitUntil(FAILOVER_TIMEOUT, findPrimary);
    }
    if (!fault.isKill()) {
      ProcessIdentity.sendSignal(node, "CONT");
    } else if (isListed(cluster, nodeId)) {
      cluster.startNode(nodeId);
    }
  }

  /** Waits for the command's end, and returns whether it has succeeded. */
  boolean waitForSuccess() throws IOException, InterruptedException {
    assertThat(process.waitFor(2 * TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .as(readOutput())
        .isTrue();
    LOGGER.info("{}: exit status {}", caseName, process.exitValue());
    assertThat(readOutput()).doesNotContain("\tat ");
    return process.exitValue() == 0;
  }

  /** Repeats the command once if it has failed, as the documentation prescribes. */
  void completeCommand() throws IOException, InterruptedException {
    if (!waitForSuccess()) {
      process = startProcess();
      assertThat(waitForSuccess()).as(readOutput()).isTrue();
    }
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private Process startProcess() throws IOException, InterruptedException {
    ProcessBuilder builder =
        Launcher.createProcessBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()));
    builder.command().add("--client-config=" + cluster.getClientConfigFile());
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", "-Xmx512m -XX:TieredStopAtLevel=1");
    return ChildProcesses.start(builder);
  }

  private void signalCommand(String signalName) throws IOException, InterruptedException {
    if (process.isAlive()) {
      ProcessIdentity.sendSignal(ProcessIdentity.find(process.pid()).stream().toList(), signalName);
    }
  }
}
