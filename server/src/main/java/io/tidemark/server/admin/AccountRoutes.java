package io.tidemark.server.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.mysql.control.AccountRole;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.JsonBody;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The HTTP endpoints that create and drop one shard's service accounts. Thread-safe. */
record AccountRoutes(
    ServiceKeyRoutes keyRoutes, PasswordRoutes passwordRoutes, AccountReconciler reconciler) {
  static final String CREATE_PATH = "/v1/admin/accounts";
  static final String DROP_PATH = CREATE_PATH + "/drop";
  static final String RECONCILE_PATH = CREATE_PATH + "/reconcile";

  void addTo(HttpRouter router) {
    HttpRouter.Access access = HttpRouter.Access.ADMIN_KEY;
    router.addRoute(HttpMethod.POST, CREATE_PATH, access, this::createAccount);
    router.addRoute(HttpMethod.POST, DROP_PATH, access, this::dropAccount);
    router.addRoute(
        HttpMethod.POST,
        RECONCILE_PATH,
        access,
        request ->
            reconciler
                .requestReconciliation()
                .thenApply(
                    logins ->
                        ApiResponse.ofJson(
                            Map.of("logins", logins, "supports_admin", supportsAdminRole()))));
  }

  private CompletableFuture<ApiResponse> createAccount(ApiRequest request) {
    JsonBody body = request.parseBody(List.of("proof", "id", "name", "role", "password_hash"));
    // Gateways hold the admin key, which must not give write access to MySQL.
    passwordRoutes.checkProof(body);
    ServiceAccount account =
        ApiRequest.parseValue(
            "body",
            () ->
                new ServiceAccount(
                    body.getString("id"),
                    body.getString("name"),
                    AccountRole.parse(body.getString("role")),
                    body.getString("password_hash")));
    if (account.role().needsLogFormat3() && !supportsAdminRole()) {
      throw ApiRequest.createInvalidError(
          "upgrade all nodes of the shard to use the role " + account.role());
    }
    return keyRoutes.submitCommand(
        ServiceKeyStore.encodeAccountCreation(account), "Created account " + account.name());
  }

  private boolean supportsAdminRole() {
    return keyRoutes.consensus().isEnabled(NodeCapability.LOG_FORMAT_3);
  }

  private CompletableFuture<ApiResponse> dropAccount(ApiRequest request) {
    String name = request.parseBody(List.of("name")).getString("name");
    ApiRequest.parseValue("name", () -> ServiceAccount.checkName(name));
    return keyRoutes.submitCommand(
        ServiceKeyStore.encodeAccountDrop(name), "Dropped account " + name);
  }
}
