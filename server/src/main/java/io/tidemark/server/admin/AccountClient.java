package io.tidemark.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.mysql.control.MysqlLogins.Login;
import io.tidemark.mysql.control.ServiceAccount;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Calls the service account endpoints of single nodes with the admin key. Thread-safe. */
public record AccountClient(AdminClient client) {
  /** Adds {@code account} to the log of the shard of {@code nodeId}. Idempotent. */
  public void createAccount(String nodeId, ServiceAccount account, Credentials credentials)
      throws IOException {
    ObjectNode body = Json.MAPPER.valueToTree(account);
    body.put("proof", PasswordRoutes.createProof(credentials));
    client.sendAdminRequest(nodeId, AccountRoutes.CREATE_PATH, body);
  }

  /** Drops an account in the log of the shard of {@code nodeId}; returns whether it existed. */
  public boolean dropAccount(String nodeId, String name) throws IOException {
    JsonNode response =
        client.sendAdminRequest(nodeId, AccountRoutes.DROP_PATH, Map.of("name", name));
    return response.path("changed").asBoolean();
  }

  /** Returns whether all nodes of the shard of {@code nodeId} can store the role admin. */
  public boolean supportsAdminRole(String nodeId) throws IOException {
    return client
        .sendAdminRequest(nodeId, AccountRoutes.RECONCILE_PATH, Map.of())
        .path("supports_admin")
        .asBoolean();
  }

  /** Makes {@code nodeId} apply its log's accounts now, and returns all logins of its MySQL. */
  public List<Login> reconcileLogins(String nodeId) throws IOException {
    JsonNode response = client.sendAdminRequest(nodeId, AccountRoutes.RECONCILE_PATH, Map.of());
    return List.of(Json.MAPPER.treeToValue(response.path("logins"), Login[].class));
  }
}
