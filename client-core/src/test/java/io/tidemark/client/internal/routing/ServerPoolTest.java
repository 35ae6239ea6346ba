package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerPoolTest {
  private final ServerPool pool = new ServerPool(new Random(1));

  @Test
  void connectsToThreeGatewaysOfItsZoneAndOneOfAnother() {
    pool.setServers(createGateways(), "a");
    assertThat(pool.assignSpares(0)).isEqualTo(0b1111);
    assertThat(listZones()).containsExactly("a", "a", "a", "b");
  }

  @Test
  void usesAnotherZoneWhileItsOwnFailsAndThenReturns() {
    pool.setServers(createGateways(), "a");
    pool.assignSpares(0);
    Set<Server> triedServers = new HashSet<>();
    while (pool.getMember(0).server.zone().equals("a")) {
      assertThat(triedServers.add(pool.getMember(0).server)).isTrue();
      pool.replaceServer(0, 0);
    }
    assertThat(triedServers).hasSize(3);
    assertThat(pool.hasEqualSpare(1, 0)).isFalse();

    pool.replaceServer(0, SECONDS.toNanos(60));
    assertThat(listZones()).containsExactly("a", "a", "a", "b");
  }

  @Test
  void keepsTheIndexesOfUnchangedNodes() {
    pool.setServers(List.of(createNode("x", 1), createNode("y", 2), createNode("z", 3)), null);
    pool.assignSpares(0);
    Server oldNode = pool.getMember(1).server;
    var keptNode = new Server(oldNode.id(), oldNode.address(), false, "new-zone", oldNode.kind());
    Server movedNode = createNode(pool.getMember(0).server.id(), 4);

    assertThat(pool.setServers(List.of(keptNode, movedNode), null)).isEqualTo(0b101);
    assertThat(pool.assignSpares(0)).isEqualTo(0b001);
    assertThat(pool.getMember(0).server).isEqualTo(movedNode);
    assertThat(pool.getMember(1).server).isEqualTo(keptNode);
  }

  private List<String> listZones() {
    return IntStream.range(0, 4).mapToObj(node -> pool.getMember(node).server.zone()).toList();
  }

  private static Server createNode(String id, int port) {
    return new Server(id, "127.0.0.1:" + port, false, null, Server.Kind.NODE);
  }

  private static List<Server> createGateways() {
    List<Server> gateways = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      gateways.add(
          new Server(
              "g" + index,
              "127.0.0.1:" + (index + 1),
              false,
              index < 5 ? "a" : "b",
              Server.Kind.GATEWAY));
    }
    return gateways;
  }
}
