package io.tidemark.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Handles health checks and metrics. Thread-safe. */
public record MonitoringEndpoints(ServingState servingState, PrometheusMeterRegistry registry) {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** The only key for some tables that sees the names and the traffic of the API keys. */
  private static final String MONITORING_KEY_NAME = "prometheus";

  private static final Pattern KEY_SAMPLE =
      Pattern.compile("^tidemark_key_.*\\n", Pattern.MULTILINE);

  public void addRoutes(HttpRouter router) {
    for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA)) {
      router.addRoute(HttpMethod.GET, "/health/" + role, Access.PUBLIC, request -> checkRole(role));
    }
    router.addRoute(
        HttpMethod.GET,
        "/metrics",
        Access.LAST_KNOWN_KEY,
        request -> getMetrics(request.getPrincipal()));
  }

  private CompletableFuture<ApiResponse> checkRole(NodeRole expectedRole) {
    NodeRole role = servingState.getReportedRole();
    if (role != expectedRole) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node's role is " + role);
    }
    if (!servingState.hasLeader()) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node has lost its shard's leader");
    }
    return ApiResponse.ofJson(Map.of("role", role)).toFuture();
  }

  private CompletableFuture<ApiResponse> getMetrics(Principal principal) {
    String text = registry.scrape();
    if (!principal.canReadAllTables() && !principal.getName().equals(MONITORING_KEY_NAME)) {
      text = KEY_SAMPLE.matcher(text).replaceAll("");
    }
    return ApiResponse.of(PROMETHEUS_TYPE, text.getBytes(StandardCharsets.UTF_8)).toFuture();
  }
}
