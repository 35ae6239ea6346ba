package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.NodeStatus;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The primary never returns while it has the only copy of an unlogged change. */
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
