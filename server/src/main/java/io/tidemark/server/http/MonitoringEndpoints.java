package io.tidemark.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.watermark.ServingState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Handles health checks and metrics. Thread-safe. */
public record MonitoringEndpoints(ServingState servingState, PrometheusMeterRegistry registry) {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  public void addRoutes(HttpRouter router) {
    for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA)) {
      router.addRoute(HttpMethod.GET, "/health/" + role, Access.PUBLIC, request -> checkRole(role));
    }
    router.addRoute(HttpMethod.GET, "/metrics", Access.API_KEY, request -> getMetrics());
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

  private CompletableFuture<ApiResponse> getMetrics() {
    return ApiResponse.of(PROMETHEUS_TYPE, registry.scrape().getBytes(StandardCharsets.UTF_8))
        .toFuture();
  }
}
