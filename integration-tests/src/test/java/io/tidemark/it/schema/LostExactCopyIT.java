package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary returns late or never, while it has the only copy of an unlogged change. */
@Timeout(400)
class LostExactCopyIT {
  private static final String QUERY = "SELECT total FROM shop.orders WHERE id = 1";

  @Test
  @ExpectedToFail(
      value = "Until its repair, a confirmed row that MySQL did not log is on one disk",
      withExceptions = AssertionError.class)
  void confirmedChangeSurvivesTheLossOfThePrimaryDisk() throws Exception {
    assertThat(runSetup(LostExactCopyIT::readTotalsAfterLoss)).contains("11");
  }

  @Test
  @ExpectedToFail(
      value = "A copy beyond the retention never reaches the record of the accepted loss",
      withExceptions = AssertionError.class)
  void formerPrimaryThatReturnsBeyondTheRetentionPreservesItsData() throws Exception {
    assertThat(runSetup(LostExactCopyIT::hasPreservedDataAfterLateReturn)).isTrue();
  }

  private static boolean hasPreservedDataAfterLateReturn() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder().setting("consensus.retention_age", "8s").start();
        Connection writer = cluster.openPrimaryConnection(0)) {
      NodeStatus former = cluster.waitForPrimary(0);
      List<NodeStatus> replicas = cluster.getReplicas(0);
      InexactPromotionIT.createTables(cluster);
      InexactPromotionIT.updateWithoutLog(writer, 1);
      cluster.killNode(former.id());
      writer.abort(Runnable::run);
      InexactPromotionIT.waitForLeader(cluster);
      cluster
          .runCommand("force-promote", "--node-id=" + replicas.get(0).id(), "--accept-data-loss")
          .assertSuccess();
      long position = cluster.waitForPrimary(0).durablePosition();
      for (NodeStatus node : replicas) {
        cluster.waitUntil(
            "the record has expired",
            () -> cluster.readMetric(node.id(), "tidemark_log_first_position ") > position);
      }
      cluster.start();
      cluster.assertAllCopiesReturn(QUERY, "10");
      return Files.exists(Path.of(former.dataDirectory(), "mysql-preserved"));
    }
  }

  private static List<String> readTotalsAfterLoss() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection writer = cluster.openPrimaryConnection(0)) {
      InexactPromotionIT.createTables(cluster);
      cluster.assertAllCopiesReturn(QUERY, "10");
      InexactPromotionIT.updateWithoutLog(writer, 1);
      cluster.killNode(cluster.waitForPrimary(0).id());
      writer.abort(Runnable::run);
      InexactPromotionIT.waitForLeader(cluster);
      List<String> totals = new ArrayList<>();
      for (NodeStatus node : cluster.getStatuses()) {
        if (node.role().isServing()) {
          // A leader that waits admits no users.
          try (var session =
              new AdminSession(new RepairCluster(cluster).getNodeEndpoint(node.id()))) {
            totals.add(session.execute(TestCluster.TIMEOUT, QUERY).get(0).get("total"));
          }
        }
      }
      return totals;
    }
  }
}
