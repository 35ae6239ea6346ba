package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnLabels;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class EventSelectorTest {
  private static final TableSchema ORDERS = createSchema("orders", "id", "tenant", "status");
  private static final TableSchema MOVED_ORDERS = createSchema("orders", "id", "status", "tenant");
  private static final TableSchema OTHER = createSchema("other", "id", "tenant", "status");
  private static final TableSelection ALL_ORDERS = TableSelection.of(ORDERS.getTable());
  private static final Token START = Token.endOf(1, 0, 0);

  private final AtomicLong memoryClockNs = new AtomicLong();
  private final MemoryBudget memory =
      new MemoryBudget(20 << 20, Duration.ZERO, memoryClockNs::get, new SimpleMeterRegistry());
  private BatchIndexCache indexes = new BatchIndexCache(1 << 24);

  @RepeatedTest(30)
  void deliversEachPassingEventOnceWhateverTheLimitsAndTheBudget(RepetitionInfo repetition) {
    var random = new Random(repetition.getCurrentRepetition());
    indexes = new BatchIndexCache(random.nextBoolean() ? 1 : 1 << 24);
    List<ChangeEvent> events = new ArrayList<>();
    for (int position = 1; position <= 300; position++) {
      TableSchema schema = List.of(ORDERS, ORDERS, MOVED_ORDERS, OTHER).get(random.nextInt(4));
      Row before = Row.of(schema, position, random.nextInt(4), random.nextInt(4));
      Row after = Row.of(schema, position, random.nextInt(4), random.nextInt(4));
      events.add(
          switch (random.nextInt(10)) {
            case 0 -> createEvent(position, Operation.CREATE, null, after);
            case 1 -> createEvent(position, Operation.DELETE, before, null);
            case 2 -> createEvent(position, Operation.CASCADE, before, null);
            default -> createEvent(position, Operation.UPDATE, before, after);
          });
    }
    EncodedBatch batch = encodeBatch(events);
    for (int count = 0; count < 10; count++) {
      List<Integer> tenants = random.ints(1 + random.nextInt(6), 0, 8).boxed().toList();
      boolean isInSnapshot = random.nextBoolean();
      EventSelector selector =
          createSelector(ALL_ORDERS.where("tenant", tenants).changed("status").columns("status"));
      selector.setFilter(EventSelectorTest::isOrders, isInSnapshot);

      List<ChangeEvent> received = new ArrayList<>();
      for (Token token = START; batch.getEndToken().isAfter(token); ) {
        var delivery = new Delivery(token);
        Token limit = Token.endOf(1, 0, Math.min(300, token.position() + 1 + random.nextInt(60)));
        token = selector.addEvents(delivery, batch, token, limit, 1 + random.nextInt(400));
        received.addAll(Deliveries.decodeFrame(delivery));
      }

      assertThat(received)
          .extracting(ChangeEvent::token)
          .isEqualTo(
              events.stream()
                  .filter(event -> isExpected(event, tenants, isInSnapshot))
                  .map(ChangeEvent::token)
                  .toList());
      for (ChangeEvent event : received) {
        ChangeEvent source = events.get((int) event.token().position() - 1);
        assertThat(event.key()).isEqualTo(source.key());
        if (event.operation() == Operation.CASCADE) {
          assertThat(event.before()).isEqualTo(source.before());
        } else if (event.after() != null) {
          assertThat(event.after().getValues()).containsExactly(source.after().getLong("status"));
        }
      }
    }
  }

  @Test
  void tenantsShareOneEncodingAndThoseWithoutEventsRetainNothing() {
    EncodedBatch batch = encodeBatch(createInserts(10));
    Set<byte[]> arrays = Collections.newSetFromMap(new IdentityHashMap<>());
    long retainedBytes = 0;
    for (int tenant = 1; tenant <= 1000; tenant++) {
      var delivery = new Delivery(START);
      createSelector(ALL_ORDERS.where("tenant", tenant).columns("id"))
          .addEvents(delivery, batch, START, batch.getEndToken(), 1000);
      assertThat(delivery.getEventCount()).isEqualTo(tenant <= 10 ? 1 : 0);
      delivery.forEachRange((data, offset, length) -> arrays.add(data));
      retainedBytes = tenant == 10 ? indexes.getRetainedBytes() : retainedBytes;
    }

    assertThat(arrays).hasSize(1);
    assertThat(indexes.getRetainedBytes()).isEqualTo(retainedBytes);
  }

  @Test
  void detachesTheOldestIndexesBeyondTheBudget() {
    indexes = new BatchIndexCache(100_000);
    EventSelector selector = createSelector(ALL_ORDERS.where("tenant", 1));
    List<EncodedBatch> batches =
        IntStream.range(0, 100).mapToObj(index -> encodeBatch(createInserts(10))).toList();
    batches.forEach(
        batch -> selector.addEvents(new Delivery(START), batch, START, batch.getEndToken(), 1000));

    assertThat(indexes.getRetainedBytes()).isBetween(50_000L, 100_000L);
    assertThat(batches.get(0).getIndex()).isNull();
    assertThat(batches.get(99).getIndex()).isNotNull();
  }

  @Test
  void deliversTheEventsBeforeARowThatItDoesNotFitAndThenFails() {
    List<ChangeEvent> events = new ArrayList<>(createInserts(2));
    events.add(createEvent(3, Operation.CREATE, null, Row.of(createSchema("orders", "id"), 3)));
    EncodedBatch batch = encodeBatch(events);
    EventSelector selector = createSelector(ALL_ORDERS.where("tenant", 1));

    var delivery = new Delivery(START);
    Token token = selector.addEvents(delivery, batch, START, batch.getEndToken(), 1000);
    assertThat(token).isEqualTo(events.get(1).token());
    assertThat(delivery.getEventCount()).isOne();
    assertThat(delivery.hasMore()).isTrue();
    assertThatThrownBy(
            () -> selector.addEvents(new Delivery(token), batch, token, batch.getEndToken(), 1000))
        .hasMessageContaining("no column 'tenant'");
  }

  @Test
  void refusesCopiesOfALargeRowBeyondTheMemoryBudgetRetryably() {
    var columns = List.of(Column.of("id", ColumnType.INT), Column.of("body", ColumnType.BLOB));
    Row row = Row.of(new TableSchema(ORDERS.getTable(), columns, List.of(0)), 1, new byte[4 << 20]);
    EncodedBatch batch = encodeBatch(List.of(createEvent(1, Operation.CREATE, null, row)));
    Function<String, Token> deliverColumn =
        name ->
            createSelector(ALL_ORDERS.columns(name))
                .addEvents(new Delivery(START), batch, START, batch.getEndToken(), 1000);

    assertThat(deliverColumn.apply("body")).isEqualTo(batch.getEndToken());
    assertThat(deliverColumn.apply("body")).isEqualTo(batch.getEndToken());
    assertThatThrownBy(() -> deliverColumn.apply("body"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(deliverColumn.apply("id")).isEqualTo(batch.getEndToken());
    memoryClockNs.addAndGet(LargeRowAdmission.HANDOFF_NS);
    assertThat(deliverColumn.apply("body")).isEqualTo(batch.getEndToken());
  }

  @Test
  void reportsOmittedEventsBeforeTheRegularHeartbeat() {
    EncodedBatch batch = encodeBatch(createInserts(1));
    EventSelector selector = createSelector(ALL_ORDERS.where("tenant", 9));
    List<EncodedBatch> pendingBatches = new ArrayList<>();
    var clockNs = new AtomicLong();
    EventReader reader =
        (delivery, maxBytes) -> {
          pendingBatches.forEach(
              next ->
                  delivery.setResumeToken(
                      selector.addEvents(delivery, next, START, next.getEndToken(), maxBytes)));
          pendingBatches.clear();
        };
    try (var subscription =
        new HeartbeatSubscription(
            reader,
            START,
            () -> {},
            clockNs::get,
            new StreamMetrics(new LongAdder(), new LongAdder()))) {
      assertThat(subscription.poll(1000)).isNotNull();
      pendingBatches.add(batch);
      assertThat(subscription.poll(1000)).isNull();
      clockNs.addAndGet(HeartbeatSubscription.EARLY_HEARTBEAT_INTERVAL_NS);
      assertThat(subscription.poll(1000).getResumeToken()).isEqualTo(batch.getEndToken());
      clockNs.addAndGet(HeartbeatSubscription.EARLY_HEARTBEAT_INTERVAL_NS);
      assertThat(subscription.poll(1000)).isNull();
    }
  }

  private static boolean isExpected(
      ChangeEvent event, List<Integer> tenants, boolean isInSnapshot) {
    boolean wasSelected =
        event.before() != null && tenants.contains(event.before().getInt("tenant"));
    boolean isSelected = event.after() != null && tenants.contains(event.after().getInt("tenant"));
    boolean isUnchanged =
        wasSelected
            && isSelected
            && event.before().getInt("status") == event.after().getInt("status");
    return event.table().equals(ORDERS.getTable())
        && (event.operation() == Operation.CASCADE
            || ((wasSelected || isSelected) && (isInSnapshot || !isUnchanged)));
  }

  private static boolean isOrders(TableName table, EventScope scope) {
    return scope == EventScope.REVEALED_TABLE || table.equals(ORDERS.getTable());
  }

  @Test
  void deliveryEndsBeforeRowsWithOtherLabelsUnderItsFingerprint() {
    List<ChangeEvent> events = new ArrayList<>();
    for (String label : List.of("PAID", "PAID", "paid")) {
      TableSchema schema = ORDERS.withLabels(new ColumnLabels(Map.of("status", List.of(label))));
      int id = events.size() + 1;
      events.add(createEvent(id, Operation.CREATE, null, Row.of(schema, id, 0, 0)));
    }
    Token end = Token.endOf(1, 0, 3);
    EncodedBatch batch = BatchEncoder.encode(events, end, EventFormat.BINARY);

    Token token = Token.endOf(1, 0, 0);
    for (int lastIndex : List.of(1, 2)) {
      var delivery = new Delivery(token);
      token = delivery.addEvents(batch, token, end, EventSelectorTest::isOrders, 1 << 20);
      assertThat(token.position()).isEqualTo(lastIndex + 1);
      assertThat(delivery.getSchemas())
          .map(TableSchema::getLabels)
          .containsExactly(events.get(lastIndex).schema().getLabels());
    }
  }

  private EventSelector createSelector(TableSelection table) {
    return new EventSelector(
        Selection.of(table),
        /* guard= */ null,
        EventFormat.forCompact(false),
        EventSelectorTest::isOrders,
        indexes,
        memory.getLargeRows());
  }

  private static List<ChangeEvent> createInserts(int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(id -> createEvent(id, Operation.CREATE, null, Row.of(ORDERS, id, id, 0)))
        .toList();
  }

  private static EncodedBatch encodeBatch(List<ChangeEvent> events) {
    return BatchEncoder.encode(events, Token.endOf(1, 0, events.size()), EventFormat.BINARY);
  }

  private static ChangeEvent createEvent(int position, Operation operation, Row before, Row after) {
    TableSchema schema = (after != null ? after : before).getSchema();
    Key key = operation == Operation.CASCADE ? null : Key.of(position);
    return new ChangeEvent(
        new Token(1, 0, position, 0),
        operation,
        schema.getTable(),
        schema,
        key,
        before,
        after,
        null,
        new TransactionInfo("gtid", 0, 1));
  }

  private static TableSchema createSchema(String table, String... columns) {
    return new TableSchema(
        new TableName("shop", table),
        List.of(columns).stream().map(name -> Column.of(name, ColumnType.INT)).toList(),
        List.of(0));
  }
}
