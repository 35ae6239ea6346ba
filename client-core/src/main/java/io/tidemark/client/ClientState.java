package io.tidemark.client;

import java.util.List;

/**
 * A client's state, for health checks and metrics. Immutable and thread-safe.
 *
 * @param unavailableShards the shards that the client uses, and of which no server is usable
 * @param requestCount the reads, waits and other requests that the client has started
 * @param pendingRequestCount those of them that have not finished
 */
public record ClientState(
    boolean closed, List<Integer> unavailableShards, long requestCount, long pendingRequestCount) {
  /** Returns whether the client is open, and reaches every shard that it uses. */
  public boolean isHealthy() {
    return !closed && unavailableShards.isEmpty();
  }
}
