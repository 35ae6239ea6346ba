package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The only copy of an unlogged change returns after a quarantined replica has become primary. */
@Timeout(300)
class InexactPromotionIT {
  private static final String QUERY = "SELECT total FROM shop.orders WHERE id = 1";

  /** Time in which a wrong implementation can lift a mark or overwrite a row. */
  private static final long REPAIR_TIME_MS = 4000;

  enum InterveningStep {
    SECOND_CAUSE,
    SWITCHOVER
  }

  @ParameterizedTest
  @EnumSource
  void exactCopyIsNotOverwrittenWithoutOperator(InterveningStep step) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder().setting("repair.table_interval", "1s").start()) {
      RepairCluster copies = new RepairCluster(cluster);
      cluster.executeSql(
          0,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
          "CREATE TABLE shop.items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES shop.orders (id))",
          "INSERT INTO shop.orders VALUES (1, 10), (2, 10)");
      NodeStatus exactNode = cluster.waitForPrimary(0);
      Connection writer = cluster.openPrimaryConnection(0);
      updateWithoutLog(writer, 1);
      // The lock blocks the repair.
      writer.createStatement().execute(QUERY + " FOR UPDATE");
      try (Connection administrator = copies.openNodeConnection(exactNode.id())) {
        administrator.createStatement().execute("FLUSH LOCAL ENGINE LOGS");
      }
      cluster.killNode(exactNode.id());
      writer.abort(Runnable::run);
      assertThat(cluster.queryRows(cluster.waitForPrimary(0), QUERY)).containsExactly("10");

      Thread.sleep(REPAIR_TIME_MS);
      if (step == InterveningStep.SWITCHOVER) {
        copies.runCommand("switchover", "--shard=0").assertSuccess();
      } else {
        try (Connection secondWriter = cluster.openPrimaryConnection(0)) {
          updateWithoutLog(secondWriter, 2);
        }
      }
      Thread.sleep(REPAIR_TIME_MS);
      cluster.start();
      Thread.sleep(REPAIR_TIME_MS);
      cluster.waitUntil(
          "the difference is undecided or overwritten",
          () ->
              !copies.getComparisonStatus().undecidedTables().isEmpty()
                  || cluster.queryRows(exactNode, QUERY).equals(List.of("10")));
      assertThat(cluster.queryRows(exactNode, QUERY)).containsExactly("11");

      copies.repairTable("shop.orders", exactNode.id());
      cluster.assertAllCopiesReturn(QUERY, "11");
    }
  }

  private static void updateWithoutLog(Connection writer, int id) throws SQLException {
    writer.setAutoCommit(false);
    try (Statement statement = writer.createStatement()) {
      statement.execute("LOCK TABLES shop.orders WRITE");
      statement.execute("UPDATE shop.orders SET total = 11 WHERE id = " + id);
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.orders VALUES (1, 0)"))
          .hasMessageContaining("Duplicate");
      statement.execute("INSERT INTO shop.orders VALUES (" + -id + ", 0)");
      writer.commit();
      statement.execute("UNLOCK TABLES");
    }
  }
}
