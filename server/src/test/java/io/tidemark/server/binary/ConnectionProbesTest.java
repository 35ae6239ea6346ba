package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.internal.routing.LoadLimit;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.read.TestShard;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionProbesTest implements EventSource {
  private static final Message.ClientReport STANDBY = new Message.ClientReport(false, false, 0);

  private final Watermark gate = new Watermark(10);
  private final AtomicInteger listenerCount = new AtomicInteger();
  private final TestShard shard =
      new TestShard(TestShard.createSettings(8 << 20, 100_000, 100), TestShard.POLICY);
  private volatile boolean advancesOnWait;
  private BinaryServer server;
  private RawClient client;

  @BeforeEach
  void startServer() throws IOException {
    server = BinaryServerTest.startListener(shard, ListenerSettings.DEFAULTS, this);
    client = connectClient();
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void respondsWithTheGateOnceItReachesThePositionOrAfterTheTimeout() throws IOException {
    assertThat(sendProbe(client, 7, STANDBY))
        .extracting("position", "waitUs")
        .containsExactly(10L, 0);

    Message.ProbeResult timedOut = sendProbe(client, Long.MAX_VALUE, STANDBY);
    assertThat(timedOut.position()).isEqualTo(10);
    assertThat(timedOut.waitUs()).isGreaterThan(Message.Probe.TIMEOUT_MS * 900);

    client.addMessage(new Message.Probe(1, 0, 12, STANDBY));
    advancesOnWait = true;
    assertThat(client.receiveResponse().body()).hasFieldOrPropertyWithValue("position", 13L);
  }

  @Test
  void connectionHoldsAtMostOneWaitingProbe() throws IOException {
    for (int id = 1; id <= 1000; id++) {
      client.addMessage(new Message.Probe(id, 0, Long.MAX_VALUE, STANDBY));
    }
    for (int id = 1; id <= 1000; id++) {
      assertThat(((Message) client.receiveResponse().body()).id()).isEqualTo(id);
      assertThat(listenerCount).hasValueLessThan(2);
    }
    assertThat(listenerCount).hasValue(0);
  }

  @Test
  void drainMovesStandbysAndNewClientsAtOnceAndAnswersAllOfThem() throws Exception {
    var stopping = new Message.Pong(NodeRole.RECOVERING);
    try (RawClient first = connectClient();
        RawClient second = connectClient();
        RawClient late = new RawClient(server.getPort())) {
      sendProbe(first, 0, new Message.ClientReport(true, false, 0));
      sendProbe(second, 0, new Message.ClientReport(true, false, 0));

      Thread.currentThread().interrupt();
      assertThatThrownBy(server::drainClients).isInstanceOf(InterruptedException.class);

      assertThat(client.receiveResponse().body()).isEqualTo(stopping);
      assertThat(late.authenticate("key").body())
          .hasFieldOrPropertyWithValue("role", NodeRole.RECOVERING);
      first.addMessage(new Message.Ping());
      second.addMessage(new Message.Ping());
      assertThat(sendProbe(client, 0, STANDBY).position()).isEqualTo(10);
      assertThat(List.of(first.receiveResponse().body(), second.receiveResponse().body()))
          .contains(new Message.Pong(NodeRole.REPLICA));
    }
  }

  @Test
  void drainMovesAllClientsUnlessTheNodeBecomesThePrimary() throws Exception {
    sendProbe(client, 0, new Message.ClientReport(true, false, 0));

    server.drainClients();
    assertThat(client.receiveResponse().body()).isEqualTo(new Message.Pong(NodeRole.RECOVERING));

    shard.servingState.update(NodeRole.PRIMARY, true);
    assertThat(client.receiveResponse().body()).isEqualTo(new Message.Pong(NodeRole.PRIMARY));
  }

  @Test
  void unknownShardFailsOnlyItsProbe() throws IOException {
    client.addMessage(new Message.Probe(1, 9, 0, STANDBY));
    assertThat(client.receiveResponse().body())
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN_SHARD);
    assertThat(sendProbe(client, 0, STANDBY).position()).isEqualTo(10);
  }

  @Test
  void reportsItsClientsTheirMedianDelayAndALimitAfterTheyFindItSlow() throws IOException {
    try (RawClient first = connectClient();
        RawClient second = connectClient();
        RawClient third = connectClient()) {
      sendProbe(first, 0, new Message.ClientReport(true, false, 100));
      sendProbe(second, 0, new Message.ClientReport(true, false, 900_000));
      sendProbe(third, 0, new Message.ClientReport(true, false, 200));

      // The timeout of these probes outlasts the cached summary.
      assertThat(sendProbe(client, Long.MAX_VALUE, STANDBY).load())
          .extracting("clientCount", "clientLimit", "medianDelayUs")
          .containsExactly(3, LoadLimit.UNLIMITED, 200);
      assertThat(sendProbe(client, Long.MAX_VALUE, new Message.ClientReport(false, true, 0)).load())
          .extracting("clientLimit", "slowPercent")
          .containsExactly(1, 25);
    }
  }

  @Override
  public ServerSubscription subscribe(StreamRequest request, Runnable onReadable) {
    throw new UnsupportedOperationException("no test subscribes");
  }

  @Override
  public long getGatePosition() {
    return gate.get();
  }

  @Override
  public void addListener(Runnable listener) {
    listenerCount.incrementAndGet();
    gate.addListener(listener);
    if (advancesOnWait) {
      gate.advance(13);
    }
  }

  @Override
  public void removeListener(Runnable listener) {
    listenerCount.updateAndGet(count -> Math.max(0, count - 1));
    gate.removeListener(listener);
  }

  private RawClient connectClient() throws IOException {
    var newClient = new RawClient(server.getPort());
    newClient.authenticate("key");
    return newClient;
  }

  private static Message.ProbeResult sendProbe(
      RawClient sender, long position, Message.ClientReport report) throws IOException {
    sender.addMessage(new Message.Probe(1, 0, position, report));
    return (Message.ProbeResult) sender.receiveResponse().body();
  }
}
