package io.tidemark.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTls;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends status and operator requests to the HTTP listeners of a cluster's nodes. Thread-safe.
 *
 * <p>It uses {@link HttpURLConnection}, whose timeouts count only time spent on the socket. The
 * newer HTTP client also counts its own class loading, which reports healthy nodes as down when a
 * new JVM runs on a busy machine.
 */
public final class AdminClient {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_RESPONSE_BYTES = 32 << 20;

  // Bounded by the node count: a caller uses one thread per node and waits for all of them.
  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("admin-client", true));

  private final ClientConfig config;
  private @Nullable SSLSocketFactory socketFactory;

  public AdminClient(ClientConfig config) {
    this.config = config;
    if (getNodes().stream().anyMatch(ClientConfig.Node::usesTls)) {
      getSocketFactory();
    }
  }

  /** Created on first use, because only a gateway may have TLS. */
  private synchronized SSLSocketFactory getSocketFactory() {
    if (socketFactory == null) {
      socketFactory = ClientTls.createSslContext(config).getSocketFactory();
    }
    return socketFactory;
  }

  public ClientConfig getConfig() {
    return config;
  }

  /** Returns a client for {@code newConfig}, which is this one if the configuration is equal. */
  AdminClient withConfig(ClientConfig newConfig) {
    return newConfig.equals(config) ? this : new AdminClient(newConfig);
  }

  /** Returns the shard of {@code nodeId}, or throws {@link ErrorCode#INVALID_REQUEST}. */
  public int getShardOf(String nodeId) {
    ClientConfig.Node node = getNode(nodeId);
    return config.shards().stream()
        .filter(shard -> shard.nodes().contains(node))
        .findFirst()
        .orElseThrow()
        .shard();
  }

  /**
   * Returns the status of every node, fetched concurrently. A node that does not answer within a
   * second or rejects the API key is {@link NodeRole#DOWN}, with the cause in its detail.
   */
  public List<NodeStatus> fetchStatuses() throws InterruptedException {
    return fetchStatuses(getNodes());
  }

  /** Returns {@link #fetchStatuses()} for the voters of one shard. */
  public List<NodeStatus> fetchStatuses(int shard) throws InterruptedException {
    return fetchStatuses(
        config.getNodes(shard).stream().filter(node -> !node.isObserver()).toList());
  }

  /** Returns {@link #fetchStatuses()} for the voters and observers of one shard. */
  public List<NodeStatus> fetchStatusesWithObservers(int shard) throws InterruptedException {
    return fetchStatuses(config.getNodes(shard));
  }

  private List<NodeStatus> fetchStatuses(List<ClientConfig.Node> nodes)
      throws InterruptedException {
    List<Future<NodeStatus>> futures =
        nodes.stream().map(node -> EXECUTOR.submit(() -> fetchStatus(node.id()))).toList();
    List<NodeStatus> statuses = new ArrayList<>();
    for (Future<NodeStatus> future : futures) {
      try {
        statuses.add(future.get());
      } catch (ExecutionException e) {
        throw new IllegalStateException("a status request failed unexpectedly", e);
      }
    }
    return statuses;
  }

  /** Returns {@link #fetchStatuses()} for one node. */
  public NodeStatus fetchStatus(String nodeId) {
    try {
      JsonNode body =
          parseJson(sendRequest(nodeId, "/v1/status", null, config.apiKey(), STATUS_TIMEOUT));
      NodeStatus status = parseStatus(body);
      return nodeId.equals(status.id())
          ? status
          : createDownStatus(nodeId, "node " + status.id() + " answers at this address");
    } catch (IOException e) {
      return createDownStatus(nodeId, String.valueOf(e.getMessage()));
    } catch (TidemarkException e) {
      return createDownStatus(nodeId, e.getCode() + ": " + e.getMessage());
    }
  }

  /** Returns the primary of {@code shard} with the highest term, if the shard has a primary. */
  public Optional<NodeStatus> findPrimary(int shard) throws InterruptedException {
    return selectPrimary(fetchStatuses(shard));
  }

  private static Optional<NodeStatus> selectPrimary(List<NodeStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.role() == NodeRole.PRIMARY)
        .max(Comparator.comparingLong(status -> Objects.requireNonNullElse(status.term(), 0L)));
  }

  /** Returns {@link #findPrimary}, or throws {@link ErrorCode#UNAVAILABLE}. */
  public NodeStatus getPrimary(int shard) throws InterruptedException {
    List<NodeStatus> statuses = fetchStatuses(shard);
    String details =
        statuses.stream()
            .map(status -> "\n  " + status.id() + " is " + status.role() + ": " + status.detail())
            .collect(Collectors.joining());
    return selectPrimary(statuses)
        .orElseThrow(
            () ->
                TidemarkException.of(
                    ErrorCode.UNAVAILABLE, "found no primary of shard " + shard + details));
  }

  /**
   * Sends {@code body} as JSON in a POST request, or a GET request if it is null, with the admin
   * key.
   *
   * @throws TidemarkException if the node answers with an error
   * @throws IOException if it does not answer
   */
  public JsonNode sendAdminRequest(String nodeId, String path, @Nullable Object body)
      throws IOException {
    return sendAdminRequest(nodeId, path, body, OPERATION_TIMEOUT);
  }

  JsonNode sendAdminRequest(String nodeId, String path, @Nullable Object body, Duration timeout)
      throws IOException {
    return parseJson(fetchAdminBytes(nodeId, path, body, timeout));
  }

  /** Like {@link #sendAdminRequest(String, String, Object)}, for a response of any media type. */
  public byte[] fetchAdminBytes(String nodeId, String path, @Nullable Object body, Duration timeout)
      throws IOException {
    if (config.adminKey() == null) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "the client configuration has no admin_key");
    }
    try {
      return sendRequest(nodeId, path, body, config.adminKey(), timeout);
    } catch (IOException e) {
      throw new IOException("node " + nodeId + " did not answer: " + e.getMessage(), e);
    }
  }

  private byte[] sendRequest(
      String nodeId, String path, @Nullable Object body, String key, Duration timeout)
      throws IOException {
    return sendRequest(URI.create(getNode(nodeId).httpUrl()).resolve(path), body, key, timeout);
  }

  /** Sends a request to {@code uri} on another thread. */
  CompletableFuture<JsonNode> sendRequestAsync(
      URI uri, @Nullable Object body, String key, Duration timeout) {
    CompletableFuture<JsonNode> response = new CompletableFuture<>();
    EXECUTOR.execute(
        () -> {
          try {
            response.complete(parseJson(sendRequest(uri, body, key, timeout)));
          } catch (IOException | RuntimeException e) {
            response.completeExceptionally(e);
          }
        });
    return response;
  }

  private byte[] sendRequest(URI uri, @Nullable Object body, String key, Duration timeout)
      throws IOException {
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection tlsConnection) {
      tlsConnection.setSSLSocketFactory(getSocketFactory());
    }
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Authorization", "Bearer " + key);
    if (body != null) {
      connection.setDoOutput(true);
      connection.setRequestProperty("Content-Type", "application/json");
      Json.MAPPER.writeValue(connection.getOutputStream(), body);
    }
    return readResponse(connection);
  }

  private static JsonNode parseJson(byte[] body) throws IOException {
    JsonNode response = Json.MAPPER.readTree(body);
    return response.isMissingNode() ? Json.MAPPER.createObjectNode() : response;
  }

  private static byte[] readResponse(HttpURLConnection connection) throws IOException {
    int statusCode = connection.getResponseCode();
    boolean isSuccess = statusCode / 100 == 2;
    try (InputStream input =
        isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
      byte[] body = input == null ? new byte[0] : input.readNBytes(MAX_RESPONSE_BYTES);
      if (isSuccess) {
        return body;
      }
      JsonNode error = parseJson(body).path("error");
      for (ErrorCode code : ErrorCode.values()) {
        if (code.name().equals(error.path("code").asText())) {
          throw TidemarkException.of(code, error.path("message").asText());
        }
      }
      throw new IOException("unexpected HTTP status " + statusCode);
    }
  }

  private NodeStatus createDownStatus(String nodeId, String detail) {
    return createDownStatus(getShardOf(nodeId), getNode(nodeId), detail);
  }

  /**
   * A node of commit e2265c8d, as during a rolling upgrade, reports a needed clone only in its
   * detail.
   */
  static NodeStatus parseStatus(JsonNode body) throws IOException {
    if (body instanceof ObjectNode fields && !fields.has("needs_clone")) {
      fields.put("needs_clone", fields.path("detail").asText().contains("; needs a clone: "));
    }
    return Json.MAPPER.treeToValue(body, NodeStatus.class);
  }

  static NodeStatus createDownStatus(int shard, ClientConfig.Node node, String detail) {
    return new NodeStatus(
        node.id(),
        shard,
        NodeRole.DOWN,
        null,
        null,
        null,
        null,
        node.mysqlAddress(),
        node.httpUrl(),
        null,
        null,
        null,
        null,
        detail,
        List.of(),
        /* needsClone= */ false,
        null,
        null,
        node.zone(),
        !node.isObserver(),
        null,
        null,
        null);
  }

  /** Returns the nodes of all shards. */
  public List<ClientConfig.Node> getNodes() {
    return config.shards().stream().flatMap(shard -> shard.nodes().stream()).toList();
  }

  /** Returns the node {@code nodeId}, or throws {@link ErrorCode#INVALID_REQUEST}. */
  public ClientConfig.Node getNode(String nodeId) {
    return getNodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                TidemarkException.of(
                    ErrorCode.INVALID_REQUEST, "the cluster has no node '" + nodeId + "'"));
  }
}
