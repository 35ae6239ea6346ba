package io.tidemark.server.repair;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.DifferenceRecords;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the primary's {@link DifferenceRecords}, and omits redundant ones. Thread-safe. */
final class DifferenceRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(DifferenceRecorder.class);

  /** The nodes that every record of a table has exempted, since a mark of it was last lifted. */
  private final Map<TableName, Set<String>> exemptIdsByTable = new HashMap<>();

  private long term;

  /**
   * Makes every copy except those of {@code exemptIds} quarantine {@code table}, whenever it
   * applies the log. After an SQL error, the next round of the table's repair calls this again.
   */
  synchronized void recordDifference(ShardCopies shard, TableName table, Set<String> exemptIds)
      throws CopyException, InterruptedException {
    RepairContext context = shard.context();
    long currentTerm = context.consensus().getState().term();
    if (term != currentTerm) {
      term = currentTerm;
      exemptIdsByTable.clear();
    }
    Set<String> previousIds = exemptIdsByTable.get(table);
    if (previousIds != null && exemptIds.containsAll(previousIds)) {
      return;
    }
    try (ComparisonConnection connection = context.openConnection()) {
      // The primary's exemption must not outlive its unlogged changes in a crash.
      connection.execute("FLUSH LOCAL ENGINE LOGS");
      long position = context.watermarks().durable().get();
      for (String nodeId : exemptIds) {
        requestExemption(shard, nodeId, position);
      }
      connection.execute(DifferenceRecords.formatRecord(table, position, exemptIds));
      exemptIdsByTable
          .computeIfAbsent(table, name -> new HashSet<>(exemptIds))
          .retainAll(exemptIds);
    } catch (SQLException e) {
      LOGGER.warn("Cannot record the difference of {} in the log: {}", table, e.getMessage());
    }
  }

  /** Makes the next difference of {@code table} need a record, because a copy loses its mark. */
  synchronized void forgetTable(TableName table) {
    exemptIdsByTable.remove(table);
  }

  /**
   * A replica that fails to store its exemption quarantines the table until its next comparison.
   */
  private static void requestExemption(ShardCopies shard, String nodeId, long position)
      throws CopyException, InterruptedException {
    try {
      shard.sendMarkRequest(nodeId, MarkRequest.of(MarkRequest.Type.EXEMPT, List.of(), position));
    } catch (CopyException e) {
      if (nodeId.equals(shard.context().getNodeId())) {
        throw e;
      }
      LOGGER.debug("Cannot store an exemption on {}", e.getMessage());
    }
  }
}
