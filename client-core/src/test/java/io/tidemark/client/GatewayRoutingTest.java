package io.tidemark.client;

import static io.tidemark.client.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.StartPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of two gateways, with one replica behind them. */
@Timeout(60)
class GatewayRoutingTest {
  private final List<ChangeEvent> events = new ArrayList<>();
  private List<MockNode> gateways;
  private MockNode replica;
  private TidemarkClient client;
  private Subscription subscription;

  @BeforeEach
  void startServers() throws IOException {
    gateways = List.of(new MockNode("g1", NodeRole.REPLICA), new MockNode("g2", NodeRole.REPLICA));
    replica = new MockNode("b", NodeRole.REPLICA);
    var shard = new ClientConfig.Shard(0, List.of(replica.getConfig()));
    client =
        TidemarkClient.connect(
            new ClientConfig(
                MockNode.API_KEY,
                null,
                null,
                null,
                List.of(shard),
                gateways.stream()
                    .map(gateway -> new ClientConfig.Gateway(gateway.getConfig().address(), false))
                    .toList()),
            ClientOptions.DEFAULTS.withReplicaFallback(true));
    subscription =
        client.subscribe(SubscriptionRequest.builder().from(StartPosition.earliest()).build());
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    replica.close();
    for (MockNode gateway : gateways) {
      gateway.close();
    }
  }

  @Test
  void takesEachEventOnceFromTheEarlierGatewayAndReadsThere() throws Exception {
    awaitBothSubscriptions();
    for (int position = 3; position <= 60; position += 3) {
      MockNode earlier = gateways.get(position % 2);
      earlier.maxBatchEventCount = 4;
      earlier.logPosition = position;
      awaitPosition(position);
      assertThat(client.readAsync(events.get(position - 1)).get().nodeId()).isEqualTo(earlier.id);
    }
    assertConsecutivePositions(60);
  }

  @Test
  void busyStreamFollowsOneGatewayUntilThatPauses() throws Exception {
    awaitBothSubscriptions();
    waitUntil("one gateway is a standby", () -> findIdleGateway() != null);

    for (MockNode paused : gateways) {
      paused.frozen = true;
      for (int round = 0; round < 20; round++) {
        publishEvents();
        assertThat(client.readAsync(events.get(events.size() - 1)).get().getFirstRow()).isNotNull();
      }
      paused.frozen = false;
      waitUntil("one gateway is a standby again", () -> findIdleGateway() != null);
    }
    assertConsecutivePositions(events.size());
  }

  @Test
  void forkOnTheLaterGatewayIsValidatedInsteadOfMergedByPosition() throws Exception {
    awaitBothSubscriptions();
    MockNode stale = gateways.get(0);
    MockNode forked = gateways.get(1);
    stale.logPosition = 5;
    awaitPosition(5);

    // The fork has discarded positions 1 to 5, so that a start after them is invalid.
    forked.subscribeError = ErrorCode.INVALID_TOKEN;
    forked.historyId = 2;
    forked.logPosition = 8;
    waitUntil("the new history is sent", () -> forked.sentEventCount.get() > 0);
    stale.close();

    assertThatThrownBy(() -> awaitPosition(8))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_TOKEN);
    assertConsecutivePositions(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheReplicasOnlyWhileNoGatewayServes(boolean gatewaysRespond) throws Exception {
    gateways.forEach(gateway -> gateway.logPosition = 5);
    awaitPosition(5);
    assertThat(replica.subscriptionCount).hasValue(0);

    for (MockNode gateway : gateways) {
      gateway.role = gatewaysRespond ? NodeRole.REPLICA : NodeRole.RECOVERING;
      gateway.subscribeError = ErrorCode.UNAVAILABLE;
      gateway.endsSubscriptions = true;
    }
    replica.logPosition = 10;
    awaitPosition(10);
    assertThat(client.readAsync(events.get(9)).get().nodeId()).isEqualTo(replica.id);

    gateways.get(0).logPosition = 15;
    gateways.get(0).endsSubscriptions = false;
    gateways.get(0).subscribeError = null;
    gateways.get(0).role = NodeRole.REPLICA;
    awaitPosition(15);
    assertThat(client.readAsync(events.get(14)).get().nodeId()).isEqualTo("g1");
    assertConsecutivePositions(15);
  }

  @Test
  void readThatWaitsForAGatewayMovesToTheReplicas() throws Exception {
    for (MockNode gateway : gateways) {
      gateway.close();
    }
    waitUntil(
        "the replica answers",
        () -> client.readAsync(Orders.createEvent(0, 1, 1)).get().nodeId().equals(replica.id));
  }

  private void awaitBothSubscriptions() throws Exception {
    waitUntil(
        "both gateways have a subscription",
        () -> gateways.stream().allMatch(gateway -> gateway.subscriptionCount.get() > 0));
  }

  private void publishEvents() throws InterruptedException {
    int position = events.size() + 100;
    for (MockNode gateway : gateways) {
      gateway.maxBatchEventCount = 100;
      gateway.logPosition = position;
    }
    awaitPosition(position);
  }

  /** Returns a gateway that sends none of the next thousand events, or null. */
  private MockNode findIdleGateway() throws InterruptedException {
    gateways.forEach(gateway -> gateway.sentEventCount.set(0));
    for (int round = 0; round < 10; round++) {
      publishEvents();
    }
    return gateways.stream()
        .filter(gateway -> gateway.sentEventCount.get() == 0)
        .findAny()
        .orElse(null);
  }

  private void awaitPosition(int position) throws InterruptedException {
    while (events.size() < position) {
      events.addAll(subscription.poll(Duration.ofSeconds(1)));
    }
  }

  private void assertConsecutivePositions(long lastPosition) {
    assertThat(events)
        .extracting(event -> event.token().position())
        .isEqualTo(LongStream.rangeClosed(1, lastPosition).boxed().toList());
  }
}
