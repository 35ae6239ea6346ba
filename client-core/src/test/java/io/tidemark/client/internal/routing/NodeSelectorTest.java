package io.tidemark.client.internal.routing;

import static io.tidemark.client.internal.routing.NodeSelector.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.routing.NodeSelector.NodeState;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class NodeSelectorTest {
  private static final int PRIMARY = 0;
  private static final int REPLICA_MASK = 0b110;

  private final NodeSelector selector = createSelector(new Random(1));

  @Example
  void clientsSpreadOverTheReplicas() {
    Random random = new Random(1);
    List<Integer> activeNodes =
        Stream.generate(() -> createSelector(random).getActiveNode()).limit(1000).toList();
    assertThat(activeNodes).doesNotContain(PRIMARY);
    assertThat(Collections.frequency(activeNodes, 1)).isBetween(450, 550);
  }

  @Example
  void waitsForTheReplicasFirstConnectionsBeforeUsingThePrimary() {
    selector.setState(1, NodeState.FIRST_CONNECT);
    selector.setState(2, NodeState.UNUSABLE);
    assertThat(selector.getActiveNode()).isEqualTo(NO_NODE);
    selector.setState(1, NodeState.UNUSABLE);
    assertThat(selector.getActiveNode()).isEqualTo(PRIMARY);
  }

  @Example
  void resumedFormerPrimaryDoesNotReplaceTheCurrentOne() {
    selector.setState(0, NodeState.UNUSABLE);
    selector.setState(1, NodeState.PRIMARY);
    selector.setState(0, NodeState.PRIMARY);
    assertThat(selector.getPrimaryNode()).isEqualTo(1);
  }

  @Example
  void primaryServesOnlyWhatEveryReplicaHasFailed() {
    assertThat(selector.selectNode(0, REPLICA_MASK, false)).isEqualTo(NO_NODE);
    assertThat(selector.selectNode(0b010, 0b100, false)).isEqualTo(NO_NODE);
    assertThat(selector.selectNode(REPLICA_MASK, 0, false)).isEqualTo(PRIMARY);

    selector.markLagging(REPLICA_MASK);
    assertThat(selector.selectNode(0b010, 0, false)).isEqualTo(2);

    selector.setState(2, NodeState.STALLED);
    assertThat(selector.selectNode(0b010, 0, false)).isEqualTo(NO_NODE);
  }

  @Example
  void gatewayOfAnotherZoneServesOnlyWithoutALocalOne() {
    selector.setState(0, NodeState.REPLICA);
    selector.setLowerTier(0, true);
    selector.setUsesSecondNode(true);
    assertThat(selector.getNodesInUseMask()).isEqualTo(REPLICA_MASK);

    selector.setState(1, NodeState.UNUSABLE);
    assertThat(selector.getNodesInUseMask()).isEqualTo(0b100);

    selector.setState(2, NodeState.UNUSABLE);
    assertThat(selector.getActiveNode()).isZero();
  }

  @Example
  void usesThePrimaryForUnresponsiveReplicasOnlyIfAnotherNodeCanBeItsFollower() {
    NodeSelector selector = createSelector(new Random(1));

    selector.setState(1, NodeState.UNRESPONSIVE);
    selector.setState(2, NodeState.UNRESPONSIVE);
    assertThat(selector.getActiveNode()).isEqualTo(NodeSelector.NO_NODE);
    selector.setState(2, NodeState.UNUSABLE);
    assertThat(selector.getActiveNode()).isEqualTo(NodeSelector.NO_NODE);

    selector.setState(2, NodeState.RECOVERING);
    assertThat(selector.getActiveNode()).isZero();
  }

  @Property(seed = "1")
  void activeNodeIsInTheBestClassOfNodes(@ForAll Random random) {
    NodeSelector selector = createSelector(random);
    NodeState[] states = {NodeState.PRIMARY, NodeState.REPLICA, NodeState.REPLICA};
    for (int step = 0; step < 100; step++) {
      int node = random.nextInt(3);
      switch (random.nextInt(4)) {
        case 0 -> selector.markLagging(random.nextInt(8));
        case 1 -> selector.clearLagging(node);
        case 2 -> selector.setSlow(node, random.nextBoolean());
        default -> {
          states[node] = NodeState.values()[random.nextInt(1, 5)];
          selector.setState(node, states[node]);
        }
      }
      int primaryMask =
          toMask(states, NodeState.STALLED) == 0 ? toMask(states, NodeState.PRIMARY) : 0;
      int expectedMask =
          IntStream.of(
                  selector.getHealthyReplicaMask(), toMask(states, NodeState.REPLICA), primaryMask)
              .filter(mask -> mask != 0)
              .findFirst()
              .orElse(0);
      int activeMask = selector.getNodesInUseMask();
      assertThat(activeMask & ~expectedMask).isZero();
      assertThat(activeMask == 0).isEqualTo(expectedMask == 0);
    }
  }

  private static int toMask(NodeState[] states, NodeState state) {
    return IntStream.range(0, states.length)
        .map(node -> states[node] == state ? 1 << node : 0)
        .sum();
  }

  private static NodeSelector createSelector(Random random) {
    NodeSelector selector = new NodeSelector(random);
    IntStream.range(0, 3).forEach(node -> selector.setState(node, NodeState.FIRST_CONNECT));
    selector.setState(PRIMARY, NodeState.PRIMARY);
    selector.setState(1, NodeState.REPLICA);
    selector.setState(2, NodeState.REPLICA);
    return selector;
  }
}
