package io.tidemark.server.archive.service;

import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.watermark.Watermarks;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How far the shard's log is archived. The leader learns that from its uploads, and the followers
 * from the leader, so that whichever leads next has retained the rest. Thread-safe.
 */
final class ArchiveProgress {
  /**
   * The leader's report, as JSON. Immutable.
   *
   * @param index the last archived entry
   * @param lagMillis the time since the archive last had all that was committed
   * @param gapPosition see {@link ArchiveWriter#getGapPosition}; negative until the archive has
   *     first caught up
   */
  record Report(long index, long lagMillis, long gapPosition) {}

  private final Watermarks watermarks;
  private final LongSupplier clockNs;
  private long completeTimeNs;
  private long gapPosition = CommittedLog.NO_POSITION;

  ArchiveProgress(Watermarks watermarks, LongSupplier clockNs) {
    this.watermarks = watermarks;
    this.clockNs = clockNs;
    completeTimeNs = clockNs.getAsLong();
  }

  synchronized Report getReport() {
    return new Report(
        watermarks.getArchivedIndex(),
        TimeUnit.NANOSECONDS.toMillis(clockNs.getAsLong() - completeTimeNs),
        gapPosition);
  }

  /** A leader that has just started knows nothing yet, which must not reset the lag. */
  synchronized void applyReport(Report report) {
    if (report.index() > 0) {
      recordUnit(report.index());
    }
    if (report.gapPosition() >= 0) {
      long lagNs = TimeUnit.MILLISECONDS.toNanos(report.lagMillis());
      recordCompletion(clockNs.getAsLong() - lagNs, report.gapPosition());
    }
  }

  synchronized void recordUnit(long lastIndex) {
    watermarks.setArchivedIndex(lastIndex);
  }

  /** Records that the archive has all that was committed before {@code timeNs}. */
  synchronized void recordCompletion(long timeNs, long newGapPosition) {
    completeTimeNs = timeNs;
    gapPosition = newGapPosition;
  }
}
