package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.role.NodeControl;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Serves the console's files, and the overview of all nodes that it polls. Thread-safe. */
final class ConsoleRoutes {
  private static final String NODE_PATH = "/v1/console/node";
  private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final List<String> SCRIPT_NAMES =
      List.of("api", "chart", "dom", "main", "model", "tail", "views");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  record ClusterOverview(long sequence, List<NodeOverview> nodes) {}

  private final NodeControl control;
  private final MeterRegistry registry;
  private final Supplier<AdminClient> clients;
  private CompletableFuture<ApiResponse> latestOverview = new CompletableFuture<>();
  private long latestStartNs;
  private long overviewCount;

  /** {@code clients} gives a client for the current addresses of the nodes. */
  ConsoleRoutes(NodeControl control, MeterRegistry registry, Supplier<AdminClient> clients) {
    this.control = control;
    this.registry = registry;
    this.clients = clients;
  }

  void addTo(HttpRouter router) throws IOException {
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/console/console.css", "console.css", "text/css");
    for (String name : SCRIPT_NAMES) {
      addFile(router, "/console/" + name + ".js", name + ".js", "text/javascript");
    }
    router.addRoute(
        HttpMethod.GET,
        NODE_PATH,
        Access.API_KEY,
        request ->
            ApiResponse.ofJson(NodeOverview.capture(control.getStatus(), registry)).toFuture());
    router.addRoute(
        HttpMethod.GET, "/v1/console/cluster", Access.API_KEY, request -> getClusterOverview());
  }

  /**
   * Shares one collection among concurrent callers, so the load does not grow with their number.
   */
  private synchronized CompletableFuture<ApiResponse> getClusterOverview() {
    long nowNs = System.nanoTime();
    if (overviewCount == 0 || (latestOverview.isDone() && nowNs - latestStartNs > MAX_AGE_NS)) {
      long sequence = ++overviewCount;
      AdminClient client = clients.get();
      latestStartNs = nowNs;
      latestOverview =
          AdminClient.queryNodes(client.getNodes(), nodeId -> fetchOverview(client, nodeId))
              .thenApply(nodes -> ApiResponse.ofJson(new ClusterOverview(sequence, nodes)));
    }
    // A copy, because a closed connection cancels its future.
    return latestOverview.copy();
  }

  private static NodeOverview fetchOverview(AdminClient client, String nodeId) {
    try {
      return client.fetchJson(nodeId, NODE_PATH, NodeOverview.class);
    } catch (IOException | TidemarkException e) {
      return new NodeOverview(
          client.createDownStatus(nodeId, String.valueOf(e.getMessage())), null);
    }
  }

  private static void addFile(HttpRouter router, String path, String fileName, String mediaType)
      throws IOException {
    try (InputStream input = ConsoleRoutes.class.getResourceAsStream("console/" + fileName)) {
      ApiResponse response =
          ApiResponse.of(
                  mediaType + "; charset=utf-8",
                  Objects.requireNonNull(input, fileName).readAllBytes())
              .withHeader("content-security-policy", CONTENT_SECURITY_POLICY);
      router.addRoute(HttpMethod.GET, path, Access.PUBLIC, request -> response.toFuture());
    }
  }
}
