package io.tidemark.server.repair;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An operator's check or repair. It can take hours, so the client polls it, and it ends when the
 * client stops doing so. Thread-safe.
 */
public final class PolledJob<T> {
  private static final Duration POLL_TIME = Duration.ofSeconds(2);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

  /**
   * The response to one poll.
   *
   * @param result the result, or null while the job runs
   * @param detail what the job does or waits for
   */
  public record Status<T>(@Nullable T result, String detail) {}

  private final CompletableFuture<T> result = new CompletableFuture<>();
  private volatile long lastPollNs = System.nanoTime();
  private volatile String detail = "";

  /** Yields the status when the job ends, or else after a short time. */
  CompletableFuture<Status<T>> poll() {
    lastPollNs = System.nanoTime();
    return result
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), POLL_TIME.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(value -> new Status<T>(value.orElse(null), value.isEmpty() ? detail : ""));
  }

  boolean isAbandoned() {
    return System.nanoTime() - lastPollNs > IDLE_TIMEOUT.toNanos();
  }

  boolean hasEnded() {
    return result.isDone() || isAbandoned();
  }

  void setDetail(String newDetail) {
    detail = newDetail;
  }

  void complete(T value) {
    result.complete(value);
  }

  /** Ends the job with a retryable error. */
  void fail(String message) {
    fail(ErrorCode.UNAVAILABLE, message);
  }

  void fail(ErrorCode code, String message) {
    result.completeExceptionally(TidemarkException.of(code, message));
  }
}
