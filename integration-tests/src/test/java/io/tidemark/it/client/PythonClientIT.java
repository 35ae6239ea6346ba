package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs the Python package, and runs its tests and its example over TLS. */
@Tag("external-tools")
class PythonClientIT {
  /** The default is the system's interpreter, which has the system's httpx. */
  private static final String PYTHON =
      Objects.requireNonNullElse(System.getenv("PYTHON"), "/usr/bin/python3");

  private static final Path SOURCES = Launcher.PROJECT_DIRECTORY.resolve("client-python");

  @TempDir static Path directory;
  private static TestCluster cluster;

  private final Set<String> expectedLines = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isWriting = new AtomicBoolean(true);

  @BeforeAll
  static void installPackageAndStartCluster() throws Exception {
    cluster = TestCluster.builder().shardCount(2).clientTls().start();
    // The build writes into its source directory.
    String copy = directory.resolve("sources").toString();
    Launcher.runProcess(new ProcessBuilder("cp", "-r", SOURCES.toString(), copy)).assertSuccess();
    ProcessBuilder pip = createPythonProcess("-m", "pip", "install", "--target=packages", copy);
    pip.command().addAll(List.of("--no-index", "--no-deps", "--no-build-isolation"));
    Launcher.runProcess(pip).assertSuccess();
    assertThat(directory.resolve("packages/tidemark/py.typed")).exists();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void passesPackageTests() throws Exception {
    Path outputFile = directory.resolve("unittest.log");
    Process process =
        createPythonProcess("-B", "-m", "unittest", "discover", "-v", "-s", SOURCES + "/tests")
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean hasPassed = process.waitFor(8, TimeUnit.MINUTES) && process.exitValue() == 0;
      assertThat(hasPassed).as("%s", Files.readString(outputFile)).isTrue();
      assertThat(outputFile).content().contains("ClusterTest", "ParsingTest");
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void exampleReadsBackEveryOrderAcrossPrimaryKillAndFrozenReplicas() throws Exception {
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, status TEXT)");
    Path outputFile = directory.resolve("orders.log");
    Process example =
        createPythonProcess(
                Launcher.PROJECT_DIRECTORY + "/examples/python/consumer.py",
                cluster.getClientConfigFile().toString())
            .redirectError(directory.resolve("errors.log").toFile())
            .redirectOutput(outputFile.toFile())
            .start();
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<Integer> writer = executor.submit(this::insertOrders);
      waitForNewOrders(example, outputFile);
      String primaryId = cluster.waitForPrimary(0).id();
      cluster.killNode(primaryId);
      waitForNewOrders(example, outputFile);
      cluster.startNode(primaryId);
      cluster.waitUntilHealthy();
      for (var replica : cluster.getReplicas(0)) {
        cluster.signalNode(replica.id(), "STOP");
        try {
          waitForNewOrders(example, outputFile);
        } finally {
          cluster.signalNode(replica.id(), "CONT");
        }
        cluster.waitUntilHealthy();
      }
      isWriting.set(false);
      writer.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      waitForAcknowledgedOrders(example, outputFile);
      // No order is deleted, so a missing row would be a stale read.
      assertThat(Files.readAllLines(outputFile)).noneMatch(line -> line.endsWith(": deleted"));
    } finally {
      isWriting.set(false);
      executor.shutdownNow();
      example.destroyForcibly();
    }
  }

  /** Inserts orders while {@link #isWriting} is set, and returns the acknowledged count. */
  private int insertOrders() throws Exception {
    long id = 1L << 60;
    while (isWriting.get()) {
      try (Connection connection = cluster.openPrimaryConnection(0);
          Statement statement = connection.createStatement()) {
        while (isWriting.get()) {
          id++;
          statement.execute("INSERT shop.orders VALUES (" + id + ", 'NEW')");
          expectedLines.add("order " + id + ": NEW");
        }
      } catch (SQLException e) {
        // The outcome of this insert is unknown, so its line is optional.
        Thread.sleep(100);
      }
    }
    return expectedLines.size();
  }

  private void waitForNewOrders(Process example, Path outputFile) throws Exception {
    int orderCount = expectedLines.size() + 200;
    cluster.waitUntil(orderCount + " orders commit", () -> expectedLines.size() >= orderCount);
    waitForAcknowledgedOrders(example, outputFile);
  }

  private void waitForAcknowledgedOrders(Process example, Path outputFile) throws Exception {
    Set<String> lines = Set.copyOf(expectedLines);
    cluster.waitUntil(
        "the example prints " + lines.size() + " orders",
        () -> !example.isAlive() || Set.copyOf(Files.readAllLines(outputFile)).containsAll(lines));
    assertThat(example.isAlive())
        .as("%s", Files.readString(directory.resolve("errors.log")))
        .isTrue();
  }

  private static ProcessBuilder createPythonProcess(String... arguments) {
    var builder = new ProcessBuilder(PYTHON).directory(directory.toFile());
    builder.command().addAll(List.of(arguments));
    builder.environment().put("PYTHONPATH", directory.resolve("packages").toString());
    builder.environment().put("TIDEMARK_CLIENT_CONFIG", cluster.getClientConfigFile().toString());
    return builder;
  }
}
