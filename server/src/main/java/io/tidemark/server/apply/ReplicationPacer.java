package io.tidemark.server.apply;

import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;

/**
 * Lets a task's thread wake once per batch of commits instead of once per commit, while nothing
 * waits for {@code visible}. See journal/decisions/replica-apply-cost.md. Confined to that thread.
 */
final class ReplicationPacer {
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(25);

  private final ReplicationTask task;
  private final Watermarks watermarks;
  private volatile boolean isAwaitingCommit;
  private volatile boolean isAwaitingBatch;

  ReplicationPacer(ReplicationTask task, Watermarks watermarks) {
    this.task = task;
    this.watermarks = watermarks;
    task.wakeThreadOn(watermarks.durable(), () -> isAwaitingCommit);
    task.wakeThreadOn(watermarks.requested(), () -> isAwaitingBatch);
  }

  /** Parks until {@code position} is durable, {@code timeout} passes or the thread is woken. */
  void awaitCommit(long position, Duration timeout) {
    isAwaitingCommit = true;
    if (watermarks.durable().get() < position) {
      task.parkThread(timeout);
    }
    isAwaitingCommit = false;
  }

  /** Parks for one batch interval at most. Returns false if a request waits for {@code visible}. */
  boolean awaitBatch() {
    isAwaitingBatch = true;
    if (!watermarks.isApplyRequested()) {
      task.parkThread(BATCH_INTERVAL);
    }
    isAwaitingBatch = false;
    return !watermarks.isApplyRequested();
  }
}
