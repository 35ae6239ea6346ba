package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;

/**
 * Quarantines the primary's own copy of a table whose in-place rebuild can have lost rows. The mark
 * is durable before the statement is logged, and follows the rows through later DDL. Not
 * thread-safe.
 */
public final class RebuildMarker {
  private final QuarantineSet quarantine;
  private long position;

  /** Creates a marker of the transactions after {@code lastPosition}. */
  public RebuildMarker(QuarantineSet quarantine, long lastPosition) {
    this.quarantine = quarantine;
    position = lastPosition;
  }

  /** Call it for each transaction, in order, before it is appended with {@code info}. */
  public void addTransaction(CapturedTransaction captured, TransactionMetadata info) {
    position++;
    if (captured.getStatement() != null
        && (info.attributes().rebuildsInPlace()
            || captured.getTables().stream().anyMatch(this::isMarked))) {
      quarantine.markTables(captured.getTables(), QuarantineReason.IN_PLACE_REBUILD, position);
    }
  }

  private boolean isMarked(TableName table) {
    QuarantineMark mark = quarantine.findMark(table);
    return mark != null && mark.appliesToPrimary();
  }
}
