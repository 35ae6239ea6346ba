package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  private static final int CLUSTER_COUNT =
      Integer.getInteger(
          "fault.clusters", Math.max(1, Runtime.getRuntime().availableProcessors() / 6));

  /** The entry point of {@code bundle-fault-tests.sh}. */
  public static void main(String[] arguments) throws Exception {
    new FaultCampaignIT().keepsPromisesThroughEveryFault();
  }

  @Test
  @Timeout(value = 6, unit = TimeUnit.HOURS)
  void keepsPromisesThroughEveryFault() throws Exception {
    List<Callable<FaultRun.Result>> runs = new ArrayList<>();
    for (long seed : FaultPlan.planClusters().keySet()) {
      runs.add(() -> ClusterProcess.runCluster(seed));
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
        .containsKeys(FaultPlan.PROFILE.listRequiredCounts().toArray(String[]::new));
  }
}
