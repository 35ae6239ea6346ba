package io.tidemark.server.delivery;

import java.util.function.LongSupplier;

/** Serves subscriptions that start or resume a snapshot. Thread-safe and non-blocking. */
@FunctionalInterface
public interface SnapshotSource {
  /**
   * Returns a reader that merges the existing rows into the events of {@code logReader}.
   *
   * @param onReadable runs when rows have been loaded
   * @param subscriptionCount gives the number of this node's subscriptions, snapshots included
   * @throws io.tidemark.protocol.TidemarkException if the snapshot cannot start
   */
  EventReader openSnapshot(
      StreamRequest request,
      LogEventReader logReader,
      Runnable onReadable,
      LongSupplier subscriptionCount);
}
