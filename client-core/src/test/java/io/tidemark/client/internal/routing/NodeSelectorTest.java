package io.tidemark.client.internal.routing;

import static io.tidemark.client.internal.routing.NodeSelector.NO_NODE;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Orders;
import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NodeSelectorTest {
  @Example
  void clientsSpreadOverTheReplicasAgainAfterAFailover() {
    Random random = new Random(1);
    List<NodeSelector> clients = Stream.generate(() -> createSelector(random)).limit(1000).toList();
    assertThat(countClients(clients, 0)).isZero();
    assertThat(countClients(clients, 1)).isBetween(450L, 550L);

    for (NodeSelector client : clients) {
      client.setState(0, NodeState.UNUSABLE, 0);
      client.setState(1, NodeState.PRIMARY, 0);
      client.setState(0, NodeState.REPLICA, 0);
    }
    assertThat(countClients(clients, 2)).isEqualTo(1000);

    clients.forEach(client -> client.updateActiveNode(NodeSelector.MAX_REBALANCE_DELAY_NS));
    assertThat(countClients(clients, 0)).isBetween(450L, 550L);
    assertThat(countClients(clients, 1)).isZero();
  }

  @Example
  void clientsReturnEarlyOnlyAfterAShortIsolatedOutage() {
    assertThat(countEarlyReturns(1, 1)).isBetween(450L, 550L);
    assertThat(countEarlyReturns(1, 3)).isZero();
    assertThat(countEarlyReturns(2, 1)).isZero();
  }

  @Example
  void clientsWithABacklogReturnEarlyAfterALongOutage() {
    Random random = new Random(1);
    List<NodeSelector> clients = Stream.generate(() -> createSelector(random)).limit(1000).toList();
    for (NodeSelector client : clients) {
      client.setState(1, NodeState.UNUSABLE, SECONDS.toNanos(40));
      client.expediteRebalance();
      client.setState(1, NodeState.REPLICA, SECONDS.toNanos(50));
      client.updateActiveNode(SECONDS.toNanos(53));
    }
    assertThat(countClients(clients, 1)).as("backlog only during the outage").isZero();

    for (NodeSelector client : clients) {
      client.expediteRebalance();
      client.updateActiveNode(SECONDS.toNanos(53));
    }
    assertThat(countClients(clients, 1)).isBetween(450L, 550L);
    assertThat(countClients(clients, 0)).isZero();
  }

  @Example
  void onlyOldEventsAreABacklog() {
    ChangeEvent event = Orders.createEvent(0, 1, 1);
    long commitTimeMs = event.transaction().commitTimeMs();
    var batch = new EventBatch(List.of(event), event.token(), null);
    var heartbeat = new EventBatch(List.of(), event.token(), null);

    assertThat(ShardStream.isBacklog(batch, commitTimeMs + 100)).isFalse();
    assertThat(ShardStream.isBacklog(batch, commitTimeMs + 500)).isTrue();
    assertThat(ShardStream.isBacklog(heartbeat, commitTimeMs + 500)).isFalse();
  }

  @Example
  void waitsForTheReplicasFirstConnectionsBeforeUsingThePrimary() {
    NodeSelector selector = new NodeSelector(3, new Random(1));
    selector.setState(0, NodeState.PRIMARY, 0);
    assertThat(selector.getActiveNode()).isEqualTo(NO_NODE);
    selector.updateActiveNode(NodeSelector.FIRST_CONNECT_GRACE_NS);
    assertThat(selector.getActiveNode()).isZero();
  }

  @Example
  void resumedFormerPrimaryDoesNotReplaceTheCurrentOne() {
    NodeSelector selector = createSelector(new Random(1));
    selector.setState(0, NodeState.UNUSABLE, 0);
    selector.setState(1, NodeState.PRIMARY, 0);
    selector.setState(0, NodeState.PRIMARY, 0);
    assertThat(selector.getPrimaryNode()).isEqualTo(1);
  }

  @Property(seed = "1")
  void activeNodeIsAHealthyReplicaWheneverOneExists(@ForAll Random random) {
    NodeSelector selector = createSelector(random);
    NodeState[] states = {NodeState.PRIMARY, NodeState.REPLICA, NodeState.REPLICA};
    for (long nowNs = 0; nowNs < 100e9; nowNs += random.nextInt(Integer.MAX_VALUE)) {
      int node = random.nextInt(3);
      switch (random.nextInt(3)) {
        case 0 -> selector.markLagging(random.nextInt(8), node, nowNs);
        case 1 -> selector.clearLagging(node, nowNs);
        default -> {
          states[node] = NodeState.values()[random.nextInt(1, 4)];
          selector.setState(node, states[node], nowNs);
        }
      }
      List<Integer> healthyReplicas =
          Stream.of(0, 1, 2)
              .filter(index -> states[index] == NodeState.REPLICA && !selector.isLagging(index))
              .toList();
      List<Integer> usableNodes =
          Stream.of(0, 1, 2).filter(index -> states[index] != NodeState.UNUSABLE).toList();
      List<Integer> fallback = usableNodes.isEmpty() ? List.of(NO_NODE) : usableNodes;
      assertThat(selector.getActiveNode())
          .isIn(healthyReplicas.isEmpty() ? fallback : healthyReplicas);
    }
  }

  /** Returns how many of 1,000 clients use replica 1, 3 s after the last of its outages. */
  private static long countEarlyReturns(int outageCount, long outageSeconds) {
    Random random = new Random(1);
    List<NodeSelector> clients = Stream.generate(() -> createSelector(random)).limit(1000).toList();
    for (NodeSelector client : clients) {
      long nowNs = NodeSelector.MAX_REBALANCE_DELAY_NS;
      for (int index = 0; index < outageCount; index++) {
        client.markLagging(1 << 1, 2, nowNs);
        nowNs += SECONDS.toNanos(outageSeconds);
        client.clearLagging(1, nowNs);
        nowNs += SECONDS.toNanos(3);
        client.updateActiveNode(nowNs);
      }
    }
    return countClients(clients, 1);
  }

  private static NodeSelector createSelector(Random random) {
    NodeSelector selector = new NodeSelector(3, random);
    selector.setState(0, NodeState.PRIMARY, 0);
    selector.setState(1, NodeState.REPLICA, 0);
    selector.setState(2, NodeState.REPLICA, 0);
    return selector;
  }

  private static long countClients(List<NodeSelector> clients, int node) {
    return clients.stream().filter(client -> client.getActiveNode() == node).count();
  }
}
