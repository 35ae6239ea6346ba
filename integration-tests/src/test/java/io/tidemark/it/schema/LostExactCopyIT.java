package io.tidemark.it.schema;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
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
  void formerPrimaryThatReturnsBeyondTheRetentionPreservesItsData() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder().setting("consensus.retention_age", "8s").start()) {
      List<NodeStatus> replicas = cluster.getReplicas(0);
      NodeStatus forced = replicas.get(0);
      NodeStatus follower = replicas.get(1);
      NodeStatus former = killPrimaryWithUnloggedChange(cluster);
      forcePromotion(cluster, forced);
      waitForExpiry(cluster, replicas);

      cluster.start();

      cluster.assertAllCopiesReturn(QUERY, "10");
      assertThat(Path.of(former.dataDirectory(), "mysql-preserved/shop/orders.ibd")).exists();

      // A copy that has reached the record has nothing to preserve.
      new RepairCluster(cluster).waitUntilEqual();
      cluster.stopNode(follower.id());
      cluster.executeSql(0, "UPDATE shop.orders SET total = 12");
      waitForExpiry(cluster, List.of(forced, former));
      cluster.start();
      cluster.assertAllCopiesReturn(QUERY, "12");
      assertThat(Path.of(follower.dataDirectory(), "mysql-preserved")).doesNotExist();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A copy that applied a forced promotion under an earlier release stores no position",
      withExceptions = AssertionError.class)
  void lateFormerPrimaryPreservesItsDataBesideUpgradedPeers() throws Exception {
    assertThat(runSetup(LostExactCopyIT::listFilesAfterReturnBesideUpgradedPeers))
        .contains("mysql-preserved");
  }

  private static List<String> listFilesAfterReturnBesideUpgradedPeers() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder().setting("consensus.retention_age", "8s").start()) {
      List<NodeStatus> replicas = cluster.getReplicas(0);
      NodeStatus former = killPrimaryWithUnloggedChange(cluster);
      forcePromotion(cluster, replicas.get(0));
      waitForExpiry(cluster, replicas);
      for (NodeStatus node : replicas) {
        cluster.stopNode(node.id());
        // An earlier release does not write this file.
        Files.delete(Path.of(node.dataDirectory(), "mysql/tidemark.accepted-loss"));
        cluster.startNode(node.id());
        cluster.waitUntil(
            node.id() + " serves", () -> cluster.getStatus(node.id()).role().isServing());
      }
      cluster.start();
      return List.of(Path.of(former.dataDirectory()).toFile().list());
    }
  }

  @Test
  void exactCopyIsReplacedBesideALostPeerOnlyIfTheLossIsAccepted() throws Exception {
    try (TestCluster cluster = TestCluster.start(1)) {
      List<NodeStatus> replicas = cluster.getReplicas(0);
      NodeStatus former = killPrimaryWithUnloggedChange(cluster);
      long generation = cluster.getConfig().getNode(former.id()).generation();
      String nodeOption = "--node-id=" + former.id();
      cluster.killNode(replicas.get(1).id());
      assertThat(cluster.runCommand("replace-node", nodeOption).stderr())
          .contains("may have the only right copy");

      cluster.runCommand("replace-node", nodeOption, "--accept-data-loss").assertSuccess();

      assertThat(
              Path.of(
                  former.dataDirectory() + ".generation-" + generation, "mysql/shop/orders.ibd"))
          .exists();
      DurableFiles.deleteRecursively(Path.of(replicas.get(1).dataDirectory()));
      cluster.startNode(replicas.get(1).id());
      InexactPromotionIT.waitForLeader(cluster);
      assertThat(cluster.getStatuses()).noneMatch(node -> node.role() == NodeRole.PRIMARY);
      forcePromotion(cluster, replicas.get(0));
      cluster.waitUntilHealthy();
      cluster.executeSql(0, "UPDATE shop.orders SET total = total + 10");
      cluster.assertAllCopiesReturn(QUERY, "20");
    }
  }

  /** Returns the killed primary, once both replicas have marks and one of them leads. */
  private static NodeStatus killPrimaryWithUnloggedChange(TestCluster cluster) throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    InexactPromotionIT.createTables(cluster);
    try (Connection writer = cluster.openPrimaryConnection(0)) {
      InexactPromotionIT.updateWithoutLog(writer, 1);
      cluster.waitUntil(
          "both replicas have quarantined the table",
          () ->
              cluster.getReplicas(0).stream()
                      .filter(node -> !node.quarantinedTables().isEmpty())
                      .count()
                  == 2);
      cluster.killNode(primary.id());
      writer.abort(Runnable::run);
    }
    InexactPromotionIT.waitForLeader(cluster);
    return primary;
  }

  private static void forcePromotion(TestCluster cluster, NodeStatus node) throws Exception {
    cluster
        .runCommand("force-promote", "--node-id=" + node.id(), "--accept-data-loss")
        .assertSuccess();
  }

  private static void waitForExpiry(TestCluster cluster, List<NodeStatus> nodes) throws Exception {
    long position = cluster.waitForPrimary(0).durablePosition();
    for (NodeStatus node : nodes) {
      cluster.waitUntil(
          "position " + position + " has expired on " + node.id(),
          () -> cluster.readMetric(node.id(), "tidemark_log_first_position ") > position);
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
