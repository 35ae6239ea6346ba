package io.tidemark.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.topology.GatewayHeartbeat;
import io.tidemark.server.topology.GossipMessage;
import io.tidemark.server.topology.MoveRequest;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** Calls the nodes' topology endpoints. Thread-safe. */
public record TopologyClient(AdminClient client) {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration GOSSIP_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(6);
  private static final int FIRST_SEED_COUNT = 3;

  /** One node can be a replaced machine, or be cut off from the others. */
  private static final int REQUIRED_RESPONSE_COUNT = 2;

  /**
   * Returns the highest topology that two nodes have, or nothing if no node answers. It asks three
   * random nodes, and the others only if those do not suffice.
   */
  public Optional<Topology> fetchTopology() throws InterruptedException {
    List<ClientConfig.Node> nodes = new ArrayList<>(client.getNodes());
    Collections.shuffle(nodes);
    int firstCount = Math.min(FIRST_SEED_COUNT, nodes.size());
    List<Topology> topologies = new ArrayList<>();
    collectTopologies(nodes.subList(0, firstCount), topologies);
    if (topologies.size() < REQUIRED_RESPONSE_COUNT) {
      collectTopologies(nodes.subList(firstCount, nodes.size()), topologies);
    }
    return topologies.stream().max(Comparator.comparingLong(Topology::version));
  }

  /** Returns {@code seeds} with the shards of the topology, if a node has one. */
  public static ClientConfig discoverConfig(ClientConfig seeds) throws InterruptedException {
    return applyTopology(seeds, new TopologyClient(new AdminClient(seeds)).fetchTopology());
  }

  /** Returns {@code config} with the shards of a result of {@link #fetchTopology}. */
  public static ClientConfig applyTopology(ClientConfig config, Optional<Topology> fetched) {
    return fetched
        .filter(topology -> topology.version() > 0)
        .map(topology -> config.withDiscoveredShards(topology.listClientShards()))
        .orElse(config);
  }

  /** Returns the status of each registered gateway, fetched concurrently. */
  public List<GatewayStatus> fetchGatewayStatuses() throws InterruptedException {
    List<CompletableFuture<GatewayStatus>> statuses =
        fetchTopology().stream()
            .flatMap(topology -> topology.gateways().stream())
            .map(this::fetchGatewayStatus)
            .toList();
    return statuses.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<GatewayStatus> fetchGatewayStatus(RegisteredGateway gateway) {
    if (gateway.httpUrl() == null) {
      return CompletableFuture.completedFuture(GatewayStatus.of(gateway, "registered", ""));
    }
    URI uri = URI.create(gateway.httpUrl()).resolve(GatewayStatus.PATH);
    return client
        .sendRequestAsync(uri, null, client.getConfig().apiKey(), FETCH_TIMEOUT)
        .thenApply(response -> Json.MAPPER.convertValue(response, GatewayStatus.class))
        .exceptionally(
            failure ->
                GatewayStatus.of(
                    gateway,
                    "down",
                    String.valueOf(TidemarkException.unwrapFailure(failure).getMessage())));
  }

  /** Returns whether {@code nodeId} answers, and is of a release that has a topology. */
  public boolean supportsTopology(String nodeId) {
    return fetchFrom(client.getNode(nodeId)).join().isPresent();
  }

  /** Asks {@code nodeId}, the home shard's leader, to replace {@code proposed.version()}. */
  public Topology changeTopology(String nodeId, Topology proposed) throws IOException {
    JsonNode response = client.sendAdminRequest(nodeId, TopologyRoutes.CHANGE_PATH, proposed);
    return Json.MAPPER.treeToValue(response, Topology.class);
  }

  /** Asks {@code peerId} to give a voter id of its shard to {@code replacement}. Idempotent. */
  public void replaceVoter(String peerId, TopologyNode replacement) throws IOException {
    client.sendAdminRequest(peerId, TopologyRoutes.VOTERS_PATH, replacement);
  }

  /** Returns the voter that {@code primaryId} has committed for {@code move}. Idempotent. */
  public TopologyNode moveVoter(String primaryId, MoveRequest move) throws IOException {
    JsonNode response =
        client.sendAdminRequest(primaryId, TopologyRoutes.MOVE_PATH, move, MOVE_TIMEOUT);
    return Json.MAPPER.treeToValue(response, TopologyNode.class);
  }

  CompletableFuture<GossipMessage> sendGossip(String httpUrl, GossipMessage request) {
    return sendBriefRequest(httpUrl + TopologyRoutes.GOSSIP_PATH, request)
        .thenApply(response -> Json.MAPPER.convertValue(response, GossipMessage.class));
  }

  CompletableFuture<JsonNode> sendHeartbeat(String httpUrl, GatewayHeartbeat heartbeat) {
    return sendBriefRequest(httpUrl + TopologyRoutes.GATEWAYS_PATH, heartbeat);
  }

  private CompletableFuture<JsonNode> sendBriefRequest(String url, Object body) {
    String adminKey = Objects.requireNonNull(client.getConfig().adminKey());
    return client.sendRequestAsync(URI.create(url), body, adminKey, GOSSIP_TIMEOUT);
  }

  private CompletableFuture<Optional<Topology>> fetchFrom(ClientConfig.Node node) {
    URI uri = URI.create(node.httpUrl()).resolve(TopologyRoutes.TOPOLOGY_PATH);
    return client
        .sendRequestAsync(uri, null, client.getConfig().apiKey(), FETCH_TIMEOUT)
        .thenApply(response -> Optional.of(Json.MAPPER.convertValue(response, Topology.class)))
        .exceptionally(failure -> Optional.empty());
  }

  private void collectTopologies(List<ClientConfig.Node> nodes, List<Topology> topologies)
      throws InterruptedException {
    BlockingQueue<Optional<Topology>> responses = new LinkedBlockingQueue<>();
    nodes.forEach(node -> fetchFrom(node).thenAccept(responses::add));
    for (int count = 0;
        count < nodes.size() && topologies.size() < REQUIRED_RESPONSE_COUNT;
        count++) {
      responses.take().ifPresent(topologies::add);
    }
  }
}
