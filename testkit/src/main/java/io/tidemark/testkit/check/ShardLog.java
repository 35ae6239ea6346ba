package io.tidemark.testkit.check;

import io.tidemark.testkit.history.HistoryRecord.Copy;
import io.tidemark.testkit.history.HistoryRecord.Event;
import io.tidemark.testkit.history.HistoryRecord.GroupEvent;
import io.tidemark.testkit.history.HistoryRecord.KeyEvent;
import io.tidemark.testkit.history.HistoryRecord.Read;
import io.tidemark.testkit.history.HistoryRecord.Snapshot;
import io.tidemark.testkit.history.HistoryRecord.Write;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.WriteOutcome;
import io.tidemark.testkit.history.WriteSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One shard's log, rebuilt from the events that any consumer received. Not thread-safe. */
final class ShardLog {
  private final int shard;
  private final Violations violations;
  private final NavigableMap<Event, Event> events = new TreeMap<>(Event.LOG_ORDER);
  private final Map<RowId, NavigableMap<Long, Event>> changesByRow = new HashMap<>();
  private final Map<Long, Write> writes = new HashMap<>();
  private final WriteOutcomes.Builder outcomes = new WriteOutcomes.Builder();
  private final Map<RowId, Long> groupPositions = new HashMap<>();
  private final List<Copy> copies = new ArrayList<>();

  ShardLog(int shard, Violations violations) {
    this.shard = shard;
    this.violations = violations;
  }

  void addWrite(Write write) {
    writes.put((long) write.writeId(), write);
    outcomes.add(write.writeId(), write.outcome());
  }

  void addEvent(Event event) {
    if (events.putIfAbsent(event, event) == null) {
      changesByRow
          .computeIfAbsent(event.row(), row -> new TreeMap<>())
          .put(event.position(), event);
    }
  }

  void addCopy(Copy copy) {
    copies.add(copy);
  }

  /** Returns the event after {@code previous}, or the first event if that is null. */
  @Nullable Event findNextEvent(@Nullable Event previous) {
    if (previous == null) {
      return events.isEmpty() ? null : events.firstKey();
    }
    return events.higherKey(previous);
  }

  /** Returns the write that caused {@code event}; null for a delete, which has no write id. */
  @Nullable Write findWrite(Event event) {
    return event.after() == null ? null : writes.get(event.after().writeId());
  }

  /** Checks the complete log against the writes and the copies. */
  void checkLog() {
    LogAuditor auditor = new LogAuditor(shard, this::findWriteSet, violations);
    long latestStartUs = Long.MIN_VALUE;
    for (Event event : events.keySet()) {
      auditor.addEvent(event);
      Write write = findWrite(event);
      if (write != null) {
        if (write.outcome() == WriteOutcome.ACKNOWLEDGED && write.endUs() < latestStartUs) {
          violations.add(
              Promise.EVENT_ORDER,
              shard,
              write + " follows a write that started after its acknowledgment");
        }
        latestStartUs = Math.max(latestStartUs, write.startUs());
      }
    }
    LogSummary summary = auditor.finishLog();
    summary.checkOutcomes(outcomes.build(), violations);
    summary.checkCopies(copies, violations);
  }

  /** Checks that {@code event} equals the first delivery of its token. */
  void checkEvent(Event event) {
    Event first = events.getOrDefault(event, event);
    if (!first.hasSameChange(event)) {
      violations.add(
          Promise.SAVED_EVENTS, shard, "one token has two events: " + first + " and " + event);
    }
  }

  /**
   * Returns {@code event} with the log's rows, or reports that the log lacks it and returns null.
   */
  @Nullable Event resolveKeyEvent(KeyEvent event) {
    Event logged =
        events.get(
            new Event("", shard, event.position(), event.index(), 0, event.row(), null, null, 0));
    if (logged == null
        || !logged.row().equals(event.row())
        || logged.inferOperation() != event.operation()) {
      violations.add(Promise.SAVED_EVENTS, shard, event + " differs from the log's " + logged);
      return null;
    }
    return new Event(
        event.consumer(),
        shard,
        event.position(),
        event.index(),
        logged.eventCount(),
        event.row(),
        logged.before(),
        logged.after(),
        event.timeUs());
  }

