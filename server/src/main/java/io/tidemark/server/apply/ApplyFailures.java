package io.tidemark.server.apply;

import io.tidemark.server.log.CommittedLog;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Attributes failures of the applier to log positions, and counts them. MySQL does not always name
 * the transaction, so after an ambiguous failure the next ones are applied one at a time. Not
 * thread-safe.
 */
final class ApplyFailures {
  /** Exceeds the number of transactions that MySQL applies before {@code visible} reports them. */
  private static final int MAX_ISOLATED_COUNT = 2_048;

  /** After a crash, MySQL applies about a second of the log again, including its failed entries. */
  private static final int MAX_POSITION_COUNT = 1_024;

  private final NavigableMap<Long, Integer> countsByPosition = new TreeMap<>();
  private long lastStartedPosition;
  private long lastIsolatedPosition;

  /** Returns whether the applier must finish all earlier transactions before it gets this one. */
  boolean isIsolated(long position) {
    return position <= lastIsolatedPosition;
  }

  /** Records that the feed begins to send {@code position}. */
  void recordStart(long position) {
    lastStartedPosition = position;
  }

  long getLastStartedPosition() {
    return lastStartedPosition;
  }

  int getFailureCount(long position) {
    return countsByPosition.isEmpty() ? 0 : countsByPosition.getOrDefault(position, 0);
  }

  /**
   * Records a failure after which MySQL had applied at least {@code appliedPosition}. Returns the
   * position that failed, or {@link CommittedLog#NO_POSITION} if that is unknown.
   */
  long recordFailure(long appliedPosition) {
    long position = lastStartedPosition;
    lastStartedPosition = 0;
    if (position <= appliedPosition) {
      return CommittedLog.NO_POSITION;
    }
    boolean isAmbiguous = position > appliedPosition + 1 && !isIsolated(position);
    lastIsolatedPosition =
        Math.max(
            lastIsolatedPosition, Math.min(position, appliedPosition + MAX_ISOLATED_COUNT) + 1);
    if (isAmbiguous) {
      return CommittedLog.NO_POSITION;
    }
    // The next position is isolated too, so that it is not sent while this one can fail again.
    lastIsolatedPosition = position + 1;
    if (countsByPosition.size() == MAX_POSITION_COUNT && !countsByPosition.containsKey(position)) {
      countsByPosition.pollFirstEntry();
    }
    countsByPosition.merge(position, 1, Integer::sum);
    return position;
  }
}
