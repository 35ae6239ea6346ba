package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.fault.FeatureHistory.BinlogTransaction;
import io.tidemark.it.fault.FeatureHistory.Change;
import io.tidemark.it.fault.FeatureHistory.Copy;
import io.tidemark.it.fault.FeatureHistory.CurrentToken;
import io.tidemark.it.fault.FeatureHistory.Event;
import io.tidemark.it.fault.FeatureHistory.HandledEvent;
import io.tidemark.it.fault.FeatureHistory.Pause;
import io.tidemark.it.fault.FeatureHistory.Read;
import io.tidemark.it.fault.FeatureHistory.Write;
import io.tidemark.mysql.gtid.GtidSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Corrupts a valid history, in which write N changes one order at position N and time 10 N. */
class FeatureCheckerTest {
  private static final String UUID = "3e11fa47-71ca-11e1-9e33-c80aa9429562";
  private static final long ORDER_ID = 7;
  private static final long WRITE_COUNT = 40;

  private final FeatureHistory history = new FeatureHistory();
  private final List<Event> log = new ArrayList<>();
  private final Set<Long> savedWriteIds = new HashSet<>();
  private final Queue<BinlogTransaction> binlog = new ArrayDeque<>();

  @BeforeEach
  void createValidHistory() {
    for (long id = 1; id <= WRITE_COUNT; id++) {
      var change = new Change(id == 1 ? "c" : "u", ORDER_ID, computeRow(id - 1), computeRow(id));
      var event = new Event(id, 0, UUID + ":" + id, change);
      log.add(event);
      savedWriteIds.add(id);
      history.writes.add(new Write(id, List.of(ORDER_ID), null, 10 * id));
      history.handledEvents.add(new HandledEvent(event, 10 * id));
      binlog.add(new BinlogTransaction(event.gtid(), List.of(change)));
    }
    history.addStream("log", FeatureView.FULL).addAll(log);
    history.binlogsByReader.put("reader", binlog);
    history.reads.add(new Read("reader", List.of(), ORDER_ID, 2, 4, computeRow(3)));
    history.copies.add(new Copy("sql", FeatureView.FULL, 5, Map.of(ORDER_ID, computeRow(5))));
    history.currentTokens.add(new CurrentToken("client", 31, 3));
    history.pauses.add(new Pause(11, 19));
    assertThat(listFailedChecks()).isEmpty();
  }

  @Test
  void findsLostWrite() {
    history.writes.add(new Write(99, List.of(ORDER_ID), null, 990L));
    assertThat(listFailedChecks()).containsExactly("lost write");
  }

  @Test
  void findsEventOfUnsavedWrite() {
    savedWriteIds.remove(WRITE_COUNT);
    assertThat(listFailedChecks()).containsExactly("lost write", "log");
  }

  @Test
  void findsMissingAndExcessEventOfSelection() {
    Queue<Event> events = history.addStream("filtered", FeatureView.FILTERED);
    log.stream()
        .filter(event -> Objects.nonNull(FeatureView.FILTERED.applyTo(event.change())))
        .forEach(events::add);
    assertThat(events).hasSizeBetween(2, log.size() - 1);
    assertThat(listFailedChecks()).isEmpty();

    events.remove();
    assertThat(listFailedChecks()).containsExactly("stream");
    events.clear();
    events.addAll(log);
    assertThat(listFailedChecks()).containsExactly("stream");
  }

  @Test
  void findsHiddenColumnInEventReadAndSnapshot() {
    history.addStream("key", FeatureView.COLUMN_LIST).addAll(log);
    history.reads.add(new Read("key", FeatureView.KEY_COLUMNS, ORDER_ID, 3, 3, computeRow(3)));
    history.copies.add(
        new Copy("key", FeatureView.COLUMN_LIST, 3, Map.of(ORDER_ID, computeRow(3))));
    assertThat(listFailedChecks()).containsExactly("stream", "read", "copy");
  }

  @Test
  void findsStaleAbsentAndFutureRead() {
    history.reads.add(new Read("stale", List.of(), ORDER_ID, 3, 9, computeRow(2)));
    history.reads.add(new Read("absent", List.of(), ORDER_ID, 3, 9, null));
    history.reads.add(new Read("future", List.of(), ORDER_ID, 3, 9, computeRow(10)));
    assertThat(listFailedChecks()).containsExactly("read", "read", "read");
  }

  @Test
  void findsCurrentTokenBeforeAcknowledgedWrite() {
    history.currentTokens.add(new CurrentToken("deposed", 31, 2));
    assertThat(listFailedChecks()).containsExactly("current token");
  }

  @Test
  void findsReorderedAndMissingBinlogTransaction() {
    binlog.add(binlog.remove());
    assertThat(listFailedChecks()).containsExactly("binlog");
    binlog.removeIf(transaction -> transaction.gtid().endsWith(":1"));
    assertThat(listFailedChecks()).containsExactly("binlog");
  }

  @Test
  void findsRetractedAndRepeatedBinlogTransaction() {
    binlog.add(new BinlogTransaction(UUID + ":99", List.of()));
    binlog.add(new BinlogTransaction(UUID + ":1", List.of()));
    assertThat(listFailedChecks()).containsExactly("binlog", "binlog");
  }

  @Test
  void findsReorderedAndMissingGroupEvent() {
    HandledEvent first = history.handledEvents.remove();
    assertThat(listFailedChecks()).containsExactly("group events");
    history.handledEvents.add(first);
    assertThat(listFailedChecks()).containsExactly("group order");
  }

  @Test
  void findsIgnoredSkipPauseAndIncompleteBackfill() {
    history.skippedEvents.add(log.get(3));
    history.pauses.add(new Pause(15, 25));
    history.backfills.add(Set.of(1L));
    assertThat(listFailedChecks()).containsExactly("group events", "group pause", "group backfill");
  }

  private List<String> listFailedChecks() {
    return FeatureChecker.findViolations(
            history, savedWriteIds, GtidSet.parse(UUID + ":1-" + WRITE_COUNT))
        .stream()
        .map(violation -> violation.substring(0, violation.indexOf(':')))
        .toList();
  }

  private static Map<String, String> computeRow(long writeId) {
    return writeId == 0 ? null : FeatureWriters.computeRow(writeId, ORDER_ID);
  }
}
