package io.tidemark.client;

import static io.tidemark.client.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.group.HandlerWatchdog;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class GroupConsumerTest {
  private static final GroupOptions OPTIONS = GroupOptions.of("dispatch");

  private final InMemoryClient client = new InMemoryClient(1, Orders.SCHEMA);
  private final List<ChangeEvent> handled = new CopyOnWriteArrayList<>();

  @Test
  void failingEventIsRetriedAndHoldsBackOnlyItsKey() throws Exception {
    AtomicBoolean isFailing = new AtomicBoolean(true);
    EventHandler handler =
        event -> {
          if (event.token().position() == 1 && isFailing.get()) {
            throw new IOException("injected");
          }
          handled.add(event);
        };
    try (GroupConsumer consumer = joinGroup(OPTIONS.withParallelism(4), handler)) {
      List<ChangeEvent> events = List.of(putOrder(1), putOrder(1), putOrder(2));
      waitUntil("the other key is handled", () -> handled.contains(events.get(2)));
      isFailing.set(false);
      waitUntil("all events are handled", () -> handled.size() == 3);
      assertThat(handled).containsExactly(events.get(2), events.get(0), events.get(1));
    }
  }

  @Test
  void nextMemberStartsAtTheEventThatStoppedTheConsumer() throws Exception {
    EventHandler handler =
        event -> {
          if (event.token().position() == 2) {
            throw new IOException("injected");
          }
        };
    GroupConsumer failed = joinGroup(OPTIONS.withMaxAttempts(2), handler);
    putOrder(1);
    ChangeEvent expected = putOrder(1);
    assertThatThrownBy(failed::awaitTermination).hasCauseInstanceOf(IOException.class);
    assertThat(failed.getShardFailures())
        .hasSize(client.getShardCount())
        .allSatisfy(failure -> assertThat(failure).hasRootCauseInstanceOf(IOException.class));
    assertNextMemberHandles(expected);
  }

  @Test
  void failedBatchIsRetriedSinglyAndInOrderWithoutCommittingItsEvents() throws Exception {
    List<ChangeEvent> events =
        Stream.iterate(1, id -> id + 1).limit(5).map(this::putOrder).toList();
    List<Integer> batchSizes = new CopyOnWriteArrayList<>();
    BatchHandler handler =
        batch -> {
          batchSizes.add(batch.size());
          if (batch.contains(events.get(3))) {
            throw new IOException("injected");
          }
          handled.addAll(batch);
        };
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    GroupConsumer failed =
        client.joinGroupWithBatches(OPTIONS.withMaxAttempts(2), request, handler);
    assertThatThrownBy(failed::awaitTermination).hasCauseInstanceOf(IOException.class);
    assertThat(handled).isEqualTo(events.subList(0, 3));
    assertThat(batchSizes).anyMatch(size -> size > 1).endsWith(1, 1);

    handled.clear();
    try (GroupConsumer next = client.joinGroupWithBatches(OPTIONS, request, handled::addAll)) {
      waitUntil("the last event is handled", () -> handled.contains(events.get(4)));
    }
    assertThat(handled).endsWith(events.get(3), events.get(4));
    handled.clear();
    assertNextMemberHandles(putOrder(6));
  }

  @Test
  void deadLetterIsPassedOnlyOnceItsHandlerSucceeds() throws Exception {
    AtomicInteger attemptCount = new AtomicInteger();
    EventHandler handler =
        event -> {
          throw new IOException("attempt " + attemptCount.incrementAndGet());
        };
    List<String> causes = new CopyOnWriteArrayList<>();
    DeadLetterHandler failingStore =
        (event, error) -> {
          causes.add(error.getMessage());
          throw new IOException("injected");
        };
    ChangeEvent expected;
    GroupOptions failing =
        OPTIONS.withDeadLetterHandler(2, failingStore).withDrainTimeout(Duration.ZERO);
    try (GroupConsumer consumer = joinGroup(failing, handler)) {
      expected = putOrder(1);
      waitUntil("the dead letter is retried", () -> causes.size() >= 2);
    }
    assertThat(causes).containsOnly("attempt 2");
    GroupOptions storing = OPTIONS.withDeadLetterHandler(1, (event, error) -> handled.add(event));
    try (GroupConsumer consumer = joinGroup(storing, handler)) {
      waitUntil("the dead letter is stored", () -> handled.contains(expected));
    }
    handled.clear();
    assertNextMemberHandles(putOrder(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filterOmitsEventsAndItsExceptionIsAFailedAttempt(boolean usesBatches) throws Exception {
    List<ChangeEvent> events = List.of(putOrder(0), putOrder(2), putOrder(1), putOrder(2));
    List<ChangeEvent> deadLetters = new CopyOnWriteArrayList<>();
    GroupOptions options =
        OPTIONS
            .withFilter(event -> 1 / event.key().getLong(0) == 1)
            .withDeadLetterHandler(2, (event, error) -> deadLetters.add(event));
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    try (GroupConsumer consumer =
        usesBatches
            ? client.joinGroupWithBatches(options, request, handled::addAll)
            : client.joinGroup(options, request, handled::add)) {
      waitUntil("both handlers are called", () -> !handled.isEmpty() && !deadLetters.isEmpty());
    }
    assertThat(deadLetters).containsExactly(events.get(0));
    assertThat(handled).containsExactly(events.get(2));
    handled.clear();
    assertNextMemberHandles(putOrder(3));
  }

  @Test
  void orderingKeyOrdersEventsAcrossTables() throws Exception {
    var payments =
        new TableSchema(TableName.parse("shop.payments"), Orders.SCHEMA.getColumns(), List.of(0));
    var shop = new InMemoryClient(1, Orders.SCHEMA, payments);
    ChangeEvent order = shop.putRow(0, "shop.orders", 1, "customer-1");
    ChangeEvent payment = shop.putRow(0, "shop.payments", 2, "customer-1");
    ChangeEvent otherPayment = shop.putRow(0, "shop.payments", 3, "customer-2");
    EventHandler handler =
        event -> {
          if (event.equals(order)) {
            waitUntil("the other customer is handled", () -> handled.contains(otherPayment));
          }
          handled.add(event);
        };
    GroupOptions options =
        OPTIONS.withParallelism(2).withOrderingKey(event -> event.after().getString(1));
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    try (GroupConsumer consumer = shop.joinGroup(options, request, handler)) {
      waitUntil("all events are handled", () -> handled.size() == 3);
    }
    assertThat(handled).containsExactly(otherPayment, order, payment);
  }

  @Test
  void stuckCallIsLoggedOncePerInterval() {
    List<String> warnings = new CopyOnWriteArrayList<>();
    var watchdog = new HandlerWatchdog("dispatch", (message, stackTrace) -> warnings.add(message));
    long startNs = System.nanoTime();
    watchdog.startCall(putOrder(7), 3);
    watchdog.logStuckCalls(startNs + HandlerWatchdog.STUCK_THRESHOLD_NS - 1);
    assertThat(warnings).isEmpty();
    long stuckNs = System.nanoTime() + HandlerWatchdog.STUCK_THRESHOLD_NS;
    watchdog.logStuckCalls(stuckNs);
    watchdog.logStuckCalls(stuckNs + 1);
    watchdog.finishCall();
    watchdog.logStuckCalls(stuckNs + HandlerWatchdog.STUCK_THRESHOLD_NS);
    assertThat(warnings).singleElement().asString().contains("table=shop.orders key=(7) attempt=3");
  }

  @Test
  void closeInterruptsABlockedHandlerWithoutCommittingItsEvent() throws Exception {
    assertCloseRedelivers(event -> Thread.sleep(Long.MAX_VALUE));
  }

  @Test
  void closeDoesNotCommitAnEventWhoseHandlerCaughtTheInterrupt() throws Exception {
    assertCloseRedelivers(event -> assertThatThrownBy(() -> Thread.sleep(Long.MAX_VALUE)));
  }

  private void assertCloseRedelivers(EventHandler blockingHandler) throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    EventHandler handler =
        event -> {
          started.countDown();
          blockingHandler.handleEvent(event);
        };
    GroupConsumer blocked = joinGroup(OPTIONS.withDrainTimeout(Duration.ofMillis(50)), handler);
    ChangeEvent expected = putOrder(1);
    started.await();
    blocked.close();
    assertNextMemberHandles(expected);
  }

  @Test
  void resetToSnapshotDeliversTheBacklogsDeletes() throws Exception {
    putOrder(1);
    putOrder(2);
    joinGroup(OPTIONS, handled::add).close();
    client.deleteRow(0, "shop.orders", Key.of(1));
    new GroupAdmin(client, Duration.ZERO).resetOffsets(OPTIONS.group(), "snapshot", null).get();
    try (GroupConsumer consumer = joinGroup(OPTIONS, handled::add)) {
      waitUntil("both events are handled", () -> handled.size() == 2);
    }
    assertThat(handled)
        .extracting(ChangeEvent::operation)
        .containsExactly(Operation.DELETE, Operation.READ);
  }

  @Test
  void memberWithOtherTablesFails() throws Exception {
    joinGroup(OPTIONS, handled::add).close();
    var request = SubscriptionRequest.builder().table("shop.orders").build();
    assertThatThrownBy(client.joinGroup(OPTIONS, request, handled::add)::awaitTermination)
        .hasMessageContaining("omits [*]");
  }

  @Test
  void resetRedeliversToARunningMember() throws Exception {
    try (GroupConsumer consumer = joinGroup(OPTIONS, handled::add)) {
      ChangeEvent event = putOrder(1);
      waitUntil("the first delivery", () -> handled.size() == 1);
      GroupRequest reset = GroupRequest.reset(0, OPTIONS.group(), StartPosition.earliest());
      client.sendGroupRequest(reset, Duration.ZERO).get();
      waitUntil("the second delivery", () -> handled.size() == 2);
      assertThat(handled).containsExactly(event, event);
    }
  }

  @Test
  void backlogOfOneShardDoesNotDelayAnotherShard() throws Exception {
    var twoShards = new InMemoryClient(2, Orders.SCHEMA);
    Semaphore permits = new Semaphore(0);
    EventHandler handler =
        event -> {
          permits.acquire();
          handled.add(event);
        };
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    try (GroupConsumer consumer = twoShards.joinGroup(OPTIONS, request, handler)) {
      waitUntil("the member owns both shards", () -> consumer.getOwnedShards().size() == 2);
      for (int id = 0; id < 1000; id++) {
        twoShards.putRow(1, "shop.orders", id, "NEW");
      }
      ChangeEvent expected = twoShards.putRow(0, "shop.orders", 1, "NEW");
      // The coordinator queues events asynchronously, so the handler advances one call at a time.
      while (!handled.contains(expected)) {
        int handledCount = handled.size();
        permits.release();
        waitUntil("the handler returns", () -> handled.size() > handledCount);
      }
      permits.release(1000);
      assertThat(handled.indexOf(expected)).isLessThan(900);
    }
  }

  @Test
  void blockedShardLeavesThreadsForAShardThatTheMemberGains() throws Exception {
    var twoShards = new InMemoryClient(2, Orders.SCHEMA);
    Semaphore permits = new Semaphore(0);
    EventHandler handler =
        event -> {
          if (event.token().shard() == 0) {
            permits.acquire();
          }
          handled.add(event);
        };
    GroupRequest otherHeartbeat = GroupRequest.heartbeat(1, OPTIONS.group(), "other");
    twoShards.sendGroupRequest(otherHeartbeat, Duration.ZERO).get();
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    try (GroupConsumer consumer =
        twoShards.joinGroup(OPTIONS.withParallelism(8), request, handler)) {
      waitUntil("the member owns shard 0", () -> consumer.getOwnedShards().equals(List.of(0)));
      waitUntil("its first commit", () -> getFirstStatus(twoShards).offset() != null);
      for (int id = 0; id < 20; id++) {
        twoShards.putRow(0, "shop.orders", id, "NEW");
      }
      waitUntil("6 handlers block", () -> permits.getQueueLength() >= 6);
      twoShards
          .sendGroupRequest(GroupRequest.leave(1, OPTIONS.group(), "other"), Duration.ZERO)
          .get();
      ChangeEvent expected = twoShards.putRow(1, "shop.orders", 1, "NEW");
      waitUntil("the gained shard is handled", () -> handled.contains(expected));
      permits.release(20);
    }
  }

  @Test
  void uninterruptibleCallDelaysOnlyItsKeyAfterAReset() throws Exception {
    Semaphore permits = new Semaphore(0);
    EventHandler handler =
        event -> {
          if (event.token().position() == 1) {
            permits.acquireUninterruptibly();
          }
          handled.add(event);
        };
    try (GroupConsumer consumer = joinGroup(OPTIONS.withParallelism(4), handler)) {
      ChangeEvent blocked = putOrder(1);
      waitUntil("the handler blocks", permits::hasQueuedThreads);
      resetToLatest();
      ChangeEvent sameKey = putOrder(1);
      ChangeEvent otherKey = putOrder(2);
      waitUntil("the other key is handled", () -> handled.contains(otherKey));
      permits.release();
      waitUntil("the blocked key is handled", () -> handled.contains(sameKey));
      assertThat(handled).containsExactly(otherKey, blocked, sameKey);
    }
  }

  @Test
  void resetInterruptsABlockedBatchBeforeTheNextOneStarts() throws Exception {
    Semaphore permits = new Semaphore(0);
    BatchHandler handler =
        events -> {
          try {
            if (events.get(0).token().position() == 1) {
              permits.acquire();
            }
          } finally {
            handled.addAll(events);
          }
        };
    var request = SubscriptionRequest.builder().from(StartPosition.earliest()).build();
    GroupOptions options = OPTIONS.withParallelism(2).withDrainTimeout(Duration.ofSeconds(2));
    ChangeEvent blocked = putOrder(1);
    try (GroupConsumer consumer = client.joinGroupWithBatches(options, request, handler)) {
      waitUntil("the handler blocks", permits::hasQueuedThreads);
      resetToLatest();
      ChangeEvent next = putOrder(2);
      waitUntil("the next batch is handled", () -> handled.contains(next));
      assertThat(handled).containsExactly(blocked, next);
    }
  }

  private void resetToLatest() throws Exception {
    new GroupAdmin(client, Duration.ZERO).resetOffsets(OPTIONS.group(), "latest", null).get();
    waitUntil("the member has a new epoch", () -> getFirstStatus(client).owner() != null);
  }

  private static GroupStatus getFirstStatus(InMemoryClient source) {
    return source.sendGroupRequest(GroupRequest.list(0), Duration.ZERO).join().get(0);
  }

  @Test
  void memberIdIsListedAsTheOwner() throws Exception {
    try (GroupConsumer consumer = joinGroup(OPTIONS, handled::add)) {
      assertThat(client.sendGroupRequest(GroupRequest.list(0), Duration.ZERO).get())
          .extracting(GroupStatus::owner)
          .containsExactly(consumer.getMemberId());
    }
  }

  private void assertNextMemberHandles(ChangeEvent expected) throws Exception {
    try (GroupConsumer consumer = joinGroup(OPTIONS, handled::add)) {
      waitUntil("the event is redelivered", () -> handled.contains(expected));
    }
    assertThat(handled).containsExactly(expected);
  }

  private GroupConsumer joinGroup(GroupOptions options, EventHandler handler) throws Exception {
    GroupConsumer consumer =
        client.joinGroup(options, SubscriptionRequest.builder().build(), handler);
    waitUntil("the member owns the shard", () -> !consumer.getOwnedShards().isEmpty());
    return consumer;
  }

  private ChangeEvent putOrder(long id) {
    return client.putRow(0, "shop.orders", id, "NEW");
  }
}
