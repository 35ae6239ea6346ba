package io.tidemark.server.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.watermark.Watermarks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Finds the position that {@code latest} means: the last one that was visible on the primary. A
 * transaction gets its commit time, and enters the log, before it is visible or confirmed to its
 * writer, so neither of those tells whether a consumer may skip it. Thread-safe.
 */
final class VisiblePositions {
  /** Shards that record a group within this interval got the same round of requests. */
  private static final long CREATION_ROUND_MS = 500;

  /** The assumed bound on a commit's duration plus the clock difference within a shard. */
  private static final long COMMIT_TIME_MARGIN_MS = 60_000;

  private static final long VISIBILITY_TIMEOUT_MS = 200;

  private final CommittedLog log;
  private final Watermarks watermarks;
  private final VisibilityHistory history = new VisibilityHistory();

  VisiblePositions(CommittedLog log, Watermarks watermarks) {
    this.log = log;
    this.watermarks = watermarks;
  }

  /** Without a primary since this node's start, the next one shows the whole log from its start. */
  long getLatestPosition() {
    return hasSeenPrimary()
        ? Math.min(watermarks.primaryVisible().get(), log.getLastPosition())
        : log.getLastPosition();
  }

  void recordSample() {
    if (hasSeenPrimary()) {
      long position = getLatestPosition();
      history.addSample(getMonotonicTimeMs(), position);
    }
  }

  /**
   * Completes on {@code timer} when the log's current end is visible, or after a short timeout. The
   * watermark lags MySQL, so {@code latest} would otherwise precede a write that was just
   * confirmed.
   */
  CompletableFuture<Void> waitForLogEnd(ScheduledExecutorService timer) {
    long endPosition = log.getLastPosition();
    var result = new CompletableFuture<Boolean>();
    Runnable listener =
        () -> {
          if (getLatestPosition() >= endPosition) {
            result.complete(true);
          }
        };
    timer.schedule(() -> result.complete(false), VISIBILITY_TIMEOUT_MS, MILLISECONDS);
    watermarks.primaryVisible().addListener(listener);
    listener.run();
    return result.thenRunAsync(() -> watermarks.primaryVisible().removeListener(listener), timer);
  }

  /**
   * Returns a position that was visible at a group's creation. It may be expired or {@link
   * CommittedLog#NO_POSITION}. It may read from disk.
   *
   * @param groupTimeMs the earliest creation time on any shard, by this node's clock
   */
  long findCreationPosition(GroupRecord group, long groupTimeMs) {
    Long storedPosition = group.creationPosition();
    long delayMs = group.creationTimeMs() - groupTimeMs;
    if (storedPosition != null && delayMs <= 0) {
      return storedPosition;
    }
    long position =
        delayMs < CREATION_ROUND_MS
            ? findPositionByCommitTime(groupTimeMs)
            : findPositionVisibleAt(groupTimeMs);
    return storedPosition == null ? position : Math.min(position, storedPosition);
  }

  private long findPositionVisibleAt(long timeMs) {
    long monotonicTimeMs = getMonotonicTimeMs() - (System.currentTimeMillis() - timeMs);
    Long sampledPosition = history.findPositionBefore(monotonicTimeMs);
    long position =
        sampledPosition != null
            ? sampledPosition
            : findPositionByCommitTime(timeMs - COMMIT_TIME_MARGIN_MS);
    // Both are lower bounds, whose expiry alone must not fail a group on an idle shard.
    long basePosition = log.getFirstPosition() - 1;
    return position >= basePosition
        ? position
        : Math.min(basePosition, findPositionByCommitTime(timeMs));
  }

  private long findPositionByCommitTime(long timeMs) {
    return log.findPositionBeforeTime(MILLISECONDS.toMicros(timeMs));
  }

  private boolean hasSeenPrimary() {
    return watermarks.primaryVisible().get() > 0
        || (watermarks.isPrimary() && watermarks.visible().get() == 0);
  }

  private static long getMonotonicTimeMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
