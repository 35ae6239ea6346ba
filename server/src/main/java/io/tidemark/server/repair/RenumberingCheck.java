package io.tidemark.server.repair;

import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineReason;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Determines that the primary has lost no row in an in-place rebuild that numbered the rows of one
 * table: a replica has the same rows apart from the AUTO_INCREMENT column. The result is kept until
 * the next DDL, because a partly repaired replica no longer shows it. Not thread-safe.
 */
final class RenumberingCheck {
  /** The query reads the whole table. If it keeps failing, the differing keys become undecided. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final Set<QuarantineReason> REPLICA_REASONS =
      Set.of(QuarantineReason.IN_PLACE_REBUILD, QuarantineReason.INEXACT_DDL);

  private final Set<String> verifiedIds = new HashSet<>();
  private long checkedDdlPosition;
  private int attemptCount;

  /**
   * Returns the replicas against which the primary is right despite the rebuild.
   *
   * @param layout must have been read after the snapshots of {@code copies} were opened
   */
  Set<String> findOverwritableIds(ShardCopies shard, CopyGroup copies, TableLayout layout)
      throws IOException, InterruptedException {
    TableName table = layout.table();
    long ddlPosition = shard.history().findDdlPosition(table);
    if (ddlPosition > copies.getPosition()
        || layout.columns().stream().noneMatch(column -> column.definition().isAutoIncrement())) {
      return Set.of();
    }
    if (ddlPosition != checkedDdlPosition) {
      checkedDdlPosition = ddlPosition;
      attemptCount = 0;
      verifiedIds.clear();
    }
    // A replica may have received the statement only after the round read its marks.
    Map<String, MarkRequest.Mark> marksByNode = ShardMarks.readMarks(shard).getMarksByNode(table);
    MarkRequest.Mark primaryMark = marksByNode.get(copies.getPrimaryId());
    if (primaryMark == null || !MarkRequest.Mark.isPrecautionary(primaryMark)) {
      return Set.of();
    }
    Set<String> replicaIds = new HashSet<>();
    for (String replicaId : copies.getReplicaIds()) {
      MarkRequest.Mark mark = marksByNode.get(replicaId);
      if (mark != null && mark.reasons().equals(REPLICA_REASONS)) {
        replicaIds.add(replicaId);
      }
    }
    if (!verifiedIds.containsAll(replicaIds) && attemptCount < MAX_ATTEMPT_COUNT) {
      attemptCount++;
      String sql = new TableQueries(layout).formatUnnumberedChecksumQuery();
      Set<String> differingIds = TableComparator.findDifferingRows(copies.queryAll(sql)).keySet();
      replicaIds.stream().filter(id -> !differingIds.contains(id)).forEach(verifiedIds::add);
    }
    replicaIds.retainAll(verifiedIds);
    return replicaIds;
  }
}
