package io.tidemark.server.observer;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.ServiceRegistry;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The requests between voters and observers. They use the HTTP listeners and the admin key, because
 * the Raft port accepts only voters. Thread-safe.
 */
final class MemberClient {
  private static final String SERVICE_PATH = "/v1/admin/observers/service";
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

  // Bounded by the callers, each of which waits for its request until that ends or times out.
  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("observer-request", true));

  /** The body of a request to a {@link PeerService}. */
  @SuppressWarnings("ArrayRecordComponent") // It is only serialized.
  record ServiceRequest(String senderId, String receiverId, String serviceName, byte[] body) {}

  private record CachedClient(ClientConfig config, AdminClient client) {}

  private final String nodeId;
  private final Supplier<NodeConfig> nodeConfigs;
  private final Supplier<ClientConfig> configs;
  private volatile @Nullable CachedClient cached;

  /**
   * {@code configs} gives the current addresses and authorities, as one instance until they change.
   */
  MemberClient(Supplier<NodeConfig> nodeConfigs, Supplier<ClientConfig> configs) {
    nodeId = nodeConfigs.get().self().id();
    this.nodeConfigs = nodeConfigs;
    this.configs = configs;
  }

  /** Returns a client with the current addresses. */
  @SuppressWarnings("ReferenceEquality") // Comparing all shards would cost more than a fetch.
  AdminClient getAdminClient() {
    ClientConfig config = configs.get();
    CachedClient current = cached;
    if (current == null || current.config() != config) {
      List<ClientConfig.Shard> shards =
          config.shards().stream()
              .map(
                  shard ->
                      new ClientConfig.Shard(
                          shard.shard(),
                          shard.nodes().stream().map(this::applyDialedAddress).toList()))
              .toList();
      current =
          new CachedClient(
              config,
              new AdminClient(
                  new ClientConfig(
                      config.apiKey(),
                      config.adminKey(),
                      null,
                      config.caCertificate(),
                      shards,
                      List.of())));
      cached = current;
    }
    return current.client();
  }

  private ClientConfig.Node applyDialedAddress(ClientConfig.Node node) {
    HostPort address = nodeConfigs.get().self().raftAddresses().get(node.id());
    return address == null
        ? node
        : new ClientConfig.Node(
            node.id(),
            node.address(),
            URI.create(node.httpUrl()).getScheme() + "://" + address,
            node.mysqlAddress());
  }

  /** Sends an observer's {@code report} to {@code voterId}, and returns the voter's. Blocks. */
  MemberReport exchangeReports(String voterId, MemberReport report) throws IOException {
    byte[] body =
        getAdminClient().fetchAdminBytes(voterId, MemberReport.PATH, report, REPORT_TIMEOUT);
    MemberReport response = Json.MAPPER.readValue(body, MemberReport.class);
    if (!response.nodeId().equals(voterId)) {
      throw new IOException("node " + response.nodeId() + " responds at the address of " + voterId);
    }
    return response;
  }

  /** See {@link Consensus#sendRequest}. */
  CompletableFuture<byte[]> sendRequest(
      String receiverId, String serviceName, byte[] body, Duration timeout) {
    var request = new ServiceRequest(nodeId, receiverId, serviceName, body);
    return callAsync(
        () -> {
          try {
            return getAdminClient().fetchAdminBytes(receiverId, SERVICE_PATH, request, timeout);
          } catch (TidemarkException e) {
            throw new IOException("node " + receiverId + " failed: " + e.getMessage(), e);
          }
        });
  }

  /** Runs a blocking request on another thread. */
  static <T> CompletableFuture<T> callAsync(Callable<T> request) {
    var result = new CompletableFuture<T>();
    EXECUTOR.execute(
        () -> {
          try {
            result.complete(request.call());
          } catch (Exception e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /** Passes the requests of the nodes that {@code isSender} accepts to {@code services}. */
  void addServiceRoute(HttpRouter router, Predicate<String> isSender, ServiceRegistry services) {
    router.addRoute(
        HttpMethod.POST,
        SERVICE_PATH,
        HttpRouter.Access.ADMIN_KEY,
        httpRequest -> {
          ServiceRequest request = parseBody(httpRequest, ServiceRequest.class);
          if (!nodeId.equals(request.receiverId())
              || request.serviceName() == null
              || request.body() == null
              || request.senderId() == null
              || !isSender.test(request.senderId())) {
            throw ApiRequest.createInvalidError(
                "node %s serves no such request from sender_id=%s to receiver_id=%s"
                    .formatted(nodeId, request.senderId(), request.receiverId()));
          }
          return services
              .callService(request.senderId(), request.serviceName(), request.body())
              .handle(
                  (body, failure) -> {
                    if (failure != null) {
                      throw TidemarkException.of(
                          ErrorCode.UNAVAILABLE,
                          TidemarkException.unwrapFailure(failure).toString());
                    }
                    return ApiResponse.of("application/octet-stream", body);
                  });
        });
  }

  static <T> T parseBody(ApiRequest request, Class<T> type) {
    return ApiRequest.parseValue("body", () -> Json.fromBytes(request.getBody(), type));
  }
}
