package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EventSchedulerTest {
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
    var schema =
        new TableSchema(Orders.TABLE, List.of(Column.of("id", ColumnType.VARCHAR)), List.of(0));
    List<ChangeEvent> events =
        List.of(
            createEvent(1, Operation.DELETE, schema, Key.of("a")),
            createEvent(2, Operation.CREATE, schema, Key.of("A")));
    createScheduler().addBatch(new EventBatch(events, Token.endOf(1, 0, 2), null));
    assertThat(running).extracting(RunningEvent::event).containsExactly(events.get(0));
  }

  private EventScheduler createScheduler() {
    return new EventScheduler(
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
