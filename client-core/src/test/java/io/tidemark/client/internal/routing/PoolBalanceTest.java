package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the production choice of gateways for the 100 consumers of zone a in simulated time. Each of
 * three zones has 12 equally fast gateways, so a local one's share is 16.7 consumers.
 */
class PoolBalanceTest {
  private static final long TICK_NS = MILLISECONDS.toNanos(10);
  private static final int CLIENT_COUNT = 100;
  private static final int POOL_SIZE = 12;

  private final List<Server> gateways = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final Map<Server, Integer> clientCounts = new HashMap<>();
  private Random random;
  private long nowNs = SECONDS.toNanos(10);
  private int connectCount;
  private int maxClientCount;

  /** The consumers that each gateway of zones b and c has from its own zone. */
  private int otherZoneClientCount;

  /** Whether consumers have so many events that only their active gateway sends them. */
  private boolean isBusy;

  /** The part of a {@link NodeSet} that does no I/O. A probe takes one tick. */
  private final class Client implements ProbeTransport {
    final ServerPool pool = new ServerPool(random);
    final NodeSelector selector = new NodeSelector(random);
    final NodeHealth health = new NodeHealth(selector, this, () -> nowNs, random);
    final GatewayRotation rotation = new GatewayRotation(pool, selector, health, random, nowNs);
    private List<Runnable> responses = new ArrayList<>();

    void applyGateways() {
      int removedMask = pool.setServers(gateways, "a");
      listNodes(removedMask).forEach(node -> setState(node, NodeState.UNUSABLE));
      health.setLocalCapacityFraction(pool.computeLocalCapacityFraction());
      selector.setStartsInLowerTier(pool.drawRemoteStart());
      int addedMask = pool.assignSpares(nowNs);
      listNodes(addedMask).forEach(node -> setState(node, NodeState.FIRST_CONNECT));
      listNodes(addedMask).forEach(this::applyZone);
      listNodes(addedMask).forEach(this::connectNode);
    }

    void runTick() {
      List<Runnable> dueResponses = responses;
      responses = new ArrayList<>();
      dueResponses.forEach(Runnable::run);
      health.recordBytes(selector.getActiveNode());
      health.recordToken(Token.endOf(1, 0, nowNs / TICK_NS));
      health.setSecondNodeIdle(isBusy);
      health.onTick(true, 0);
      int standbyMask = selector.getUsableMask() & ~selector.getNodesInUseMask();
      int node = standbyMask == 0 ? NodeSelector.NO_NODE : rotation.selectNode(standbyMask, nowNs);
      if (node != NodeSelector.NO_NODE) {
        setState(node, NodeState.UNUSABLE);
        pool.replaceServer(node, nowNs);
        applyZone(node);
        connectNode(node);
      }
    }

    @Override
    public void sendProbe(
        int node, Token token, Message.ClientReport report, Consumer<Result> listener) {
      ServerPool.Member member = pool.getMember(node);
      int clientCount =
          clientCounts.getOrDefault(member.server, 0)
              + (pool.isRemote(member) ? otherZoneClientCount : 0);
      var load = new Message.Load(clientCount, LoadLimit.UNLIMITED, 0, 0, 0);
      responses.add(
          () -> {
            health.recordBytes(node);
            listener.accept(new Result(nowNs / TICK_NS, 0, load));
          });
    }

    @Override
    public void sendWait(int node, Token token, int timeoutMs, Consumer<Boolean> listener) {
      responses.add(() -> listener.accept(true));
    }

    private void applyZone(int node) {
      selector.setLowerTier(node, pool.isRemote(pool.getMember(node)));
    }

    private void connectNode(int node) {
      connectCount++;
      health.resetNode(node);
      setState(node, NodeState.REPLICA);
    }

