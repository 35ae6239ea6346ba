package io.tidemark.server.supervisor;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses {@code replica_parallel_workers}. The single-threaded applier is the fastest and cheapest
 * while the changed pages are in the buffer pool, but it waits for each page that it must read from
 * disk. See journal/replica-apply-cost.md. Not thread-safe.
 */
final class ApplierScaling {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(3);
  static final int PARALLEL_WORKER_COUNT = 16;

  private static final long MAX_BACKLOG_COUNT = 1000;
  private static final double DISK_BOUND_READS_PER_TRANSACTION = 0.25;
  private static final double CACHED_READS_PER_TRANSACTION = 0.05;

  /** The counters of a replica at one time. */
  record Sample(long durablePosition, long visiblePosition, long pageReadCount) {
    long getBacklogCount() {
      return durablePosition - visiblePosition;
    }
  }

  private @Nullable Sample previous;
  private boolean hasScaledUp;

  /** Returns the worker count to use from now on. A count that the user configured is kept. */
  int chooseWorkerCount(int workerCount, Sample current) {
    Sample earlier = previous;
    previous = current;
    if (earlier == null || current.visiblePosition() <= earlier.visiblePosition()) {
      return workerCount;
    }
    double readsPerTransaction =
        (double) (current.pageReadCount() - earlier.pageReadCount())
            / (current.visiblePosition() - earlier.visiblePosition());
    if (workerCount == 0) {
      hasScaledUp =
          earlier.getBacklogCount() > MAX_BACKLOG_COUNT
              && current.getBacklogCount() >= earlier.getBacklogCount()
              && readsPerTransaction >= DISK_BOUND_READS_PER_TRANSACTION;
      return hasScaledUp ? PARALLEL_WORKER_COUNT : 0;
    }
    return hasScaledUp && readsPerTransaction < CACHED_READS_PER_TRANSACTION ? 0 : workerCount;
  }
}
