package io.tidemark.server.supervisor;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses {@code replica_parallel_workers}. The single-threaded applier is the cheapest. Workers
 * are faster if pages come from disk or cores are idle, and slower otherwise, so they are tried
 * when the backlog grows and kept while they help. See journal/replica-apply-cost.md. Not
 * thread-safe.
 */
final class ApplierScaling {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
  static final int DISK_BOUND_WORKER_COUNT = 16;
  static final int CPU_BOUND_WORKER_COUNT = 4;
  static final int RETRY_SAMPLE_COUNT = 10;

  static final int MIN_HOLD_SAMPLE_COUNT = 5;
  private static final int MAX_HOLD_SAMPLE_COUNT = 300;
  private static final int MAX_BACKLOG_COUNT = 1000;

  /** At high rates, batching and page flushes alone cause a backlog above the fixed limit. */
  private static final double MAX_BACKLOG_SECONDS = 0.3;

  private static final double DISK_BOUND_READS_PER_TRANSACTION = 0.25;

  /** The counters of a replica at one time. */
  record Sample(long timeNs, long durablePosition, long visiblePosition, long pageReadCount) {
    long getBacklogCount() {
      return durablePosition - visiblePosition;
    }
  }

  private @Nullable Sample previous;

  /** Transactions per second just before this class started workers, or 0 if it did not. */
  private double singleThreadRate;

  private int samplesUntilRetry;

  /** Workers stop after this many samples without a backlog; more, if they were needed lately. */
  private int holdSampleCount;

  private int caughtUpSampleCount;

  /** Returns the worker count to use from now on. A count that the user configured is kept. */
  int chooseWorkerCount(int workerCount, Sample current) {
    Sample earlier = previous;
    previous = current;
    if (earlier == null || current.visiblePosition() <= earlier.visiblePosition()) {
      return workerCount;
    }
    double appliedCount = (double) (current.visiblePosition() - earlier.visiblePosition());
    double rate = appliedCount * 1e9 / (current.timeNs() - earlier.timeNs());
    double maxBacklogCount = Math.max(MAX_BACKLOG_COUNT, rate * MAX_BACKLOG_SECONDS);
    boolean isFallingBehind =
        earlier.getBacklogCount() > maxBacklogCount
            && current.getBacklogCount() >= earlier.getBacklogCount();
    if (workerCount > 0) {
      samplesUntilRetry = isFallingBehind ? RETRY_SAMPLE_COUNT : 0;
      caughtUpSampleCount =
          current.getBacklogCount() > maxBacklogCount ? 0 : caughtUpSampleCount + 1;
      if (singleThreadRate > 0 && caughtUpSampleCount >= holdSampleCount) {
        return 0;
      }
      return rate < (isFallingBehind ? singleThreadRate : singleThreadRate / 2) ? 0 : workerCount;
    }
    samplesUntilRetry = Math.max(0, samplesUntilRetry - 1);
    holdSampleCount = Math.max(0, holdSampleCount - (isFallingBehind ? 0 : 1));
    if (!isFallingBehind || samplesUntilRetry > 0) {
      return 0;
    }
    singleThreadRate = rate;
    caughtUpSampleCount = 0;
    holdSampleCount = Math.min(MAX_HOLD_SAMPLE_COUNT, MIN_HOLD_SAMPLE_COUNT + 4 * holdSampleCount);
    double readsPerTransaction = (current.pageReadCount() - earlier.pageReadCount()) / appliedCount;
    return readsPerTransaction >= DISK_BOUND_READS_PER_TRANSACTION
        ? DISK_BOUND_WORKER_COUNT
        : CPU_BOUND_WORKER_COUNT;
  }
}
