package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.security.Principal;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Serves the console's files, and the overview of all nodes that it polls. Thread-safe. */
final class ConsoleRoutes {

  private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(900);
  private static final List<String> SCRIPT_NAMES =
      List.of("api", "chart", "dom", "gateways", "groups", "main", "model", "tail", "views");
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  record ClusterOverview(long sequence, List<NodeOverview> nodes) {
    ClusterOverview redactFor(Principal principal) {
      return new ClusterOverview(
          sequence, nodes.stream().map(node -> node.redactFor(principal)).toList());
    }
  }

  private final NodeControl control;
  private final MeterRegistry registry;
  private final OverviewCollector collector;
  private CompletableFuture<ClusterOverview> latestOverview = new CompletableFuture<>();
  private CompletableFuture<ApiResponse> latestResponse = new CompletableFuture<>();
  private long latestStartNs;
  private long overviewCount;

  ConsoleRoutes(NodeControl control, MeterRegistry registry, OverviewCollector collector) {
    this.control = control;
    this.registry = registry;
    this.collector = collector;
  }

  void addTo(HttpRouter router) throws IOException {
    addFile(router, "/", "index.html", "text/html");
    addFile(router, "/console/console.css", "console.css", "text/css");
    for (String name : SCRIPT_NAMES) {
      addFile(router, "/console/" + name + ".js", name + ".js", "text/javascript");
    }
    router.addRoute(
        HttpMethod.GET,
        OverviewCollector.NODE_PATH,
        Access.API_KEY,
        request ->
            ApiResponse.ofJson(
                    NodeOverview.capture(control.getStatus(), registry)
                        .redactFor(request.getPrincipal()))
                .toFuture());
    router.addRoute(
        HttpMethod.GET,
        "/v1/console/cluster",
        Access.API_KEY,
        request -> getClusterOverview(request.getPrincipal()));
  }

  /**
   * Shares one collection among concurrent callers, so the load does not grow with their number.
   */
  private synchronized CompletableFuture<ApiResponse> getClusterOverview(Principal principal) {
    long nowNs = System.nanoTime();
    if (overviewCount == 0 || (latestOverview.isDone() && nowNs - latestStartNs > MAX_AGE_NS)) {
      long sequence = ++overviewCount;

      latestStartNs = nowNs;
      latestOverview =
          collector.collectOverviews().thenApply(nodes -> new ClusterOverview(sequence, nodes));
      latestResponse = latestOverview.thenApply(ApiResponse::ofJson);
    }
    return principal.canReadAllTables()
        ? latestResponse
        : latestOverview.thenApply(overview -> ApiResponse.ofJson(overview.redactFor(principal)));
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
