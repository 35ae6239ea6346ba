package io.tidemark.server.supervisor;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses {@code replica_parallel_workers}. The single-threaded applier is the cheapest. Workers
 * are faster if pages come from disk or cores are idle, and slower otherwise. Each decision uses
 * the mean of a period that was either entirely with or entirely without a backlog, because page
 * flushes make single samples vary widely. See journal/decisions/flow-control.md. Not thread-safe.
 */
final class ApplierScaling {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  static final int DISK_BOUND_WORKER_COUNT = 16;
  static final int CPU_BOUND_WORKER_COUNT = 4;

  /** A backlog of this duration starts workers, unless it is about to end. */
  static final int START_SECONDS = 3;

  /** The workers' rate is compared with the single thread's over this duration. */
  static final int COMPARISON_SECONDS = 20;

  static final int MIN_HOLD_SECONDS = 60;
  private static final int MAX_HOLD_SECONDS = 600;

  /** Workers stop if they reach less than this share of the single thread's rate. */
  private static final double MIN_WORKER_RATE_SHARE = 0.8;

  private static final int MAX_BACKLOG_COUNT = 16;

  /** Above the backlog of batching, and below the one that flow control maintains. */
  private static final double MAX_BACKLOG_SECONDS = 0.15;

  private static final double DISK_BOUND_READS_PER_TRANSACTION = 0.25;

  /**
   * Workers commit in order, so they all wait whenever the host withholds the core of one. Without
   * disk reads they start only above this run share. See journal/decisions/starved-commits.md.
   */
  private static final double MIN_START_RUN_SHARE = 0.95;

  private static final double MIN_WORKER_RUN_SHARE = 0.85;

  /** The weight of each sample in the moving average of the run share. */
  private static final double RUN_SHARE_WEIGHT = 0.3;

  /** The counters of a replica at one time, and the share of time for which its machine runs. */
  record Sample(
      long timeNs,
      long durablePosition,
      long visiblePosition,
      long pageReadCount,
      double runShare) {
    long getBacklogCount() {
      return durablePosition - visiblePosition;
    }
  }

  private record Period(Sample start, Sample end) {
    double getSeconds() {
      return (end.timeNs() - start.timeNs()) / 1e9;
    }

    long getAppliedCount() {
      return end.visiblePosition() - start.visiblePosition();
    }

    double getRate() {
      return getAppliedCount() / getSeconds();
    }

    boolean isDiskBound() {
      return end.pageReadCount() - start.pageReadCount()
          > DISK_BOUND_READS_PER_TRANSACTION * getAppliedCount();
    }
  }

  private @Nullable Sample previous;
  private @Nullable Sample periodStart;
  private boolean hasBacklog;
  private double meanRunShare = 1;

  /** The single thread's rate before this class last started workers, or 0 if it never did. */
  private double singleThreadRate;

  /** The rate of workers that were stopped as too slow during the current backlog, or 0. */
  private double slowWorkerRate;

  /** Whether the period began by stopping slow workers, which delays the single thread's start. */
  private boolean includesRestart;

  /** Workers stop after this long without a backlog; later, if they were needed again soon. */
  private double holdSeconds;

  /** Returns the worker count to use from now on. A count that the user configured is kept. */
  int chooseWorkerCount(int workerCount, Sample current) {
    meanRunShare += RUN_SHARE_WEIGHT * (current.runShare() - meanRunShare);
    Period period = extendPeriod(current);
    if (period == null || (workerCount > 0 && singleThreadRate == 0)) {
      return workerCount;
    }
    int newCount =
        workerCount == 0 ? chooseForSingleThread(period) : chooseForWorkers(workerCount, period);
    if (newCount != workerCount || (hasBacklog && period.getSeconds() >= COMPARISON_SECONDS)) {
      periodStart = current;
    }
    return newCount;
  }

  /** Returns the period that ends at {@code current}, or null if a new one begins there. */
  private @Nullable Period extendPeriod(Sample current) {
    Sample earlier = previous;
    previous = current;
    boolean hadBacklog = hasBacklog;
    double rate = earlier == null ? 0 : new Period(earlier, current).getRate();
    hasBacklog =
        current.getBacklogCount() > Math.max(MAX_BACKLOG_COUNT, rate * MAX_BACKLOG_SECONDS);
    boolean hasRestarted = earlier != null && current.pageReadCount() < earlier.pageReadCount();
    if (periodStart == null || hasBacklog != hadBacklog || hasRestarted) {
      periodStart = current;
      return null;
    }
    return new Period(periodStart, current);
  }

  private int chooseForSingleThread(Period period) {
    includesRestart &= hasBacklog && period.getSeconds() < COMPARISON_SECONDS;
    if (!hasBacklog) {
      if (period.getSeconds() >= holdSeconds) {
        holdSeconds = 0;
        slowWorkerRate = 0;
      }
      return 0;
    }
    boolean isBacklogEnding = period.end().getBacklogCount() < period.start().getBacklogCount() / 2;
    boolean mayWorkersBeFaster =
        period.isDiskBound()
            || (meanRunShare >= MIN_START_RUN_SHARE
                && (slowWorkerRate == 0
                    || (!includesRestart && period.getRate() < slowWorkerRate)));
    if (period.getSeconds() < START_SECONDS
        || period.getAppliedCount() <= 0
        || isBacklogEnding
        || !mayWorkersBeFaster) {
      return 0;
    }
    singleThreadRate = period.getRate();
    holdSeconds = Math.min(MAX_HOLD_SECONDS, MIN_HOLD_SECONDS + 2 * holdSeconds);
    return period.isDiskBound() ? DISK_BOUND_WORKER_COUNT : CPU_BOUND_WORKER_COUNT;
  }

  private int chooseForWorkers(int workerCount, Period period) {
    if (!hasBacklog) {
      slowWorkerRate = 0;
      return period.getSeconds() >= holdSeconds ? 0 : workerCount;
    }
    if (period.isDiskBound()) {
      return period.getSeconds() >= START_SECONDS ? DISK_BOUND_WORKER_COUNT : workerCount;
    }
    if (meanRunShare < MIN_WORKER_RUN_SHARE) {
      return 0;
    }
    if (period.getSeconds() < COMPARISON_SECONDS
        || period.getRate() >= MIN_WORKER_RATE_SHARE * singleThreadRate) {
      return workerCount;
    }
    slowWorkerRate = period.getRate();
    includesRestart = true;
    return 0;
  }
}
