package io.tidemark.server.admission;

import java.util.List;

/**
 * The body of {@code GET /v1/admin/usage}: what each API key has used of one node or gateway.
 * Immutable.
 *
 * @param timeNs the process's monotonic clock, for rates between two reports
 */
public record UsageReport(long timeNs, List<Key> keys) {
  /** The path of the endpoint. */
  public static final String PATH = "/v1/admin/usage";

  /** One key's totals since the process started, its open subscriptions and its quota. */
  public record Key(
      String name,
      long reads,
      long events,
      long bytes,
      long refusedReads,
      long subscriptions,
      long catchUpSubscriptions,
      long maxReadsPerSecond,
      long maxBytesPerSecond) {}
}
