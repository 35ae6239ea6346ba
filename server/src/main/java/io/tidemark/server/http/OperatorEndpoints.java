package io.tidemark.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.server.http.HttpRouter.Access;
import io.tidemark.server.role.NodeControl;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Handles the node's status and operator commands. Thread-safe. */
record OperatorEndpoints(NodeControl control) {
  void addRoutes(HttpRouter router) {
    router.addRoute(HttpMethod.GET, "/v1/status", Access.API_KEY, this::getStatus);
    router.addRoute(HttpMethod.POST, "/v1/admin/switchover", Access.ADMIN_KEY, this::switchOver);
    addCommandRoute(router, "/v1/admin/force-recover", NodeControl::forceRecover);
    addCommandRoute(router, "/v1/admin/force-promote", NodeControl::forcePromote);
  }

  private void addCommandRoute(HttpRouter router, String path, Consumer<NodeControl> command) {
    router.addRoute(
        HttpMethod.POST,
        path,
        Access.ADMIN_KEY,
        request -> {
          request.parseBody(List.of());
          command.accept(control);
          return getStatus(request);
        });
  }

  private CompletableFuture<ApiResponse> getStatus(ApiRequest request) {
    return ApiResponse.ofJson(request.getPrincipal().redactStatus(control.getStatus())).toFuture();
  }

  private CompletableFuture<ApiResponse> switchOver(ApiRequest request) {
    return control
        .switchOver(request.parseBody(List.of("target")).findString("target"))
        .thenApply(primaryId -> ApiResponse.ofJson(Map.of("primary", primaryId)));
  }
}
