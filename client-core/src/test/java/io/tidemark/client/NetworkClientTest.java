package io.tidemark.client;

import static io.tidemark.client.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.routing.CreditWindow;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NetworkClientTest {
  private static final ChangeEvent EVENT = Orders.createEvent(0, 5, 5);

  enum Fault {
    KILLED,
    FROZEN,
    PARTITIONED,
    RECOVERING
  }

  private MockNode primary;
  private List<MockNode> replicas;
  private List<MockNode> nodes;
  private ClientConfig config;
  private TidemarkClient client;

  @BeforeEach
  void startNodes() throws IOException {
    primary = new MockNode("a", NodeRole.PRIMARY);
    replicas = List.of(new MockNode("b", NodeRole.REPLICA), new MockNode("c", NodeRole.REPLICA));
    nodes = List.of(primary, replicas.get(0), replicas.get(1));
    var shard = new ClientConfig.Shard(0, nodes.stream().map(MockNode::getConfig).toList());
    config = new ClientConfig(MockNode.API_KEY, null, null, null, List.of(shard), List.of());
    client = TidemarkClient.connect(config);
  }

  @AfterEach
  void stopNodes() throws IOException {
    client.close();
    for (MockNode node : nodes) {
      node.close();
    }
  }

  @Test
  void concurrentReadsReceiveTheirOwnRows() throws Exception {
    List<Long> ids = LongStream.range(0, 5000).boxed().toList();
    assertThat(client.readRows(ids.stream().map(id -> Orders.createEvent(0, 1, id)).toList()))
        .extracting(row -> row.getLong("id"))
        .isEqualTo(ids);
    assertThat(primary.readCount).hasValue(0);
  }

  @Test
  void neverSendsASelectionToServersThatDoNotSupportIt() throws Exception {
    TableSelection table = TableSelection.of(Orders.TABLE).where("status", "NEW");
    Duration timeout = Duration.ofSeconds(2);
    var read = ReadRequest.of(Orders.TABLE, List.of(EVENT.key())).withColumns("status");
    client.readRow(EVENT);
    setLogPosition(10);
    SubscriptionRequest request = SubscriptionRequest.builder().select(table).build();
    // This form has no check of its start, like a stream that moves to another server.
    Subscription resumed = client.subscribe(request.restrictToShard(0, StartPosition.earliest()));

    List<CompletableFuture<?>> requests =
        List.of(
            client.readAsync(EVENT.token(), List.of(read), timeout),
            client.readAsync(EVENT.token(), List.of(read, read), timeout),
            client.sendGroupRequest(
                GroupRequest.heartbeat(0, "g", "m").withSelection(Selection.of(table)), timeout));
    for (CompletableFuture<?> result : requests) {
      assertThatThrownBy(result::join)
          .cause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.UNSUPPORTED);
    }
    assertThatThrownBy(() -> client.subscribe(request).poll(Duration.ofSeconds(50)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
        .hasMessageContaining("does not support selections");
    assertThat(resumed.pollBatch()).isNull();
  }

  @Test
  void closingTheClientReportsNoFailedShard() throws Exception {
    List<ClientConfig.Node> shardNodes = config.getNodes(0);
    var shards =
        List.of(new ClientConfig.Shard(0, shardNodes), new ClientConfig.Shard(1, shardNodes));
    reconnectClient(
        new ClientConfig(MockNode.API_KEY, null, null, null, shards, List.of()),
        ClientOptions.DEFAULTS);
    Subscription subscription = subscribeFromEarliest(1000);
    subscription.whenStarted().get();

    client.close();

    assertThat(subscription.getShardFailures()).isEmpty();
  }

  @Test
  void pauseOfTheClientDoesNotExpireARequest() throws Exception {
    client.readRow(EVENT);
    var result = new CompletableFuture<CompletableFuture<ReadResult>>();
    Subscription subscription = subscribeFromEarliest(1 << 20);
    subscription.setReadableListener(
        () -> {
          if (client.isIoThread() && !result.isDone()) {
            result.complete(
                client.readAsync(
                    EVENT.token(), EVENT.table(), List.of(EVENT.key()), Duration.ofSeconds(3)));
            new CompletableFuture<>().completeOnTimeout(true, 4, TimeUnit.SECONDS).join();
          }
        });
    setLogPosition(10);

    assertThat(result.get().get().getFirstRow()).isNotNull();
  }

  @Test
  void readsA64MegabyteRow() throws Exception {
    String status = "x".repeat(64 << 20);
    nodes.forEach(node -> node.status = status);
    assertThat(client.readRow(EVENT).getString("status").equals(status)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void movesToTheOtherReplicaWithoutGapsOrDuplicates(Fault fault) throws Exception {
    setLogPosition(10);
    Subscription subscription = subscribeFromEarliest(1 << 20);
    assertPositions(subscription, 1, 10);
    MockNode failed = replicas.get(replicas.get(0).sentEventCount.get() > 0 ? 0 : 1);
    nodes.forEach(node -> node.redeliveryCount = 3);
    switch (fault) {
      case KILLED -> failed.close();
      case FROZEN -> failed.frozen = true;
      case PARTITIONED -> {} // It still responds, but its log does not advance.
      case RECOVERING -> failed.role = NodeRole.RECOVERING;
    }
    nodes.stream().filter(node -> node != failed).forEach(node -> node.logPosition = 20);

    assertPositions(subscription, 11, 20);
    assertThat(readNodeId()).isNotIn(failed.id, primary.id);
    assertThat(primary.sentEventCount).hasValue(0);
    assertThat(subscription.getResumePositions())
        .containsExactly(StartPosition.after(Token.endOf(1, 0, 20)));
  }

  @Test
  void leavesAReplicaWhoseMysqlIsPaused() throws Exception {
    MockNode paused = replicas.get(readNodeId().equals("b") ? 0 : 1);
    paused.mysqlPaused = true;
    waitUntil(
        "reads bypass the paused replica",
        () -> {
          int previousCount = paused.readCount.get();
          assertThat(readNodeId()).isNotIn(paused.id, primary.id);
          return paused.readCount.get() == previousCount;
        });
  }

  @Test
  void usesThePrimaryOnlyWhileNoReplicaCanServe() throws Exception {
    setLogPosition(5);
    replicas.forEach(node -> node.role = NodeRole.RECOVERING);
    assertThat(readNodeId()).isEqualTo(primary.id);
    replicas.get(1).role = NodeRole.REPLICA;
    waitUntil("reads return to the replica", () -> readNodeId().equals("c"));
  }

  @Test
  void quarantinedTableMovesOnlyItsOwnReadsToThePrimary() throws Exception {
    replicas.forEach(node -> node.readError = ErrorCode.UNAVAILABLE);
    assertThat(readNodeId()).isEqualTo(primary.id);
    replicas.forEach(node -> node.readError = null);
    assertThat(readNodeId()).isNotEqualTo(primary.id);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "NOT_VISIBLE_YET"})
  void slowReplicasAreRetriedAndThePrimaryIsNeverUsed(ErrorCode code) throws Exception {
    replicas.forEach(node -> node.readError = code);
    CompletableFuture<ReadResult> result = client.readAsync(EVENT);
    waitUntil("three rounds of retries", () -> replicas.get(0).readCount.get() >= 3);
    replicas.forEach(node -> node.readError = null);
    assertThat(result.get().getFirstRow()).isEqualTo(EVENT.after());
    assertThat(primary.readCount).hasValue(0);
  }

  @Test
  void writerGetsItsCommitTokenWhileTheReplicasAreBehind() throws Exception {
    primary.logPosition = 7;
    assertThat(client.waitForGtid(0, "any").token().position()).isEqualTo(7);
  }

  @Test
  void overloadedReplicasGetFewRetries() throws Exception {
    replicas.forEach(node -> node.readError = ErrorCode.OVERLOADED);
    int readCount = 5000;
    var results =
        Stream.generate(
                () ->
                    client.readAsync(
                        EVENT.token(), EVENT.table(), List.of(EVENT.key()), Duration.ofSeconds(2)))
            .limit(readCount)
            .toList();

    assertThatThrownBy(CompletableFuture.allOf(results.toArray(CompletableFuture[]::new))::get)
        .hasCauseInstanceOf(RetryableException.class);
    assertThat(replicas.stream().mapToInt(node -> node.readCount.get()).sum())
        .isLessThan(readCount * 3 / 2);
  }

  @Test
  void neverReturnsAResultOlderThanTheToken() throws Exception {
    MockNode stale = replicas.get(readNodeId().equals("b") ? 0 : 1);
    stale.resultLag = 1;
    assertThat(readNodeId()).isNotEqualTo(stale.id);
  }

  @Test
  void reportsNonRetryableErrors() {
    nodes.forEach(node -> node.readError = ErrorCode.UNKNOWN_TABLE);
    assertFails(() -> client.readRow(EVENT.withoutRows()), ErrorCode.UNKNOWN_TABLE);
    assertFails(() -> client.readRow(Orders.createEvent(1, 1, 1)), ErrorCode.UNAVAILABLE);
    reconnectClient(config.withApiKey("invalid"), ClientOptions.DEFAULTS);
    assertFails(() -> client.readRow(EVENT), ErrorCode.UNAUTHENTICATED);
    assertFails(() -> assertPositions(subscribeFromEarliest(1), 1, 1), ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void timesOutRetryablyAndBoundsPendingRequests() {
    nodes.forEach(node -> node.role = NodeRole.RECOVERING);
    reconnectClient(config, ClientOptions.DEFAULTS.withRequestTimeout(Duration.ofMillis(100)));
    assertFails(() -> client.readRow(EVENT), ErrorCode.UNAVAILABLE);

    reconnectClient(config, ClientOptions.DEFAULTS.withMaxPendingRequests(1));
    CompletableFuture<ReadResult> pending = client.readAsync(EVENT);
    assertFails(() -> client.readRow(EVENT), ErrorCode.OVERLOADED);
    client.close();
    assertThat(pending).isCompletedExceptionally();
    assertFails(() -> client.readRow(EVENT), ErrorCode.INVALID_REQUEST);
  }

  @Test
  void positionExpiresOnlyWhenNoCopyRetainsIt() throws Exception {
    setLogPosition(3);
    replicas.forEach(node -> node.subscribeError = ErrorCode.POSITION_EXPIRED);
    try (Subscription subscription = subscribeFromEarliest(1000)) {
      assertPositions(subscription, 1, 3);
    }
    primary.subscribeError = ErrorCode.POSITION_EXPIRED;
    assertFails(() -> assertPositions(subscribeFromEarliest(1), 1, 3), ErrorCode.POSITION_EXPIRED);
  }

  @Test
  void creditBoundsAnUnpolledSubscription() throws Exception {
    setLogPosition(2000);
    Subscription subscription = subscribeFromEarliest(1000);
    waitUntil("an idle connection", () -> nodes.stream().anyMatch(n -> n.pingCount.get() > 0));
    assertThat(nodes.stream().mapToInt(node -> node.sentEventCount.get()).sum()).isBetween(1, 20);
    assertPositions(subscription, 1, 2000);
  }

  @Test
  void unansweredReadsStopTheStreamUntilTheyFinish() throws Exception {
    setLogPosition(2000);
    nodes.forEach(node -> node.readError = ErrorCode.OVERLOADED);
    Subscription subscription = subscribeFromEarliest(1000);
    List<CompletableFuture<ReadResult>> results = new ArrayList<>();
    Callable<Integer> readBackEvents =
        () -> {
          List<ChangeEvent> events = subscription.poll(Duration.ofMillis(200));
          events.forEach(event -> results.add(client.readAsync(event)));
          return events.size();
        };
    int ignoredCount = CreditWindow.IGNORED_REQUEST_COUNT;
    waitUntil(
        "the stream stops", () -> readBackEvents.call() == 0 && results.size() > ignoredCount);
    assertThat(results.size()).isLessThan(2 * ignoredCount);

    nodes.forEach(node -> node.readError = null);
    waitUntil("the stream ends", () -> readBackEvents.call() == 0 && results.size() == 2000);
    results.forEach(CompletableFuture::join);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsTheOnlyGatewayThatReachesTheShard(boolean subscribes) throws Exception {
    try (MockNode fourth = new MockNode("d", NodeRole.REPLICA)) {
      primary.role = NodeRole.REPLICA;
      List<MockNode> gateways = List.of(primary, replicas.get(0), replicas.get(1), fourth);
      for (MockNode gateway : gateways) {
        gateway.logPosition = 5;
        gateway.readError = ErrorCode.UNAVAILABLE;
        gateway.subscribeError = ErrorCode.UNAVAILABLE;
      }
      reconnectClient(
          config.withGateways(
              gateways.stream()
                  .map(gateway -> new ClientConfig.Gateway(gateway.getConfig().address(), false))
                  .toList()),
          ClientOptions.DEFAULTS.withRequestTimeout(Duration.ofSeconds(30)));
      var probe =
          client.readAsync(
              EVENT.token(), EVENT.table(), List.of(EVENT.key()), Duration.ofSeconds(30));
      while (gateways.stream().filter(gateway -> gateway.readCount.get() > 0).count() < 3) {
        Thread.sleep(10);
      }
      probe.cancel(false);
      MockNode spare =
          Collections.min(gateways, Comparator.comparingInt(gateway -> gateway.readCount.get()));
      spare.readError = null;
      spare.subscribeError = null;

      if (subscribes) {
        assertThat(subscribeFromEarliest(1000).whenStarted())
            .succeedsWithin(Duration.ofSeconds(30));
      } else {
        assertThat(readNodeId()).isEqualTo(spare.id);
      }
    }
  }

  @Test
  void blockingCallInAListenerFailsTheSubscription() throws Exception {
    Subscription subscription = subscribeFromEarliest(1000);
    Thread testThread = Thread.currentThread();
    subscription.setReadableListener(
        () -> {
          try {
            if (Thread.currentThread() != testThread) {
              client.readRow(EVENT);
            }
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        });
    setLogPosition(1);
    assertThatThrownBy(() -> assertPositions(subscription, 1, 2))
        .hasMessageContaining("would deadlock");
  }

  private void reconnectClient(ClientConfig newConfig, ClientOptions options) {
    client.close();
    client = TidemarkClient.connect(newConfig, options);
  }

  private String readNodeId() throws Exception {
    return client.readAsync(EVENT).get().nodeId();
  }

  private void setLogPosition(long position) {
    nodes.forEach(node -> node.logPosition = position);
  }

  private Subscription subscribeFromEarliest(int bufferBytes) {
    return client.subscribe(
        SubscriptionRequest.builder()
            .from(StartPosition.earliest())
            .bufferBytes(bufferBytes)
            .build());
  }

  private static void assertPositions(Subscription subscription, long first, long last)
      throws InterruptedException {
    List<Long> positions = new ArrayList<>();
    while (!positions.contains(last)) {
      for (ChangeEvent event : subscription.poll(Duration.ofSeconds(1))) {
        positions.add(event.token().position());
      }
    }
    assertThat(positions).isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
  }

  private static void assertFails(ThrowingCallable call, ErrorCode expectedCode) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
