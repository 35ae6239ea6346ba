package io.tidemark.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.security.ApiKeyRecord;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Calls the service key endpoints of single nodes with the admin key. Thread-safe. */
public record ServiceKeyClient(AdminClient client) {
  /** Returns the keys that {@code nodeId} accepts now. */
  public List<ApiKeyRecord> listKeys(String nodeId) throws IOException {
    JsonNode response = client.sendAdminRequest(nodeId, ServiceKeyRoutes.KEYS_PATH, null);
    return Json.MAPPER.treeToValue(response, ServiceKeyList.class).keys();
  }

  /** Adds {@code key} to the shard of {@code nodeId}. Idempotent. */
  public void createKey(String nodeId, ApiKeyRecord key) throws IOException {
    client.sendAdminRequest(nodeId, ServiceKeyRoutes.KEYS_PATH, key);
  }

  /** Removes a key from the shard of {@code nodeId}, and returns whether it existed. */
  public boolean revokeKey(String nodeId, String name) throws IOException {
    return client
        .sendAdminRequest(nodeId, ServiceKeyRoutes.REVOKE_PATH, Map.of("name", name))
        .path("changed")
        .asBoolean();
  }
}
