package io.tidemark.mysql.protocol;

import io.tidemark.mysql.binlog.GtidEvent;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Translates the parallel applier's dependencies from sequence numbers, which restart in each
 * binlog file of each primary, to log positions, which never go backwards. Not thread-safe.
 */
final class DependencyMapper {
  private @Nullable UUID previousUuid;
  private long previousSequenceNumber;
  private long previousPosition;

  /** The position before the current run of consecutively numbered transactions. */
  private long barrierPosition;

  private boolean isSerial;

  /** Sets whether each transaction depends on the one before it. */
  void setSerial(boolean isSerial) {
    this.isSerial = isSerial;
  }

  /** Makes every later transaction depend on the one at {@code position}. */
  void setBarrier(long position) {
    barrierPosition = position;
  }

  /** Returns the last position that must commit before the one at {@code position} may start. */
  long mapLastCommitted(GtidEvent event, long position) {
    boolean continuesRun =
        position == previousPosition + 1
            && event.sequenceNumber() == previousSequenceNumber + 1
            && event.gtid().uuid().equals(previousUuid);
    if (!continuesRun) {
      barrierPosition = position - 1;
    }
    previousUuid = event.gtid().uuid();
    previousSequenceNumber = event.sequenceNumber();
    previousPosition = position;
    long distance = isSerial ? 1 : Math.max(1, event.sequenceNumber() - event.lastCommitted());
    return Math.max(barrierPosition, position - distance);
  }
}
