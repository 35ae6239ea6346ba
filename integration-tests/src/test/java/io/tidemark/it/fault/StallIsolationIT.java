package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.TextTable;
import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.BenchReport;
import io.tidemark.testkit.load.LoadRun;
import io.tidemark.testkit.load.LoadSettings;
import io.tidemark.testkit.load.LocalWorker;
import io.tidemark.testkit.load.Percentiles;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.load.WorkerRole;
import io.tidemark.testkit.workload.WorkloadKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Measures each shard's p99, alternately with and without 200 ms stalls of shard 0's followers. */
@Tag("long")
class StallIsolationIT {
  private static final int SHARD_COUNT = 3;
  private static final int ROUND_COUNT = 3;
  private static final long STALL_MS = 200;
  private static final long STALL_INTERVAL_MS = 1000;

  @Test
  @Timeout(value = 20, unit = TimeUnit.MINUTES)
  void measuresOtherShardsDuringStalls() throws Exception {
    TextTable table = new TextTable("STALLS", "P99_MS_BY_SHARD", "MAX_MS_BY_SHARD");
    try (TestCluster cluster =
        TestCluster.builder()
            .shardCount(SHARD_COUNT)
            .nodeJavaOptions("-XX:TieredStopAtLevel=4")
            .start()) {
      runLoad(cluster, Duration.ofSeconds(40), List.of());
      Long term = cluster.waitForPrimary(0).term();
      List<ProcessIdentity> followers =
          cluster.getReplicas(0).stream()
              .map(node -> ProcessIdentity.find(node.pid()).orElseThrow())
              .toList();
      for (int runIndex = 0; runIndex < 2 * ROUND_COUNT; runIndex++) {
        boolean hasStalls = runIndex % 2 == 1;
        List<Percentiles> shards =
            runLoad(cluster, Duration.ofSeconds(10), hasStalls ? followers : List.of())
                .details()
                .readBackMsByShard();
        table.addRow(
            hasStalls,
            shards.stream().map(Percentiles::p99).toList(),
            shards.stream().map(Percentiles::max).toList());
      }
      Files.writeString(Path.of("target", "stall-isolation.txt"), table + "\n");
      assertThat(cluster.waitForPrimary(0).term()).isEqualTo(term);
    }
  }

  private static BenchReport runLoad(
      TestCluster cluster, Duration duration, List<ProcessIdentity> stalled) throws Exception {
    LoadSettings settings =
        new LoadSettings(
            WorkloadKind.SINGLE_ROW,
            Set.of(),
            Collections.nCopies(SHARD_COUNT, 500.0),
            30,
            2000,
            duration.toMillis(),
            20_000,
            LoadSettings.DEFAULT_KEY_SKEW,
            128,
            LoadSettings.ColdReads.NONE,
            /* keysOnly= */ false,
            Set.of(),
            1);
    RunClock clock = new RunClock();
    try (LocalWorker worker =
            new LocalWorker(cluster.getClientConfig(), WorkerRole.BOTH, 6, clock, null);
        LoadRun run =
            new LoadRun(cluster.getClientConfig(), settings, List.of(worker), clock, null)) {
      run.prepareRun();
      Future<BenchReport> load = Tasks.startTask("stall-load", run::executeRun);
      while (!load.isDone()) {
        ProcessIdentity.sendSignal(stalled, "STOP");
        Thread.sleep(STALL_MS);
        ProcessIdentity.sendSignal(stalled, "CONT");
        Thread.sleep(STALL_INTERVAL_MS - STALL_MS);
      }
      assertThat(load.get().hasPassed()).as(load.get().formatText()).isTrue();
      return load.get();
    }
  }
}
