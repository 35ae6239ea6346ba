package io.tidemark.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.GroupOptions;
import io.tidemark.client.Orders;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EventSchedulerTest {
  private static final GroupOptions OPTIONS = GroupOptions.of("dispatch");
  private static final TableSchema TEXT_SCHEMA =
      new TableSchema(Orders.TABLE, List.of(Column.of("id", ColumnType.VARCHAR)), List.of(0));

  private record RunningEvent(ChangeEvent event, Runnable onHandled) {}

  private final List<RunningEvent> running = new ArrayList<>();

  @Property(seed = "1", tries = 300)
  void keepsKeyOrderAndNeverCommitsPastAnUnhandledEvent(@ForAll Random random) {
    EventScheduler scheduler = createScheduler();
    List<ChangeEvent> unhandled = new ArrayList<>();
    long position = 0;
    while (position < 100 || !running.isEmpty()) {
      if (position < 100 && (running.isEmpty() || random.nextInt(3) == 0)) {
        List<ChangeEvent> events = new ArrayList<>();
        for (int count = random.nextInt(6); count > 0; count--) {
          position++;
          events.add(
              random.nextInt(15) == 0
                  ? createEvent(position, Operation.TRUNCATE, null, null)
                  : Orders.createEvent(0, position, random.nextInt(5)));
        }
        unhandled.addAll(events);
        scheduler.addBatch(new EventBatch(events, Token.endOf(1, 0, position), null));
      } else {
        RunningEvent finished = running.remove(random.nextInt(running.size()));
        assertThat(unhandled.remove(finished.event())).isTrue();
        finished.onHandled().run();
      }
      running.forEach(each -> assertNoConflictingPredecessor(each.event(), unhandled));
      if (scheduler.getOffset() != null && !unhandled.isEmpty()) {
        assertThat(scheduler.getOffset().getLogToken()).isLessThan(unhandled.get(0).token());
      }
    }
    assertThat(unhandled).isEmpty();
    assertThat(scheduler.getOffset()).isEqualTo(StartPosition.after(Token.endOf(1, 0, position)));
  }

  @Example
  void snapshotRowsRunConcurrentlyAndCommitOnlyTheirCursor() {
    EventScheduler scheduler = createScheduler();
    Token token = Token.endOf(1, 0, 1);
    SnapshotCursor cursor = new SnapshotCursor(token, new byte[] {1});
    List<ChangeEvent> rows =
        List.of(
            createEvent(1, Operation.READ, Orders.SCHEMA, Key.of(1)),
            createEvent(1, Operation.READ, Orders.SCHEMA, Key.of(2)));
    scheduler.addBatch(new EventBatch(rows, token, new SnapshotProgress(cursor, 2, 9)));
    assertThat(running).hasSize(2);
    running.get(0).onHandled().run();
    assertThat(scheduler.getOffset()).isNull();
    running.get(1).onHandled().run();
    assertThat(scheduler.getOffset()).isEqualTo(StartPosition.after(cursor));
  }

  @Example
  void insertWaitsForTheDeleteOfAnEqualCollatedKey() {
    List<ChangeEvent> events =
        List.of(
            createEvent(1, Operation.DELETE, TEXT_SCHEMA, Key.of("a")),
            createEvent(2, Operation.CREATE, TEXT_SCHEMA, Key.of("A")));
    createScheduler().addBatch(new EventBatch(events, Token.endOf(1, 0, 2), null));
    assertThat(running).extracting(RunningEvent::event).containsExactly(events.get(0));
  }

  @Property(seed = "2", tries = 300)
  void keepsCollationAndOrderingKeyOrderUnderAFilter(@ForAll Random random) {
    List<List<String>> equalKeys =
        List.of(List.of("a1", "A1", "á1", "a¹", "a1 "), List.of("a2", "A2"), List.of("ss", "ß"));
    Map<Token, Integer> rowIndexes = new HashMap<>();
    Map<Token, Integer> customerIds = new HashMap<>();
    Predicate<ChangeEvent> filter = event -> event.token().position() % 5 != 0;
    EventScheduler scheduler =
        createScheduler(
            OPTIONS.withFilter(filter).withOrderingKey(event -> customerIds.get(event.token())));
    Key[] storedKeys = new Key[equalKeys.size()];
    List<Token> unhandled = new ArrayList<>();
    long position = 0;
    while (position < 100 || !running.isEmpty()) {
      if (position < 100 && (running.isEmpty() || random.nextInt(3) > 0)) {
        int rowIndex = random.nextInt(storedKeys.length);
        Operation operation = random.nextBoolean() ? Operation.DELETE : Operation.UPDATE;
        if (storedKeys[rowIndex] == null) {
          List<String> spellings = equalKeys.get(rowIndex);
          storedKeys[rowIndex] = Key.of(spellings.get(random.nextInt(spellings.size())));
          operation = Operation.CREATE;
        }
        ChangeEvent event = createEvent(++position, operation, TEXT_SCHEMA, storedKeys[rowIndex]);
        if (operation == Operation.DELETE) {
          storedKeys[rowIndex] = null;
        }
        rowIndexes.put(event.token(), rowIndex);
        customerIds.put(event.token(), random.nextInt(20));
        if (filter.test(event)) {
          unhandled.add(event.token());
        }
        addEvent(scheduler, event);
      } else {
        RunningEvent finished = running.remove(random.nextInt(running.size()));
        assertThat(unhandled.remove(finished.event().token())).isTrue();
        finished.onHandled().run();
      }
      for (RunningEvent each : running) {
        Token token = each.event().token();
        assertThat(unhandled.subList(0, unhandled.indexOf(token)))
            .noneMatch(earlier -> rowIndexes.get(earlier).equals(rowIndexes.get(token)))
            .noneMatch(earlier -> customerIds.get(earlier).equals(customerIds.get(token)));
        if (scheduler.getOffset() != null) {
          assertThat(scheduler.getOffset().getLogToken()).isLessThan(token);
        }
      }
    }
    assertThat(unhandled).isEmpty();
    assertThat(scheduler.getOffset().getLogToken().position()).isEqualTo(position);
  }

  @Example
  void deleteOfATextKeyDoesNotDelayOtherKeys() {
    EventScheduler scheduler = createScheduler();
    addEvent(scheduler, createEvent(1, Operation.DELETE, TEXT_SCHEMA, Key.of("a1")));
    addEvent(scheduler, createEvent(2, Operation.CREATE, TEXT_SCHEMA, Key.of("a2")));
    addEvent(scheduler, createEvent(3, Operation.UPDATE, TEXT_SCHEMA, Key.of("b1")));
    addEvent(scheduler, createEvent(4, Operation.DELETE, TEXT_SCHEMA, Key.of("c1")));
    assertThat(running).hasSize(4);
  }

  @Example
  void onlyUnfinishedEventsUseTheBudget() {
    EventScheduler scheduler = createScheduler(OPTIONS.withMaxBufferedBytes(1 << 20));
    addEvent(scheduler, Orders.createEvent(0, 1, 1));
    for (int position = 2; position < 10_000; position++) {
      addEvent(scheduler, Orders.createEvent(0, position, position));
      running.remove(1).onHandled().run();
    }
    assertThat(scheduler.getOffset()).isNull();
    Key largeKey = Key.of("x".repeat(300_000));
    for (int index = 0; index < 4; index++) {
      assertThat(scheduler.hasCapacity()).isTrue();
      addEvent(scheduler, createEvent(10_000 + index, Operation.UPDATE, TEXT_SCHEMA, largeKey));
    }
    assertThat(scheduler.hasCapacity()).isFalse();
    running.remove(1).onHandled().run();
    assertThat(scheduler.hasCapacity()).isTrue();
  }

  @Example
  void shardThatFillsTheBudgetLeavesAnotherItsMinimumShare() {
    var budget = new EventBudget(1000, 10);
    EventBudget.Account first = budget.openAccount();
    first.addBytes(1000);
    EventBudget.Account second = budget.openAccount();
    assertThat(first.hasCapacity()).isFalse();
    assertThat(second.hasCapacity()).isTrue();
    second.addBytes(101);
    assertThat(second.hasCapacity()).isFalse();
    first.close();
    assertThat(second.hasCapacity()).isTrue();
  }

  @Example
  void bufferedEventDoesNotRetainItsFrame() {
    byte[] values = Row.of(Orders.SCHEMA, 1, "NEW").toByteArray();
    Row slice = Row.wrap(Orders.SCHEMA, Arrays.copyOf(values, 4096), 0, values.length);
    var event =
        ChangeEvent.forSnapshot(Token.endOf(1, 0, 1), slice, TransactionInfo.forSnapshot(0));
    addEvent(createScheduler(), event);
    assertThat(running.get(0).event()).isEqualTo(event);
    assertThat(running.get(0).event().after().getArray()).isEqualTo(values);
  }

  @Example
  void longChainOfFilteredEventsFinishesWithoutRecursion() {
    EventScheduler scheduler =
        createScheduler(OPTIONS.withFilter(event -> event.token().position() == 1));
    for (int position = 1; position <= 50_000; position++) {
      addEvent(scheduler, Orders.createEvent(0, position, 1));
    }
    running.remove(0).onHandled().run();
    assertThat(scheduler.isIdle()).isTrue();
  }

  @Example
  void drainLeavesALongBacklogWithoutRepeatingAnEvent() {
    EventScheduler scheduler = createScheduler();
    for (int position = 1; position <= 10_000; position++) {
      addEvent(scheduler, Orders.createEvent(0, position, position == 2000 ? 2 : 1));
    }
    scheduler.startDrain();
    long handledCount = 0;
    for (; !running.isEmpty(); handledCount++) {
      assertThat(scheduler.isIdle()).isFalse();
      running.remove(0).onHandled().run();
    }
    assertThat(scheduler.isIdle()).isTrue();
    assertThat(scheduler.getOffset().getLogToken().position())
        .isEqualTo(handledCount)
        .isBetween(2000L, 4000L);
  }

  @Example
  void eventRunsAloneIfItsOrderingKeyThrows() {
    EventScheduler scheduler =
        createScheduler(OPTIONS.withOrderingKey(event -> 10 / event.key().getLong(0)));
    for (int position = 1; position <= 3; position++) {
      addEvent(scheduler, Orders.createEvent(0, position, position - 2));
    }
    for (long position = 1; position <= 3; position++) {
      assertThat(running)
          .extracting(each -> each.event().token().position())
          .containsExactly(position);
      running.remove(0).onHandled().run();
    }
  }

  private static void addEvent(EventScheduler scheduler, ChangeEvent event) {
    scheduler.addBatch(new EventBatch(List.of(event), event.token(), null));
  }

  private EventScheduler createScheduler() {
    return createScheduler(OPTIONS);
  }

  private EventScheduler createScheduler(GroupOptions options) {
    return new EventScheduler(
        options.group(),
        options.orderingKey(),
        new GroupFilter(options.filter(), null)::admitEvent,
        new EventBudget(options.maxBufferedBytes(), 1).openAccount(),
        (event, onHandled) -> running.add(new RunningEvent(event, onHandled)));
  }

  private static void assertNoConflictingPredecessor(
      ChangeEvent event, List<ChangeEvent> unhandled) {
    assertThat(unhandled.subList(0, unhandled.indexOf(event)))
        .noneMatch(
            earlier ->
                earlier.key() == null || event.key() == null || earlier.key().equals(event.key()));
  }

  private static ChangeEvent createEvent(
      long position, Operation operation, TableSchema schema, Key key) {
    Token token = new Token(1, 0, position, 0);
    var transaction = new TransactionInfo("", 0, 1);
    return new ChangeEvent(
        token, operation, Orders.TABLE, schema, key, null, null, null, transaction);
  }
}
