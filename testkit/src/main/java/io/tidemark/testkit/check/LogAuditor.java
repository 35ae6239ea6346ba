package io.tidemark.testkit.check;

import io.tidemark.testkit.history.HistoryRecord.Event;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.WriteSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks one shard's event sequence: each transaction is complete and equals one write, and each
 * event's old row is the previous event's new row. MySQL produces the old rows, so that chain is
 * evidence of commit order that does not depend on tokens.
 *
 * <p>Memory is proportional to the number of distinct rows written. Not thread-safe.
 */
public final class LogAuditor {
  private final int shard;
  private final IntFunction<@Nullable WriteSet> writeSets;
  private final Violations violations;
  private final Map<RowId, @Nullable RecordedRow> currentImages = new HashMap<>();
  private final BitSet deliveredIds = new BitSet();
  private final List<Event> transaction = new ArrayList<>();

  private int cascadeCount;

  /** Creates an auditor that looks up the rows of a write id in {@code writeSets}. */
  public LogAuditor(int shard, IntFunction<@Nullable WriteSet> writeSets, Violations violations) {
    this.shard = shard;
    this.writeSets = writeSets;
    this.violations = violations;
  }

  /** Checks the next event of the sequence. */
  public void addEvent(Event event) {
    if (!transaction.isEmpty() && transaction.get(0).position() != event.position()) {
      finishTransaction();
    }
    transaction.add(event);
    boolean followsPrevious =
        currentImages.containsKey(event.row())
            ? Objects.equals(currentImages.get(event.row()), event.before())
            : event.before() == null || event.before().writeId() == 0;
    if (!followsPrevious) {
      violations.add(
          Promise.EVENT_ORDER,
          shard,
          event + " does not follow the row's previous image " + currentImages.get(event.row()));
    }
    currentImages.put(event.row(), event.after());
  }

  /**
   * Applies a cascade event, which follows its transaction's row events and deletes {@code rows}.
   */
  public void addCascade(List<RowId> rows) {
    cascadeCount++;
    rows.forEach(row -> currentImages.put(row, null));
  }

  /** Ends the sequence and returns its summary. */
  public LogSummary finishLog() {
    if (!transaction.isEmpty()) {
      finishTransaction();
    }
    return new LogSummary(
        shard,
        deliveredIds.toByteArray(),
        RowDigest.of(currentImages.values().stream().filter(Objects::nonNull)));
  }

  private void finishTransaction() {
    Set<Long> writeIds = new HashSet<>();
    List<RowId> written = new ArrayList<>();
    List<RowId> deleted = new ArrayList<>();
    for (int index = 0; index < transaction.size(); index++) {
      Event event = transaction.get(index);
      if (event.index() != index || event.eventCount() != transaction.size() + cascadeCount) {
        violations.add(
            Promise.EVENT_ORDER,
            shard,
            "%s arrived as event %d of %d".formatted(event, index, transaction.size()));
      }
      if (event.after() == null) {
        deleted.add(event.row());
      } else {
        written.add(event.row());
        writeIds.add(event.after().writeId());
      }
    }
    long writeId = writeIds.size() == 1 ? writeIds.iterator().next() : 0;
    if (writeId < 1 || writeId > Integer.MAX_VALUE) {
      violations.add(Promise.SAVED_EVENTS, shard, transaction + " is not the result of one write");
    } else {
      checkWrite((int) writeId, new WriteSet(written, deleted));
    }
    transaction.clear();
    cascadeCount = 0;
  }

  private void checkWrite(int writeId, WriteSet actual) {
    long position = transaction.get(0).position();
    if (deliveredIds.get(writeId)) {
      violations.add(
          Promise.SAVED_EVENTS,
          shard,
          "write " + writeId + " appears again at position " + position);
    }
    deliveredIds.set(writeId);
    WriteSet expected = writeSets.apply(writeId);
    if (expected != null
        && !(expected.written().equals(actual.written())
            && expected.deleted().containsAll(actual.deleted()))) {
      violations.add(
          Promise.SAVED_EVENTS,
          shard,
          "position %d has %s, but write %d sent %s"
              .formatted(position, actual, writeId, expected));
    }
  }
}
