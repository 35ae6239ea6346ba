package io.tidemark.server.admin;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admission.UsageReport;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the endpoints of nodes and gateways that show their load. Thread-safe. */
public record UsageClient(AdminClient client) {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Fetches the usage by API key of the node or gateway at {@code httpUrl}. */
  public CompletableFuture<UsageReport> fetchUsage(String httpUrl) {
    return fetchJson(httpUrl, UsageReport.PATH, UsageReport.class);
  }

  /** Lets the node at {@code httpUrl} sample its row lock waits, which takes half a second. */
  public CompletableFuture<LockWaitRoute.LockWaits> fetchLockWaits(String httpUrl) {
    return fetchJson(httpUrl, LockWaitRoute.PATH, LockWaitRoute.LockWaits.class);
  }

  private <T> CompletableFuture<T> fetchJson(String httpUrl, String path, Class<T> type) {
    String adminKey = client.getConfig().adminKey();
    if (adminKey == null) {
      throw TidemarkException.of(
          ErrorCode.PERMISSION_DENIED, "the client configuration has no admin_key");
    }
    return client
        .sendRequestAsync(URI.create(httpUrl).resolve(path), null, adminKey, TIMEOUT)
        .thenApply(body -> Json.MAPPER.convertValue(body, type));
  }
}