    private void setState(int node, NodeState state) {
      selector.setState(node, state);
      health.followSelector();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void spreadsEvenlyWithinTheZoneAndThenRarelyReconnects(long seed) {
    startFleet(seed, POOL_SIZE);
    run(45);
    assertEvenLoad();

    run(60);
    connectCount = 0;
    run(60);
    assertEvenLoad();
    assertThat(connectCount).isLessThan(2 * CLIENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void addedGatewayTakesItsShareGradually(long seed) {
    startFleet(seed, POOL_SIZE - 1);
    run(60);
    Server added = addGateways("a", 1).get(0);

    run(3);
    assertThat(clientCounts.getOrDefault(added, 0)).isLessThan(6);
    run(57);
    assertEvenLoad();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void consumersSpreadOverAPoolThatReturns(int remainingCount) {
    startFleet(1, POOL_SIZE);
    run(20);
    gateways.subList(remainingCount, POOL_SIZE).clear();
    clients.forEach(Client::applyGateways);
    run(20);

    addGateways("a", POOL_SIZE - remainingCount);
    run(120);
    assertEvenLoad();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void consumersReturnToAZoneAsItsGatewaysAppear(long seed) {
    isBusy = true;
    startFleet(seed, 0);
    otherZoneClientCount = CLIENT_COUNT / POOL_SIZE;
    run(20);
    addGateways("a", 1);
    run(40);
    assertThat(maxClientCount).as("with one gateway").isLessThanOrEqualTo(25);
    for (int count = 1; count < POOL_SIZE; count++) {
      addGateways("a", 1);
      run(3);
    }
    run(120);
    assertThat(maxClientCount).as("while the pool grows").isLessThanOrEqualTo(25);
    assertLoad(CLIENT_COUNT, 6, 11);
  }

  @Test
  void newConsumersDoNotOverloadAnIncompletePool() {
    isBusy = true;
    startFleet(1, 1);
    run(5);
    assertThat(maxClientCount).isLessThanOrEqualTo(25);
  }

  @Test
  void quietConsumersReturnToTheOnlyGatewayOfTheirZone() {
    startFleet(1, 0);
    gateways.subList(1, gateways.size()).clear();
    clients.subList(5, CLIENT_COUNT).clear();
    clients.forEach(Client::applyGateways);
    run(20);
    Server local = addGateways("a", 1).get(0);
    run(120);
    assertThat(clientCounts).containsOnlyKeys(local);
  }

  @Test
  void consumersReturnToAPoolThatStaysSmallerThanTheOthers() {
    isBusy = true;
    startFleet(1, 0);
    run(20);
    addGateways("a", POOL_SIZE / 2);
    run(600);
    assertLoad(CLIENT_COUNT, 14, 19);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void busyConsumersSpreadTheirOneStream(long seed) {
    isBusy = true;
    startFleet(seed, POOL_SIZE);
    run(45);
    assertLoad(CLIENT_COUNT, 6, 10);
  }

  private void startFleet(long seed, int localCount) {
    random = new Random(seed);
    addGateways("a", localCount);
    addGateways("b", POOL_SIZE);
    addGateways("c", POOL_SIZE);
    IntStream.range(0, CLIENT_COUNT).forEach(index -> clients.add(new Client()));
    clients.forEach(client -> client.health.setRedundantStreams(true));
    clients.forEach(Client::applyGateways);
  }

  private List<Server> addGateways(String zone, int count) {
    List<Server> added =
        random
            .longs(count)
            .mapToObj(id -> new Server("g" + id, "host:1", false, zone, Server.Kind.GATEWAY))
            .toList();
    gateways.addAll(added);
    clients.forEach(Client::applyGateways);
    return added;
  }

  private void run(int seconds) {
    for (long endNs = nowNs + SECONDS.toNanos(seconds); nowNs < endNs; nowNs += TICK_NS) {
      clients.forEach(Client::runTick);
      if (nowNs % (10 * TICK_NS) == 0) {
        clientCounts.clear();
        for (Client client : clients) {
          listNodes(
                  isBusy
                      ? 1 << client.selector.getActiveNode()
                      : client.selector.getNodesInUseMask())
              .forEach(
                  node -> clientCounts.merge(client.pool.getMember(node).server, 1, Integer::sum));
        }
        maxClientCount = Math.max(maxClientCount, Collections.max(clientCounts.values()));
      }
    }
  }

  private void assertEvenLoad() {
    assertLoad(2 * CLIENT_COUNT, 13, 20);
  }

  private void assertLoad(int streamCount, int minCount, int maxCount) {
    IntSummaryStatistics counts =
        gateways.stream()
            .filter(gateway -> "a".equals(gateway.zone()))
            .mapToInt(gateway -> clientCounts.getOrDefault(gateway, 0))
            .summaryStatistics();
    assertThat(counts.getSum()).as("streams within the zone").isEqualTo(streamCount);
    assertThat(counts.getMin()).as("%s", counts).isGreaterThanOrEqualTo(minCount);
    assertThat(counts.getMax()).as("%s", counts).isLessThanOrEqualTo(maxCount);
  }

  private static IntStream listNodes(int nodeMask) {
    return IntStream.range(0, NodeSelector.MAX_NODE_COUNT)
        .filter(node -> (nodeMask & (1 << node)) != 0);
  }
}
