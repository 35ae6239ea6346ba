package io.tidemark.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Operation;
import io.tidemark.testkit.history.History;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryRecord.Copy;
import io.tidemark.testkit.history.HistoryRecord.Event;
import io.tidemark.testkit.history.HistoryRecord.Fault;
import io.tidemark.testkit.history.HistoryRecord.Header;
import io.tidemark.testkit.history.HistoryRecord.KeyEvent;
import io.tidemark.testkit.history.HistoryRecord.Read;
import io.tidemark.testkit.history.HistoryRecord.Refusal;
import io.tidemark.testkit.history.HistoryRecord.StreamEnd;
import io.tidemark.testkit.history.HistoryRecord.Subscribe;
import io.tidemark.testkit.history.HistoryRecord.Write;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowDigest;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.history.WriteOutcome;
import io.tidemark.testkit.history.WriteSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test changes one thing in a correct history of three writes and two consumers. */
class HistoryCheckerTest {
  private static final RowId ORDER = new RowId("orders", 1);
  private static final RowId PAYMENT = new RowId("payments", 1);
  private static final RecordedRow INITIAL_ORDER = new RecordedRow(0, 100);
  private static final RecordedRow FIRST_ORDER = new RecordedRow(1, 101);
  private static final RecordedRow SECOND_ORDER = new RecordedRow(2, 102);
  private static final RecordedRow THIRD_ORDER = new RecordedRow(3, 103);
  private static final RecordedRow PAID = new RecordedRow(2, 202);
  private static final RowDigest WRITTEN_ROWS = new RowDigest(1, 103);
  private static final RowDigest ALL_ROWS = new RowDigest(2, 500);

  private final List<Write> writes =
      new ArrayList<>(
          List.of(
              createWrite(1, List.of(ORDER), List.of(), WriteOutcome.ACKNOWLEDGED),
              createWrite(2, List.of(ORDER, PAYMENT), List.of(), WriteOutcome.ACKNOWLEDGED),
              createWrite(3, List.of(ORDER), List.of(PAYMENT), WriteOutcome.UNKNOWN)));
  private final List<HistoryRecord> firstStream = createStream("first");
  private final List<HistoryRecord> secondStream = createStream("second");
  private final List<HistoryRecord> otherRecords =
      new ArrayList<>(List.of(new Copy(0, "a", WRITTEN_ROWS, ALL_ROWS)));

  @TempDir Path directory;

  @Test
  void acceptsCorrectHistory() throws IOException {
    writes.add(createWrite(4, List.of(ORDER), List.of(), WriteOutcome.UNKNOWN));
    writes.add(createWrite(5, List.of(ORDER), List.of(), WriteOutcome.REFUSED));
    addRead(10, 10, List.of(ORDER, PAYMENT), INITIAL_ORDER, null);
    addRead(11, 13, List.of(ORDER, PAYMENT), SECOND_ORDER, PAID);
    addRead(12, 13, List.of(ORDER, PAYMENT), THIRD_ORDER, null);
    otherRecords.add(new Refusal("first", 0, "NOT_VISIBLE_YET", true, 50));
    assertViolations();
  }

  @Test
  void rejectsLostAcknowledgedWrite() throws IOException {
    writes.add(createWrite(4, List.of(ORDER), List.of(), WriteOutcome.ACKNOWLEDGED));
    assertViolations(Promise.DURABILITY);
  }

  @Test
  void rejectsDivergedCopy() throws IOException {
    otherRecords.add(new Copy(0, "b", WRITTEN_ROWS, WRITTEN_ROWS));
    assertViolations(Promise.DURABILITY);
  }

  @Test
  void rejectsEventThatNoCopyStores() throws IOException {
    otherRecords.set(0, new Copy(0, "a", new RowDigest(2, 304), ALL_ROWS));
    assertViolations(Promise.SAVED_EVENTS);
  }

  @Test
  void rejectsEventOfRefusedWrite() throws IOException {
    writes.set(2, createWrite(3, List.of(ORDER), List.of(PAYMENT), WriteOutcome.REFUSED));
    assertViolations(Promise.SAVED_EVENTS);
  }

