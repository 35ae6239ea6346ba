package io.tidemark.server.http;

import static io.tidemark.server.config.Quantities.checkPositive;

import java.time.Duration;

/**
 * The limits of the HTTP listener. One API key can use half of {@code maxConnections} and of {@code
 * maxBufferedBytes}. Immutable and thread-safe.
 *
 * @param ioThreads threads that serve HTTP connections
 * @param maxConnections open connections
 * @param maxRequestBytes the size of one request body
 * @param maxBufferedBytes memory for the bodies of requests and responses in progress
 * @param idleTimeout the time in which a client must receive a response and send its next request
 */
public record HttpSettings(
    int ioThreads,
    int maxConnections,
    int maxRequestBytes,
    long maxBufferedBytes,
    Duration idleTimeout) {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** One connection per 256 KiB of heap, at most 4,096, and a sixteenth of the heap for bodies. */
  public static final HttpSettings DEFAULTS =
      new HttpSettings(
          Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)),
          (int) Math.min(4096, HEAP_BYTES >> 18),
          1 << 20,
          Math.min(256 << 20, HEAP_BYTES / 16),
          Duration.ofSeconds(75));

  /** Rejects invalid values with {@link IllegalArgumentException}. */
  public HttpSettings {
    checkPositive("io_threads", ioThreads);
    checkPositive("max_request_bytes", maxRequestBytes);
    checkPositive("idle_timeout", idleTimeout.toMillis());
    if (maxConnections < 2 || maxBufferedBytes < 2L * maxRequestBytes) {
      throw new IllegalArgumentException(
          "maxConnections=%d must be at least 2 and maxBufferedBytes=%d twice maxRequestBytes"
              .formatted(maxConnections, maxBufferedBytes));
    }
  }
}
