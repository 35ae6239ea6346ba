package io.tidemark.client;

import static io.tidemark.client.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupRequest.Action;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.snapshot.TableCursor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The requests of a member to two leaders that fail in chosen ways. */
@Timeout(60)
class ShardMembershipTest {
  private final List<GroupRequest> accepted = new CopyOnWriteArrayList<>();
  private volatile long epoch = 1;
  private volatile Long resetTimeMs;
  private volatile boolean isReleaseRequested;
  private MockNode first;
  private MockNode second;
  private TidemarkClient client;

  @BeforeEach
  void startNodes() throws IOException {
    first = new MockNode("a", NodeRole.PRIMARY);
    second = new MockNode("b", NodeRole.PRIMARY);
    first.groupHandler = this::acceptRequest;
    second.groupHandler = request -> List.of(createStatus(request, "other"));
    var shards =
        List.of(
            new ClientConfig.Shard(0, List.of(first.getConfig())),
            new ClientConfig.Shard(1, List.of(second.getConfig())));
    client =
        TidemarkClient.connect(
            new ClientConfig(MockNode.API_KEY, null, null, null, shards, List.of()));
  }

  @AfterEach
  void stopNodes() throws IOException {
    client.close();
    first.close();
    second.close();
  }

  @Test
  void releaseIsRepeatedAfterItsTimeout() throws Exception {
    var refusalEndNs = new AtomicLong();
    first.groupHandler =
        request -> {
          if (request.action() == Action.RELEASE) {
            refusalEndNs.compareAndSet(0, System.nanoTime() + Duration.ofSeconds(3).toNanos());
            if (System.nanoTime() - refusalEndNs.get() < 0) {
              throw TidemarkException.of(ErrorCode.UNAVAILABLE, "injected");
            }
          }
          return acceptRequest(request);
        };
    try (GroupConsumer consumer = joinGroup()) {
      waitUntil("the member owns shard 0", () -> !consumer.getOwnedShards().isEmpty());
    }
    assertThat(accepted)
        .extracting(GroupRequest::action)
        .containsSubsequence(Action.RELEASE, Action.LEAVE);
  }

  @Test
  void cursorAboveTheLimitIsNotCommitted() throws Exception {
    Key longKey = Key.of("k".repeat(GroupRequest.MAX_OFFSET_LENGTH / 2));
    first.snapshot =
        ScanState.createInitial(0)
            .withCurrent(TableCursor.createAtStart(Orders.TABLE, 1).moveToRange(longKey))
            .toProgress(Token.endOf(1, 0, 0));
    try (GroupConsumer consumer = joinGroup()) {
      waitForRequests(4);
    }
    assertThat(accepted).extracting(GroupRequest::offset).containsOnlyNulls();
  }

  @Test
  void heartbeatContinuesBesideAShardWithAnInternalError() throws Exception {
    second.groupHandler =
        request -> {
          throw TidemarkException.of(ErrorCode.INTERNAL, "injected");
        };
    GroupAdmin.Report report =
        new GroupAdmin(client, Duration.ofSeconds(30))
            .sendHeartbeats(shard -> GroupRequest.heartbeat(shard, "g", "m"), null)
            .get();
    assertThat(report.groups()).extracting(GroupStatus::shard).containsExactly(0);
    assertThat(report.failedShards()).extracting(GroupAdmin.FailedShard::shard).containsExactly(1);
  }

  @Test
  void resetToTheSameOffsetResumesAFailedShard() throws Exception {
    first.subscribeError = ErrorCode.INVALID_TOKEN;
    try (GroupConsumer consumer = joinGroup()) {
      waitUntil("shard 0 has failed", () -> !consumer.getShardFailures().isEmpty());
      waitForRequests(3);
      first.subscribeError = null;
      epoch = 2;
      waitForRequests(3);
      assertThat(consumer.getOwnedShards()).as("after a reassignment without a reset").isEmpty();
      resetTimeMs = 1000L;
      epoch = 3;
      waitForRequests(3);
      assertThat(consumer.getOwnedShards()).contains(0);
    }
  }

  @Test
  void blockedCallDelaysOnlyItsKeyAfterAReleaseRequestIsWithdrawn() throws Exception {
    Semaphore permits = new Semaphore(0);
    List<Long> startedPositions = new CopyOnWriteArrayList<>();
    EventHandler handler =
        event -> {
          startedPositions.add(event.token().position());
          permits.acquireUninterruptibly(event.token().position() == 1 ? 1 : 0);
        };
    var options = GroupOptions.of("g").withParallelism(4).withDrainTimeout(Duration.ofMillis(100));
    first.logPosition = 1;
    try (GroupConsumer consumer =
        client.joinGroup(options, SubscriptionRequest.builder().build(), handler)) {
      waitUntil("the handler blocks", permits::hasQueuedThreads);
      isReleaseRequested = true;
      waitForRequests(3);
      first.logPosition = 2;
      isReleaseRequested = false;
      waitUntil("the other key is handled", () -> startedPositions.contains(2L));
      assertThat(startedPositions).containsExactly(1L, 2L);
      assertThat(accepted).extracting(GroupRequest::action).doesNotContain(Action.RELEASE);
      permits.release(2);
    }
  }

  @Test
  void failedShardIsRetriedBesideABlockedCall() throws Exception {
    Semaphore permits = new Semaphore(0);
    var options = GroupOptions.of("g").withParallelism(4).withDrainTimeout(Duration.ofMillis(100));
    first.logPosition = 1;
    try (GroupConsumer consumer =
        client.joinGroup(
            options, SubscriptionRequest.builder().build(), event -> permits.acquire())) {
      waitUntil("the handler blocks", permits::hasQueuedThreads);
      first.groupHandler =
          request -> {
            throw TidemarkException.of(ErrorCode.INTERNAL, "injected");
          };
      waitUntil("shard 0 has failed", () -> !consumer.getShardFailures().isEmpty());
      first.logPosition = 2;
      first.groupHandler = this::acceptRequest;
      waitUntil("the other key's call has started", () -> permits.getQueueLength() == 2);
    }
  }

  private void waitForRequests(int count) throws Exception {
    int expectedCount = accepted.size() + count;
    waitUntil("the member has sent its requests", () -> accepted.size() >= expectedCount);
  }

  private GroupConsumer joinGroup() {
    return client.joinGroup(
        GroupOptions.of("g"), SubscriptionRequest.builder().build(), event -> {});
  }

  private List<GroupStatus> acceptRequest(GroupRequest request) {
    accepted.add(request);
    boolean isOwner = request.action() == Action.HEARTBEAT || request.action() == Action.COMMIT;
    return List.of(createStatus(request, isOwner ? request.member() : null));
  }

  private GroupStatus createStatus(GroupRequest request, String owner) {
    String offset = Token.endOf(1, request.shard(), 0).toString();
    return new GroupStatus(
        "g",
        request.shard(),
        owner,
        epoch,
        offset,
        isReleaseRequested,
        1,
        null,
        null,
        null,
        null,
        null,
        resetTimeMs,
        null,
        null,
        null,
        null,
        null);
  }
}
