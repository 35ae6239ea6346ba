package io.tidemark.server.delivery;

import io.tidemark.protocol.Token;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds heartbeats and the conditions that end a subscription to a reader. Not thread-safe. */
public final class HeartbeatSubscription implements ServerSubscription {
  public static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

  /**
   * The interval while a selection omits all events. A binary client pings a server that is silent
   * for 200 ms and probes its standby after 250 ms without progress, which costs more than this
   * does.
   */
  static final long EARLY_HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(160);

  private final EventReader reader;
  private final Runnable accessCheck;
  private final LongSupplier clockNs;
  private final StreamMetrics metrics;
  private final Delivery delivery;
  private long lastDeliveryTimeNs;
  private long intervalNs = HEARTBEAT_INTERVAL_NS;
  private boolean isStarted;
  private boolean isClosed;

  /** Creates a subscription; {@code accessCheck} throws once it may no longer be served. */
  public HeartbeatSubscription(
      EventReader reader,
      Token startToken,
      Runnable accessCheck,
      LongSupplier clockNs,
      StreamMetrics metrics) {
    this.reader = reader;
    this.accessCheck = accessCheck;
    this.clockNs = clockNs;
    this.metrics = metrics;
    this.delivery = new Delivery(startToken);
    metrics.subscriptionCount().increment();
  }

  @Override
  public @Nullable Delivery poll(int maxBytes) {
    accessCheck.run();
    boolean wasInSnapshot = delivery.getSnapshot() != null;
    delivery.clear();
    reader.readEvents(delivery, isStarted ? Math.max(1, maxBytes) : 0);
    long nowNs = clockNs.getAsLong();
    if (delivery.needsEarlyHeartbeat()) {
      intervalNs = EARLY_HEARTBEAT_INTERVAL_NS;
    }
    boolean isDue =
        !isStarted
            || delivery.getEventCount() > 0
            || delivery.hasMore()
            || (wasInSnapshot && delivery.getSnapshot() == null)
            || nowNs - lastDeliveryTimeNs >= intervalNs;
    if (!isDue) {
      return null;
    }
    isStarted = true;
    lastDeliveryTimeNs = nowNs;
    intervalNs = HEARTBEAT_INTERVAL_NS;
    metrics.deliveredEventCount().add(delivery.getEventCount());
    return delivery;
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      metrics.subscriptionCount().decrement();
      reader.close();
    }
  }
}
