package io.tidemark.server.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.TimeZoneTables;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.http.HttpRouter;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The HTTP endpoint that updates a shard's time zone tables, and its client. Stateless. */
public final class TimeZoneRoute {
  private static final String PATH = "/v1/admin/time-zones";

  private TimeZoneRoute() {}

  /** Makes the primary {@code nodeId} load its JDK's rules, and returns their version. */
  public static String requestUpdate(AdminClient client, String nodeId, Credentials credentials)
      throws IOException {
    return client
        .sendAdminRequest(nodeId, PATH, Map.of("proof", PasswordRoutes.createProof(credentials)))
        .path("version")
        .asText();
  }

  static void addTo(HttpRouter router, PasswordRoutes passwordRoutes, MysqlEndpoint mysql) {
    router.addRoute(
        HttpMethod.POST,
        PATH,
        HttpRouter.Access.ADMIN_KEY,
        request -> {
          // Gateways hold the admin key, which must not give write access to MySQL.
          passwordRoutes.checkProof(request.parseBody(List.of("proof")));
          return passwordRoutes.submitRequest(
              () -> {
                TimeZoneTables.updateTables(mysql);
                return Map.of("version", TimeZoneTables.getVersion());
              });
        });
  }
}
