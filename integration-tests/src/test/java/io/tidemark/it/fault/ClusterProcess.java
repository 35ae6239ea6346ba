package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the clients of one cluster of the {@link FaultPlan} in a JVM and a session of their own.
 * Linux's autogroup scheduling gives each session an equal share of busy cores, and every node and
 * MySQL server is a session, so the clients of several clusters would starve in one. See
 * journal/decisions/answer-checking.md.
 */
final class ClusterProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterProcess.class);
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "fault-clusters");
  private static final String INHERITED_PROPERTY_PATTERN =
      "(fault|tidemark|org\\.slf4j)\\..*|java\\.io\\.tmpdir";

  private ClusterProcess() {}

  /** Runs the cluster whose seed is {@code arguments[0]}. */
  public static void main(String[] arguments) throws Exception {
    // A non-daemon thread that a failure leaves behind must not keep this JVM and its nodes alive.
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (thread, failure) -> {
              LOGGER.error("The cluster failed", failure);
              Runtime.getRuntime().exit(1);
            });
    long seed = Long.parseLong(arguments[0]);
    FaultRun.Result result = FaultPlan.PROFILE.runCluster(FaultPlan.planClusters().get(seed), seed);
    Json.MAPPER.writeValue(getResultFile(seed).toFile(), result);
  }

  /** Runs {@link #main} in a child process, and fails the test if that fails. */
  static FaultRun.Result runCluster(long seed) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    System.getProperties().stringPropertyNames().stream()
        .filter(name -> name.matches(INHERITED_PROPERTY_PATTERN))
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    Collections.addAll(command, "-cp", System.getProperty("java.class.path"));
    Collections.addAll(command, ClusterProcess.class.getName(), Long.toString(seed));
    Path logFile = Files.createDirectories(OUTPUT_DIRECTORY).resolve(seed + ".log");
    Process process =
        ChildProcesses.start(
            new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile()));
    try {
      int exitStatus = process.waitFor();
      LOGGER.info("The cluster with seed {} exited with status {}", seed, exitStatus);
      assertThat(exitStatus).as("the exit status of the cluster in %s", logFile).isZero();
      return Json.MAPPER.readValue(getResultFile(seed).toFile(), FaultRun.Result.class);
    } finally {
      process.destroy();
    }
  }

  private static Path getResultFile(long seed) {
    return OUTPUT_DIRECTORY.resolve(seed + ".json");
  }
}
