package io.tidemark.server.delivery;

import org.jspecify.annotations.Nullable;

/**
 * One subscriber's cursor in a shard's events. Its owner polls whenever the subscriber has credit:
 * once at the start, after each notification of the {@link EventSource}, and at least every {@link
 * #MAX_POLL_INTERVAL_MS} for heartbeats. A subscription that is not polled delays nothing else.
 * Non-blocking and not thread-safe.
 */
public interface ServerSubscription extends AutoCloseable {
  /** The longest poll interval that still yields one heartbeat a second. */
  long MAX_POLL_INTERVAL_MS = 250;

  /**
   * Returns the next events or a heartbeat, or null if nothing is due. The first result is a
   * heartbeat. The result is valid until the next call.
   *
   * @param maxBytes the target size, which one event or one snapshot chunk can exceed
   * @throws io.tidemark.protocol.TidemarkException if the subscription has ended; close it
   */
  @Nullable Delivery poll(int maxBytes);

  @Override
  void close();
}
