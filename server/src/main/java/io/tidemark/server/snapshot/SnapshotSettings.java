package io.tidemark.server.snapshot;

import static io.tidemark.server.config.Quantities.checkPositive;

/**
 * The limits of snapshots on one node. Immutable and thread-safe.
 *
 * @param scanThreads threads, each with one MySQL connection, that all snapshots share
 * @param maxSnapshots snapshots in progress, of which one API key can have half
 * @param keylessRangeBytes memory for one pass over a table without a primary key
 * @param rowsPerSecond the rate of all snapshots together while the node has other subscribers
 */
public record SnapshotSettings(
    int scanThreads, int maxSnapshots, long keylessRangeBytes, int rowsPerSecond) {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * Two threads from four cores and 1 GiB of heap, one snapshot per 16 MiB of heap, and a sixteenth
   * of the heap.
   */
  public static final SnapshotSettings DEFAULTS =
      new SnapshotSettings(
          Runtime.getRuntime().availableProcessors() < 4 || HEAP_BYTES < 1 << 30 ? 1 : 2,
          (int) Math.max(2, Math.min(128, HEAP_BYTES >> 24)),
          Math.min(128 << 20, HEAP_BYTES / 16),
          250_000);

  /** Rejects invalid values with {@link IllegalArgumentException}. */
  public SnapshotSettings {
    checkPositive("scan_threads", scanThreads);
    checkPositive("keyless_range_bytes", keylessRangeBytes);
    checkPositive("rows_per_second", rowsPerSecond);
    if (maxSnapshots < 2) {
      throw new IllegalArgumentException(
          "max_snapshots must be at least 2, but is " + maxSnapshots);
    }
  }
}
