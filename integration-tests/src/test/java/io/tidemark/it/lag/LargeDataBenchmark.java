package io.tidemark.it.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.Polling;
import io.tidemark.client.JdbcClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures failover and maintenance at the highest write rate. benchmarks/large-data.sh runs it.
 */
class LargeDataBenchmark {
  private static final int BUFFER_POOL_MIB = Integer.getInteger("benchmark.buffer.pool.mib", 64);
  private static final int WRITER_COUNT = Integer.getInteger("benchmark.writers", 128);
  private static final List<String> PHASES =
      List.of(System.getProperty("benchmark.phases", "").split(" "));
  private static final int ROW_COUNT =
      (int) ((3L * BUFFER_POOL_MIB << 20) / OrderWriters.ROW_BYTES);
  private static final long WARMUP_MS = 10_000;
  private static final long STEADY_MS = 20_000;
  private static final Map<String, String> MYSQL_OPTIONS =
      Map.of(
          "innodb_buffer_pool_size", BUFFER_POOL_MIB + "M",
          "innodb_redo_log_capacity", "512M",
          "innodb_max_dirty_pages_pct_lwm", "50",
          "innodb_log_writer_threads", "OFF",
          "innodb_purge_threads", "1");

  @TempDir private Path directory;
  private final List<String> results = new ArrayList<>();

  @Test
  @Timeout(value = 2, unit = TimeUnit.HOURS)
  void measuresPhases() throws Exception {
    if (PHASES.contains("native")) {
      measureNativeReplication();
    }
    TestCluster.Builder builder =
        TestCluster.builder().nodeJavaOptions("-XX:TieredStopAtLevel=4", "-Xmx2g");
    MYSQL_OPTIONS.forEach(builder::mysqlOption);
    try (TestCluster cluster = builder.start();
        JdbcClient jdbc = JdbcClient.connect(cluster.getClientConfig())) {
      Callable<Connection> connector = jdbc.getPrimaryDataSource(0)::getConnection;
      OrderWriters.createTable(connector, ROW_COUNT);
      addResult(
          "table rows=%d size_mib=%d buffer_pool_mib=%d writers=%d",
          ROW_COUNT, OrderWriters.readTableBytes(connector) >> 20, BUFFER_POOL_MIB, WRITER_COUNT);
      measureCluster(cluster, connector);
    }
  }

  private void measureNativeReplication() throws Exception {
    try (NativeReplicaSet servers = new NativeReplicaSet()) {
      servers.start(directory, MYSQL_OPTIONS);
      OrderWriters.createTable(servers::openPrimaryConnection, ROW_COUNT);
      servers.waitForReplicas();
      OrderWriters writers =
          new OrderWriters(servers::openPrimaryConnection, ROW_COUNT, WRITER_COUNT);
      try {
        Thread.sleep(WARMUP_MS);
        long appliedCount = servers.readAppliedCount();
        long commitCount = writers.getCommitCount();
        long startNs = System.nanoTime();
        Thread.sleep(STEADY_MS);
        appliedCount = servers.readAppliedCount() - appliedCount;
        double seconds = (System.nanoTime() - startNs) / 1e9;
        addResult(
            "native seconds=%.0f commits_per_s=%.0f applied_per_s=%.0f",
            seconds, (writers.getCommitCount() - commitCount) / seconds, appliedCount / seconds);
      } finally {
        writers.stop();
      }
    }
  }

  private void measureCluster(TestCluster cluster, Callable<Connection> connector)
      throws Exception {
    try (OrderVerifier verifier = new OrderVerifier(cluster, ROW_COUNT);
        LagSampler lag = new LagSampler(cluster)) {
      OrderWriters writers = new OrderWriters(connector, ROW_COUNT, WRITER_COUNT);
      try {
        Thread.sleep(WARMUP_MS);
        for (String phase : PHASES) {
          if (!phase.equals("native")) {
            measurePhase(phase, cluster, writers, lag);
          }
        }
      } finally {
        writers.stop();
      }
      long wrongCount = verifier.countWrongAnswers(writers);
      addResult("checks commits=%d wrong_answers=%d", writers.getCommitCount(), wrongCount);
      assertThat(wrongCount).isZero();
    }
  }

  private void measurePhase(String phase, TestCluster cluster, OrderWriters writers, LagSampler lag)
      throws Exception {
    cluster.waitUntilHealthy();
    writers.takeMaxPauseMs();
    lag.takeMaxLagMs();
    long commitCount = writers.getCommitCount();
    long appliedPosition = readAppliedPosition(cluster);
    long startNs = System.nanoTime();
    runPhase(phase, cluster);
    // A pause that began in the phase counts in full.
    long finalCount = writers.getCommitCount() + 2L * WRITER_COUNT;
    assertThat(Polling.waitUntil(TestCluster.TIMEOUT, () -> writers.getCommitCount() > finalCount))
        .isTrue();
    long appliedCount = readAppliedPosition(cluster) - appliedPosition;
    double seconds = (System.nanoTime() - startNs) / 1e9;
    addResult(
        "%s seconds=%.0f commits_per_s=%.0f applied_per_s=%.0f max_pause_ms=%d max_lag_ms=%d",
        phase,
        seconds,
        (writers.getCommitCount() - commitCount) / seconds,
        appliedCount / seconds,
        writers.takeMaxPauseMs(),
        lag.takeMaxLagMs());
  }

  private void runPhase(String phase, TestCluster cluster) throws Exception {
    String replicaId = cluster.getReplicas(0).get(0).id();
    switch (phase) {
      case "steady" -> Thread.sleep(STEADY_MS);
      case "backup" ->
          Launcher.runCommand(
                  "backup",
                  "--config=" + cluster.getLocalCluster().getDirectory().getConfigFile(),
                  "--node-id=" + replicaId,
                  "--output-dir=" + directory.resolve("backup-" + results.size()))
              .assertSuccess();
      case "rolling-restart" -> cluster.runCommand(phase).assertSuccess();
      case "replace-node" -> cluster.runCommand(phase, "--node-id", replicaId).assertSuccess();
      case "kill-primary" -> {
        String primaryId = cluster.waitForPrimary(0).id();
        cluster.killNode(primaryId);
        cluster.waitForPrimary(0);
        cluster.startNode(primaryId);
      }
      default -> throw new IllegalArgumentException("unknown phase '" + phase + "'");
    }
  }

  private static long readAppliedPosition(TestCluster cluster) throws InterruptedException {
    return cluster.getReplicas(0).stream()
        .mapToLong(node -> node.visiblePosition())
        .max()
        .orElseThrow();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void addResult(String format, Object... values) throws Exception {
    results.add(String.format(Locale.ROOT, format, values));
    Files.write(Path.of("target", "large-data.txt"), results);
  }
}
