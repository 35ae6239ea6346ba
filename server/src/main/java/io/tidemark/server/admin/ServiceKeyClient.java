package io.tidemark.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.security.ApiKeyRecord;
import io.tidemark.server.security.KeyQuota;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Calls the service key endpoints of single nodes with the admin key. Thread-safe. */
public record ServiceKeyClient(AdminClient client) {
  /** Returns the keys that {@code nodeId} accepts now. */
  public ServiceKeyList listKeys(String nodeId) throws IOException {
    JsonNode response = client.sendAdminRequest(nodeId, ServiceKeyRoutes.KEYS_PATH, null);
    return Json.MAPPER.treeToValue(response, ServiceKeyList.class);
  }

  /**
   * Returns the current keys of the shard of {@code nodeId}, or none if they have {@code digest}.
   */
  ServiceKeyList listDifferingKeys(String nodeId, String digest, Duration timeout)
      throws IOException {
    String path = ServiceKeyRoutes.KEYS_PATH + "?digest=" + digest;
    return Json.MAPPER.treeToValue(
        client.sendAdminRequest(nodeId, path, null, timeout), ServiceKeyList.class);
  }

  /** Adds {@code key} to the shard of {@code nodeId}. Idempotent. */
  public void createKey(String nodeId, ApiKeyRecord key) throws IOException {
    client.sendAdminRequest(nodeId, ServiceKeyRoutes.KEYS_PATH, key);
  }

  /** Sets {@code quota} on the shard of {@code nodeId}, unless that has a later one. Idempotent. */
  public void setQuota(String nodeId, KeyQuota quota) throws IOException {
    client.sendAdminRequest(nodeId, ServiceKeyRoutes.QUOTA_PATH, quota);
  }

  /** Removes a key from the shard of {@code nodeId}, and returns whether it existed. */
  public boolean revokeKey(String nodeId, String name) throws IOException {
    return client
        .sendAdminRequest(nodeId, ServiceKeyRoutes.REVOKE_PATH, Map.of("name", name))
        .path("changed")
        .asBoolean();
  }
}
