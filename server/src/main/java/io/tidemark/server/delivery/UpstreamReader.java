package io.tidemark.server.delivery;

import io.tidemark.client.Subscription;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.limit.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's events from a node. The memory budget cannot count a large frame in the
 * client's queue, so a subscription that leaves one unread is closed, and the next poll resumes it.
 * A stalled subscriber therefore holds no large row. Thread-safe.
 */
public final class UpstreamReader implements AutoCloseable {
  private final Function<StartPosition, Subscription> opener;
  private final MemoryAccount frames;
  private final Runnable onReadable;
  private final AtomicLong emptyPollCount = new AtomicLong();
  private StartPosition resumePosition;
  private @Nullable Subscription subscription;

  /** Creates a reader that subscribes through {@code opener} at the first poll. */
  public UpstreamReader(
      StartPosition start,
      Function<StartPosition, Subscription> opener,
      MemoryBudget memory,
      Runnable onReadable) {
    this.resumePosition = start;
    this.opener = opener;
    this.frames = UpstreamFrames.getAccount(memory);
    this.onReadable = onReadable;
  }

  /** Returns the next batch or heartbeat, or null. The first result is a heartbeat. */
  public synchronized @Nullable EventBatch pollBatch() {
    if (subscription == null) {
      subscription = opener.apply(resumePosition);
      subscription.setReadableListener(this::handleReadable);
    }
    EventBatch batch = subscription.pollBatch();
    if (batch == null) {
      emptyPollCount.incrementAndGet();
    } else {
      resumePosition = batch.getResumePosition();
    }
    return batch;
  }

  /** Ends the subscription. A further poll resumes it. */
  @Override
  public synchronized void close() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  /** Runs on the client's thread while it still holds the frame that it has just queued. */
  private void handleReadable() {
    if (frames.getUsedBytes() > 0) {
      long pollCount = emptyPollCount.get();
      CompletableFuture.delayedExecutor(
              LargeRowAdmission.HANDOFF_NS, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> closeUnlessDrained(pollCount));
    }
    onReadable.run();
  }

  private synchronized void closeUnlessDrained(long earlierPollCount) {
    if (emptyPollCount.get() == earlierPollCount) {
      close();
    }
  }
}
