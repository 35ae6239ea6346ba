package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.LoadSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The long set: every scenario, in seeded order, on parallel clusters. See docs/testing.md. */
@Tag("long")
public class FaultCampaignIT {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultCampaignIT.class);
  private static final int FAULT_COUNT = Integer.getInteger("fault.count", 500);
  private static final int CLUSTER_COUNT =
      Integer.getInteger(
          "fault.clusters", Math.max(1, Runtime.getRuntime().availableProcessors() / 6));
  private static final long SEED = Long.getLong("fault.seed", 1);
  private static final String NAME_PATTERN = System.getProperty("fault.names", ".*");
  private static final int SKIPPED_COUNT = Integer.getInteger("fault.skip", 0);
  private static final int FAULTS_PER_CLUSTER = 20;
  private static final int SHARD_COUNT = 2;
  private static final int RATE_PER_SECOND = 200;
  private static final int CONSUMER_COUNT = 3;

  /** The entry point of {@code bundle-fault-tests.sh}. */
  public static void main(String[] arguments) throws Exception {
    new FaultCampaignIT().keepsPromisesThroughEveryFault();
  }

  @Test
  @Timeout(value = 6, unit = TimeUnit.HOURS)
  void keepsPromisesThroughEveryFault() throws Exception {
    List<Scenario> plan = createPlan();
    List<Callable<FaultRun.Result>> runs = new ArrayList<>();
    for (int start = 0; start < plan.size(); start += FAULTS_PER_CLUSTER) {
      List<Scenario> scenarios =
          plan.subList(start, Math.min(plan.size(), start + FAULTS_PER_CLUSTER));
      long seed = SEED * 1_000_000 + SKIPPED_COUNT + start;
      runs.add(() -> runCluster(scenarios, seed));
    }
    List<FaultRun.Outcome> outcomes = new ArrayList<>();
    Map<String, Long> recordCounts = new TreeMap<>();
    List<Throwable> failures = new ArrayList<>();
    ExecutorService executor = Executors.newFixedThreadPool(CLUSTER_COUNT);
    try {
      for (Future<FaultRun.Result> run : executor.invokeAll(runs)) {
        try {
          outcomes.addAll(run.get().outcomes());
          run.get().counts().forEach((kind, count) -> recordCounts.merge(kind, count, Long::sum));
        } catch (ExecutionException e) {
          failures.add(e.getCause());
        }
      }
    } finally {
      executor.shutdownNow();
    }
    String report =
        "%s%d of %d clusters passed, with %d failovers and %s%n"
            .formatted(
                FaultRun.formatOutcomes(outcomes),
                runs.size() - failures.size(),
                runs.size(),
                outcomes.stream().filter(FaultRun.Outcome::isFailover).count(),
                recordCounts);
    Files.writeString(
        Files.createDirectories(Path.of("target")).resolve("fault-campaign.txt"), report);
    LOGGER.info("\n{}", report);
    assertThat(failures).isEmpty();
    assertThat(recordCounts)
        .as("cases that the load must contain")
        .containsKeys(
            "queries_behind_cache",
            "sql_reads_after_wait",
            "jdbc_reads",
            "multi_key_reads",
            "gateway_multi_key_reads",
            "counter_reads");
  }

  private static List<Scenario> createPlan() {
    List<Scenario> selected = new ArrayList<>(Scenarios.listAll());
    selected.removeIf(scenario -> !scenario.name().matches(NAME_PATTERN));
    assertThat(selected).as("scenarios that match fault.names").isNotEmpty();
    Random random = new Random(SEED);
    List<Scenario> plan = new ArrayList<>();
    while (plan.size() < SKIPPED_COUNT + FAULT_COUNT) {
      Collections.shuffle(selected, random);
      plan.addAll(selected);
    }
    // Disk faults are grouped, so that few clusters need loop disks.
    return plan.stream()
        .skip(SKIPPED_COUNT)
        .limit(FAULT_COUNT)
        .sorted(Comparator.comparing(Scenario::needsLoopDisks).reversed())
        .toList();
  }

  private static FaultRun.Result runCluster(List<Scenario> scenarios, long seed) throws Exception {
    // The log retains about three minutes, so later faults also meet snapshots and clones.
    TestCluster.Builder builder =
        TestCluster.builder()
            .shardCount(SHARD_COUNT)
            .setting("consensus.segment_bytes", "2MiB")
            .setting("consensus.retention_bytes", "48MiB")
            .mysqlOption("innodb_redo_log_capacity", "32M")
            .mysqlOption("innodb_buffer_pool_size", "128M");
    try (FaultCluster cluster = new FaultCluster(builder)) {
      if (scenarios.stream().anyMatch(Scenario::needsLoopDisks)) {
        cluster.mountDisks();
      }
      cluster.startGateway();
      return new FaultRun(
              cluster,
              LoadSettings.createSmall(
                  SHARD_COUNT, RATE_PER_SECOND, CONSUMER_COUNT, FaultRun.MAX_DURATION, seed),
              /* hasSchemaChanges= */ true)
          .runScenarios(scenarios);
    } catch (Exception | Error e) {
      LOGGER.error("The cluster with seed {} failed", seed, e);
      throw e;
    }
  }
}
