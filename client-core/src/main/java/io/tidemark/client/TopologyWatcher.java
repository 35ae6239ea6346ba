package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.client.internal.routing.TickClock;
import io.tidemark.client.internal.transport.Connection;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.client.internal.transport.Connector.Endpoint;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.TopologyVersion;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.Message;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the topology on the client's ordinary connections, on which servers announce each new
 * version. While none of them reaches a serving node, as after all machines of a shard have moved,
 * it opens short connections to the other known servers. Confined to the client's event loop.
 */
final class TopologyWatcher implements Connection.Observer {
  /** How long {@link #discoverTopology} and {@link #awaitFetch} wait for a server. */
  static final long TIMEOUT_MS = 3000;

  private static final long CHECK_INTERVAL_NS = MILLISECONDS.toNanos(200);
  private static final long PROBE_INTERVAL_NS = SECONDS.toNanos(1);

  /** A shard that is down must not make its clients reconnect to other shards every second. */
  private static final long ANSWERED_PROBE_INTERVAL_NS = SECONDS.toNanos(3);

  private static final class Link {
    final Endpoint endpoint;
    final long openTimeNs;
    boolean isProbe;
    boolean isServing;

    /** Whether the server has announced its version, or is of a release without a topology. */
    boolean hasAnswered;

    boolean isFetching;

    Link(Endpoint endpoint, long openTimeNs) {
      this.endpoint = endpoint;
      this.openTimeNs = openTimeNs;
    }
  }

  private static final Connection.Listener PROBE_LISTENER =
      new Connection.Listener() {
        @Override
        public void onRole(NodeRole role) {}

        @Override
        public void onBytesReceived() {}

        @Override
        public void onClosed(TidemarkException cause) {}
      };

  private final ClientConfig seeds;
  private final Connector connector;
  private final TickClock clock;
  private final Consumer<ClientTopology> listener;
  private final Map<Connection, Link> linksByConnection = new HashMap<>();

  /** Routers reconnect to these by themselves. */
  private final Set<Endpoint> routedEndpoints = new HashSet<>();

  private final Queue<Endpoint> probeCandidates = new ArrayDeque<>();
  private final CompletableFuture<Void> firstAnswer = new CompletableFuture<>();
  private ClientTopology topology = ClientTopology.EMPTY;
  private @Nullable CompletableFuture<Void> discovery;
  private @Nullable CompletableFuture<Void> fetch;
  private long nextCheckTimeNs;
  private long nextProbeTimeNs;
  private boolean isOpeningProbe;

  /** {@code listener} receives each changed topology. */
  TopologyWatcher(
      ClientConfig seeds, Connector connector, TickClock clock, Consumer<ClientTopology> listener) {
    this.seeds = seeds;
    this.connector = connector;
    this.clock = clock;
    this.listener = listener;
  }

  /** Completes once the topology is as new as some server's, or after {@link #TIMEOUT_MS}. */
  CompletableFuture<Void> discoverTopology() {
    if (isCurrent()) {
      return CompletableFuture.completedFuture(null);
    }
    if (discovery == null || discovery.isDone()) {
      discovery = createWait();
      startProbe();
    }
    return discovery;
  }

  /** Completes once a server has sent its topology, or shown that it has none. Opens no probe. */
  CompletableFuture<Void> awaitFirstAnswer() {
    return firstAnswer;
  }

  /** Completes once a topology that was announced has arrived, or after {@link #TIMEOUT_MS}. */
  CompletableFuture<Void> awaitFetch() {
    return fetch == null ? CompletableFuture.completedFuture(null) : fetch;
  }

  @Override
  public void onOpened(Connection connection, Endpoint endpoint) {
    Link link = new Link(endpoint, clock.getTimeNs());
    link.isProbe = isOpeningProbe;
    if (!link.isProbe && routedEndpoints.add(endpoint)) {
      nextProbeTimeNs = clock.getTimeNs() + PROBE_INTERVAL_NS;
    }
    linksByConnection.put(connection, link);
  }

  @Override
  public boolean handleMessage(Connection connection, Message message) {
    Link link = linksByConnection.get(connection);
    if (link == null) {
      return false;
    }
    if (message instanceof Message.Pong pong) {
      link.isServing = pong.role().isServing();
      return false;
    } else if (message instanceof Message.Welcome welcome) {
      link.isServing = welcome.role().isServing();
      link.hasAnswered |= !connection.getServerCapabilities().hasCapability(Capability.TOPOLOGY);
      completeWaits();
      return false;
    } else if (message instanceof Message.TopologyNotice notice) {
      link.hasAnswered = true;
      if (topology.isBehind(notice)) {
        fetchTopology(connection, link);
      }
    } else if (message instanceof Message.TopologyResult result) {
      link.isFetching = false;
      applyResult(connection, result);
    } else {
      return false;
    }
    completeWaits();
    return true;
  }

