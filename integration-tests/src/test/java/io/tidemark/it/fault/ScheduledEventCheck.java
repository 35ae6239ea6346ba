package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a scheduled event follows each shard's primary without running on two servers in one
 * period, and that a disabled event never runs.
 */
final class ScheduledEventCheck {
  private static final String CREATE_EVENT =
      """
      CREATE EVENT scheduler.%1$s_event ON SCHEDULE EVERY 2 SECOND STARTS '2020-01-01 00:00:00' %1$s
      DO INSERT INTO scheduler.executions (status, period, server)
      VALUES ('%1$s', UNIX_TIMESTAMP() DIV 2, @@port)
      """;

  private final TestCluster cluster;
  private final int shardCount;

  ScheduledEventCheck(TestCluster cluster, int shardCount) throws Exception {
    this.cluster = cluster;
    this.shardCount = shardCount;
    for (int shard = 0; shard < shardCount; shard++) {
      cluster.executeSql(
          shard,
          "CREATE DATABASE scheduler",
          "CREATE TABLE scheduler.executions (id SERIAL PRIMARY KEY, status TEXT, period BIGINT, server INT)",
          CREATE_EVENT.formatted("enable"),
          CREATE_EVENT.formatted("disable"));
    }
  }

  /** Call it after the last fault. Returns the counts for the report. */
  Map<String, Long> verifyExecutions() throws Exception {
    Map<String, Long> counts = new HashMap<>();
    long lastPeriod = System.currentTimeMillis() / 2000;
    for (int shard = 0; shard < shardCount; shard++) {
      NodeStatus primary = cluster.waitForPrimary(shard);
      cluster.waitUntil(
          "the scheduled event has run on " + primary.id(),
          () -> !queryExecutions(primary, "id", "WHERE period > " + lastPeriod).isEmpty());
      assertThat(queryExecutions(primary, "DISTINCT status", "")).containsExactly("enable");
      // One server can run a delayed execution and the next one in the same period.
      assertThat(
              queryExecutions(
                  primary, "period", "GROUP BY period HAVING COUNT(DISTINCT server) > 1"))
          .as("periods in which two servers of shard %d ran the event", shard)
          .isEmpty();
      List<String> servers = queryExecutions(primary, "server", "ORDER BY id");
      counts.merge("scheduled_executions", (long) servers.size(), Long::sum);
      for (int index = 1; index < servers.size(); index++) {
        if (!servers.get(index).equals(servers.get(index - 1))) {
          counts.merge("scheduled_event_moves", 1L, Long::sum);
        }
      }
    }
    return counts;
  }

  private List<String> queryExecutions(NodeStatus node, String columns, String clauses)
      throws IOException {
    return cluster.queryRows(node, "SELECT " + columns + " FROM scheduler.executions " + clauses);
  }
}
