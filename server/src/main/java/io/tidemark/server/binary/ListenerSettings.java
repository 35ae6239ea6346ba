package io.tidemark.server.binary;

import static io.tidemark.server.config.Quantities.checkPositive;

import io.tidemark.server.stream.Subscription;
import java.time.Duration;

/**
 * The settings of the binary protocol listener. Immutable.
 *
 * @param threadCount the number of I/O threads
 * @param maxConnections the most connections; one API key gets at most half
 * @param maxSubscriptions the most subscriptions; one API key gets at most half
 * @param maxBufferedBytes the memory for partly received requests and unsent responses
 * @param eventSendCores the CPU cores for sending live events, beyond which the interval between
 *     batches exceeds {@code targetFlushInterval}
 * @param targetFlushInterval the interval between a connection's batches of live events on a busy
 *     listener. A shorter one lowers latency and costs CPU; see journal/flush-pacing.md
 * @param maxFlushInterval the longest time for which pacing delays an event
 */
public record ListenerSettings(
    int threadCount,
    int maxConnections,
    int maxSubscriptions,
    long maxBufferedBytes,
    double eventSendCores,
    Duration targetFlushInterval,
    Duration maxFlushInterval) {
  private static final int DEFAULT_THREAD_COUNT =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

  /** The defaults, which depend on the number of cores and the maximum heap. */
  public static final ListenerSettings DEFAULTS =
      new ListenerSettings(
          DEFAULT_THREAD_COUNT,
          8_192,
          16_384,
          Runtime.getRuntime().maxMemory() / 4,
          0.25 * DEFAULT_THREAD_COUNT,
          Duration.ofMillis(5),
          Duration.ofMillis(10));

  /** Rejects a value out of range with {@link IllegalArgumentException}. */
  public ListenerSettings {
    checkPositive("thread_count", threadCount);
    checkPositive("max_connections", maxConnections);
    checkPositive("max_subscriptions", maxSubscriptions);
    checkPositive("max_buffered_bytes", maxBufferedBytes);
    checkPositive("event_send_cores", eventSendCores);
    checkInterval("target_flush_interval", targetFlushInterval);
    checkInterval("max_flush_interval", maxFlushInterval);
  }

  private static void checkInterval(String name, Duration interval) {
    if (interval.isNegative() || interval.toMillis() > Subscription.MAX_POLL_INTERVAL_MS) {
      throw new IllegalArgumentException(
          name + " must be from 0 to " + Subscription.MAX_POLL_INTERVAL_MS + " ms");
    }
  }
}
