package io.tidemark.client.internal.routing;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Assigns servers to the node indexes of a {@link NodeSet}. Every node of a shard has an index. Of
 * the gateways, three of the client's zone and one of another zone have one, and the rest are
 * spares. It performs no I/O and reads no clock. Not thread-safe.
 */
final class ServerPool {
  private static final int LOCAL_GATEWAY_COUNT = 3;

  /** For this long after its connection has ended, a gateway ranks below all other spares. */
  private static final long AVOIDANCE_NS = SECONDS.toNanos(10);

  /** A server of the pool. */
  static final class Member {
    Server server;
    private long avoidanceEndNs;

    /** Whether this added gateway is to get one of this client's connections. */
    private boolean isSelected;

    private Member(Server server) {
      this.server = server;
    }
  }

  private final @Nullable Member[] assigned = new Member[NodeSelector.MAX_NODE_COUNT];
  private final List<Member> spares = new ArrayList<>();
  private final Random random;
  private @Nullable String clientZone;
  private long localCount;
  private long maxZoneSize;

  ServerPool(Random random) {
    this.random = random;
  }

  /** Returns the mask of the indexes whose server is not in {@code servers}, and frees them. */
  int setServers(List<Server> servers, @Nullable String newClientZone) {
    clientZone = newClientZone;
    Map<List<Object>, Server> addedServers = new LinkedHashMap<>();
    servers.forEach(server -> addedServers.put(server.getIdentity(), server));
    int removedMask = 0;
    for (int node = 0; node < assigned.length; node++) {
      Member member = assigned[node];
      if (member != null && !updateMember(member, addedServers)) {
        assigned[node] = null;
        removedMask |= 1 << node;
      }
    }
    spares.removeIf(member -> !updateMember(member, addedServers));
    // An added gateway gets its share of the zone's connections without waiting for the rotation.
    localCount = servers.stream().filter(server -> !isRemote(server)).count();
    maxZoneSize =
        servers.stream()
            .collect(groupingBy(server -> Objects.toString(server.zone()), counting()))
            .values()
            .stream()
            .reduce(localCount, Math::max);
    boolean isFirstList = addedServers.size() == servers.size();
    for (Server server : addedServers.values()) {
      Member member = new Member(server);
      member.isSelected =
          !isFirstList && !isRemote(server) && random.nextLong(localCount) < LOCAL_GATEWAY_COUNT;
      spares.add(member);
    }
    Collections.shuffle(spares, random);
    return removedMask;
  }

  /** Assigns spares to free indexes, up to the pool's connection count, and returns their mask. */
  int assignSpares(long nowNs) {
    int assignedMask = 0;
    int connectionCount = countConnections();
    for (int node = 0; node < connectionCount && !spares.isEmpty(); node++) {
      if (assigned[node] == null) {
        assigned[node] = removeBestSpare(node, nowNs);
        assignedMask |= 1 << node;
      }
    }
    return assignedMask;
  }

  /** Returns whether the assigned servers are gateways. */
  boolean hasGateways() {
    return Arrays.stream(assigned)
        .anyMatch(member -> member != null && member.server.kind() == Server.Kind.GATEWAY);
  }

  Member getMember(int node) {
    return Objects.requireNonNull(assigned[node]);
  }

  /** Returns whether both the client and the server have a zone, and these differ. */
  boolean isRemote(Member member) {
    return isRemote(member.server);
  }

  private boolean isRemote(Server server) {
    return clientZone != null
        && server.zone() != null
        && !clientZone.equalsIgnoreCase(server.zone());
  }

  /** Returns whether the client has a zone, and the server is in it. */
  boolean isLocal(Member member) {
    return clientZone != null && clientZone.equalsIgnoreCase(member.server.zone());
  }

  /** Returns the size of the client's zone relative to the largest zone, from 0 to 1. */
  double computeLocalCapacityFraction() {
    return (double) localCount / Math.max(1, maxZoneSize);
  }

  /**
   * Draws whether a new client starts in another zone, so that the gateways of a pool with less
   * than half of the largest one's size get at most twice their share.
   */
  boolean drawRemoteStart() {
    return random.nextDouble() >= 2 * computeLocalCapacityFraction();
  }

  /** Returns the number of servers in the client's zone, or in the largest if it has none. */
  long countPreferredServers() {
    return localCount > 0 ? localCount : maxZoneSize;
  }

  boolean hasSpares() {
    return !spares.isEmpty();
  }

  /** Returns whether a spare is as suitable for {@code node} as its current server. */
  boolean hasEqualSpare(int node, long nowNs) {
    return hasSpareBelow(computeZoneRank(getMember(node), node) + 1, node, nowNs);
  }

  /** Returns a node of {@code nodeMask} for which a spare is more suitable, or NO_NODE. */
  int findNodeWithBetterSpare(int nodeMask, long nowNs) {
    for (int mask = nodeMask; mask != 0; mask &= mask - 1) {
      int node = Integer.numberOfTrailingZeros(mask);
      if (hasSpareBelow(computeZoneRank(getMember(node), node), node, nowNs)) {
        return node;
      }
    }
    return NodeSelector.NO_NODE;
  }

  private boolean hasSpareBelow(int rank, int node, long nowNs) {
    return spares.stream().anyMatch(spare -> computeRank(spare, node, nowNs) < rank);
  }

  /** Exchanges the server of {@code node}, whose connection has ended, for the best spare. */
  void replaceServer(int node, long nowNs) {
    Member previous = getMember(node);
    previous.avoidanceEndNs = nowNs + AVOIDANCE_NS;
    spares.add(previous);
    assigned[node] = removeBestSpare(node, nowNs);
  }

  /** Takes the member's new description out of {@code servers}; returns false if there is none. */
  private static boolean updateMember(Member member, Map<List<Object>, Server> servers) {
    Server server = servers.remove(member.server.getIdentity());
    if (server != null) {
      member.server = server;
    }
    return server != null;
  }

  private int countConnections() {
    List<Member> members = new ArrayList<>(spares);
    Arrays.stream(assigned).filter(Objects::nonNull).forEach(members::add);
    if (members.stream().anyMatch(member -> member.server.kind() == Server.Kind.NODE)) {
      return assigned.length;
    }
    return LOCAL_GATEWAY_COUNT + (members.stream().anyMatch(this::isRemote) ? 1 : 0);
  }

  /** Among equals, takes the spare that has been one for the longest time. */
  private Member removeBestSpare(int node, long nowNs) {
    Member best =
        Collections.min(spares, Comparator.comparingInt(spare -> computeRank(spare, node, nowNs)));
    spares.remove(best);
    best.isSelected = false;
    return best;
  }

  private int computeRank(Member member, int node, long nowNs) {
    if (nowNs < member.avoidanceEndNs) {
      return 2;
    }
    int zoneRank = computeZoneRank(member, node);
    return zoneRank == 0 && member.isSelected ? -1 : zoneRank;
  }

  private int computeZoneRank(Member member, int node) {
    return isRemote(member) == (node >= LOCAL_GATEWAY_COUNT) ? 0 : 1;
  }
}
