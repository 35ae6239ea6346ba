package io.tidemark.server.binary;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;

/**
 * Counts one connection's reads that wait for a query or for MySQL, and stops a shard's events
 * while they are too many. So a consumer gets events only as fast as its read-backs are answered,
 * and the queues stay below the limits at which they refuse. Confined to the event loop.
 */
final class UnansweredReads {
  /** Enough to fill the batches of all concurrent queries. */
  static final int MAX_THREAD_READ_COUNT = 2048;

  /** A connection with up to this many reads of a shard gets its events in any case. */
  static final int MIN_CONNECTION_READ_COUNT = 64;

  /** Read-backs arrive a round trip after their events, so large frames would overshoot. */
  private static final int SMALL_FRAME_BYTES = 16 << 10;

  /** The count of all connections of one event loop. */
  static final class ThreadTotal {
    private int readCount;
  }

  private final ThreadTotal total;
  private final Runnable onDrained;
  private final IntObjectMap<int[]> readCountsByShard = new IntObjectHashMap<>();
  private boolean hasStoppedEvents;

  /** Creates the counts; {@code onDrained} runs when stopped events may continue. */
  UnansweredReads(ThreadTotal total, Runnable onDrained) {
    this.total = total;
    this.onDrained = onDrained;
  }

  /** Counts a read of a shard that the listener serves. */
  void addRead(int shard) {
    getCounter(shard)[0]++;
    total.readCount++;
  }

  void removeRead(int shard) {
    int readCount = --getCounter(shard)[0];
    total.readCount--;
    if (hasStoppedEvents && !isBacklogged(readCount)) {
      hasStoppedEvents = false;
      onDrained.run();
    }
  }

  /** Returns how many of {@code maxBytes} a subscription of {@code shard} may send now. */
  int limitEventBytes(int shard, int maxBytes) {
    if (total.readCount <= MAX_THREAD_READ_COUNT) {
      return maxBytes;
    }
    int readCount = getCounter(shard)[0];
    if (isBacklogged(readCount)) {
      hasStoppedEvents = true;
      return 0;
    }
    return Math.min(maxBytes, SMALL_FRAME_BYTES);
  }

  private boolean isBacklogged(int readCount) {
    return readCount > MIN_CONNECTION_READ_COUNT && total.readCount > MAX_THREAD_READ_COUNT;
  }

  private int[] getCounter(int shard) {
    int[] counter = readCountsByShard.get(shard);
    if (counter == null) {
      counter = new int[1];
      readCountsByShard.put(shard, counter);
    }
    return counter;
  }
}
