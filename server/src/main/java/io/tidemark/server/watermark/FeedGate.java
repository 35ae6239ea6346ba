package io.tidemark.server.watermark;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances the {@code submitted} watermark, unless a comparison or a table scan holds it in order
 * to open a read view at an exact position. A replica's feed and a primary's acknowledger pass it.
 * Thread-safe.
 */
public final class FeedGate {
  private final Watermark submitted;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private @Nullable Hold currentHold;

  public FeedGate(Watermark submitted) {
    this.submitted = submitted;
  }

  /**
   * Advances {@code submitted} to {@code position}, or returns false if a hold's limit is below it.
   */
  public synchronized boolean tryAdvance(long position) {
    if (currentHold != null && position > currentHold.limit) {
      return false;
    }
    submitted.advance(position);
    return true;
  }

  /**
   * Limits {@code submitted} to its current value, until the hold is closed, {@code timeout} passes
   * or another hold replaces it.
   */
  public synchronized Hold openHold(Duration timeout) {
    Hold hold = new Hold(submitted.get());
    currentHold = hold;
    CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(hold::close);
    return hold;
  }

  /** Like {@link #openHold}, but returns null instead of replacing another hold. */
  public synchronized @Nullable Hold tryOpenHold(Duration timeout) {
    return currentHold == null ? openHold(timeout) : null;
  }

  /**
   * Runs {@code listener} whenever a refused position may have become allowed. It must not block.
   */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  /** A temporary upper limit of {@code submitted}. Thread-safe. */
  public final class Hold implements AutoCloseable {
    private volatile long limit;

    private Hold(long limit) {
      this.limit = limit;
    }

    public long getLimit() {
      return limit;
    }

    /** Allows the positions up to {@code newLimit}. */
    public void raiseLimit(long newLimit) {
      synchronized (FeedGate.this) {
        limit = Math.max(limit, newLimit);
      }
      listeners.forEach(Runnable::run);
    }

    @Override
    public void close() {
      synchronized (FeedGate.this) {
        if (!equals(currentHold)) {
          return;
        }
        currentHold = null;
      }
      listeners.forEach(Runnable::run);
    }
  }
}
