package io.tidemark.it.lag;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests that retention deletes no transaction that a crash of MySQL could still lose. */
class RetentionSyncIT {
  /** Twice the size limit, so that each row makes all earlier ones expire at once. */
  private static final int ROW_BYTES = 1 << 20;

  private static final int ROW_COUNT = 12;

  private record Commit(String nodeId, long position) {}

  private final Map<Commit, Long> minLsnByCommit = new HashMap<>();
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .setting("consensus.segment_bytes", "256KiB")
            .setting("consensus.retention_bytes", "512KiB")
            .start();
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.notes (id INT KEY, note MEDIUMTEXT)");
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.notes", "0");
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void deletesATransactionOnlyAfterMysqlHasSyncedIt() throws Exception {
    List<NodeStatus> nodes = cluster.getStatuses();
    long startPosition = cluster.waitForPrimary(0).durablePosition();
    for (int id = 1; id <= ROW_COUNT; id++) {
      for (NodeStatus node : nodes) {
        minLsnByCommit.put(
            new Commit(node.id(), startPosition + id), readLsn(node, "current") + ROW_BYTES);
      }
      cluster.executeSql(
          0, "INSERT INTO shop.notes VALUES (%d, REPEAT('x', %d))".formatted(id, ROW_BYTES));
      cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.notes", Integer.toString(id));
      for (NodeStatus node : nodes) {
        readAndVerifyDeletedPosition(node);
      }
    }

    for (NodeStatus node : nodes) {
      cluster.waitUntil(
          node.id() + " has deleted all but the last row from its log",
          () -> readAndVerifyDeletedPosition(node) == startPosition + ROW_COUNT - 1);
    }
  }

  private long readAndVerifyDeletedPosition(NodeStatus node)
      throws IOException, InterruptedException {
    long position = (long) new NodeAccess(cluster, node.id()).readMetric("log_first_position") - 1;
    assertThat(readLsn(node, "flushed_to_disk"))
        .as("the synced LSN of %s, which has deleted position %d", node.id(), position)
        .isGreaterThan(minLsnByCommit.getOrDefault(new Commit(node.id(), position), 0L));
    return position;
  }

  private long readLsn(NodeStatus node, String kind) throws IOException {
    String query = "SHOW GLOBAL STATUS LIKE 'Innodb_redo_log_" + kind + "_lsn'";
    return Long.parseLong(cluster.queryRows(node, query).get(0).split(" ")[1]);
  }
}
