package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.group.GroupCommand.CommandType;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns members' requests into commands during one leader's term. It starts no thread, and takes
 * its clock and log as parameters. Thread-safe.
 */
final class GroupCoordinator {
  private final int shard;
  private final int shardCount;
  private final GroupStore store;
  private final Function<GroupCommand, CompletableFuture<Boolean>> log;
  private final LongSupplier clockMs;
  private final long leaderStartMs;
  private final Map<String, GroupSessions> sessionsByGroup = new HashMap<>();

  GroupCoordinator(
      int shard,
      int shardCount,
      GroupStore store,
      Function<GroupCommand, CompletableFuture<Boolean>> log,
      LongSupplier clockMs) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.store = store;
    this.log = log;
    this.clockMs = clockMs;
    leaderStartMs = clockMs.getAsLong();
  }

  synchronized CompletableFuture<?> handleHeartbeat(
      String group, String member, @Nullable String keyName) {
    GroupSessions sessions = getSessions(group);
    sessions.renewSession(member, clockMs.getAsLong());
    GroupRecord current = store.getGroup(group);
    return sessions.shouldAssign(member, current.owner(), clockMs.getAsLong())
        ? log.apply(
            new GroupCommand(CommandType.ASSIGN, group, keyName, member, current.epoch(), null))
        : CompletableFuture.completedFuture(null);
  }

  /** Handles a commit or release whose offset is validated. */
  synchronized CompletableFuture<?> commitOffset(
      String group, String member, GroupRequest request) {
    GroupRecord current = store.getGroup(group);
    checkOwnership(current.isOwnedBy(member, request.epoch()), request);
    getSessions(group).renewSession(member, clockMs.getAsLong());
    CommandType type =
        request.action() == GroupRequest.Action.RELEASE ? CommandType.RELEASE : CommandType.COMMIT;
    if (type == CommandType.COMMIT && Objects.equals(request.offset(), current.offset())) {
      return CompletableFuture.completedFuture(null);
    }
    return log.apply(new GroupCommand(type, group, null, member, request.epoch(), request.offset()))
        .thenAccept(isApplied -> checkOwnership(isApplied, request));
  }

  synchronized CompletableFuture<?> removeMember(String group, String member) {
    GroupSessions sessions = sessionsByGroup.get(group);
    if (sessions != null) {
      sessions.endSession(member, clockMs.getAsLong());
    }
    GroupRecord current = store.getGroup(group);
    return member.equals(current.owner())
        ? log.apply(
            new GroupCommand(CommandType.RELEASE, group, null, member, current.epoch(), null))
        : CompletableFuture.completedFuture(null);
  }

  CompletableFuture<?> resetOffset(String group, String offset, @Nullable String keyName) {
    return log.apply(new GroupCommand(CommandType.RESET, group, keyName, null, 0, offset));
  }

  /** A live member would recreate the group at its initial position and so skip events. */
  synchronized CompletableFuture<?> deleteGroup(String group) {
    GroupRecord current = store.getGroup(group);
    checkUnused(countMembers(group) == 0, group);
    if (current.owner() != null
        && clockMs.getAsLong() - leaderStartMs < GroupRequest.SESSION_TIMEOUT_MS) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "the new leader does not know the members of '" + group + "' yet");
    }
    return log.apply(new GroupCommand(CommandType.DELETE, group, null, null, current.epoch(), null))
        .thenAccept(isApplied -> checkUnused(isApplied, group));
  }

  synchronized int countMembers(String group) {
    GroupSessions sessions = sessionsByGroup.get(group);
    return sessions == null ? 0 : sessions.getMemberCount();
  }

  synchronized boolean shouldRelease(GroupRecord group) {
    GroupSessions sessions = sessionsByGroup.get(group.group());
    return sessions != null && sessions.shouldRelease(group.owner(), clockMs.getAsLong());
  }

  synchronized void expireSessions() {
    sessionsByGroup.values().forEach(sessions -> sessions.expireSessions(clockMs.getAsLong()));
    sessionsByGroup.values().removeIf(sessions -> sessions.getMemberCount() == 0);
  }

  private GroupSessions getSessions(String group) {
    return sessionsByGroup.computeIfAbsent(
        group, unused -> new GroupSessions(shard, shardCount, leaderStartMs));
  }

  private static void checkUnused(boolean isUnused, String group) {
    if (!isUnused) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "group '" + group + "' has members; stop them first");
    }
  }

  private void checkOwnership(boolean isOwner, GroupRequest request) {
    if (!isOwner) {
      throw TidemarkException.of(
          ErrorCode.OWNERSHIP_LOST,
          "member '%s' of group '%s' does not own shard %d at epoch %d"
              .formatted(request.member(), request.group(), shard, request.epoch()));
    }
  }
}
