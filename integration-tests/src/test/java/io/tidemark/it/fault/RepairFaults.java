package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
import io.tidemark.it.support.LossOperator;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Injects each fault while only the primary has an acknowledged change of an {@link UnloggedTable},
 * or while its repair runs. The change may be missing only after an operator has found that no copy
 * has it. Not thread-safe.
 */
final class RepairFaults implements FaultWrapper {
  private static final String INEXACT_PROMOTION_MESSAGE =
      "Promoting a copy that may lack acknowledged changes";

  /** A row lock stops the repair halfway, until the shard has recovered or the primary is lost. */
  private static final String BLOCKED_SUFFIX = "-in-quarantine";

  private static final String RUNNING_SUFFIX = "-in-repair";
  private static final int MAX_REPAIR_DELAY_MS = 400;
  private static final String BASE_NAME_PATTERN =
      "((kill|term|stop)-(node|mysql)|partition|reboot|(empty|old)-disk|disk-power-loss)"
          + "-(primary|replica|all)|kill-(with-unsaved-commits|node-in-(clone|promotion))";

  /** The faults in which the exact copy loses its disk. */
  private static final String LOSSY_NAME_PATTERN = "empty-disk-primary-in-\\w+";

  private final FaultCluster faultCluster;
  private final TestCluster cluster;
  private final NodeLogs logs;
  private final Map<String, Long> counts = new TreeMap<>();
  private int tableCount;

  RepairFaults(FaultCluster faultCluster) {
    this.faultCluster = faultCluster;
    cluster = faultCluster.getCluster();
    logs = new NodeLogs(cluster);
  }

  static List<Scenario> listScenarios() {
    List<Scenario> scenarios = new ArrayList<>();
    for (Scenario base : Scenarios.listAll()) {
      if (base.name().matches(BASE_NAME_PATTERN)) {
        scenarios.add(new Scenario(base.name() + BLOCKED_SUFFIX, base.action()));
      }
      // A switchover is refused while the repair is blocked.
      if (base.name().matches(BASE_NAME_PATTERN + "|(kill-in-)?switchover")) {
        scenarios.add(new Scenario(base.name() + RUNNING_SUFFIX, base.action()));
      }
    }
    return scenarios;
  }

  @Override
  public Map<String, Long> runFault(Scenario scenario, Scenario.Roles roles, Injector injector)
      throws Exception {
    counts.clear();
    // A line names only the first quarantined table, which can be that of an earlier fault.
    List<String> earlierPromotions = logs.findLines(INEXACT_PROMOTION_MESSAGE);
    try (UnloggedTable table = new UnloggedTable(faultCluster, roles.getShard(), tableCount++);
        LossOperator operator =
            new LossOperator(cluster, roles.getShard(), table.getName().toString()::equals)) {
      injectDuringRepair(scenario, roles, table, injector);
      List<String> promotions = new ArrayList<>(logs.findLines(INEXACT_PROMOTION_MESSAGE));
      promotions.removeAll(earlierPromotions);
      assertThat(promotions)
          .as("promotions, which must be in the shard of the fault")
          .allMatch(
              line ->
                  roles.listNodes().stream()
                      .anyMatch(node -> line.startsWith(node.getId() + ": ")));
      if (!operator.hasAcceptedLoss() || !scenario.name().matches(LOSSY_NAME_PATTERN)) {
        assertThat(promotions).as("promotions although an exact copy was left").isEmpty();
      }
      counts.put("forced_promotions", (long) promotions.size());
      awaitRepair(roles);
      Instant acceptanceTime =
          promotions.stream().map(NodeLogs::parseTime).min(Instant::compareTo).orElse(Instant.MAX);
      counts.putAll(table.verifyAnswers(acceptanceTime));
      table.verifyFinalState(/* isLossAccepted= */ !promotions.isEmpty());
    }
    return counts;
  }

  private void injectDuringRepair(
      Scenario scenario, Scenario.Roles roles, UnloggedTable table, Injector injector)
      throws Exception {
    Connection writer = cluster.openPrimaryConnection(roles.getShard());
    try {
      table.updateAndLockMiddleRow(writer);
      cluster.waitUntil(
          "the repair has begun", () -> table.isFirstRowUpdated(roles.replica().getStatus()));
      if (scenario.name().endsWith(RUNNING_SUFFIX)) {
        writer.rollback();
        Thread.sleep(roles.random().nextInt(MAX_REPAIR_DELAY_MS));
      }
      if (!roles.replica().getStatus().quarantinedTables().isEmpty()) {
        counts.put("faults_in_quarantine", 1L);
      }
      injector.injectFault();
    } finally {
      writer.abort(Runnable::run);
    }
  }

  private void awaitRepair(Scenario.Roles roles) throws IOException, InterruptedException {
    cluster.waitUntil(
        "the repair has ended",
        () -> {
          List<NodeStatus> nodes = roles.listNodes().stream().map(FaultNode::getStatus).toList();
          return StatusReport.isHealthy(nodes)
              && nodes.stream().allMatch(node -> node.quarantinedTables().isEmpty());
        });
  }
}
