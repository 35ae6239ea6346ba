package io.tidemark.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.delivery.SyntheticTransactions.Insert;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.TestLog;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A pipeline on a real log, whose threads the test runs, and subscribers that check its events. */
abstract class EventPipelineFixture {
  static final TableName ORDERS = new TableName("shop", "orders");
  static final TableName PAYMENTS = new TableName("shop", "payments");
  static final TableName ARCHIVE = new TableName("shop", "archive");
  static final Principal ALL_TABLES = new Principal("all", List.of("*"), false);
  static final Principal ORDERS_ONLY = new Principal("orders", List.of("shop.orders"), false);
  static final long HISTORY_ID = TestTransactions.GENESIS.historyId();
  static final int EVENTS_PER_SECOND = 100;

  static final List<EventFormat> FORMATS =
      List.of(
          EventFormat.BINARY,
          EventFormat.forBinary(true),
          EventFormat.forCompact(false),
          EventFormat.forCompact(true),
          EventFormat.forJson(Int64Format.AUTO, false),
          EventFormat.forJson(Int64Format.STRING, false),
          EventFormat.forJson(Int64Format.NUMBER, false));

  record LoggedEvent(Token token, Insert insert, int eventCount) {}

  final Watermarks watermarks = new Watermarks();
  final ServingState servingState = new ServingState();
  final List<Runnable> replayTasks = new ArrayList<>();
  final List<LoggedEvent> loggedEvents = new ArrayList<>();
  SimpleMeterRegistry registry;
  TestLog log;
  EventPipeline pipeline;
  Executor liveExecutor = Runnable::run;
  Executor earlyExecutor = replayTasks::add;
  long nowNs;
  long maxReplayDelayNs;

  @BeforeEach
  void openLog(@TempDir Path directory) throws IOException {
    log = new TestLog(directory, new LogSettings(1 << 20, 1 << 30, Duration.ofDays(1), 1 << 30));
    log.appendPayload(EntryCodec.encodeGenesis(TestTransactions.GENESIS));
    servingState.update(NodeRole.REPLICA, true);
    createPipeline(new StreamSettings(8 << 20, 8 << 20, 32 << 20, 2, EVENTS_PER_SECOND));
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  void createPipeline(StreamSettings settings) {
    registry = new SimpleMeterRegistry();
    pipeline =
        new EventPipeline(
            0,
            log.getLog(),
            watermarks,
            servingState,
            null,
            settings,
            new MemoryBudget(registry),
            registry,
            new EventPipeline.Executors(
                task -> liveExecutor.execute(task),
                task -> earlyExecutor.execute(task),
                (task, delayNs) -> {
                  replayTasks.add(task);
                  maxReplayDelayNs = Math.max(maxReplayDelayNs, delayNs);
                }),
            () -> nowNs);
  }

  Subscriber subscribe(StartPosition from) {
    return new Subscriber(from, Set.of(), ALL_TABLES, EventFormat.BINARY);
  }

  Subscriber subscribeToOrders(StartPosition from) {
    return new Subscriber(from, Set.of(ORDERS), ALL_TABLES, EventFormat.BINARY);
  }

  List<ChangeEvent> collectEvents(ServerSubscription subscription) {
    List<ChangeEvent> events = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      if (!replayTasks.isEmpty()) {
        replayTasks.remove(0).run();
      }
      Delivery delivery = subscription.poll(1 << 20);
      if (delivery != null) {
        events.addAll(delivery.decodeEvents());
      }
    }
    return events;
  }

