package io.tidemark.server.http;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.role.NodeControl;
import io.tidemark.server.watermark.ServingState;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Handles health checks, metrics, the node's status and operator commands. Thread-safe. */
record OperatorEndpoints(
    ServingState servingState, NodeControl control, PrometheusMeterRegistry registry) {
  private static final String PROMETHEUS_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  void addRoutes(HttpRouter router) {
    for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA)) {
      router.addRoute(HttpMethod.GET, "/health/" + role, Access.PUBLIC, request -> checkRole(role));
    }
    router.addRoute(HttpMethod.GET, "/metrics", Access.API_KEY, request -> getMetrics());
    router.addRoute(HttpMethod.GET, "/v1/status", Access.API_KEY, request -> getStatus());
    router.addRoute(HttpMethod.POST, "/v1/admin/switchover", Access.ADMIN_KEY, this::switchOver);
    router.addRoute(
        HttpMethod.POST,
        "/v1/admin/force-recover",
        Access.ADMIN_KEY,
        request -> {
          request.parseBody(List.of());
          control.forceRecover();
          return getStatus();
        });
  }

  private CompletableFuture<ApiResponse> checkRole(NodeRole expectedRole) {
    NodeRole role = servingState.getRole();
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

  private CompletableFuture<ApiResponse> getStatus() {
    return ApiResponse.ofJson(control.getStatus()).toFuture();
  }

  private CompletableFuture<ApiResponse> switchOver(ApiRequest request) {
    return control
        .switchOver(request.parseBody(List.of("target")).findString("target"))
        .thenApply(primaryId -> ApiResponse.ofJson(Map.of("primary", primaryId)));
  }
}
