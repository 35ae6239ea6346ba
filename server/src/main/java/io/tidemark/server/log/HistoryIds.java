package io.tidemark.server.log;

import java.security.SecureRandom;
import java.time.Instant;

/**
 * Creates history ids whose unsigned order is the order of their creation. From the highest bit, an
 * id has a 1, 41 bits of milliseconds since 2020, the restore flag, and 21 random bits that all
 * forks of one genesis share. An id without the highest bit is random, and precedes all of these.
 * Thread-safe.
 */
public final class HistoryIds {
  private static final long EPOCH_MS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final int TIME_SHIFT = 22;
  private static final long RESTORE_FLAG = 1L << (TIME_SHIFT - 1);
  private static final long GENESIS_MASK = (1L << TIME_SHIFT) - 1;

  private HistoryIds() {}

  /** Returns the id for the genesis of an empty or adopted shard. */
  public static long createInitial() {
    return encodeTime(System.currentTimeMillis()) | new SecureRandom().nextLong(RESTORE_FLAG);
  }

  /** Returns the id for the genesis of a shard that is restored from a backup. */
  public static long createRestored() {
    return createInitial() | RESTORE_FLAG;
  }

  /** Returns the id of a fork of {@code parentId}, which follows it whatever {@code nowMs} is. */
  public static long createFork(long parentId, long nowMs) {
    long id = encodeTime(Math.max(nowMs, getCreationTimeMs(parentId) + 1));
    return id | (parentId & GENESIS_MASK);
  }

  /** Returns the Unix time at which {@code id} was created, or 0 for a random id. */
  public static long getCreationTimeMs(long id) {
    return id >= 0 ? 0 : EPOCH_MS + ((id & Long.MAX_VALUE) >>> TIME_SHIFT);
  }

  /** Returns whether {@code genesisId} is a result of {@link #createRestored}. */
  public static boolean isRestored(long genesisId) {
    return genesisId < 0 && (genesisId & RESTORE_FLAG) != 0;
  }

  /** Returns whether {@code id} has the form of a direct or indirect fork of {@code parentId}. */
  public static boolean isLaterFork(long id, long parentId) {
    return id < 0
        && ((id ^ parentId) & GENESIS_MASK) == 0
        && Long.compareUnsigned(id, parentId) > 0;
  }

  private static long encodeTime(long timeMs) {
    return Long.MIN_VALUE | (Math.max(0, timeMs - EPOCH_MS) << TIME_SHIFT);
  }
}