  void onTick() {
    long nowNs = clock.getTimeNs();
    if (nowNs < nextCheckTimeNs) {
      return;
    }
    nextCheckTimeNs = nowNs + CHECK_INTERVAL_NS;
    closeFinishedProbes(nowNs);
    if (linksByConnection.keySet().removeIf(Connection::isClosed)
        && linksByConnection.values().stream().noneMatch(link -> link.hasAnswered)) {
      // A cluster that was restored as a whole counts its versions from 1 again.
      topology = new ClientTopology(TopologyVersion.NONE, topology.shards(), topology.gateways());
    }
    if (linksByConnection.values().stream().anyMatch(link -> link.isServing && !link.isProbe)) {
      nextProbeTimeNs = nowNs + PROBE_INTERVAL_NS;
    }
    boolean isDiscovering = discovery != null && !discovery.isDone();
    if (isDiscovering || (!routedEndpoints.isEmpty() && nowNs >= nextProbeTimeNs)) {
      startProbe();
    }
  }

  void close() {
    List.copyOf(linksByConnection.keySet())
        .forEach(connection -> connection.closeAsUnavailable("the client is closed"));
    linksByConnection.clear();
    if (discovery != null) {
      discovery.complete(null);
    }
  }

  private boolean isCurrent() {
    return linksByConnection.entrySet().stream()
        .anyMatch(
            entry ->
                !entry.getKey().isClosed()
                    && entry.getValue().hasAnswered
                    && !entry.getValue().isFetching);
  }

  private void fetchTopology(Connection connection, Link link) {
    link.isFetching = true;
    connection.sendMessage(new Message.GetTopology());
    if (fetch == null || fetch.isDone()) {
      fetch = createWait();
    }
  }

  private void applyResult(Connection connection, Message.TopologyResult result) {
    if (topology.isBehind(result.notice())) {
      try {
        topology = topology.mergeWith(ClientTopology.parse(result));
      } catch (IOException | IllegalArgumentException e) {
        connection.closeAsUnavailable("its topology is invalid: " + e.getMessage());
        return;
      }
      probeCandidates.clear();
      listener.accept(topology);
    }
    if (fetch != null) {
      fetch.complete(null);
    }
  }

  private void completeWaits() {
    if (!firstAnswer.isDone() && isCurrent()) {
      firstAnswer.complete(null);
    }
    if (discovery != null && !discovery.isDone() && isCurrent()) {
      discovery.complete(null);
    }
  }

  private CompletableFuture<Void> createWait() {
    CompletableFuture<Void> wait = new CompletableFuture<>();
    connector.getEventLoop().schedule(() -> wait.complete(null), TIMEOUT_MS, MILLISECONDS);
    return wait;
  }

  private void startProbe() {
    nextProbeTimeNs = clock.getTimeNs() + PROBE_INTERVAL_NS;
    if (probeCandidates.isEmpty()) {
      listProbeCandidates();
    }
    Endpoint endpoint = probeCandidates.poll();
    if (endpoint != null) {
      isOpeningProbe = true;
      connector.openConnection(endpoint, 0, PROBE_LISTENER);
      isOpeningProbe = false;
    }
  }

  /** Lists gateways first, because a firewall may keep their consumers from the nodes. */
  private void listProbeCandidates() {
    List<Endpoint> gateways = new ArrayList<>();
    seeds
        .gateways()
        .forEach(gateway -> gateways.add(new Endpoint(gateway.address(), gateway.tls())));
    List<Endpoint> nodes = new ArrayList<>();
    for (ClientConfig config : List.of(seeds, seeds.withDiscoveredShards(topology.shards()))) {
      config.shards().stream()
          .flatMap(shard -> shard.nodes().stream())
          .forEach(node -> nodes.add(new Endpoint(node.address(), node.usesTls())));
    }
    Collections.shuffle(gateways);
    Collections.shuffle(nodes);
    Set<Endpoint> excluded = new HashSet<>(routedEndpoints);
    linksByConnection.values().forEach(link -> excluded.add(link.endpoint));
    gateways.stream().filter(excluded::add).forEach(probeCandidates::add);
    nodes.stream().filter(excluded::add).forEach(probeCandidates::add);
  }

  private void closeFinishedProbes(long nowNs) {
    linksByConnection.forEach(
        (connection, link) -> {
          boolean isAnswered = link.hasAnswered && !link.isFetching;
          if (link.isProbe
              && (isAnswered || nowNs - link.openTimeNs > MILLISECONDS.toNanos(TIMEOUT_MS))) {
            connection.closeAsUnavailable("the probe for the topology has ended");
            if (isAnswered && link.isServing) {
              nextProbeTimeNs = nowNs + ANSWERED_PROBE_INTERVAL_NS;
            }
          }
        });
  }
}
