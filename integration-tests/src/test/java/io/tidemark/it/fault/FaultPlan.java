package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** A campaign's faults, as a function of the {@code fault.*} properties in docs/testing.md. */
final class FaultPlan {
  static final FaultProfile PROFILE =
      FaultProfile.valueOf(System.getProperty("fault.profile", "nodes").toUpperCase(Locale.ROOT));

  private static final int FAULT_COUNT = Integer.getInteger("fault.count", 500);
  private static final long SEED = Long.getLong("fault.seed", 1);
  private static final String NAME_PATTERN = System.getProperty("fault.names", ".*");
  private static final String CLUSTER_SEED_PATTERN = System.getProperty("fault.only", ".*");
  private static final int SKIPPED_COUNT = Integer.getInteger("fault.skip", 0);

  private FaultPlan() {}

  /** Returns each cluster's scenarios by the cluster's seed, in ascending order. */
  static Map<Long, List<Scenario>> planClusters() {
    List<Scenario> plan = drawScenarios();
    Map<Long, List<Scenario>> clusters = new TreeMap<>();
    int clusterSize = PROFILE.getFaultsPerCluster();
    for (int start = 0; start < plan.size(); start += clusterSize) {
      clusters.put(
          SEED * 1_000_000 + SKIPPED_COUNT + start,
          plan.subList(start, Math.min(plan.size(), start + clusterSize)));
    }
    clusters.keySet().removeIf(seed -> !seed.toString().matches(CLUSTER_SEED_PATTERN));
    assertThat(clusters).as("clusters that match fault.only").isNotEmpty();
    return clusters;
  }

  private static List<Scenario> drawScenarios() {
    List<Scenario> selected = PROFILE.listScenarios();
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
}
