package io.tidemark.client.internal.group;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.protocol.GroupStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Finds when a group was created, from its statuses on the shards. A shard that was restored, added
 * or down since then has no offset, and must not start at its latest event. Thread-safe.
 */
public final class GroupOrigin {
  /** A creation time that precedes every history. */
  private static final long BEFORE_ALL_HISTORIES = 0;

  /** Bounds on a leader's clock minus this process's monotonic clock. */
  private record ClockOffset(long minMs, long maxMs) {
    boolean overlaps(ClockOffset other) {
      return minMs <= other.maxMs && other.minMs <= maxMs;
    }

    /** Returns the intersection, or {@code next} if the leader or its clock has changed. */
    ClockOffset mergeBounds(ClockOffset next) {
      return overlaps(next)
          ? new ClockOffset(Math.max(minMs, next.minMs), Math.min(maxMs, next.maxMs))
          : next;
    }
  }

  private int shardCount;
  private final Map<Integer, ClockOffset> clockOffsetsByShard = new HashMap<>();

  /**
   * The highest offset among the leaders that have reported a shard's creation time. Any of them
   * can have recorded it, and the highest gives the earliest time.
   */
  private final Map<Integer, ClockOffset> creatorOffsetsByShard = new HashMap<>();

  private final Map<Integer, GroupStatus> statusesByShard = new HashMap<>();
  private final Set<Integer> queriedShards = new HashSet<>();

  public GroupOrigin(int shardCount) {
    this.shardCount = shardCount;
  }

  public synchronized void setShardCount(int newShardCount) {
    shardCount = newShardCount;
  }

  /** Records the answer to a request; both times are values of {@link System#nanoTime}. */
  public synchronized void recordStatus(GroupStatus status, long sendTimeNs, long receiveTimeNs) {
    GroupStatus previous = statusesByShard.put(status.shard(), status);
    if (previous != null && !Objects.equals(previous.creationTimeMs(), status.creationTimeMs())) {
      creatorOffsetsByShard.remove(status.shard());
    }
    Long leaderTimeMs = status.leaderTimeMs();
    if (leaderTimeMs != null) {
      // Both clocks are truncated to milliseconds.
      var offset =
          new ClockOffset(
              leaderTimeMs - NANOSECONDS.toMillis(receiveTimeNs) - 1,
              leaderTimeMs - NANOSECONDS.toMillis(sendTimeNs) + 1);
      ClockOffset bounds =
          clockOffsetsByShard.merge(status.shard(), offset, ClockOffset::mergeBounds);
      creatorOffsetsByShard.merge(
          status.shard(), bounds, (former, next) -> former.minMs() > next.maxMs() ? former : next);
    }
    queriedShards.add(status.shard());
  }

  /** Records that a request to {@code shard} has failed or timed out. */
  public synchronized void recordFailure(int shard) {
    queriedShards.add(shard);
  }

  /** Returns whether the shards that have answered would know of an existing group. */
  public synchronized boolean isKnown() {
    // Shards are added at the end, so the first one that was not restored has the oldest log.
    // It may have been down at the group's creation, so every reachable shard must answer too.
    for (int shard = 0; shard < shardCount; shard++) {
      GroupStatus status = statusesByShard.get(shard);
      if (status == null) {
        return false;
      }
      GroupStatus.History history = status.history();
      if (history == null || !(history.restored() || history.fromBackup())) {
        break;
      }
    }
    return queriedShards.size() == shardCount;
  }

  /**
   * Returns the earliest possible creation time by the clock of {@code shard}, or {@link
   * Long#MAX_VALUE} if none is recorded.
   */
  public synchronized long getCreationTimeMs(int shard) {
    boolean isOldestLogRestored =
        statusesByShard.values().stream()
            .map(GroupStatus::history)
            .filter(Objects::nonNull)
            .min(Comparator.comparingLong(GroupStatus.History::creationTimeMs))
            .map(GroupStatus.History::restored)
            .orElse(false);
    long timeMs = isOldestLogRestored ? BEFORE_ALL_HISTORIES : Long.MAX_VALUE;
    for (GroupStatus status : statusesByShard.values()) {
      if (status.creationTimeMs() != null) {
        timeMs = Math.min(timeMs, convertTime(status.creationTimeMs(), status.shard(), shard));
      }
    }
    return timeMs;
  }

  /** Corrects {@code timeMs} if the two clocks provably differ, to its earliest possible value. */
  private long convertTime(long timeMs, int sourceShard, int targetShard) {
    ClockOffset source = creatorOffsetsByShard.get(sourceShard);
    ClockOffset target = clockOffsetsByShard.get(targetShard);
    return timeMs == BEFORE_ALL_HISTORIES
            || sourceShard == targetShard
            || source == null
            || target == null
            || source.overlaps(target)
        ? timeMs
        : timeMs + target.minMs() - source.maxMs();
  }
}
