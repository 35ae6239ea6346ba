package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.routing.BatchSplitter;
import io.tidemark.client.internal.routing.StreamSink;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SubscriptionTest {
  private static final int SHARD_COUNT = 3;

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  @Property(seed = "1", tries = 100)
  void interleavesShardsInOrderWithExactResumePositions(@ForAll Random random) {
    Subscription subscription = createSubscription();
    List<BatchSplitter> splitters =
        Stream.generate(() -> new BatchSplitter(subscription.asSink(), tasks::add))
            .limit(SHARD_COUNT)
            .toList();
    long[] addedCounts = new long[SHARD_COUNT];
    long[] polledCounts = new long[SHARD_COUNT];
    long[] overtakenCounts = new long[SHARD_COUNT];
    List<EventBatch> uncreditedBatches = new ArrayList<>();
    for (int step = 0; step < 60 || !uncreditedBatches.isEmpty(); step++) {
      if (step < 60 && (uncreditedBatches.isEmpty() || random.nextBoolean())) {
        int shard = random.nextInt(SHARD_COUNT);
        int eventCount = random.nextInt(random.nextBoolean() ? 4 : 1000);
        EventBatch batch = createBatch(shard, addedCounts[shard], eventCount);
        addedCounts[shard] += eventCount;
        uncreditedBatches.add(batch);
        splitters
            .get(shard)
            .addBatch(
                batch,
                () -> {
                  assertThat(subscription.getResumePositions()).contains(batch.getResumePosition());
                  assertThat(uncreditedBatches.remove(batch)).isTrue();
                });
        continue;
      }
      while (!tasks.isEmpty() && random.nextInt(4) > 0) {
        tasks.remove().run();
      }
      EventBatch batch = subscription.pollBatch();
      if (batch == null) {
        assertThat(tasks).isNotEmpty();
        continue;
      }
      for (ChangeEvent event : batch.events()) {
        assertThat(event.token().position()).isEqualTo(++polledCounts[batch.getShard()]);
      }
      assertThat(batch.resumeToken().position()).isEqualTo(polledCounts[batch.getShard()]);
      assertThat(subscription.getResumePositions()).contains(batch.getResumePosition());
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        boolean isWaiting = shard != batch.getShard() && polledCounts[shard] < addedCounts[shard];
        overtakenCounts[shard] = isWaiting ? overtakenCounts[shard] + batch.events().size() : 0;
        assertThat(overtakenCounts[shard])
            .isLessThan((SHARD_COUNT - 1) * 2L * StreamSink.QUANTUM_EVENT_COUNT);
      }
    }
  }

  @Example
  void firstPollContainsAnEventThatArrivedAfterAnotherShardsBacklog() throws Exception {
    Subscription subscription = createSubscription();
    EventBatch expected = createBatch(0, 0, 1);
    new BatchSplitter(subscription.asSink(), Runnable::run)
        .addBatch(createBatch(1, 0, 10_000), () -> {});
    subscription.addBatch(expected, () -> {});
    assertThat(subscription.poll(Duration.ZERO))
        .containsAll(expected.events())
        .hasSizeLessThan(1200);
  }

  @Example
  void listenerRunsOncePerQuantumAndYieldsToTheEventLoop() {
    Subscription subscription = createSubscription();
    List<ChangeEvent> handled = new ArrayList<>();
    subscription.setReadableListener(
        () ->
            Stream.ofNullable(subscription.pollBatch())
                .forEach(part -> handled.addAll(part.events())));
    var splitter = new BatchSplitter(subscription.asSink(), tasks::add);
    EventBatch batch = createBatch(1, 0, 1000);
    splitter.addBatch(batch, () -> {});
    assertThat(handled).hasSize(StreamSink.QUANTUM_EVENT_COUNT);
    tasks.remove().run();
    assertThat(handled).hasSize(2 * StreamSink.QUANTUM_EVENT_COUNT);
    splitter.flush();
    assertThat(handled).isEqualTo(batch.events());
  }

  @Example
  void keepsSnapshotRowsTogetherBecauseTheirTokensCannotResume() {
    Subscription subscription = createSubscription();
    EventBatch changes = createBatch(0, 0, 1000);
    Row row = Row.of(Orders.SCHEMA, 1, "NEW");
    List<ChangeEvent> rows =
        changes.events().stream()
            .map(event -> ChangeEvent.forSnapshot(event.token(), row, event.transaction()))
            .toList();
    var expected = new EventBatch(rows, changes.resumeToken(), null);
    new BatchSplitter(subscription.asSink(), tasks::add).addBatch(expected, () -> {});
    assertThat(subscription.pollBatch()).isEqualTo(expected);
  }

  @Example
  void startedShardHasAFixedResumePositionBeforeItIsPolled() {
    var subscription = new Subscription(Map.of(0, StartPosition.latest()));
    EventBatch heartbeat = createBatch(0, 7, 0);
    subscription.addBatch(heartbeat, () -> {});
    subscription.addBatch(createBatch(0, 7, 1), () -> {});
    subscription.addBatch(createBatch(0, 8, 0), () -> {});
    assertThat(subscription.whenStarted()).isCompleted();
    assertThat(subscription.getResumePositions()).containsExactly(heartbeat.getResumePosition());
  }

  @Example
  void namedResumePositionIsNotReplacedByAnother() {
    List<StartPosition> mixed = List.of(StartPosition.snapshot(), StartPosition.latest());
    assertThatThrownBy(() -> SubscriptionRequest.builder().from(mixed))
        .hasMessageContaining("snapshot and latest");
    var builder = SubscriptionRequest.builder().from(List.of(mixed.get(0), mixed.get(0)));
    assertThatThrownBy(() -> builder.from(StartPosition.earliest()))
        .hasMessageContaining("snapshot and earliest");
  }

  private static Subscription createSubscription() {
    StartPosition start = StartPosition.earliest();
    return new Subscription(Map.of(0, start, 1, start, 2, start));
  }

  private static EventBatch createBatch(int shard, long previousPosition, int eventCount) {
    long lastPosition = previousPosition + eventCount;
    return new EventBatch(
        LongStream.rangeClosed(previousPosition + 1, lastPosition)
            .mapToObj(position -> Orders.createEvent(shard, position, position))
            .toList(),
        Token.endOf(1, shard, lastPosition),
        null);
  }
}
