package io.tidemark.server.group;

import static io.tidemark.protocol.GroupRequest.SESSION_TIMEOUT_MS;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The members of one group that one leader has heard from, and which of them should own the shard.
 * It is not replicated: a new leader rebuilds it from heartbeats. Not thread-safe.
 */
final class GroupSessions {
  static final int MAX_MEMBER_COUNT = 256;

  /** Lets all members report to a new leader, or finish starting, before a live owner is moved. */
  static final long REBALANCE_DELAY_MS = 1500;

  /** An owner that ignores a release request for this long is replaced. */
  static final long RELEASE_TIMEOUT_MS = 60_000;

  private final int shard;
  private final IntSupplier shardCount;
  private final long leaderStartMs;
  private final Map<String, Long> heartbeatTimesMs = new TreeMap<>();
  private @Nullable String targetOwner;
  private long targetChangeMs;
  private int assignedShardCount;

  GroupSessions(int shard, IntSupplier shardCount, long leaderStartMs) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.leaderStartMs = leaderStartMs;
  }

  int getMemberCount() {
    return heartbeatTimesMs.size();
  }

  void renewSession(String member, long nowMs) {
    expireSessions(nowMs);
    if (heartbeatTimesMs.size() >= MAX_MEMBER_COUNT && !heartbeatTimesMs.containsKey(member)) {
      throw TidemarkException.of(
          ErrorCode.OVERLOADED,
          "the group has reached the limit of " + MAX_MEMBER_COUNT + " members");
    }
    if (heartbeatTimesMs.put(member, nowMs) == null
        || assignedShardCount != shardCount.getAsInt()) {
      updateTargetOwner(nowMs);
    }
  }

  void endSession(String member, long nowMs) {
    heartbeatTimesMs.remove(member);
    updateTargetOwner(nowMs);
  }

  void expireSessions(long nowMs) {
    if (heartbeatTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= SESSION_TIMEOUT_MS)) {
      updateTargetOwner(nowMs);
    }
  }

  /** Returns whether {@code member} should replace {@code owner} now. */
  boolean shouldAssign(String member, @Nullable String owner, long nowMs) {
    if (!member.equals(targetOwner) || member.equals(owner)) {
      return false;
    }
    // The previous leader may have renewed the owner's session just before it was replaced.
    boolean isOwnerLive =
        owner != null
            && (heartbeatTimesMs.containsKey(owner) || nowMs - leaderStartMs < SESSION_TIMEOUT_MS);
    return !isOwnerLive || nowMs - targetChangeMs >= RELEASE_TIMEOUT_MS;
  }

  boolean shouldRelease(@Nullable String owner, long nowMs) {
    return owner != null
        && targetOwner != null
        && !owner.equals(targetOwner)
        && nowMs - targetChangeMs >= REBALANCE_DELAY_MS;
  }

  private void updateTargetOwner(long nowMs) {
    assignedShardCount = shardCount.getAsInt();
    List<String> members = List.copyOf(heartbeatTimesMs.keySet());
    String target =
        members.isEmpty() ? null : ShardAssignment.selectOwner(members, shard, assignedShardCount);
    if (!Objects.equals(target, targetOwner)) {
      targetOwner = target;
      targetChangeMs = nowMs;
    }
  }
}
