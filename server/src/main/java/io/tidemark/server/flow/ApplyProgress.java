package io.tidemark.server.flow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Estimates one replica's apply rate and backlog from samples of its {@code visible} position,
 * about 100 ms apart. Not thread-safe.
 */
final class ApplyProgress {
  private static final long RATE_WINDOW_NS = TimeUnit.SECONDS.toNanos(2);

  /** Batching and the age of a report alone cause less lag than this. */
  private static final long MIN_LAG_NS = TimeUnit.MILLISECONDS.toNanos(150);

  /** A backlog that ends within fewer samples with progress was only a burst or a pause. */
  private static final int MIN_SATURATED_SAMPLE_COUNT = 3;

  private static final long MIN_BULK_STALL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A small transaction can block the applier too, by a cascade or while it waits for a lock. */
  private static final long MIN_OTHER_STALL_NS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MAX_INACTIVE_NS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final int MAX_PENDING_SAMPLE_COUNT = 600;

  private record Sample(long timeNs, long durablePosition) {}

  private record Interval(long durationNs, long appliedCount, boolean isBusy) {}

  private final LongPredicate isBulkPosition;

  /** The samples whose durable position the replica has not reached, oldest first. */
  private final Deque<Sample> pendingSamples = new ArrayDeque<>();

  private final Deque<Interval> intervals = new ArrayDeque<>();
  private long windowNs;
  private long intervalStartNs;
  private Sample lastSample;
  private long visiblePosition;
  private int saturatedSampleCount;
  private int growingSampleCount;
  private boolean isBlocked;
  private boolean hasReachedSample;

  /**
   * Starts with a first sample.
   *
   * @param isBulkPosition whether the transaction at a position is DDL or large
   */
  ApplyProgress(
      long timeNs, long durablePosition, long visiblePosition, LongPredicate isBulkPosition) {
    this.isBulkPosition = isBulkPosition;
    this.visiblePosition = visiblePosition;
    intervalStartNs = timeNs;
    lastSample = new Sample(timeNs, durablePosition);
    updatePendingSamples();
  }

  void addSample(long timeNs, long durablePosition, long newVisiblePosition) {
    long appliedCount = newVisiblePosition - visiblePosition;
    boolean isBusy = newVisiblePosition < lastSample.durablePosition();
    long previousStallNs = getStallNs();
    boolean hasGrown = durablePosition - lastSample.durablePosition() > appliedCount;
    growingSampleCount =
        hasGrown && appliedCount > 0
            ? Math.min(MIN_SATURATED_SAMPLE_COUNT, growingSampleCount + 1)
            : 0;
    visiblePosition = newVisiblePosition;
    lastSample = new Sample(timeNs, durablePosition);
    updatePendingSamples();
    if (isBusy && appliedCount == 0) {
      isBlocked |=
          getStallNs() >= MIN_OTHER_STALL_NS
              || (previousStallNs < MIN_BULK_STALL_NS
                  && getStallNs() >= MIN_BULK_STALL_NS
                  && isBulkPosition.test(visiblePosition + 1));
      return;
    }
    // The time of one long transaction says nothing about the rate of the others.
    if (!isBlocked) {
      addInterval(new Interval(timeNs - intervalStartNs, appliedCount, isBusy));
    }
    saturatedSampleCount =
        isBlocked || getLagNs() < MIN_LAG_NS
            ? 0
            : Math.min(MIN_SATURATED_SAMPLE_COUNT, saturatedSampleCount + 1);
    intervalStartNs = timeNs;
    isBlocked = false;
  }

  long getLastSampleTimeNs() {
    return lastSample.timeNs();
  }

  long getVisiblePosition() {
    return visiblePosition;
  }

  /** Returns whether the replica is further behind than batching explains. */
  boolean isLagging() {
    return getLagNs() >= MIN_LAG_NS;
  }

  /** Returns whether the applier has a lasting backlog, so that its rate is its maximum. */
  boolean isSaturated() {
    return saturatedSampleCount == MIN_SATURATED_SAMPLE_COUNT;
  }

  /** Returns whether the backlog grows although the applier makes progress. */
  boolean isFallingBehind() {
    return growingSampleCount == MIN_SATURATED_SAMPLE_COUNT;
  }

  /** Returns whether the last sample showed a backlog and no progress. */
  boolean isStalled() {
    return getStallNs() > 0;
  }

  /** Returns whether a recent sample showed progress or no backlog. */
  boolean isActive(long nowNs) {
    return nowNs - intervalStartNs < MAX_INACTIVE_NS;
  }

  /** Returns whether one long transaction holds up the applier. */
  boolean isBlocked() {
    return isBlocked;
  }

  /** Returns false until the samples suffice for {@link #getBacklogSeconds}. */
  boolean isBacklogKnown() {
    return hasReachedSample || isSaturated();
  }

  /** Returns the recent transactions per second. It is positive while {@link #isSaturated}. */
  double getApplyRate() {
    long appliedCount = 0;
    long busyCount = 0;
    long busyNs = 0;
    for (Interval interval : intervals) {
      appliedCount += interval.appliedCount();
      if (interval.isBusy()) {
        busyCount += interval.appliedCount();
        busyNs += interval.durationNs();
      }
    }
    return Math.max(
        appliedCount * 1e9 / Math.max(1, windowNs), busyCount * 1e9 / Math.max(1, busyNs));
  }

  /** Returns how long the replica would need to apply the log if writes stopped now. */
  double getBacklogSeconds() {
    if (!isSaturated()) {
      return Math.max(getLagNs(), getStallNs()) / 1e9;
    }
    long backlogCount = lastSample.durablePosition() - visiblePosition;
    return Math.max(getStallNs() / 1e9, backlogCount / getApplyRate());
  }

  private long getStallNs() {
    return lastSample.timeNs() - intervalStartNs;
  }

  private long getLagNs() {
    return pendingSamples.isEmpty() ? 0 : lastSample.timeNs() - pendingSamples.getFirst().timeNs();
  }

  private void updatePendingSamples() {
    if (pendingSamples.size() == MAX_PENDING_SAMPLE_COUNT) {
      pendingSamples.removeFirst();
    }
    pendingSamples.add(lastSample);
    while (!pendingSamples.isEmpty()
        && pendingSamples.getFirst().durablePosition() <= visiblePosition) {
      pendingSamples.removeFirst();
      hasReachedSample = true;
    }
  }

  private void addInterval(Interval interval) {
    intervals.add(interval);
    windowNs += interval.durationNs();
    while (windowNs - intervals.getFirst().durationNs() >= RATE_WINDOW_NS) {
      windowNs -= intervals.removeFirst().durationNs();
    }
  }
}
