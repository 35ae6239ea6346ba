package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.support.StatusReport;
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
 * or while its repair runs. The change may be missing only as docs/quarantine.md allows. Not
 * thread-safe.
 */
final class RepairFaults implements FaultWrapper {
  static final String INEXACT_PROMOTION_MESSAGE =
      "Promoting a copy that may lack acknowledged changes";

  /** A row lock stops the repair halfway, until the shard has recovered or the primary is lost. */
  private static final String BLOCKED_SUFFIX = "-in-quarantine";

  private static final String RUNNING_SUFFIX = "-in-repair";
  private static final int MAX_REPAIR_DELAY_MS = 400;
  private static final String BASE_NAME_PATTERN =
      "((kill|term|stop)-(node|mysql)|partition|reboot|(empty|old)-disk|disk-power-loss)"
          + "-(primary|replica|all)|kill-(with-unsaved-commits|node-in-(clone|promotion))";

  /** The faults after which the exact copy is the primary or a reachable peer of the leader. */
  private static final String LOSSLESS_NAME_PATTERN =
      "(.*-(replica|clone)|(kill|term)-mysql-primary)-in-\\w+"
          + "|(switchover|term-node-primary)-in-repair";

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
    try (UnloggedTable table = new UnloggedTable(faultCluster, roles.getShard(), tableCount++)) {
      injectDuringRepair(scenario, roles, table, injector);
      List<String> promotions = logs.findLines(INEXACT_PROMOTION_MESSAGE + table.getLogPattern());
      boolean isExactCopyLost = isExactCopyLost(scenario, roles.primary(), table);
      if (scenario.name().matches(LOSSLESS_NAME_PATTERN) && !isExactCopyLost) {
        assertThat(promotions).as("promotions although the exact copy was reachable").isEmpty();
      }
      counts.put("inexact_promotions", (long) promotions.size());
      counts.put("lost_exact_copies", isExactCopyLost ? 1L : 0L);
      awaitRepair(roles, table, isExactCopyLost);
      Instant promotionTime =
          promotions.stream().map(NodeLogs::parseTime).min(Instant::compareTo).orElse(Instant.MAX);
      counts.putAll(table.verifyAnswers(promotionTime));
      table.verifyFinalState(/* allowsOldRows= */ !promotions.isEmpty() && isExactCopyLost);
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

  /** A crash can lose the change in InnoDB, and the node then applies it like any replica. */
  private boolean isExactCopyLost(Scenario scenario, FaultNode oldPrimary, UnloggedTable table)
      throws IOException {
    String pattern =
        "^%s: .*Quarantined%s.*INEXACT_TRANSACTION"
            .formatted(oldPrimary.getId(), table.getLogPattern());
    return scenario.name().startsWith("empty-disk-primary") || !logs.findLines(pattern).isEmpty();
  }

  /** Acts as the operator of docs/repair.md, who is needed only after an inexact promotion. */
  private void awaitRepair(Scenario.Roles roles, UnloggedTable table, boolean isExactCopyLost)
      throws IOException, InterruptedException {
    cluster.waitUntil(
        "the repair has ended",
        () -> {
          List<NodeStatus> nodes = roles.listNodes().stream().map(FaultNode::getStatus).toList();
          for (NodeStatus node : nodes) {
            if (node.comparison() != null && !node.comparison().undecidedTables().isEmpty()) {
              assertThat(counts.get("inexact_promotions")).as("%s", node).isPositive();
              cluster
                  .runCommand(
                      "repair",
                      "--shard=" + roles.getShard(),
                      "--table=" + table.getName(),
                      "--timeout=" + TestCluster.TIMEOUT.toSeconds() + "s",
                      "--from=" + (isExactCopyLost ? node.id() : roles.primary().getId()))
                  .assertSuccess();
              counts.merge("operator_repairs", 1L, Long::sum);
            }
          }
          return StatusReport.isHealthy(nodes)
              && nodes.stream().allMatch(node -> node.quarantinedTables().isEmpty());
        });
  }
}
