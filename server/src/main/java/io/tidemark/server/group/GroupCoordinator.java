package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.group.GroupCommand.CommandType;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns members' requests into commands during one leader's term. It starts no thread, and takes
 * its clock and log as parameters. Thread-safe.
 */
final class GroupCoordinator {
  private final int shard;
  private final IntSupplier shardCount;
  private final GroupStore store;
  private final Function<GroupCommand, CompletableFuture<Boolean>> log;
  private final LongSupplier clockMs;
  private final LongSupplier latestPosition;
  private final long leaderStartMs;
  private final Map<String, GroupSessions> sessionsByGroup = new HashMap<>();
  private final Map<String, OwnerLease> leasesByGroup = new HashMap<>();

  GroupCoordinator(
      int shard,
      IntSupplier shardCount,
      GroupStore store,
      Function<GroupCommand, CompletableFuture<Boolean>> log,
      LongSupplier clockMs,
      LongSupplier latestPosition) {
    this.shard = shard;
    this.shardCount = shardCount;
    this.store = store;
    this.log = log;
    this.clockMs = clockMs;
    this.latestPosition = latestPosition;
    leaderStartMs = clockMs.getAsLong();
    store.listGroups().forEach(group -> getLease(group.group()).renewLease(group, leaderStartMs));
  }

  synchronized CompletableFuture<?> handleHeartbeat(
      String group, String member, @Nullable String keyName, @Nullable GroupDefinition definition) {
    GroupRecord current = getGroup(group);
    if (current.tables() != null && definition != null) {
      TableSets.checkGroupTables(group, current.tables(), definition.tables());
      TableSets.checkGroupSelection(group, current.select(), definition.select());
    }
    GroupSessions sessions = getSessions(group);
    sessions.renewSession(member, clockMs.getAsLong());
    if (!current.resolveControl().paused()
        && sessions.shouldAssign(member, current.owner(), clockMs.getAsLong())) {
      OwnerLease lease = getLease(group);
      lease.revokeOwner(current);
      if (lease.isAvailableTo(member, clockMs.getAsLong())) {
        return submitCommand(CommandType.ASSIGN, current, keyName, member, null, definition);
      }
    }
    return member.equals(current.owner()) && current.tables() == null && definition != null
        ? submitCommand(CommandType.COMMIT, current, null, member, null, definition)
        : CompletableFuture.completedFuture(null);
  }

  /** Returns the state that answers {@code member}, and renews its lease if it is the owner. */
  synchronized GroupRecord confirmOwner(String group, @Nullable String member) {
    GroupRecord current = getGroup(group);
    if (member != null && member.equals(current.owner())) {
      getLease(group).renewLease(current, clockMs.getAsLong());
    }
    return current;
  }

  /** Stores {@code offset} if {@code current} still has its owner and no offset. */
  CompletableFuture<?> initializeOffset(GroupRecord current, String offset) {
    return submitCommand(CommandType.INITIALIZE, current, null, current.owner(), offset, null);
  }

  /** Handles a commit or release whose offset is validated. */
  synchronized CompletableFuture<?> commitOffset(
      String group, String member, GroupRequest request, @Nullable GroupDefinition definition) {
    CommandType type =
        request.action() == GroupRequest.Action.RELEASE ? CommandType.RELEASE : CommandType.COMMIT;
    if (type == CommandType.RELEASE) {
      endLease(group, member, request.epoch());
    }
    GroupRecord current = getGroup(group);
    checkOwnership(current.isOwnedBy(member, request.epoch()), request);
    getSessions(group).renewSession(member, clockMs.getAsLong());
    if (type == CommandType.COMMIT && Objects.equals(request.offset(), current.offset())) {
      return CompletableFuture.completedFuture(null);
    }
    return submitCommand(type, current, null, member, request.offset(), definition)
        .thenAccept(
            isApplied -> {
              checkOwnership(isApplied, request);
              if (type == CommandType.RELEASE) {
                // A concurrent heartbeat of the member may have renewed the lease.
                endLease(group, member, request.epoch());
              }
            });
  }

  synchronized CompletableFuture<?> removeMember(String group, String member) {
    GroupSessions sessions = sessionsByGroup.get(group);
    if (sessions != null) {
      sessions.endSession(member, clockMs.getAsLong());
    }
    endLease(group, member, Long.MAX_VALUE);
    GroupRecord current = store.getGroup(group);
    return member.equals(current.owner())
        ? submitCommand(CommandType.RELEASE, current, null, member, null, null)
        : CompletableFuture.completedFuture(null);
  }

  /** Fences the owner and replaces the tables, and the offset unless that is null. */
  synchronized CompletableFuture<?> resetGroup(
      String group,
      @Nullable String offset,
      @Nullable GroupDefinition definition,
      @Nullable String keyName) {
    return submitCommand(
        CommandType.RESET, store.getGroup(group), keyName, null, offset, definition);
  }

  /**
   * Fences the owner and stores {@code control} and any {@code offset}, if still at {@code former}.
   */
  CompletableFuture<?> updateGroup(
      GroupRecord former, @Nullable String offset, GroupControl control) {
    var command =
        new GroupCommand(
            CommandType.UPDATE,
            former.group(),
            null,
            null,
            former.epoch(),
            offset,
            null,
            0,
            null,
            null,
            control);
    return log.apply(command)
        .thenAccept(
            isApplied -> {
              if (!isApplied) {
                throw TidemarkException.of(
                    ErrorCode.UNAVAILABLE, "group '" + former.group() + "' has changed meanwhile");
              }
            });
  }

  /** A live member would recreate the group at its initial position and so skip events. */
  synchronized CompletableFuture<?> deleteGroup(String group) {
    GroupRecord current = store.getGroup(group);
    checkUnused(countMembers(group) == 0, group);
    if (!getLease(group).isExpired(clockMs.getAsLong())) {
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE, "the new leader does not know the members of '" + group + "' yet");
    }
    return submitCommand(CommandType.DELETE, current, null, null, null, null)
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
    leasesByGroup
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().isObsolete(store.getGroup(entry.getKey()), clockMs.getAsLong()));
  }

  /** Returns the stored state of {@code group}, without an owner that is being replaced. */
  private GroupRecord getGroup(String group) {
    GroupRecord stored = store.getGroup(group);
    return getLease(group).getOwner(stored) == null ? stored.withoutOwner() : stored;
  }

  private synchronized void endLease(String group, String member, long lastEpoch) {
    getLease(group).endLease(member, lastEpoch);
  }

  private OwnerLease getLease(String group) {
    return leasesByGroup.computeIfAbsent(group, unused -> new OwnerLease());
  }

  private CompletableFuture<Boolean> submitCommand(
      CommandType type,
      GroupRecord current,
      @Nullable String keyName,
      @Nullable String member,
      @Nullable String offset,
      @Nullable GroupDefinition definition) {
    long timeMs = System.currentTimeMillis();
    // The log would otherwise repeat a selection with every commit.
    GroupDefinition declared =
        type == CommandType.COMMIT && current.tables() != null ? null : definition;
    boolean canCreateGroup = current.epoch() == 0 || type == CommandType.RESET;
    Long position = canCreateGroup ? latestPosition.getAsLong() : null;
    return log.apply(
        new GroupCommand(
            type,
            current.group(),
            keyName,
            member,
            current.epoch(),
            offset,
            declared == null ? null : declared.tables(),
            timeMs,
            position,
            declared == null ? null : declared.select(),
            null));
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