  @Test
  void rejectsTransactionThatLacksWrittenRow() throws IOException {
    writes.set(0, createWrite(1, List.of(ORDER, PAYMENT), List.of(), WriteOutcome.ACKNOWLEDGED));
    assertViolations(Promise.SAVED_EVENTS);
  }

  @Test
  void rejectsDifferentEventsWithOneToken() throws IOException {
    secondStream.set(
        0, new Event("second", 0, 11, 0, 1, ORDER, INITIAL_ORDER, new RecordedRow(9, 109), 15));
    assertViolations(Promise.SAVED_EVENTS);
  }

  @Test
  void rejectsStaleRead() throws IOException {
    addRead(12, 13, List.of(ORDER), FIRST_ORDER);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsMissingRow() throws IOException {
    addRead(12, 12, List.of(PAYMENT), (RecordedRow) null);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsMissingInitialRow() throws IOException {
    addRead(12, 12, List.of(new RowId("orders", 2)), (RecordedRow) null);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsDeletedRow() throws IOException {
    addRead(13, 13, List.of(PAYMENT), PAID);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsReadOfTwoStates() throws IOException {
    addRead(11, 13, List.of(ORDER, PAYMENT), THIRD_ORDER, PAID);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsRowNewerThanResponseToken() throws IOException {
    addRead(11, 11, List.of(ORDER), SECOND_ORDER);
    assertViolations(Promise.FRESH_READS);
  }

  @Test
  void rejectsPermanentErrorDuringFault() throws IOException {
    otherRecords.add(new Fault(0, "partition", 40, 60));
    otherRecords.add(new Refusal("first", 0, "INVALID_TOKEN", false, 50));
    assertViolations(Promise.FRESH_READS, Promise.FAULT_SAFETY);
  }

  @Test
  void rejectsSkippedEvent() throws IOException {
    secondStream.remove(2);
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void rejectsSkippedLastEvent() throws IOException {
    secondStream.remove(4);
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void rejectsGapAfterReconnect() throws IOException {
    secondStream.set(2, new Subscribe("second", 0));
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void rejectsReorderedEvents() throws IOException {
    Collections.swap(secondStream, 0, 1);
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void rejectsTokensInWrongOrder() throws IOException {
    secondStream.clear();
    firstStream.remove(0);
    firstStream.add(4, new Event("first", 0, 14, 0, 1, ORDER, INITIAL_ORDER, FIRST_ORDER, 45));
    otherRecords.clear();
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void acceptsRedeliveryOnlyAfterReconnect() throws IOException {
    secondStream.addAll(3, List.copyOf(secondStream.subList(1, 3)));
    assertViolations(Promise.EVENT_ORDER);
    secondStream.add(3, new Subscribe("second", 0));
    assertViolations();
  }

  @Test
  void rejectsDelayOnlyInShardWithoutFault() throws IOException {
    otherRecords.add(
        new Read("first", 0, 11, List.of(ORDER), List.of(FIRST_ORDER), 11, "a", 20, 3_000_000));
    otherRecords.add(new Fault(1, "pause", 0, 3_000_000));
    assertViolations(Promise.SHARD_ISOLATION);
    otherRecords.add(new Fault(0, "pause", 0, 3_000_000));
    assertViolations();
  }

  @Test
  void rejectsSnapshotOfAnotherPosition() throws IOException {
    RowDigest rowsAtPosition12 = new RowDigest(3, 500 - 103 + 102 + 202);
    otherRecords.add(new HistoryRecord.Snapshot(0, 12, rowsAtPosition12, 0));
    assertViolations();
    otherRecords.add(new HistoryRecord.Snapshot(0, 13, rowsAtPosition12, 0));
    assertViolations(Promise.SAVED_EVENTS);
  }

  @Test
  void acceptsGroupThatRepeatsButNotOneThatSkips() throws IOException {
    LongStream.of(11, 12, 11, 12, 13)
        .forEach(position -> otherRecords.add(new HistoryRecord.GroupEvent(0, position, ORDER)));
    HistoryRecord firstPayment = new HistoryRecord.GroupEvent(0, 12, PAYMENT);
    otherRecords.add(firstPayment);
    assertViolations(Promise.EVENT_ORDER);
    otherRecords.add(new HistoryRecord.GroupEvent(0, 13, PAYMENT));
    assertViolations();
    otherRecords.remove(firstPayment);
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void rejectsKeysOnlyStreamWithGapOrDifferentEvent() throws IOException {
    Collections.addAll(
        otherRecords,
        new KeyEvent("keys", 0, 11, 0, ORDER, Operation.UPDATE, 15),
        new KeyEvent("keys", 0, 12, 0, ORDER, Operation.UPDATE, 25),
        new KeyEvent("keys", 0, 12, 1, PAYMENT, Operation.CREATE, 25),
        new KeyEvent("keys", 0, 13, 0, ORDER, Operation.UPDATE, 35),
        new KeyEvent("keys", 0, 13, 1, PAYMENT, Operation.DELETE, 35),
        new StreamEnd("keys", 0));
    assertViolations();
    for (KeyEvent wrongEvent :
        List.of(
            new KeyEvent("keys", 0, 11, 0, PAYMENT, Operation.UPDATE, 15),
            new KeyEvent("keys", 0, 11, 0, ORDER, Operation.DELETE, 15),
            new KeyEvent("keys", 0, 10, 0, ORDER, Operation.UPDATE, 15))) {
      otherRecords.set(1, wrongEvent);
      assertViolations(Promise.SAVED_EVENTS, Promise.EVENT_ORDER);
    }
    otherRecords.remove(1);
    assertViolations(Promise.EVENT_ORDER);
  }

  @Test
  void refusesEmptyAndMalformedFiles() throws IOException {
    String header = "{\"type\":\"header\",\"version\":1,\"initial_row_counts\":{}}\n";
    Map<String, String> expectedErrors =
        Map.of(
            "",
            "0 header records",
            header,
            "no writes",
            header + "{\"type\":\"write\"}",
            ":2: invalid",
            header + "{\"type\":\"ev",
            ":2: invalid",
            header + "null",
            ":2: invalid",
            header.replace("1", "2"),
            "version is 2");
    for (Map.Entry<String, String> entry : expectedErrors.entrySet()) {
      History history =
          History.ofFile(Files.writeString(directory.resolve("invalid"), entry.getKey()));
      assertThatThrownBy(
              () -> HistoryChecker.checkHistory(history, HistoryChecker.DEFAULT_MAX_DELAY))
          .isInstanceOf(IOException.class)
          .hasMessageContaining(entry.getValue());
    }
  }

  private void assertViolations(Promise... expected) throws IOException {
    Path file = directory.resolve("history.ndjson");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      writer.append(new Header(Header.VERSION, Map.of("orders", 2)));
      Stream.of(writes, firstStream, secondStream, otherRecords)
          .flatMap(List::stream)
          .forEach(writer::append);
    }
    Verdict verdict =
        HistoryChecker.checkHistory(History.ofFile(file), HistoryChecker.DEFAULT_MAX_DELAY);
    assertThat(verdict.promises())
        .as(verdict.formatText())
        .filteredOn(result -> result.violationCount() > 0)
        .extracting(Verdict.PromiseResult::promise)
        .containsExactly(expected);
    assertThat(verdict.wrongCount() == 0).isEqualTo(expected.length == 0);
  }

  private void addRead(
      long position, long resultPosition, List<RowId> rows, RecordedRow... images) {
    otherRecords.add(
        new Read("first", 0, position, rows, Arrays.asList(images), resultPosition, "a", 40, 50));
  }

  private static Write createWrite(
      int writeId, List<RowId> written, List<RowId> deleted, WriteOutcome outcome) {
    return new Write(
        0, writeId, new WriteSet(written, deleted), outcome, writeId * 10L, writeId * 10L + 5);
  }

  private static List<HistoryRecord> createStream(String consumer) {
    return new ArrayList<>(
        List.of(
            new Event(consumer, 0, 11, 0, 1, ORDER, INITIAL_ORDER, FIRST_ORDER, 15),
            new Event(consumer, 0, 12, 0, 2, ORDER, FIRST_ORDER, SECOND_ORDER, 25),
            new Event(consumer, 0, 12, 1, 2, PAYMENT, null, PAID, 25),
            new Event(consumer, 0, 13, 0, 2, ORDER, SECOND_ORDER, THIRD_ORDER, 35),
            new Event(consumer, 0, 13, 1, 2, PAYMENT, PAID, null, 35),
            new StreamEnd(consumer, 0)));
  }
}
