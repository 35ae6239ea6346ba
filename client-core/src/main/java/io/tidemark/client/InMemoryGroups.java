package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The consumer groups of one {@link InMemoryShard}. The first member owns the shard until it
 * leaves. Not thread-safe.
 */
final class InMemoryGroups {
  private static final class Group {
    @Nullable String owner;
    @Nullable String offset;
    @Nullable List<String> tables;
    @Nullable Selection select;
    GroupControl control = GroupControl.NONE;
    long epoch;
  }

  private final InMemoryShard shard;
  private final Map<String, Group> groups = new TreeMap<>();

  InMemoryGroups(InMemoryShard shard) {
    this.shard = shard;
  }

  List<GroupStatus> handleRequest(GroupRequest request) {
    if (request.action() == GroupRequest.Action.RESET
        || request.action() == GroupRequest.Action.PREVIEW_RESET) {
      return List.of(resetGroup(GroupRequest.checkName("group", request.group()), request));
    }
    if (request.action() != GroupRequest.Action.LIST) {
      applyRequest(GroupRequest.checkName("group", request.group()), request);
    }
    return groups.entrySet().stream()
        .filter(entry -> request.group() == null || entry.getKey().equals(request.group()))
        .map(entry -> describeGroup(entry.getKey(), entry.getValue()))
        .toList();
  }

  private GroupStatus resetGroup(String name, GroupRequest request) {
    Group former = groups.getOrDefault(name, new Group());
    var group = new Group();
    group.epoch = former.epoch;
    group.offset = resolveResetOffset(request, former.offset);
    group.tables = request.tables();
    group.select = request.select();
    group.control =
        request.offset() == null && request.timeMs() == null
            ? former.control
            : former.control.withoutSkippedTokens();
    if (request.action() == GroupRequest.Action.RESET) {
      groups.put(name, group);
    }
    return describeGroup(name, group).withFormerOffset(former.offset);
  }

  private void applyRequest(String name, GroupRequest request) {
    Group group = groups.computeIfAbsent(name, unused -> new Group());
    boolean isOwner = Objects.equals(group.owner, request.member());
    switch (request.action()) {
      case HEARTBEAT -> {
        declareTables(name, group, request);
        if (group.owner == null && !group.control.paused()) {
          group.owner = request.member();
          group.epoch++;
        }
      }
      case COMMIT, RELEASE -> {
        if (!isOwner || group.epoch != request.epoch()) {
          throw TidemarkException.of(ErrorCode.OWNERSHIP_LOST, "the shard has another owner");
        }
        declareTables(name, group, request);
        group.offset = request.offset() == null ? group.offset : request.offset();
        group.owner = request.action() == GroupRequest.Action.RELEASE ? null : group.owner;
      }
      case LEAVE -> group.owner = isOwner ? null : group.owner;

      case DELETE -> groups.remove(name);
      case PAUSE, RESUME, SKIP, BACKFILL -> updateGroup(group, request);
      case LIST, RESET, PREVIEW_RESET -> {}
    }
  }

  private static void updateGroup(Group group, GroupRequest request) {
    StartPosition offset = group.offset == null ? null : StartPosition.parse(group.offset);
    Token token = offset == null ? null : offset.getLogToken();
    group.control = group.control.applyRequest(request, token);
    if (request.action() == GroupRequest.Action.BACKFILL) {
      if (offset == null || token == null) {
        throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "the group has no offset");
      }
      TableName table = TableName.parse(Objects.requireNonNull(request.tables()).get(0));
      group.offset = ScanState.addBackfill(offset, table).toString();
    }
    group.owner = null;
  }

  private static void declareTables(String name, Group group, GroupRequest request) {
    TableSets.checkGroupTables(name, group.tables, request.tables());
    if (group.tables == null) {
      group.tables = request.tables();
      group.select = request.select();
    } else if (request.tables() != null) {
      TableSets.checkGroupSelection(name, group.select, request.select());
    }
  }

  private @Nullable String resolveResetOffset(GroupRequest request, @Nullable String storedOffset) {
    if (request.timeMs() != null) {
      request.checkResetTime(System.currentTimeMillis());
      return shard.findTokenBeforeTime(request.timeMs()).toString();
    }
    if (request.offset() == null) {
      return storedOffset;
    }
    Token storedToken =
        storedOffset == null ? null : StartPosition.parse(storedOffset).getLogToken();
    if (storedToken != null && StartPosition.snapshot().toString().equals(request.offset())) {
      return StartPosition.snapshotAfter(storedToken).toString();
    }
    boolean isLatest = StartPosition.latest().toString().equals(request.offset());
    return isLatest ? shard.getEndToken().toString() : request.offset();
  }

  private GroupStatus describeGroup(String name, Group group) {
    Token end = shard.getEndToken();
    Token token = group.offset == null ? null : StartPosition.parse(group.offset).getLogToken();
    Long lag = token == null ? null : end.position() - token.position();
    int memberCount = group.owner == null ? 0 : 1;
    return new GroupStatus(
        name,
        end.shard(),
        group.owner,
        group.epoch,
        group.offset,
        false,
        memberCount,
        lag,
        null,
        group.tables,
        null,
        null,
        null,
        null,
        null,
        group.select,
        group.control.equals(GroupControl.NONE) ? null : group.control,
        ScanState.findProgress(group.offset));
  }
}
