package io.tidemark.server.log;

import java.util.List;
import java.util.function.LongUnaryOperator;

/** Chooses the checkpoint before which the log is deleted. */
final class RetentionPolicy {
  /**
   * How far the log may exceed its size limit to spare the local MySQL server a clone, or the
   * archive a gap.
   */
  private static final int UNAPPLIED_SIZE_FACTOR = 2;

  private RetentionPolicy() {}

  /**
   * Returns how many of the oldest checkpoints to remove.
   *
   * @param sizeBytesFromIndex gives the size of the log from an entry on
   * @param mysqlPosition what the local MySQL server has synced, negative if unknown
   * @param maxDeletablePosition how far the size limit applies beyond {@code mysqlPosition}
   * @param archivedIndex the last entry that the archive no longer needs
   */
  static int countExpiredCheckpoints(
      List<Checkpoint> checkpoints,
      LogSettings settings,
      LongUnaryOperator sizeBytesFromIndex,
      long mysqlPosition,
      long maxDeletablePosition,
      long archivedIndex,
      long nowMillis) {
    int expiredCount = 0;
    while (expiredCount + 1 < checkpoints.size()) {
      Checkpoint nextBase = checkpoints.get(expiredCount + 1);
      long remainingBytes = sizeBytesFromIndex.applyAsLong(nextBase.getIndex() + 1);
      long ageMillis = nowMillis - nextBase.getCommitTimeBoundMillis();
      boolean isCopied =
          nextBase.state().getPosition() <= mysqlPosition && nextBase.getIndex() <= archivedIndex;
      boolean isExpired =
          isCopied
              ? remainingBytes >= settings.retentionBytes()
                  || ageMillis > settings.retentionAge().toMillis()
              : nextBase.state().getPosition() <= Math.max(mysqlPosition, maxDeletablePosition)
                  && remainingBytes / UNAPPLIED_SIZE_FACTOR >= settings.retentionBytes();
      if (!isExpired) {
        break;
      }
      expiredCount++;
    }
    return expiredCount;
  }
}
