package io.tidemark.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TopologyVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each shard is one mock node. */
@Timeout(120)
class TopologyDiscoveryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final List<MockNode> nodes = new ArrayList<>();
  private final List<TidemarkClient> clients = new ArrayList<>();
  private MockNode first;
  private MockNode second;

  @BeforeEach
  void startNodes() throws IOException {
    first = startNode("s0-a");
    second = startNode("s1-a");
    second.logPosition = 3;
  }

  @AfterEach
  void stopNodes() throws IOException {
    clients.forEach(TidemarkClient::close);
    for (MockNode node : nodes) {
      node.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"latest, earliest", "earliest, earliest", "snapshot, snapshot"})
  void runningSubscriptionNeverStartsAnAddedShardAtLatest(String start, String expectedStart)
      throws Exception {
    publishTopology(1, first.getConfig());
    Subscription subscription = subscribe(connect(first), StartPosition.parse(start));
    subscription.whenStarted().get();

    publishTopology(2, first.getConfig(), second.getConfig());

    assertThat(subscription.poll(TIMEOUT).get(0).token())
        .isEqualTo(Orders.createEvent(1, 1, 1).token());
    assertThat(second.lastStart).isEqualTo(StartPosition.parse(expectedStart));
  }

  @Test
  void newSubscriptionStartsAtLatestOnAShardThatItsFileLacks() throws Exception {
    publishTopology(2, first.getConfig(), second.getConfig());
    Subscription subscription = subscribe(connect(first), StartPosition.latest());

    subscription.whenStarted().get();

    assertThat(subscription.getResumePositions())
        .extracting(StartPosition::getLogToken)
        .containsExactly(Token.endOf(1, 0, 0), Token.endOf(1, 1, 3));
  }

  @Test
  void resumedSubscriptionFailsAnAddedShardWhoseFirstEventsHaveExpired() throws Exception {
    second.expiredPosition = 2;
    publishTopology(2, first.getConfig(), second.getConfig());
    Subscription subscription =
        subscribe(connect(first), StartPosition.after(Token.endOf(1, 0, 0)));

    assertThatThrownBy(() -> subscription.poll(TIMEOUT))
        .hasFieldOrPropertyWithValue("shard", 1)
        .hasFieldOrPropertyWithValue("code", ErrorCode.POSITION_EXPIRED);
    first.logPosition = 1;
    assertThat(subscription.poll(TIMEOUT)).extracting(e -> e.token().shard()).containsExactly(0);
  }

  @Test
  void tokenOfAnUnknownShardIsRetryableUntilTheShardIsKnown() throws Exception {
    publishTopology(1, first.getConfig());
    TidemarkClient client = connect(first);
    Token token = Token.endOf(1, 1, 1);
    assertThatThrownBy(() -> client.waitForToken(token)).isInstanceOf(RetryableException.class);
    assertThatThrownBy(() -> subscribe(client, StartPosition.after(token)))
        .isInstanceOf(RetryableException.class);

    publishTopology(2, first.getConfig(), second.getConfig());

    assertThat(connect(first).waitForToken(token).token().position()).isEqualTo(3);
  }

  @Test
  void asksAnotherShardWhenAllSeedsOfItsOwnAreGone() throws Exception {
    MockNode successor = startNode("s1-a");
    successor.logPosition = 7;
    TidemarkClient client = connect(first, second);
    second.close();
    publishTopology(2, first.getConfig(), withGeneration(successor, 2));

    assertThat(client.waitForTokenAsync(Token.endOf(1, 1, 1), TIMEOUT).get().mysqlAddress())
        .isEqualTo(successor.getConfig().mysqlAddress());
  }

  @Test
  void doesNotUseAnotherNodeAtTheAddressOfASeed() throws Exception {
    ClientConfig.Node reused = second.getConfig();
    var seed =
        new ClientConfig.Node("s0-a", reused.address(), reused.httpUrl(), reused.mysqlAddress());
    TidemarkClient client = TidemarkClient.connect(createConfig(List.of(seed)));
    clients.add(client);
    Token token = Token.endOf(1, 0, 0);
    client.discoverShards().get();

    assertThatThrownBy(() -> client.waitForTokenAsync(token, Duration.ofSeconds(1)).get())
        .hasCauseInstanceOf(RetryableException.class);

    publishTopology(2, first.getConfig(), reused);
    assertThat(client.waitForToken(token).mysqlAddress())
        .isEqualTo(first.getConfig().mysqlAddress());
  }

  @Test
  void followsAReplacementThatTheVersionDoesNotShowYet() throws Exception {
    publishTopology(2, first.getConfig());
    Subscription subscription = subscribe(connect(first), StartPosition.earliest());
    subscription.whenStarted().get();
    MockNode successor = startNode("s0-a");
    successor.logPosition = 1;

    publishTopology(2, withGeneration(successor, 2));

    assertThat(subscription.poll(TIMEOUT)).hasSize(1);
  }

  @Test
  void acceptsALowerVersionAfterAllConnectionsHaveEnded() throws Exception {
    publishTopology(9, first.getConfig(), second.getConfig());
    TidemarkClient client = connect(first, second);
    Subscription subscription =
        client.subscribe(
            SubscriptionRequest.builder().shard(0).from(StartPosition.earliest()).build());
    subscription.whenStarted().get();
    assertThat(client.discoverShards().get(60, SECONDS)).isEqualTo(2);
    MockNode restored = startNode("s0-a");
    restored.logPosition = 1;

    publishTopology(1, restored.getConfig(), second.getConfig());
    first.close();

    assertThat(subscription.poll(TIMEOUT)).hasSize(1);
  }

  @Test
  void keepsFixedAddressesAndHigherGenerationsButNoShardCount() {
    ClientConfig seeds = createConfig(List.of(withGeneration(first, 2)));
    ClientConfig.Node moved = new ClientConfig.Node("s0-a", "h:1", "http://h:2", "h:3", null, 3);
    ClientConfig.Node replaced = new ClientConfig.Node("s0-a", "h:1", "http://h:2", "h:3");
    var discovered = createShards(List.of(moved, second.getConfig()));

    assertThat(seeds.withDiscoveredShards(discovered).shards()).isEqualTo(discovered);
    assertThat(seeds.withDiscoveredShards(createShards(List.of(replaced)))).isEqualTo(seeds);
    assertThat(seeds.withFixedAddresses().withDiscoveredShards(discovered).shards())
        .containsExactly(seeds.shards().get(0), discovered.get(1));
  }

  @Test
  void variableOverridesTheZoneOfTheFile() {
    var shards = createShards(List.of(first.getConfig()));
    var config = new ClientConfig("key", null, null, null, shards, List.of(), "a", false, false);

    assertThat(config.resolveZone(Map.of("TIDEMARK_ZONE", " "))).isEqualTo("a");
    assertThat(config.resolveZone(Map.of("TIDEMARK_ZONE", "eu-west-1b"))).isEqualTo("eu-west-1b");
    assertThatThrownBy(() -> config.resolveZone(Map.of("TIDEMARK_ZONE", "a,b")))
        .hasMessageStartingWith("TIDEMARK_ZONE: zone 'a,b'");
  }

  private MockNode startNode(String id) throws IOException {
    MockNode node = new MockNode(id, NodeRole.REPLICA);
    nodes.add(node);
    return node;
  }

  private void publishTopology(long version, ClientConfig.Node... shardNodes) {
    var topology =
        new ClientTopology(
            new TopologyVersion(version, 0), createShards(List.of(shardNodes)), List.of());
    nodes.forEach(node -> node.topology = topology.toMessage(node.id.charAt(1) - '0'));
  }

  private TidemarkClient connect(MockNode... seeds) {
    TidemarkClient client =
        TidemarkClient.connect(
            createConfig(List.of(seeds).stream().map(MockNode::getConfig).toList()));
    clients.add(client);
    return client;
  }

  private static Subscription subscribe(TidemarkClient client, StartPosition start) {
    return client.subscribe(SubscriptionRequest.builder().from(start).build());
  }

  private static ClientConfig.Node withGeneration(MockNode node, int generation) {
    ClientConfig.Node config = node.getConfig();
    return new ClientConfig.Node(
        config.id(), config.address(), config.httpUrl(), config.mysqlAddress(), null, generation);
  }

  private static ClientConfig createConfig(List<ClientConfig.Node> shardNodes) {
    return new ClientConfig(
        MockNode.API_KEY, null, null, null, createShards(shardNodes), List.of());
  }

  private static List<ClientConfig.Shard> createShards(List<ClientConfig.Node> shardNodes) {
    return IntStream.range(0, shardNodes.size())
        .mapToObj(shard -> new ClientConfig.Shard(shard, List.of(shardNodes.get(shard))))
        .toList();
  }
}
