package io.tidemark.server.archive.service;

import io.tidemark.server.archive.ArchivedBackup;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this node takes a backup. The nodes do not coordinate: each waits in proportion to
 * its rank, so that the next one steps in if the first is down or keeps failing. Two backups at
 * once only cost space. Not thread-safe.
 */
final class BackupSchedule {
  /** Each rank waits for this share of the interval, which a backup is expected not to exceed. */
  private static final int INTERVALS_PER_RANK_DELAY = 4;

  private static final long MIN_RANK_DELAY_MILLIS = 30_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 2_000;

  private final long intervalMillis;
  private long dueSinceMillis = Long.MAX_VALUE;
  private long retryTimeMillis;
  private long retryDelayMillis = MIN_RETRY_DELAY_MILLIS;

  BackupSchedule(Duration interval) {
    intervalMillis = interval.toMillis();
  }

  /**
   * Returns whether to start a backup now.
   *
   * @param usable the result of {@link BackupCatalog#findUsable}
   * @param rank how many fit nodes precede this one
   */
  boolean shouldStart(@Nullable ArchivedBackup usable, int rank, long nowMillis) {
    // A backup from a clock that ran ahead must not suspend the schedule.
    if (usable != null && Math.abs(nowMillis - usable.timeMillis()) < intervalMillis) {
      dueSinceMillis = Long.MAX_VALUE;
      retryDelayMillis = MIN_RETRY_DELAY_MILLIS;
      return false;
    }
    dueSinceMillis = Math.min(dueSinceMillis, nowMillis);
    return nowMillis - dueSinceMillis >= rank * getRankDelayMillis()
        && nowMillis >= retryTimeMillis;
  }

  /** Delays the next attempt, by twice as long after each failure. */
  void recordFailure(long nowMillis) {
    retryTimeMillis = nowMillis + retryDelayMillis;
    retryDelayMillis = Math.min(2 * retryDelayMillis, getRankDelayMillis());
  }

  private long getRankDelayMillis() {
    return Math.max(MIN_RANK_DELAY_MILLIS, intervalMillis / INTERVALS_PER_RANK_DELAY);
  }
}
