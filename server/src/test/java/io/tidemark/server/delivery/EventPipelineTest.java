package io.tidemark.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CacheEffect.InvalidateAll;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.delivery.SyntheticTransactions.Insert;
import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.TestTransactions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventPipelineTest extends EventPipelineFixture {
  @Test
  void withholdsEventsUntilThePrimaryShowsThem() {
    Subscriber subscriber = subscribe(StartPosition.latest());
    commitInserts(ORDERS, 2, 10);
    assertThat(pipeline.getDecoded(1).effects()).hasSize(2);
    assertThat(subscriber.drainEvents()).isZero();

    openGate();
    assertThat(subscriber.drainEvents()).isEqualTo(2);
  }

  @Test
  void sendsHeartbeatsAtTheStartAndPastFilteredEvents() {
    ServerSubscription subscription =
        new Subscriber(
                StartPosition.earliest(),
                Set.of(),
                ORDERS_ONLY,
                EventFormat.forJson(Int64Format.AUTO, false))
            .subscription;
    assertThat(subscription.poll(1000).getResumeToken()).isEqualTo(Token.endOf(HISTORY_ID, 0, 0));
    commitInserts(PAYMENTS, 1, 10);
    openGate();
    assertThat(subscription.poll(1000)).isNull();

    nowNs += HeartbeatSubscription.HEARTBEAT_INTERVAL_NS;
    Delivery heartbeat = subscription.poll(1000);
    assertThat(heartbeat.getEventCount()).isZero();
    assertThat(heartbeat.getResumeToken()).isEqualTo(Token.endOf(HISTORY_ID, 0, 1));
  }

  @Test
  void emitsXaRowsAtTheCommit() {
    Subscriber subscriber = subscribe(StartPosition.earliest());
    var committed = new Insert(ORDERS, 1, "committed");
    appendTransaction(TransactionKind.XA_PREPARE, "a", List.of(committed));
    appendTransaction(TransactionKind.XA_PREPARE, "b", List.of(new Insert(ORDERS, 2, "aborted")));
    appendTransaction(TransactionKind.XA_ROLLBACK, "b", List.of());
    appendTransaction(TransactionKind.XA_COMMIT, "a", List.of());
    loggedEvents.add(new LoggedEvent(new Token(HISTORY_ID, 0, 4, 0), committed, 1));
    openGate();

    assertThat(subscriber.drainEvents()).isEqualTo(1);
    assertThat(pipeline.getDecoded(1).effects()).isEmpty();
    assertThat(pipeline.getDecoded(4).effects()).hasSize(1);
  }

  @Test
  void decodesALargeTransactionOnceForAllSubscribers() {
    List<Subscriber> subscribers =
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    new Subscriber(
                        StartPosition.latest(),
                        Set.of(),
                        ALL_TABLES,
                        FORMATS.get(index % FORMATS.size())))
            .toList();
    commitInserts(ORDERS, 500, 8000);
    openGate();

    assertThat(pipeline.getDecoded(1).effects())
        .containsExactly(
            new InvalidateTable(ORDERS, InvalidateTable.Cause.LARGE_TRANSACTION),
            new InvalidateTable(PAYMENTS, InvalidateTable.Cause.LARGE_TRANSACTION));
    assertThat(subscribers).allMatch(subscriber -> subscriber.drainEvents() == 500);
    assertThat(registry.get("tidemark.stream.replayed.events").functionCounter().count())
        .isEqualTo(500);
  }

  @Test
  void skipsALargeTransactionOfOtherTablesUndecoded() {
    Subscriber live = subscribeToOrders(StartPosition.latest());
    commitInserts(ARCHIVE, 500, 8000);
    commitInserts(ORDERS, 1, 10);
    openGate();
    live.pollEvents(1000);
    live.pollEvents(1000);
    assertThat(live.receivedCount).isOne();
    assertThat(live.drainEvents()).isOne();
    assertThat(pipeline.getReplayedEventCount()).isZero();

    createPipeline(StreamSettings.DEFAULTS);
    assertThat(subscribeToOrders(StartPosition.earliest()).drainEvents()).isOne();
    assertThat(pipeline.getReplayedEventCount()).isOne();
  }

  @Test
  void decodesBulkTransactionsOnlyForReplaysOfTheirTables() {
    for (int count = 0; count < 20; count++) {
      commitInserts(ORDERS, 1, 10);
      commitInserts(ARCHIVE, 100, 400);
    }
    openGate();
    createPipeline(StreamSettings.DEFAULTS);
    assertThat(subscribeToOrders(StartPosition.earliest()).drainEvents()).isEqualTo(20);
    assertThat(pipeline.getReplayedEventCount()).isEqualTo(20);

    assertThat(subscribe(StartPosition.earliest()).drainEvents()).isEqualTo(2020);
    long decodedCount = pipeline.getReplayedEventCount();
    assertThat(subscribeToOrders(StartPosition.earliest()).drainEvents()).isEqualTo(20);
    assertThat(subscribe(StartPosition.earliest()).drainEvents()).isEqualTo(2020);
    assertThat(pipeline.getReplayedEventCount()).isEqualTo(decodedCount);
  }

  @Test
  void decodesAndOpensTheGateOnlyOnTheDecoderExecutor() {
    List<Runnable> decoderTasks = new ArrayList<>();
    liveExecutor = decoderTasks::add;
    Subscriber subscriber = subscribe(StartPosition.earliest());
    commitInserts(ORDERS, 2, 10);
    openGate();
    assertThat(subscriber.drainEvents()).isZero();
    assertThat(watermarks.decoded().get()).isZero();
    assertThat(decoderTasks).singleElement().satisfies(Runnable::run);
    assertThat(subscriber.drainEvents()).isEqualTo(2);
  }

  @Test
  void buffersATransactionOfAFewLargeRows() {
    createPipeline(new StreamSettings(64 << 20, 1000, 1000, 1, EVENTS_PER_SECOND));
    commitInserts(ORDERS, 2, 3 << 20);
    openGate();
    assertThat(subscribe(StartPosition.earliest()).drainEvents()).isEqualTo(2);
    assertThat(pipeline.getReplayedEventCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1 << 20, 64 << 20})
  void decodesChunksBeforeTheCommitAndDiscardsAbandonedOnes(int cacheBytes) throws Exception {
    List<Thread> threads = new ArrayList<>();
    earlyExecutor =
        task -> {
          Thread thread = new Thread(task);
          threads.add(thread);
          thread.start();
        };
    createPipeline(new StreamSettings(1000, 1000, cacheBytes, 1, EVENTS_PER_SECOND));
    Subscriber subscriber = subscribe(StartPosition.earliest());
    var inserts = Collections.nCopies(500, new Insert(ORDERS, -1, "abandoned".repeat(1000)));
    byte[] abandoned =
        SyntheticTransactions.createTransaction(1, TransactionKind.ROWS, null, inserts).bytes();
    log.appendPayload(EntryCodec.encodeChunk(true, Arrays.copyOf(abandoned, 2 << 20)));
    log.startTerm();
    joinThreads(threads);
    assertThat(pipeline.getReplayedEventCount()).isZero();

    commitInserts(ORDERS, 500, 8000);
    joinThreads(threads);
    assertThat(pipeline.getReplayedEventCount()).isPositive();
    assertThat(subscriber.drainEvents()).isZero();
    openGate();
    assertThat(subscriber.drainEvents()).isEqualTo(500);
    assertThat(pipeline.getReplayedEventCount()).isEqualTo(500);
  }

  @Test
  void discardsAnEarlyDecodingWhoseEventsDependOnTheLoggedTables() {
    log.appendPayload(
        EntryCodec.encodeCatalog(Catalog.EMPTY.withTableDefinitions(Map.of(), List.of())));
    ServerSubscription subscription = subscribe(StartPosition.earliest()).subscription;
    List<Insert> inserts =
        new ArrayList<>(Collections.nCopies(500, new Insert(ORDERS, 1, "n".repeat(8000))));
    inserts.add(new Insert(SyntheticTransactions.UNMAPPED_TABLE, 2, ""));
    appendTransaction(TransactionKind.ROWS, null, inserts);
    openGate();
    assertThat(collectEvents(subscription))
        .hasSize(502)
        .extracting(ChangeEvent::table)
        .endsWith(ORDERS, SyntheticTransactions.UNMAPPED_TABLE);
  }

  @Test
  void summarizesALargeTransactionInADeliveryOfItsOwn() {
    commitInserts(ORDERS, 1, 10);
    commitInserts(ARCHIVE, 500, 8000);
    commitInserts(ORDERS, 1, 10);
    openGate();
    var request =
        new StreamRequest(
            StartPosition.earliest(), Set.of(), ALL_TABLES, EventFormat.BINARY, true, "test", null);
    try (ServerSubscription subscription = pipeline.subscribe(request, () -> {})) {
      assertThat(subscription.poll(1000).getEventCount()).isZero();
      assertThat(LargeTransaction.parseSummary(subscription.poll(1000).decodeEvents())).isNull();
      Delivery summary = subscription.poll(1);
      assertThat(summary.getResumeToken()).isEqualTo(Token.endOf(HISTORY_ID, 0, 2));
      assertThat(LargeTransaction.parseSummary(summary.decodeEvents()).tables())
          .containsExactly(ARCHIVE, PAYMENTS);
      assertThat(subscription.poll(1000).getEventCount()).isOne();
    }
  }

  @Test
  void evictsTheBatchesOfASoleSubscriberOnceItHasReadThem() {
    commitReplayRanges();
    createPipeline(new StreamSettings(1000, 4 << 20, 8 << 20, 1, EVENTS_PER_SECOND));
    var decodedEvents = registry.get("tidemark.stream.replayed.events").functionCounter();

    assertThat(subscribe(StartPosition.earliest()).drainEvents()).isEqualTo(40);
    assertThat(decodedEvents.count()).isEqualTo(40);

    assertThat(subscribe(StartPosition.after(Token.endOf(HISTORY_ID, 0, 36))).drainEvents())
        .isEqualTo(4);
    assertThat(decodedEvents.count()).isEqualTo(43);
  }

  @Test
  void pacesOnlyAReplayBesideAnotherSubscription() {
    commitReplayRanges();
    createPipeline(new StreamSettings(1000, 4 << 20, 8 << 20, 1, EVENTS_PER_SECOND));
    Subscriber soleSubscriber = subscribe(StartPosition.earliest());
    soleSubscriber.drainEvents();
    Subscriber liveSubscriber = subscribe(StartPosition.after(Token.endOf(HISTORY_ID, 0, 40)));
    commitInserts(ORDERS, 500, 8000);
    openGate();
    assertThat(liveSubscriber.drainEvents()).isEqualTo(500);
    assertThat(maxReplayDelayNs).isZero();

    assertThat(subscribe(StartPosition.earliest()).drainEvents()).isEqualTo(540);
    assertThat(maxReplayDelayNs).isPositive();
  }

  @Test
  void alternatesTheReplayThreadsBetweenApiKeys() {
    commitReplayRanges();
    createPipeline(new StreamSettings(1000, 4 << 20, 8 << 20, 1, EVENTS_PER_SECOND));
    for (int position = 1; position < 30; position++) {
      Subscriber subscriber = subscribe(StartPosition.after(Token.endOf(HISTORY_ID, 0, position)));
      subscriber.pollEvents(1);
      subscriber.pollEvents(1);
    }
    var other =
        new Subscriber(StartPosition.earliest(), Set.of(ORDERS), ORDERS_ONLY, EventFormat.BINARY);
    other.pollEvents(1);
    other.pollEvents(1);
    assertThat(replayTasks).hasSize(30);

    replayTasks.remove(0).run();
    replayTasks.remove(0).run();
    other.pollEvents(1);

    assertThat(other.receivedCount).isEqualTo(1);
  }

  @Test
  void deliversARowThatExceedsEveryCache() {
    createPipeline(new StreamSettings(1000, 1000, 1000, 1, EVENTS_PER_SECOND));
    commitInserts(ORDERS, 2, 5 << 20);
    openGate();
    for (EventFormat format : FORMATS) {
      var subscriber = new Subscriber(StartPosition.earliest(), Set.of(), ALL_TABLES, format);
      assertThat(subscriber.drainEvents()).isEqualTo(2);
    }
  }

  @Test
  void replacesAnUndecodableTransactionByAnUndeterminedChange() {
    commitInserts(ORDERS, 3, 10);
    log.appendTransaction(TestTransactions.createTransaction(2, 100));
    commitInserts(ORDERS, 1, 10);
    openGate();

    var request =
        new StreamRequest(StartPosition.earliest(), Set.of(), ALL_TABLES, EventFormat.BINARY);
    assertThat(collectEvents(pipeline.subscribe(request, () -> {})))
        .extracting(event -> event.operation().name())
        .containsExactly("CREATE", "CREATE", "CREATE", "DDL", "CREATE");
    assertThat(pipeline.getDecoded(2).effects()).endsWith(new InvalidateAll());
    assertThat(pipeline.getDecoded(3).effects()).hasSize(1);
  }

  @Test
  void refusesForeignTokensAndForbiddenTables() {
    assertError(
        ErrorCode.INVALID_TOKEN, () -> subscribe(StartPosition.after(Token.endOf(7, 0, 0))));
    assertError(
        ErrorCode.INVALID_TOKEN,
        () -> subscribe(StartPosition.after(Token.endOf(HISTORY_ID, 1, 0))));
    assertError(
        ErrorCode.PERMISSION_DENIED,
        () ->
            new Subscriber(
                StartPosition.latest(), Set.of(PAYMENTS), ORDERS_ONLY, EventFormat.BINARY));
  }

  @Test
  void endsSubscriptionsWhenTheNodeCannotServe() {
    Subscriber subscriber = subscribe(StartPosition.latest());
    servingState.update(NodeRole.REPLICA, false);
    assertError(ErrorCode.UNAVAILABLE, subscriber::drainEvents);
    servingState.update(NodeRole.RECOVERING, true);
    assertError(ErrorCode.UNAVAILABLE, () -> subscribe(StartPosition.latest()));
  }

  @RepeatedTest(6)
  void deliversEachEventOnceInOrderUnderARandomSchedule(RepetitionInfo repetition) {
    Random random = new Random(repetition.getCurrentRepetition());
    createPipeline(
        new StreamSettings(
            1L << random.nextInt(10, 25),
            1L << random.nextInt(10, 25),
            1L << random.nextInt(10, 25),
            2,
            EVENTS_PER_SECOND));
    List<Subscriber> subscribers = new ArrayList<>(List.of(subscribe(StartPosition.earliest())));
    commitInserts(ORDERS, 1, 1);
    for (int step = 0; step < 4000; step++) {
      int choice = random.nextInt(1000);
      TableName table = random.nextBoolean() ? ORDERS : PAYMENTS;
      if (choice < 1) {
        commitInserts(table, 300, 5000);
      } else if (choice < 4) {
        subscribers.add(
            new Subscriber(
                StartPosition.after(loggedEvents.get(random.nextInt(loggedEvents.size())).token()),
                random.nextBoolean() ? Set.of() : Set.of(table),
                ALL_TABLES,
                FORMATS.get(random.nextInt(FORMATS.size()))));
      } else if (choice < 14) {
        commitInserts(random.nextBoolean() ? table : ARCHIVE, 2 + random.nextInt(3), 20_000);
      } else if (choice < 350) {
        commitInserts(table, random.nextInt(4), random.nextInt(200));
      } else if (choice < 370) {
        watermarks.primaryVisible().advance(watermarks.durable().get() - random.nextInt(20));
      } else if (choice < 450 && !replayTasks.isEmpty()) {
        replayTasks.remove(random.nextInt(replayTasks.size())).run();
      } else {
        subscribers.get(random.nextInt(subscribers.size())).pollEvents(1 << random.nextInt(18));
      }
    }
    openGate();
    for (Subscriber subscriber : subscribers) {
      subscriber.drainEvents();
      assertThat(subscriber.findNextExpected()).isNull();
    }
  }
}