  static void joinThreads(List<Thread> threads) throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** Commits inserts into {@code table}, except that every third row goes to the payments. */
  void commitInserts(TableName table, int rowCount, int noteLength) {
    long position = log.getLog().getLastPosition() + 1;
    List<Insert> inserts = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      var insert =
          new Insert(
              index % 3 == 2 ? PAYMENTS : table, loggedEvents.size(), "n".repeat(noteLength));
      inserts.add(insert);
      loggedEvents.add(
          new LoggedEvent(new Token(HISTORY_ID, 0, position, index), insert, rowCount));
    }
    appendTransaction(TransactionKind.ROWS, null, inserts);
  }

  void appendTransaction(TransactionKind kind, String xid, List<Insert> inserts) {
    long position = log.getLog().getLastPosition() + 1;
    var transaction = SyntheticTransactions.createTransaction(position, kind, xid, inserts);
    if (transaction.bytes().length > 1 << 20) {
      log.appendInChunks(transaction, 200_000);
    } else {
      log.appendTransaction(transaction);
    }
    watermarks.durable().advance(position);
  }

  /** Commits 40 transactions that each fill a range. */
  void commitReplayRanges() {
    for (int count = 0; count < 40; count++) {
      commitInserts(ORDERS, 1, 300_000);
    }
    openGate();
  }

  void openGate() {
    watermarks.primaryVisible().advance(watermarks.durable().get());
  }

  static void assertError(ErrorCode expected, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            TidemarkException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }

  /** Checks each delivered event against the next logged one. */
  final class Subscriber {
    final StreamRequest request;
    final ServerSubscription subscription;
    int nextIndex;
    int receivedCount;

    Subscriber(StartPosition from, Set<TableName> tables, Principal principal, EventFormat format) {
      request = new StreamRequest(from, tables, principal, format);
      subscription = pipeline.subscribe(request, () -> {});
    }

    int drainEvents() {
      while (pollEvents(100_000) || !replayTasks.isEmpty()) {
        if (!replayTasks.isEmpty()) {
          replayTasks.remove(0).run();
        }
      }
      return receivedCount;
    }

    boolean pollEvents(int maxBytes) {
      Delivery delivery = subscription.poll(maxBytes);
      if (delivery != null && request.format().isJson()) {
        delivery.forEachEvent(
            (token, data, offset, length) ->
                checkLine(token, new String(data, offset, length, UTF_8)),
            this::checkEvent);
      } else if (delivery != null) {
        Deliveries.decodeFrame(delivery).forEach(this::checkEvent);
      }
      LoggedEvent next = findNextExpected();
      if (delivery != null && next != null) {
        assertThat(delivery.getResumeToken()).isLessThan(next.token());
      }
      return delivery != null;
    }

    LoggedEvent findNextExpected() {
      Token startToken = request.from().getLogToken();
      for (; nextIndex < loggedEvents.size(); nextIndex++) {
        LoggedEvent event = loggedEvents.get(nextIndex);
        if ((startToken == null || event.token().isAfter(startToken))
            && (request.tables().isEmpty() || request.tables().contains(event.insert().table()))) {
          return event;
        }
      }
      return null;
    }

    private LoggedEvent takeExpected(Token token) {
      LoggedEvent expected = findNextExpected();
      assertThat(token).isEqualTo(expected.token());
      assertThat(token.position()).isLessThanOrEqualTo(watermarks.primaryVisible().get());
      nextIndex++;
      receivedCount++;
      return expected;
    }

    private void checkLine(Token token, String line) {
      Insert insert = takeExpected(token).insert();
      String idFormat =
          !request.format().equals(EventFormat.forJson(Int64Format.STRING, false))
              ? "%d"
              : "\"%d\"";
      assertThat(line)
          .startsWith("{\"token\":\"" + token)
          .contains(
              "\"after\":{\"id\":"
                  + idFormat.formatted(insert.id())
                  + ",\"note\":\""
                  + insert.note()
                  + "\"}")
          .endsWith("}\n");
    }

    private void checkEvent(ChangeEvent event) {
      LoggedEvent expected = takeExpected(event.token());
      assertThat(event.key().getLong(0)).isEqualTo(expected.insert().id());
      assertThat(event.transaction().commitTimeMs()).isEqualTo(event.token().position());
      assertThat(event.transaction().eventCount()).isEqualTo(expected.eventCount());
      assertThat(event.after() == null ? null : event.after().getString("note"))
          .isEqualTo(!request.format().isKeysOnly() ? expected.insert().note() : null);
    }
  }
}
