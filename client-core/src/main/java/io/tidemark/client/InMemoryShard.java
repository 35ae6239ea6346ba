package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.client.internal.routing.Router;
import io.tidemark.protocol.BoundSelection;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueReader;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows, log and subscribers of one shard of an {@link InMemoryClient}. Not thread-safe. */
final class InMemoryShard {
  private static final long HISTORY_ID = 1;

  private record RowId(TableName table, Key key) {}

  private record Subscriber(SubscriptionRequest request, Subscription subscription) {
    void deliverEvents(List<ChangeEvent> events, Token resumeToken) {
      List<TableName> tables = request.getTables();
      List<ChangeEvent> selected =
          events.stream()
              .filter(
                  event ->
                      tables.isEmpty()
                          || tables.contains(event.table())
                          || tables.contains(event.table().toWildcard()))
              .flatMap(this::applySelection)
              .map(event -> request.isKeysOnly() ? event.withoutRows() : event)
              .toList();
      subscription.addBatch(new EventBatch(selected, resumeToken, null), () -> {});
    }

    private Stream<ChangeEvent> applySelection(ChangeEvent event) {
      Selection selection = request.getSelection();
      if (selection == null) {
        return Stream.of(event);
      }
      BoundSelection bound = selection.bindTo(requireNonNull(event.schema()));
      return Stream.of(event).filter(bound.predicate()::acceptsEvent).map(bound::projectEvent);
    }
  }

  private final int shard;
  private final Map<RowId, Row> rows = new LinkedHashMap<>();
  private final List<ChangeEvent> log = new ArrayList<>();
  private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();

  InMemoryShard(int shard) {
    this.shard = shard;
  }

  Token getEndToken() {
    return Token.endOf(HISTORY_ID, shard, log.size());
  }

  /** Returns the token that precedes the first transaction at or after {@code timeMs}. */
  Token findTokenBeforeTime(long timeMs) {
    long position =
        log.stream().filter(event -> event.transaction().commitTimeMs() < timeMs).count();
    return Token.endOf(HISTORY_ID, shard, position);
  }

  boolean containsGtid(String gtid) {
    return log.stream().anyMatch(event -> event.transaction().gtid().equals(gtid));
  }

  @Nullable Row findRow(TableSchema schema, Key key) {
    List<String> names = key.getColumnNames();
    if (schema.matchesPrimaryKey(names)) {
      return rows.get(new RowId(schema.getTable(), key));
    }
    List<Row> matches = findMatchingRows(schema, key);
    if (matches.size() > 1) {
      throw TidemarkException.ofInvalidArgument(
          new KeyMismatchException(schema, names, "several rows match " + key));
    }
    return matches.isEmpty() ? null : matches.get(0);
  }

  /** Returns the rows with the normalized, named {@code values}, in primary key order. */
  List<Row> findMatchingRows(TableSchema schema, Key values) {
    return rows.values().stream()
        .filter(row -> row.getSchema().equals(schema))
        .filter(row -> values.equals(row.selectColumns(values.getColumnNames())))
        .sorted(InMemoryShard::comparePrimaryKeys)
        .toList();
  }

  private static int comparePrimaryKeys(Row first, Row second) {
    ValueReader firstKey = requireNonNull(first.getKey()).openReader();
    ValueReader secondKey = requireNonNull(second.getKey()).openReader();
    int order = 0;
    while (order == 0 && firstKey.hasNext()) {
      secondKey.next();
      order =
          switch (firstKey.next()) {
            case TEXT, BYTES -> Arrays.compareUnsigned(firstKey.getBytes(), secondKey.getBytes());
            default -> firstKey.getBigDecimal().compareTo(secondKey.getBigDecimal());
          };
    }
    return order;
  }

  /** Commits one change; {@code after} is null for a delete. */
  ChangeEvent writeRow(TableSchema schema, Key key, @Nullable Row after) {
    RowId rowId = new RowId(schema.getTable(), key);
    Row before = after == null ? rows.remove(rowId) : rows.put(rowId, after);
    if (before == null && after == null) {
      throw new IllegalArgumentException(schema.getTable() + " has no row with key " + key);
    }
    Operation operation =
        after == null ? Operation.DELETE : before == null ? Operation.CREATE : Operation.UPDATE;
    Token token = new Token(HISTORY_ID, shard, log.size() + 1L, 0);
    String gtid = new UUID(0, shard) + ":" + token.position();
    var transaction = new TransactionInfo(gtid, System.currentTimeMillis(), 1);
    var event =
        new ChangeEvent(
            token, operation, rowId.table(), schema, key, before, after, null, transaction);
    log.add(event);
    subscribers.forEach(subscriber -> subscriber.deliverEvents(List.of(event), getEndToken()));
    return event;
  }

  void addSubscriber(StartPosition start, SubscriptionRequest request, Subscription subscription) {
    Subscriber subscriber = new Subscriber(request, subscription);
    subscriber.deliverEvents(listInitialEvents(start), getEndToken());
    subscribers.add(subscriber);
    subscription.whenTerminated().thenRun(() -> subscribers.remove(subscriber));
  }

  void failSubscriptions() {
    subscribers.forEach(each -> each.subscription().fail(Router.createClosedError()));
  }

  private List<ChangeEvent> listInitialEvents(StartPosition start) {
    Token token = start.getLogToken();
    if (token != null) {
      Stream<Row> snapshotRows =
          start instanceof StartPosition.AfterCursor resume
              ? rows.values().stream()
                  .filter(
                      row ->
                          !ScanState.fromCursor(resume.cursor())
                              .isComplete(row.getSchema().getTable()))
              : Stream.empty();
      return Stream.concat(
              log.stream().filter(event -> event.token().isAfter(token)),
              snapshotRows.map(this::createSnapshotEvent))
          .toList();
    }
    return switch ((StartPosition.Named) start) {
      case EARLIEST -> log;
      case LATEST -> List.of();
      case SNAPSHOT -> rows.values().stream().map(this::createSnapshotEvent).toList();
    };
  }

  private ChangeEvent createSnapshotEvent(Row row) {
    return ChangeEvent.forSnapshot(
        getEndToken().withCursor(new SnapshotCursor(getEndToken(), new byte[0])),
        row,
        TransactionInfo.forSnapshot(System.currentTimeMillis()));
  }
}
