package io.tidemark.client;

import static io.tidemark.client.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.wire.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client of four shards with one replica each, and a gateway each for the shards 0-1 and 2. */
@Timeout(60)
class PoolDiscoveryTest {
  private final List<MockNode> replicas = new ArrayList<>();
  private MockNode firstGateway;
  private MockNode secondGateway;
  private ClientConfig config;
  private TidemarkClient client;

  @BeforeEach
  void startServers() throws IOException {
    List<ClientConfig.Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < 4; shard++) {
      replicas.add(new MockNode("s" + shard, NodeRole.REPLICA));
      shards.add(new ClientConfig.Shard(shard, List.of(replicas.get(shard).getConfig())));
    }
    firstGateway = new MockNode("first", NodeRole.REPLICA);
    secondGateway = new MockNode("second", NodeRole.REPLICA);
    var topology =
        new ClientTopology(
            new TopologyVersion(1, 0),
            shards,
            List.of(createEntry(firstGateway, 0, 1), createEntry(secondGateway, 2)));
    publishTopology(topology);
    config = new ClientConfig(MockNode.API_KEY, null, null, null, shards, List.of());
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    for (MockNode server : listServers()) {
      server.close();
    }
  }

  @Test
  void sharesOneConnectionPerShardSetAndUsesTheNodesOfOtherShards() throws Exception {
    client = TidemarkClient.connect(config);
    client.discoverShards().get();

    assertThat(Stream.of(0, 1, 2, 3).map(this::findServer))
        .containsExactly("first", "first", "second", "s3");
    assertThat(firstGateway.connectionCount).hasValue(1);
  }

  @Test
  void listedGatewayOfASubsetServesOnlyItsShards() throws Exception {
    var listed = new ClientConfig.Gateway(firstGateway.getConfig().address(), false);
    client = TidemarkClient.connect(config.withGateways(List.of(listed)));
    client.discoverShards().get();

    assertThat(Stream.of(0, 2, 3).map(this::findServer)).containsExactly("first", "second", "s3");
  }

  @Test
  void usesTheReplicaUntilTheGatewayKnowsItsKey() throws Exception {
    firstGateway.apiKey = "other-key";
    client = TidemarkClient.connect(config);
    client.discoverShards().get();
    assertThat(findServer(0)).isEqualTo("s0");

    firstGateway.apiKey = MockNode.API_KEY;
    waitUntil("the gateway answers", () -> findServer(0).equals("first"));
  }

  @Test
  void replicaServesWhatExceedsTheGatewaysLimits() throws Exception {
    client = TidemarkClient.connect(config);
    client.discoverShards().get();
    assertThat(findServer(0)).isEqualTo("first");
    firstGateway.readError = ErrorCode.REQUEST_TOO_LARGE;
    firstGateway.subscribeError = ErrorCode.REQUEST_TOO_LARGE;

    assertThat(findServer(0)).isEqualTo("s0");
    var request = SubscriptionRequest.builder().shard(0).from(StartPosition.earliest()).build();
    try (Subscription subscription = client.subscribe(request)) {
      assertThat(subscription.poll(Duration.ofSeconds(50))).hasSize(1);
    }
  }

  @Test
  void readerUsesTheReplicaWhileAllGatewaysRefuseItsShard() throws Exception {
    client = TidemarkClient.connect(config);
    client.discoverShards().get();
    assertThat(findServer(0)).isEqualTo("first");
    firstGateway.readError = ErrorCode.UNAVAILABLE;
    assertThat(findServer(0)).isEqualTo("s0");
    firstGateway.readError = null;
    waitUntil("the gateway answers", () -> findServer(0).equals("first"));
  }

  @Test
  void leavesBusyReplicasOnlyWhenThePoolHasCapacity() throws Exception {
    var secondReplica = new MockNode("s0-b", NodeRole.REPLICA);
    replicas.add(secondReplica);
    var nodes = List.of(replicas.get(0).getConfig(), secondReplica.getConfig());
    var shards = List.of(new ClientConfig.Shard(0, nodes));
    publishTopology(new ClientTopology(new TopologyVersion(1, 0), shards, List.of()));
    replicas.forEach(node -> node.load = new Message.Load(1 << 24, Integer.MAX_VALUE, 0, 0, 0));
    firstGateway.load = new Message.Load(10, 10, 0, 0, 0);
    client =
        TidemarkClient.connect(
            new ClientConfig(MockNode.API_KEY, null, null, null, shards, List.of()));
    waitUntil(
        "both replicas have reported their load",
        () ->
            findServer(0).startsWith("s0")
                && secondReplica.probeCount.get() > 1
                && replicas.get(0).probeCount.get() > 1);

    publishTopology(
        new ClientTopology(
            new TopologyVersion(2, 0), shards, List.of(createEntry(firstGateway, 0))));
    waitUntil(
        "the client has asked for the gateway's load",
        () -> findServer(0).equals("first") || firstGateway.probeCount.get() > 0);
    assertThat(firstGateway.readCount).hasValue(0);

    firstGateway.load = new Message.Load(0, Integer.MAX_VALUE, 0, 0, 0);
    replicas.forEach(node -> node.load = new Message.Load(1, Integer.MAX_VALUE, 0, 0, 0));
    waitUntil("the gateway answers", () -> findServer(0).equals("first"));
  }

  @Test
  @Timeout(120)
  void streamThatFallsBehindTheGatewayUsesTheReplicaUntilItIsLive() throws Exception {
    client = TidemarkClient.connect(config);
    client.discoverShards().get();
    var request = SubscriptionRequest.builder().shard(0).from(StartPosition.earliest()).build();
    try (Subscription subscription = client.subscribe(request)) {
      assertThat(subscription.poll(Duration.ofSeconds(50))).hasSize(1);
      long newestPosition = 5_000;
      assertThat(findServer(0, newestPosition)).isEqualTo("first");

      firstGateway.endError = ErrorCode.OVERLOADED;
      firstGateway.endsSubscriptions = true;
      waitUntil("the replica answers", () -> findServer(0, newestPosition).equals("s0"));

      firstGateway.endsSubscriptions = false;
      for (MockNode server : listServers()) {
        server.maxBatchEventCount = 100;
        server.logPosition = newestPosition;
      }
      for (long position = 2; position <= newestPosition; ) {
        for (ChangeEvent event : subscription.poll(Duration.ofSeconds(1))) {
          assertThat(event.token().position()).isEqualTo(position++);
        }
      }
      waitUntil("the gateway answers", () -> findServer(0, newestPosition).equals("first"));
    }
  }

  private void publishTopology(ClientTopology topology) {
    for (MockNode server : listServers()) {
      server.topology = topology.toMessage(Message.TopologyNotice.NO_SHARD);
      server.logPosition = 1;
    }
  }

  private String findServer(int shard) {
    return findServer(shard, 1);
  }

  private String findServer(int shard, long position) {
    return client.readAsync(Orders.createEvent(shard, position, 1)).join().nodeId();
  }

  private List<MockNode> listServers() {
    return Stream.concat(replicas.stream(), Stream.of(firstGateway, secondGateway)).toList();
  }

  private static RegisteredGateway createEntry(MockNode gateway, Integer... shards) {
    return new RegisteredGateway(
        gateway.id, gateway.getConfig().address(), false, null, null, List.of(shards), 1);
  }
}
