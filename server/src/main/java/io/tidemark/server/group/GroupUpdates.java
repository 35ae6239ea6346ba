package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSets;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.snapshot.ScanState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Validates and submits the requests that pause, resume, skip and backfill. Thread-safe. */
record GroupUpdates(OffsetResolver offsets) {
  CompletableFuture<?> submitUpdate(
      GroupCoordinator coordinator, GroupRecord group, GroupRequest request) {
    if (group.epoch() == 0) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "group '%s' does not exist on shard %d".formatted(group.group(), offsets.shard()));
    }
    if (request.action() == GroupRequest.Action.BACKFILL) {
      return coordinator.updateGroup(group, addBackfill(group, request), group.resolveControl());
    }
    if (request.action() == GroupRequest.Action.SKIP) {
      offsets.checkOffset(request.offset());
    }
    GroupControl control =
        group.resolveControl().applyRequest(request, GroupRecord.parseToken(group.offset()));
    return control.equals(group.resolveControl())
        ? CompletableFuture.completedFuture(null)
        : coordinator.updateGroup(group, null, control);
  }

  private String addBackfill(GroupRecord group, GroupRequest request) {
    List<String> names = request.tables();
    if (names == null || names.size() != 1) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "a backfill needs exactly one table");
    }
    if (!TableSets.subtract(names, Objects.requireNonNullElse(group.tables(), List.of()))
        .isEmpty()) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "group '%s' does not consume table %s; add it with 'tidemark groups set-tables'"
              .formatted(group.group(), names.get(0)));
    }
    if (group.offset() == null) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "group '%s' has no offset on shard %d; start a member, or reset the group"
              .formatted(group.group(), offsets.shard()));
    }
    StartPosition stored = StartPosition.parse(group.offset());
    StartPosition start =
        stored instanceof StartPosition.AfterCursor
            ? stored
            : StartPosition.after(offsets.findBacklogStart(group));
    try {
      return ScanState.addBackfill(start, TableName.parse(names.get(0))).toString();
    } catch (IllegalArgumentException e) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "'table': " + e.getMessage(), e);
    }
  }
}
