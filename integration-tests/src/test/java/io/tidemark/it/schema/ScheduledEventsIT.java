package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks that scheduled events run on whichever node is the primary, and only there. */
@Timeout(300)
class ScheduledEventsIT {
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestCluster.start(1);
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.runs (name VARCHAR(20))");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void enabledEventsFollowThePrimary() throws Exception {
    cluster.switchOver("s0-a");
    cluster.executeSql(
        0,
        "USE shop",
        formatCreate("enabled", "EVERY 1 SECOND"),
        formatCreate("disabled", "EVERY 1 SECOND DISABLE"),
        formatCreate("stopped", "EVERY 1 SECOND"),
        formatCreate("resumed", "EVERY 1 SECOND DISABLE"),
        formatCreate("daily", "EVERY 1 DAY STARTS NOW() + INTERVAL 2 SECOND"),
        formatCreate("once", "AT NOW() + INTERVAL 2 SECOND ON COMPLETION PRESERVE"),
        "ALTER EVENT enabled RENAME TO disable",
        "ALTER EVENT disabled COMMENT 'ENABLE'",
        "ALTER EVENT resumed ENABLE",
        // The driver sends UTF-8, so the server reads this name as three characters.
        "SET NAMES latin1, time_zone = '+09:00'",
        formatCreate("€", "EVERY 1 SECOND ENDS NOW() + INTERVAL 1 HOUR"));
    NodeStatus first = cluster.waitForPrimary(0);
    cluster.waitUntil(
        "the infrequent events have run",
        () ->
            cluster
                .queryRows(first, "SELECT name FROM shop.runs")
                .containsAll(List.of("once", "daily")));
    cluster.executeSql(0, "ALTER EVENT shop.stopped DISABLE");
    cluster.killNode("s0-a");
    assertRunningEvents("enabled", "resumed", "â‚¬");

    // The former primary still has its own statuses, and it learns of this change as a replica.
    cluster.executeSql(0, "ALTER EVENT shop.resumed DISABLE");
    cluster.startNode("s0-a");
    cluster.switchOver("s0-a");
    assertRunningEvents("enabled", "â‚¬");

    cluster.assertAllCopiesReturn(
        "SELECT name FROM shop.runs WHERE name IN ('once', 'daily', 'disabled')", "once", "daily");
    cluster.assertAllCopiesReturn(
        "SELECT DISTINCT DEFINER = CURRENT_USER() FROM information_schema.EVENTS", "1");
    for (NodeStatus node : cluster.getStatuses()) {
      assertThat(cluster.queryRows(node, "SELECT @@event_scheduler"))
          .containsExactly(node.role() == NodeRole.PRIMARY ? "ON" : "OFF");
      assertThat(cluster.getLogFile(node.id())).content().doesNotContain("cloning");
    }
  }

  /** Checks the events that run each second. The test counts the other two at its end. */
  private void assertRunningEvents(String... expectedNames) throws Exception {
    String frequentRuns = "FROM shop.runs WHERE name NOT IN ('once', 'daily')";
    cluster.executeSql(0, "DELETE " + frequentRuns);
    NodeStatus primary = cluster.waitForPrimary(0);
    String query = "SELECT name " + frequentRuns + " GROUP BY name";
    cluster.waitUntil(
        "each event has run twice",
        () ->
            cluster
                .queryRows(primary, query + " HAVING COUNT(*) > 1")
                .containsAll(List.of(expectedNames)));
    assertThat(cluster.queryRows(primary, query)).containsExactlyInAnyOrder(expectedNames);
  }

  private static String formatCreate(String name, String schedule) {
    return "CREATE EVENT `%s` ON SCHEDULE %s DO INSERT INTO runs VALUES ('%s')"
        .formatted(name, schedule, name);
  }
}
