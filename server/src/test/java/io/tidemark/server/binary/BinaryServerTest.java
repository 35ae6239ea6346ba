package io.tidemark.server.binary;

import static io.tidemark.server.read.TestShard.HISTORY_ID;
import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestCodec;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.binary.RawClient.Response;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.read.TestShard;
import io.tidemark.server.security.Principal;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests the listener over real sockets, with a modelled shard behind it. */
@Timeout(60)
class BinaryServerTest {
  private static final Principal OTHER = new Principal("other", List.of("*"), false);
  private static final int LONG_TIMEOUT_MS = 30_000;
  private static final int EVENT_COUNT = 2_000;

  private final TestShard shard =
      new TestShard(TestShard.createSettings(8 << 20, 100_000, 100), TestShard.POLICY);
  private final List<RawClient> clients = new ArrayList<>();
  private BinaryServer server;

  /** Gives each subscriber {@link #EVENT_COUNT} events of 20 KB. */
  private static final class BacklogSource implements EventSource {
    private final Row row = Row.of(SCHEMA, 1, "x".repeat(20_000));

    @Override
    public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
      return new ServerSubscription() {
        private long position;

        @Override
        public Delivery poll(int maxBytes) {
          if (position == EVENT_COUNT) {
            return null;
          }
          Token token = new Token(HISTORY_ID, 0, ++position, 0);
          var transaction = new TransactionInfo("", 0, 1);
          var event =
              new ChangeEvent(
                  token, Operation.CREATE, TABLE, SCHEMA, Key.of(1), null, row, null, transaction);
          Delivery delivery = new Delivery(token);
          delivery.addRange(BatchEncoder.encode(List.of(event), token, request.format()), 0, 1);
          delivery.setHasMore(true);
          return delivery;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void addListener(Runnable listener) {}

    @Override
    public void removeListener(Runnable listener) {}
  }

  /** Stands in for a gateway's node whose history is two after the token's, and accepts it. */
  private static final class UpstreamWaits implements ServedShard.WaitHandler {
    @Override
    public CompletableFuture<Message.WaitResult> getCurrentToken(
        Principal principal, Message.GetCurrentToken request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Message.WaitResult> awaitToken(
        Principal principal, Message.WaitForToken request) {
      Token visible = Token.endOf(request.token().historyId() + 2, 0, request.token().position());
      return CompletableFuture.completedFuture(new Message.WaitResult(request.id(), visible, ""));
    }

    @Override
    public CompletableFuture<Message.WaitResult> awaitGtid(
        Principal principal, Message.WaitForGtid request) {
      throw new UnsupportedOperationException("no test waits for a GTID");
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    server =
        startListener(
            shard,
            new ListenerSettings(1, 40, 8, 24 << 20, 0.5, Duration.ZERO, Duration.ofMillis(5)));
  }

  static BinaryServer startListener(TestShard shard, ListenerSettings settings) throws IOException {
    return startListener(shard, settings, new BacklogSource());
  }

  static BinaryServer startListener(TestShard shard, ListenerSettings settings, EventSource events)
      throws IOException {
    var served = new ServedShard(shard.reader, events, new UpstreamWaits(), null);
    var principals = Map.of("key", PRINCIPAL, "other-key", OTHER);
    return BinaryServer.start(
        new InetSocketAddress("127.0.0.1", 0),
        new ListenerContext(
            "s0-a",
            shard.servingState,
            List.of(served),
            /* gainsShards= */ false,
            new MemoryBudget(shard.registry),
            new PacingController(settings.toPacingSettings(), System::nanoTime, shard.registry),
            AdmissionController.start(createQuorumState(shard), shard.registry),
            principals::get,
            null,
            () -> Message.TopologyResult.EMPTY),
        settings,
        shard.registry);
  }

  private static AdmissionController.QuorumState createQuorumState(TestShard shard) {
    return new AdmissionController.QuorumState() {
      @Override
      public long getPeerRoundTripNs() {
        return -1;
      }

      @Override
      public long getReadDebtNs() {
        return shard.reader.getPrimaryDebtNs();
      }
    };
  }

  @AfterEach
  @Timeout(20)
  void checkThatDisconnectsReleaseEverything() throws Exception {
    try {
      for (RawClient client : clients) {
        client.close();
      }
      for (String name : List.of("connections", "subscriptions", "buffered.bytes")) {
        waitUntil(() -> getGauge(name) == 0);
      }
    } finally {
      server.close();
    }
  }

  @Test
  void announcesCapabilitiesOnlyToAClientThatNegotiates() throws IOException {
    try (var baseClient = new RawClient(server.getPort());
        var client = new RawClient(server.getPort())) {
      assertThat(baseClient.authenticate("key").body()).isInstanceOf(Message.Welcome.class);

      client.addMessage(
          new Message.Hello(Message.Hello.NEGOTIATION_ID, Frames.PROTOCOL_VERSION, "key", "test"));
      assertThat(client.receiveResponse().body())
          .isEqualTo(new Message.Announce(Capabilities.CURRENT));
      assertThat(client.receiveResponse().body()).isInstanceOf(Message.Welcome.class);
      client.addMessage(new Message.Announce(new Capabilities(Set.of("FUTURE_EXTENSION"))));
      client.addMessage(new Message.Ping());
      assertThat(client.receiveResponse().body()).isInstanceOf(Message.Pong.class);
    }
  }

  @Test
  void readWaitsForVisibilityWithoutDelayingLaterReads() throws IOException {
    long first = shard.commitChange("old", 1);
    long second = shard.feedChange("new", 1);
    RawClient client = connectClient("key");
    client.addRead(1, createToken(second), LONG_TIMEOUT_MS, createKeys(1));
    client.addRead(2, createToken(first), LONG_TIMEOUT_MS, createKeys(1));
    assertThat(client.receiveResponse().id()).isEqualTo(2);

    shard.watermarks().publishVisible(second);
    assertThat(client.receiveResponse().getRows()).containsExactly(Row.of(SCHEMA, 1, "new"));
  }

  @Test
  void assemblesAFrameThatArrivesOneByteAtATimeAndNormalizesItsKey() throws Exception {
    shard.commitChange("a", 1);
    RawClient client = connectClient("key");
    client.addRead(1, createToken(1), 0, List.of(Key.of("1")));
    while (client.getOutput().isReadable()) {
      client.sendBytes(1);
      Thread.sleep(1);
    }
    assertThat(client.receiveResponse().getRows()).containsExactly(Row.of(SCHEMA, 1, "a"));
  }

  @Test
  void invalidReadsFailAndLeaveTheConnectionOpen() throws IOException {
    shard.commitChange("x".repeat(100_000), 1);
    RawClient client = connectClient("key");
    List<Key> key = createKeys(1);
    assertReadFails(client, createToken(9), key, ErrorCode.NOT_VISIBLE_YET);
    assertReadFails(client, Token.endOf(HISTORY_ID + 1, 0, 1), key, ErrorCode.INVALID_TOKEN);
    assertReadFails(client, Token.endOf(HISTORY_ID, 5, 1), key, ErrorCode.UNKNOWN_SHARD);
    Token token = createToken(1);
    assertReadFails(client, token, List.of(Key.of("text")), ErrorCode.INVALID_REQUEST);
    assertReadFails(client, token, List.of(Key.wrap(new byte[] {-1})), ErrorCode.INVALID_REQUEST);
    assertReadFails(client, token, createKeys(new long[101]), ErrorCode.REQUEST_TOO_LARGE);
    assertReadFails(client, token, Collections.nCopies(11, Key.of(1)), ErrorCode.REQUEST_TOO_LARGE);
    client.addMessage(new Message.DefineTable(0, new TableName("payroll", "salaries")));
    assertReadFails(client, token, key, ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void gatewayAnswersOtherHistoriesOnlyWhileItFollowsThatOfTheNodes() throws IOException {
    shard.isGateway = true;
    long position = shard.commitChange("cached", 1);
    RawClient client = connectClient("key");

    // The second token precedes the gateway's history, but the nodes are in a sibling of that.
    for (long historyId : List.of(HISTORY_ID + 1, HISTORY_ID - 1)) {
      Token token = Token.endOf(historyId, 0, position);
      assertReadFails(client, token, createKeys(1), ErrorCode.UNAVAILABLE);
    }

    client.addRead(1, Token.endOf(HISTORY_ID - 2, 0, position), LONG_TIMEOUT_MS, createKeys(1));
    assertThat(client.receiveResponse().body()).isInstanceOf(Message.WaitResult.class);
    assertThat(client.receiveResponse().getRows()).containsExactly(Row.of(SCHEMA, 1, "cached"));
  }

  @Test
  void multiReadChecksThePermissionOfEachTable() throws IOException {
    RawClient client = connectClient("key");
    ReadRequest salaries = ReadRequest.of("payroll.salaries", Key.of(1));
    client.addMessage(new Message.DefineTable(1, salaries.table()));
    var read =
        new MultiReadCodec.MultiRead(
            Token.endOf(TestShard.HISTORY_ID, 0, 0),
            0,
            List.of(ReadRequest.of(TABLE, List.of()), salaries));

    MultiReadCodec.writeRequest(client.getOutput(), 1, read, new int[] {0, 1});

    assertThat(client.receiveResponse().getErrorCode()).isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void equalMissesShareOneResultEvenIfTheFirstConnectionCloses() throws Exception {
    for (int valueLength : new int[] {10, 10_000}) {
      long rowId = valueLength;
      long position = shard.commitChange("x".repeat(valueLength), rowId);
      RawClient firstClient = requestMultiReads(position, rowId, 1);
      // As separate requests, these would exceed max_waiting_bytes.
      RawClient client = requestMultiReads(position, rowId, 500);
      firstClient.close();

      shard.completeLoad(shard.loads.take(), position);

      for (int id = 1; id <= 500; id++) {
        Response response = client.receiveResponse();
        assertThat(response.id()).isEqualTo(id);
        assertThat(((MultiReadResult) response.body()).results().get(0).rows())
            .containsExactly(shard.getRows(position, createKeys(rowId, -rowId)));
      }
    }
  }

  @Test
  void equalMissesShareAnErrorThatALaterReadDoesNotReceive() throws Exception {
    long position = shard.commitChange("a", 1);
    RawClient client = requestMultiReads(position, 1, 2);

    shard
        .loads
        .take()
        .result()
        .completeExceptionally(TidemarkException.of(ErrorCode.UNAVAILABLE, "test failure"));

    assertThat(client.receiveResponse().getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(client.receiveResponse().getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    RawClient laterClient = requestMultiReads(position, 1, 1);
    shard.completeLoad(shard.loads.take(), position);
    assertThat(laterClient.receiveResponse().body()).isInstanceOf(MultiReadResult.class);
  }

  @Test
  void pipelinedReadsSucceedOrFailIndependently() throws IOException {
    Random random = new Random(20270108);
    for (long id = 0; id < 200; id++) {
      shard.commitChange(id % 10 == 0 ? null : id + "x".repeat(random.nextInt(5_000)), id);
    }
    RawClient client = connectClient("key");
    client.addMessage(new Message.DefineTable(1, new TableName("payroll", "salaries")));
    for (int round = 0; round < 30; round++) {
      Map<Integer, Object> expectedAnswers = new HashMap<>();
      for (int count = 0; count < 300; count++) {
        int id = random.nextInt();
        expectedAnswers.put(id, addRandomRead(client, id, random));
        if (random.nextInt(50) == 0) {
          client.addMessage(new Message.DefineTable(0, TABLE));
        }
      }
      client.sendBytes(random.nextInt(client.getOutput().readableBytes()));
      while (!expectedAnswers.isEmpty()) {
        RawClient.Response response = client.receiveResponse();
        Object answer =
            response.body() instanceof Message.Failure failure
                ? failure.code()
                : response.getRows();
        assertThat(answer).isEqualTo(expectedAnswers.remove(response.id()));
      }
    }
  }

  /** Returns the expected rows or error code. */
  private Object addRandomRead(RawClient client, int id, Random random) {
    long position = shard.watermarks().visible().get();
    List<Key> keys = createKeys(random.longs(random.nextInt(5), 0, 200).toArray());
    Token token = createToken(position - random.nextInt(2));
    switch (random.nextInt(80)) {
      case 0 -> {
        client.addRead(id, createToken(position + 1), 0, keys);
        return ErrorCode.NOT_VISIBLE_YET;
      }
      case 1 -> {
        client.addRead(id, Token.endOf(HISTORY_ID + 1, 0, position), 0, keys);
        return ErrorCode.INVALID_TOKEN;
      }
      case 2 -> {
        client.addRead(id, Token.endOf(HISTORY_ID, 5, position), 0, keys);
        return ErrorCode.UNKNOWN_SHARD;
      }
      case 3 -> {
        ReadRequestCodec.writeRequest(client.getOutput(), id, token, 0, 1, keys);
        return ErrorCode.PERMISSION_DENIED;
      }
      case 4 -> {
        // The frame's length is on either side of ReadFrames.BATCH_BYTES.
        client.addRead(id, token, 0, createKeys(new long[101 + random.nextInt(800)]));
        return ErrorCode.REQUEST_TOO_LARGE;
      }
      case 5 -> {
        // A miss in the batch, and a hit once the key is normalized.
        client.addRead(id, token, 0, List.of(Key.of(2), Key.of("1")));
        return Arrays.asList(shard.getRows(position, createKeys(2, 1)));
      }
      default -> {
        client.addRead(id, token, 0, keys);
        return Arrays.asList(shard.getRows(position, keys));
      }
    }
  }

  @Test
  void queryThatNeverReturnsFailsRetryably() throws IOException {
    assertReadFails(connectClient("key"), createToken(0), createKeys(1), ErrorCode.OVERLOADED);
  }

  @Test
  void protocolViolationsCloseTheConnection() throws IOException {
    RawClient wrongKey = openClient();
    wrongKey.addMessage(new Message.Hello(0, Frames.PROTOCOL_VERSION, "wrong", "test"));
    assertConnectionFails(wrongKey, ErrorCode.UNAUTHENTICATED);
    RawClient noHello = openClient();
    noHello.addMessage(new Message.Ping());
    assertConnectionFails(noHello, ErrorCode.UNAUTHENTICATED);
    RawClient wrongVersion = openClient();
    wrongVersion.addMessage(new Message.Hello(0, 999, "key", "test"));
    assertConnectionFails(wrongVersion, ErrorCode.INVALID_REQUEST);
    RawClient oversized = connectClient("key");
    oversized.getOutput().writeInt(Frames.MAX_REQUEST_BYTES + 1).writeZero(5);
    assertConnectionFails(oversized, ErrorCode.REQUEST_TOO_LARGE);
  }

  @Test
  void roleChangeIsAnnouncedAndFailsWaitingReads() throws IOException {
    RawClient client = connectClient("key");
    client.addRead(1, createToken(5), LONG_TIMEOUT_MS, createKeys(1));
    client.addMessage(new Message.Ping());
    assertThat(client.receiveResponse().body()).isEqualTo(new Message.Pong(NodeRole.REPLICA));

    shard.servingState.update(NodeRole.RECOVERING, true);
    assertThat(List.of(client.receiveResponse().body(), client.receiveResponse().body()))
        .contains(new Message.Pong(NodeRole.RECOVERING))
        .anyMatch(body -> body instanceof Message.Failure failure && failure.code().isRetryable());
  }

  @Test
  void primaryLimitsItsReadRate() throws IOException {
    shard.servingState.update(NodeRole.PRIMARY, true);
    Token token = createToken(shard.commitChange("a", 1));
    RawClient client = connectClient("key");
    client.addRead(1, token, 0, Collections.nCopies(100, Key.of(1)));
    assertThat(client.receiveResponse().getRows()).hasSize(100);
    assertReadFails(client, token, createKeys(1), ErrorCode.OVERLOADED);
  }

  @Test
  void greedyApiKeyLeavesWaitingCapacityForAnother() throws IOException {
    Token token = createToken(shard.feedChange("a", 1));
    RawClient greedy = connectClient("key");
    for (int id = 1; id <= 1_000; id++) {
      greedy.addRead(id, token, LONG_TIMEOUT_MS, createKeys(1));
    }
    assertThat(greedy.receiveResponse().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);

    RawClient other = connectClient("other-key");
    other.addRead(1, token, LONG_TIMEOUT_MS, createKeys(1));
    other.addMessage(new Message.Ping());
    assertThat(other.receiveResponse().body()).isInstanceOf(Message.Pong.class);
    shard.watermarks().publishVisible(token.position());
    assertThat(other.receiveResponse().getRows()).hasSize(1);
  }

  @Test
  void greedyApiKeyLeavesConnectionsAndSubscriptionsForAnother() throws IOException {
    for (int count = 0; count < 20; count++) {
      connectClient("key");
    }
    assertThat(openClient().authenticate("key").getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    for (int id = 1; id <= 5; id++) {
      clients.get(0).addMessage(createSubscribe(id, 0));
    }
    assertThat(clients.get(0).receiveResponse().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);

    RawClient other = connectClient("other-key");
    other.addMessage(createSubscribe(1, 1));
    assertThat(other.receiveResponse().body()).isInstanceOf(EventBatch.class);
  }

  @Test
  void clientThatDoesNotReadHoldsLittleMemoryAndLosesNothing() throws Exception {
    Token token = createToken(shard.commitChange("x".repeat(50_000), 1));
    RawClient slow = connectClient("key");
    slow.addMessage(createSubscribe(9_999, Integer.MAX_VALUE));
    for (int id = 1; id <= 500; id++) {
      slow.addRead(id, token, 0, createKeys(1));
    }
    slow.flush();
    waitUntil(() -> getGauge("buffered.bytes") > 0);
    RawClient other = connectClient("key");
    other.addRead(1, token, 0, createKeys(1));
    assertThat(other.receiveResponse().getRows()).hasSize(1);
    assertThat(getGauge("buffered.bytes")).isLessThan(1 << 20);

    long position = 0;
    for (int count = 0; count < EVENT_COUNT + 500; count++) {
      Response response = slow.receiveResponse();
      if (response.body() instanceof EventBatch batch) {
        assertThat(batch.resumeToken().position()).isEqualTo(++position);
      } else {
        assertThat(response.getRows()).hasSize(1);
      }
    }
    assertThat(position).isEqualTo(EVENT_COUNT);
  }

  @Test
  void subscriptionStopsWithoutCredit() throws IOException {
    RawClient client = connectClient("key");
    client.addMessage(createSubscribe(1, 1));
    assertThat(client.receiveResponse().body()).isInstanceOf(EventBatch.class);
    client.addMessage(new Message.Ping());
    assertThat(client.receiveResponse().body()).isInstanceOf(Message.Pong.class);
    client.addMessage(new Message.Credit(1, 30_000));
    assertThat(((EventBatch) client.receiveResponse().body()).resumeToken().position())
        .isEqualTo(2);
  }

  @Test
  void largeRowIsHeldOnceForAllItsReaders() throws Exception {
    long position = shard.commitChange("x".repeat(16 << 20), 1);
    for (int count = 0; count < 8; count++) {
      requestRow(position, 1);
    }
    shard.completeLoad(shard.loads.take(), position);
    waitUntil(() -> getGauge("buffered.bytes") > 16 << 20);
    for (RawClient client : clients) {
      assertThat(getGauge("buffered.bytes")).isLessThan(20 << 20);
      Row expected = shard.getRows(position, createKeys(1))[0];
      assertThat(expected.equals(client.receiveResponse().getRows().get(0))).isTrue();
    }
  }

  @Test
  void exhaustedBufferBudgetRefusesLargeResultsAndClosesStalledConnections() throws Exception {
    long position = shard.commitChange("x".repeat(16 << 20), 1, 2, 3);
    for (long id = 1; id <= 3; id++) {
      requestRow(position, id);
      shard.completeLoad(shard.loads.take(), position);
    }
    assertThat(clients.get(2).receiveResponse().getErrorCode()).isEqualTo(ErrorCode.OVERLOADED);
    waitUntil(() -> getGauge("buffered.bytes") < 24 << 20);
    assertThat(getGauge("connections")).isBetween(1.0, 2.0);
  }

  /** Sends a read on a new connection, and returns once the server has handled the frame. */
  private void requestRow(long position, long id) throws IOException {
    RawClient client = connectClient("key");
    client.addRead(1, createToken(position), 0, createKeys(id));
    client.addMessage(new Message.Ping());
    assertThat(client.receiveResponse().body()).isInstanceOf(Message.Pong.class);
  }

  /** Like {@link #requestRow}, for equal MULTI_READs of {@code rowId} and an uncached key. */
  private RawClient requestMultiReads(long position, long rowId, int readCount) throws IOException {
    RawClient client = connectClient("key");
    var read =
        new MultiReadCodec.MultiRead(
            createToken(position),
            LONG_TIMEOUT_MS,
            TestShard.createRequests(createKeys(rowId, -rowId)));
    for (int id = 1; id <= readCount; id++) {
      MultiReadCodec.writeRequest(client.getOutput(), id, read, new int[] {0});
    }
    client.addMessage(new Message.Ping());
    assertThat(client.receiveResponse().body()).isInstanceOf(Message.Pong.class);
    return client;
  }

  private RawClient openClient() throws IOException {
    RawClient client = new RawClient(server.getPort());
    clients.add(client);
    return client;
  }

  private RawClient connectClient(String apiKey) throws IOException {
    RawClient client = openClient();
    assertThat(client.authenticate(apiKey).body()).isInstanceOf(Message.Welcome.class);
    client.addMessage(new Message.DefineTable(0, TABLE));
    return client;
  }

  private double getGauge(String name) {
    return shard.registry.get("tidemark.binary." + name).gauge().value();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private static Token createToken(long position) {
    return Token.endOf(HISTORY_ID, 0, position);
  }

  private static Message createSubscribe(int id, int creditBytes) {
    return new Message.Subscribe(id, 0, StartPosition.earliest(), List.of(), false, creditBytes);
  }

  private static void assertReadFails(
      RawClient client, Token token, List<Key> keys, ErrorCode expected) throws IOException {
    client.addRead(1, token, 10, keys);
    assertThat(client.receiveResponse().getErrorCode()).isEqualTo(expected);
  }

  private static void assertConnectionFails(RawClient client, ErrorCode expected)
      throws IOException {
    assertThat(client.receiveResponse().getErrorCode()).isEqualTo(expected);
    assertThat(client.isAtEndOfStream()).isTrue();
  }
}
