package io.tidemark.server.topology;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.topology.Topology.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the highest topology among all nodes, and the voters' generations within a shard. A node
 * whose knowledge has changed tells its peers and a few random nodes. An idle node makes one
 * exchange a second, whatever the shard count. Confined to the topology's thread.
 */
public final class TopologyGossip {
  static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);

  /** With the two peers, a push misses a shard with a probability of about e^-12. */
  private static final int RANDOM_FANOUT = 4;

  /** Every third idle exchange is with a peer, which may know of an uncommitted replacement. */
  private static final int PEER_EXCHANGE_PERIOD = 3;

  /** Sends one request. The future completes or fails within a bounded time, on any thread. */
  @FunctionalInterface
  public interface Network {
    CompletableFuture<GossipMessage> sendMessage(String httpUrl, GossipMessage request);
  }

  private record Target(String httpUrl, int shard) {}

  private final TopologyCache cache;
  private final Network network;
  private final Executor executor;
  private final RandomGenerator random;
  private TopologyCache.@Nullable View pushedView;
  private List<Target> targets = List.of();
  private long nextIdleTimeNs;
  private int idleExchangeCount;

  TopologyGossip(TopologyCache cache, Network network, Executor executor, RandomGenerator random) {
    this.cache = cache;
    this.network = network;
    this.executor = executor;
    this.random = random;
  }

  /** Starts the exchanges that are due. */
  @SuppressWarnings("ReferenceEquality") // The cache replaces its view only after a change.
  void sendDueMessages(long nowNs) {
    if (pushedView != cache.getView()) {
      pushedView = cache.getView();
      targets = listTargets();
      Set<Target> receivers = new HashSet<>();
      List<Target> candidates = new ArrayList<>(listTargetsOf(cache.getShard()));
      for (int count = 0; count < RANDOM_FANOUT && !targets.isEmpty(); count++) {
        candidates.add(selectTarget(targets));
      }
      candidates.stream().filter(receivers::add).forEach(this::exchangeWith);
      nextIdleTimeNs = nowNs + IDLE_INTERVAL.toNanos();
    } else if (nowNs - nextIdleTimeNs >= 0) {
      nextIdleTimeNs = nowNs + IDLE_INTERVAL.toNanos();
      boolean isPeerDue = ++idleExchangeCount % PEER_EXCHANGE_PERIOD == 0;
      exchangeWith(selectTarget(isPeerDue ? listTargetsOf(cache.getShard()) : targets));
    }
  }

  /** Asks the home shard's nodes to copy this shard's voters. Only their leader does. */
  void reportVoters(Shard voters) {
    listTargetsOf(Topology.HOME_SHARD).forEach(target -> exchangeWith(target, voters, true));
  }

  /** Passes {@code heartbeats} to the home shard's other nodes. Only their leader uses them. */
  void forwardHeartbeats(List<GatewayHeartbeat> heartbeats) {
    var message = new GossipMessage(cache.getVersion(), null, null, false, heartbeats);
    listTargetsOf(Topology.HOME_SHARD)
        .forEach(target -> network.sendMessage(target.httpUrl(), message));
  }

  /**
   * Completes once every known node has answered or failed, including the nodes that the answers
   * reveal. The cache then has the highest version of all reachable nodes.
   */
  CompletableFuture<Void> pollAllNodes() {
    return pollNodesExcept(new HashSet<>());
  }

  /** Applies {@code request}, and returns the response. */
  GossipMessage handleRequest(GossipMessage request) {
    applyMessage(request);
    boolean isFromPeer = request.voters() != null && request.voters().shard() == cache.getShard();
    return createMessage(request.version(), isFromPeer ? cache.getVoters() : null, false);
  }

  private CompletableFuture<Void> pollNodesExcept(Set<Target> polledTargets) {
    CompletableFuture<?>[] polls =
        listTargets().stream()
            .filter(polledTargets::add)
            .map(this::exchangeWith)
            .toArray(CompletableFuture[]::new);
    return polls.length == 0
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.allOf(polls)
            .thenComposeAsync(unused -> pollNodesExcept(polledTargets), executor);
  }

  private CompletableFuture<?> exchangeWith(Target target) {
    return exchangeWith(
        target, target.shard() == cache.getShard() ? cache.getVoters() : null, false);
  }

  /** Compares the versions first, so that the document travels only to a node that lacks it. */
  private CompletableFuture<?> exchangeWith(
      Target target, @Nullable Shard voters, boolean isReport) {
    return network
        .sendMessage(target.httpUrl(), createMessage(cache.getVersion(), voters, isReport))
        .thenAcceptAsync(
            response -> {
              applyMessage(response);
              if (cache.getVersion().isAfter(response.version())) {
                network.sendMessage(
                    target.httpUrl(), createMessage(response.version(), null, false));
              }
            },
            executor)
        // An unreachable node learns the version by its own exchanges.
        .exceptionally(failure -> null);
  }

  private GossipMessage createMessage(
      TopologyVersion receiverVersion, @Nullable Shard voters, boolean isReport) {
    TopologyDocument document = cache.getView().document();
    return new GossipMessage(
        cache.getVersion(),
        document != null && document.version().isAfter(receiverVersion) ? document.json() : null,
        voters,
        isReport,
        null);
  }

  private void applyMessage(GossipMessage message) {
    if (message.document() != null && message.version().isAfter(cache.getVersion())) {
      cache.offerDocument(TopologyDocument.parse(message.document()));
    }
    Shard voters = message.voters();
    if (voters != null && voters.shard() == cache.getShard()) {
      voters.nodes().forEach(cache::offerVoter);
    }
  }

  /**
   * Returns the other nodes. The file's addresses count too, because an operator may have edited
   * all of them. So do its replaced peers, which could otherwise return as a quorum and never learn
   * of their successors.
   */
  private List<Target> listTargets() {
    ClusterConfig cluster = cache.getView().cluster();
    Map<String, Integer> generationsById = new LinkedHashMap<>();
    Map<String, Target> targetsByUrl = new LinkedHashMap<>();
    for (ClusterConfig source : List.of(cluster, cache.getFile())) {
      for (var node : source.getNodes()) {
        int generation = generationsById.merge(node.id(), node.generation(), Math::max);
        boolean isCurrentOrPeer =
            node.generation() == generation || node.shard() == cache.getShard();
        if (isCurrentOrPeer && !node.id().equals(cache.getNodeId())) {
          targetsByUrl.putIfAbsent(node.getHttpUrl(), new Target(node.getHttpUrl(), node.shard()));
        }
      }
    }
    return List.copyOf(targetsByUrl.values());
  }

  private List<Target> listTargetsOf(int shard) {
    return targets.stream().filter(target -> target.shard() == shard).toList();
  }

  private Target selectTarget(List<Target> candidates) {
    return candidates.get(random.nextInt(candidates.size()));
  }
}