  /** Checks that {@code read} returned one committed state between its two tokens. */
  void checkRead(Read read, Map<String, Integer> initialRowCounts) {
    boolean isRight =
        read.images().size() == read.rows().size()
            && read.resultPosition() >= read.position()
            && (matchesState(read, read.position(), initialRowCounts)
                || read.rows().stream()
                    .flatMap(
                        row ->
                            getChanges(row)
                                .subMap(read.position(), false, read.resultPosition(), true)
                                .keySet()
                                .stream())
                    .anyMatch(position -> matchesState(read, position, initialRowCounts)));
    if (!isRight) {
      violations.add(
          Promise.FRESH_READS, shard, read + " matches no committed state between its tokens");
    }
  }

  /** Checks that the group skips no change of a row. It may repeat changes. */
  void checkGroupEvent(GroupEvent event) {
    NavigableMap<Long, Event> changes = getChanges(event.row());
    Long nextPosition = changes.higherKey(groupPositions.getOrDefault(event.row(), 0L));
    if (!changes.containsKey(event.position())) {
      violations.add(Promise.SAVED_EVENTS, shard, event + " is not in the log");
    } else if (nextPosition != null && event.position() > nextPosition) {
      violations.add(Promise.EVENT_ORDER, shard, event + " skips position " + nextPosition);
    }
    groupPositions.merge(event.row(), event.position(), Math::max);
  }

  /** Checks that the group has handled the last change of every row. */
  void checkGroupComplete() {
    changesByRow.forEach(
        (row, changes) -> {
          if (groupPositions.getOrDefault(row, 0L) < changes.lastKey()) {
            violations.add(
                Promise.EVENT_ORDER,
                shard,
                "the group never handled " + changes.lastEntry().getValue());
          }
        });
  }

  /** Compares {@code snapshot} with a copy's final rows, with all later events undone. */
  void checkSnapshot(Snapshot snapshot) {
    if (snapshot.regressionCount() > 0) {
      violations.add(Promise.EVENT_ORDER, shard, "a key went backwards in " + snapshot);
    }
    if (!copies.isEmpty()) {
      List<Event> laterEvents =
          events.descendingKeySet().stream()
              .takeWhile(event -> event.position() > snapshot.position())
              .toList();
      RowDigest expected =
          copies
              .get(0)
              .allRows()
              .minus(RowDigest.of(laterEvents.stream().map(Event::after).filter(Objects::nonNull)))
              .plus(RowDigest.of(laterEvents.stream().map(Event::before).filter(Objects::nonNull)));
      if (!expected.equals(snapshot.allRows())) {
        violations.add(Promise.SAVED_EVENTS, shard, snapshot + " differs from " + expected);
      }
    }
  }

  private boolean matchesState(Read read, long position, Map<String, Integer> initialRowCounts) {
    for (int index = 0; index < read.rows().size(); index++) {
      if (!matchesRow(
          read.rows().get(index), read.images().get(index), position, initialRowCounts)) {
        return false;
      }
    }
    return true;
  }

  private boolean matchesRow(
      RowId row,
      @Nullable RecordedRow image,
      long position,
      Map<String, Integer> initialRowCounts) {
    NavigableMap<Long, Event> changes = getChanges(row);
    if (changes.isEmpty()) {
      boolean exists = row.id() >= 1 && row.id() <= initialRowCounts.getOrDefault(row.table(), 0);
      return image == null ? !exists : exists && image.writeId() == 0;
    }
    Map.Entry<Long, Event> latest = changes.floorEntry(position);
    return Objects.equals(
        image,
        latest == null ? changes.firstEntry().getValue().before() : latest.getValue().after());
  }

  private NavigableMap<Long, Event> getChanges(RowId row) {
    return changesByRow.getOrDefault(row, Collections.emptyNavigableMap());
  }

  private @Nullable WriteSet findWriteSet(int writeId) {
    Write write = writes.get((long) writeId);
    return write == null ? null : write.rows();
  }
}
