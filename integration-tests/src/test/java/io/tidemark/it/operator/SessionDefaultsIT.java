package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks that the node's own SQL does not depend on the session defaults and connections of
 * applications.
 */
@Timeout(400)
class SessionDefaultsIT {
  @Test
  void promotesAndManagesAccounts(@TempDir Path directory) throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .mysqlOption("autocommit", "0")
            .mysqlOption("max_join_size", "1000")
            .mysqlOption("max_connections", "40")
            .mysqlOption("max_user_connections", "0")
            .mysqlOption("default_time_zone", "Asia/Tokyo")
            .mysqlOption("sql_mode", "ANSI_QUOTES,NO_BACKSLASH_ESCAPES,STRICT_ALL_TABLES")
            .mysqlOption("terminology_use_previous", "BEFORE_8_0_26")
            .start()) {
      cluster
          .runCommand(
              "accounts",
              "create",
              "checkout",
              "--role=writer",
              "--output=" + directory.resolve("checkout.json"))
          .assertSuccess();
      cluster.runCommand("passwords", "rotate", "--application-only").assertSuccess();
      cluster.runCommand("update-time-zones").assertSuccess();
      cluster.assertAllCopiesReturn(
          "SELECT CONCAT(CONVERT_TZ('2027-01-10 12:00:00', 'UTC', @@time_zone))",
          "2027-01-10 21:00:00");
      cluster.runCommand("check").assertSuccess();

      cluster.executeSql(
          0, "CREATE DATABASE shop", "CREATE EVENT shop.daily ON SCHEDULE EVERY 1 DAY DO DO 1");
      cluster.runCommand("switchover", "--shard=0").assertSuccess();
      assertThat(
              cluster.queryRows(
                  cluster.waitForPrimary(0), "SELECT STATUS FROM information_schema.EVENTS"))
          .containsExactly("ENABLED");

      List<Connection> connections = new ArrayList<>();
      for (NodeStatus node : cluster.getStatuses()) {
        assertThatThrownBy(() -> openAllConnections(cluster, node, connections))
            .hasMessageContaining("Too many connections");
      }
      cluster.runCommand("check").assertSuccess();
      cluster.runCommand("switchover", "--shard=0").assertSuccess();
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private static void openAllConnections(
      TestCluster cluster, NodeStatus node, List<Connection> connections) throws Exception {
    for (int index = 0; index < 100; index++) {
      connections.add(cluster.openConnection(node.mysqlAddress()));
    }
  }
}
