package io.tidemark.it.fault;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What the clients of a {@link FeatureLoad} sent and received. A row maps each column to its value
 * as text. Times are those of {@link System#nanoTime}. Thread-safe.
 */
final class FeatureHistory {
  /** A transaction that was sent. {@code acknowledgmentNs} is null if it failed. */
  record Write(long id, List<Long> upsertedIds, Long deletedId, Long acknowledgmentNs) {}

  /** A row change, or DDL, whose {@code after} is empty unless its text names a hidden column. */
  record Change(String operation, long id, Map<String, String> before, Map<String, String> after) {
    static final String DDL = "ddl";

    static Change forDdl(String text) {
      return new Change(
          DDL, -1, null, text.contains(FeatureView.HIDDEN_PREFIX) ? Map.of("ddl", "") : Map.of());
    }
  }

  record Event(long position, int index, String gtid, Change change) {}

  /** One consumer's events, over all of its connections. */
  record EventStream(String consumer, FeatureView view, Queue<Event> events) {}

  /** An answer that must be of a state from {@code minPosition} to {@code maxPosition}. */
  record Read(
      String consumer,
      List<String> columns,
      long id,
      long minPosition,
      long maxPosition,
      Map<String, String> row) {}

  /** The rows that a snapshot and its events, or SQL, gave at {@code position}. */
  record Copy(
      String consumer, FeatureView view, long position, Map<Long, Map<String, String>> rows) {}

  record CurrentToken(String consumer, long startNs, long position) {}

  record BinlogTransaction(String gtid, List<Change> changes) {}

  /** The start of a group's handler call. */
  record HandledEvent(Event event, long startNs) {}

  /** From the return of a group's {@code pause} to the call of {@code resume}. */
  record Pause(long startNs, long endNs) {}

  final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  final Queue<EventStream> streams = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  final Queue<Copy> copies = new ConcurrentLinkedQueue<>();
  final Queue<CurrentToken> currentTokens = new ConcurrentLinkedQueue<>();
  final Map<String, Queue<BinlogTransaction>> binlogsByReader = new ConcurrentHashMap<>();
  final Queue<HandledEvent> handledEvents = new ConcurrentLinkedQueue<>();
  final Queue<Pause> pauses = new ConcurrentLinkedQueue<>();
  final Queue<Event> skippedEvents = new ConcurrentLinkedQueue<>();

  /** The ids of the rows that each completed backfill delivered. */
  final Queue<Set<Long>> backfills = new ConcurrentLinkedQueue<>();

  /** The errors that were not retryable. */
  final Queue<String> permanentErrors = new ConcurrentLinkedQueue<>();

  /** The occurrences of cases that the other records do not show. */
  final Map<String, Long> caseCounts = new ConcurrentHashMap<>();

  private final Map<Map<String, String>, Map<String, String>> distinctRows =
      new ConcurrentHashMap<>();

  /** Returns the queue for the events of a new stream. */
  Queue<Event> addStream(String consumer, FeatureView view) {
    var stream = new EventStream(consumer, view, new ConcurrentLinkedQueue<>());
    streams.add(stream);
    return stream.events();
  }

  void countCase(String name) {
    caseCounts.merge(name, 1L, Long::sum);
  }

  /** Converts an event of a consumer that may see {@code columns}, or all if that is empty. */
  Event convertEvent(ChangeEvent event, List<String> columns) {
    return new Event(
        event.token().position(),
        event.token().index(),
        event.transaction().gtid(),
        event.operation() == Operation.DDL
            ? Change.forDdl(event.ddl())
            : new Change(
                event.operation().getJsonName(),
                event.key().getLong(0),
                convertRow(event.before(), columns),
                convertRow(event.after(), columns)));
  }

  Map<String, String> convertRow(Row row, List<String> columns) {
    if (row == null) {
      return null;
    }
    Map<String, String> values = new HashMap<>();
    for (int index = 0; index < row.getSchema().getColumnCount(); index++) {
      values.put(row.getSchema().getColumn(index).name(), String.valueOf(row.getObject(index)));
    }
    return internRow(values, columns);
  }

  /**
   * Returns the one instance of {@code values}. The column that DDL adds and drops is omitted only
   * if the consumer may see all columns, so that the checker finds it in any other row.
   */
  Map<String, String> internRow(Map<String, String> values, List<String> columns) {
    if (columns.isEmpty()) {
      values.remove(FeatureWriters.TEMPORARY_COLUMN);
    }
    return distinctRows.computeIfAbsent(Map.copyOf(values), row -> row);
  }
}
