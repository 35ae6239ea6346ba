package io.tidemark.server.group;

import static io.tidemark.protocol.GroupRequest.MAX_OFFSET_LENGTH;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Relates group offsets to one shard's log. Thread-safe. */
record OffsetResolver(int shard, CommittedLog log, VisiblePositions positions) {
  /** Throws unless {@code offset} is a token or cursor within this shard's history. */
  void checkOffset(@Nullable String offset) {
    if (offset != null && offset.length() > MAX_OFFSET_LENGTH) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE, "'offset' exceeds " + MAX_OFFSET_LENGTH + " characters");
    }
    Token token = GroupRecord.parseToken(offset);
    if (token == null) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "'offset' must be a token or a snapshot cursor");
    }
    Token end = createToken(log.getLastPosition());
    if (token.shard() != shard) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN, "'offset' is not a position in the log of shard " + shard);
    }
    log.getLineage().checkToken(token.historyId(), token.position());
    if (token.isAfter(end)) {
      // A leader learns late that it is deposed, and its successor may have issued the token.
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "'offset' has position %d, but this node's log of shard %d ends at %d"
              .formatted(token.position(), shard, end.position()));
    }
  }

  /**
   * Returns the first offset of a group on this shard, or null if its member may choose one. It may
   * read from disk.
   *
   * @param start the member's named start, or null if it does not declare one
   * @param groupTimeMs when the group was created on any shard
   */
  @Nullable String resolveFirstOffset(GroupRecord group, @Nullable String start, long groupTimeMs) {
    boolean precedesLog = groupTimeMs < HistoryIds.getCreationTimeMs(log.getLineage().genesisId());
    if (start == null) {
      if (precedesLog && Objects.requireNonNull(log.getGenesis()).hasBaseData()) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "group '%s' has no offset on shard %d, which was restored or added; send 'from' with the heartbeat, or reset the group on that shard"
                .formatted(group.group(), shard));
      }
      return precedesLog ? createToken(0).toString() : null;
    }
    if (!(StartPosition.parse(start) instanceof StartPosition.Named named)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "a member's start must be earliest, latest or snapshot");
    }
    if (precedesLog && named != StartPosition.Named.SNAPSHOT) {
      return createToken(0).toString();
    }
    return groupTimeMs > 0 && named == StartPosition.Named.LATEST
        ? createRetainedToken(positions.findCreationPosition(group, groupTimeMs)).toString()
        : resolveNamedOffset(named, group);
  }

  /**
   * Returns the offset that a reset stores, or null if it sets only tables. It may read from disk.
   */
  @Nullable String resolveResetOffset(GroupRequest request, GroupRecord group) {
    if (request.timeMs() != null) {
      request.checkResetTime(System.currentTimeMillis());
      long position = log.findPositionBeforeTime(MILLISECONDS.toMicros(request.timeMs()));
      return createRetainedToken(position).toString();
    }
    if (request.offset() == null) {
      if (request.tables() != null) {
        return null;
      }
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "a reset needs an offset or a time");
    }
    if (StartPosition.parse(request.offset()) instanceof StartPosition.Named named) {
      return resolveNamedOffset(named, group);
    }
    checkOffset(request.offset());
    return request.offset();
  }

  @Nullable Long computeLagTransactions(GroupRecord group) {
    Token token = GroupRecord.parseToken(group.offset());
    return token == null ? null : Math.max(0, log.getLastPosition() - token.position());
  }

  /** Returns the age of the first transaction after the offset. It may read from disk. */
  @Nullable Long computeLagMs(GroupRecord group) {
    Token token = GroupRecord.parseToken(group.offset());
    if (token == null) {
      return null;
    }
    try {
      LoggedTransaction next = log.openCursor(token.position()).poll();
      long nowMs = System.currentTimeMillis();
      return next == null
          ? 0
          : Math.max(0, nowMs - MICROSECONDS.toMillis(next.getCommitTimeMicros()));
    } catch (PositionExpiredException e) {
      return null;
    }
  }

  GroupStatus.History describeHistory() {
    long genesisId = log.getLineage().genesisId();
    return new GroupStatus.History(
        HistoryIds.getCreationTimeMs(genesisId),
        HistoryIds.isRestored(genesisId) && log.getFirstPosition() == 1,
        HistoryIds.isRestored(genesisId));
  }

  private String resolveNamedOffset(StartPosition.Named named, GroupRecord group) {
    return switch (named) {
      case EARLIEST -> named.toString();
      case LATEST -> createToken(positions.getLatestPosition()).toString();
      case SNAPSHOT -> StartPosition.snapshotAfter(findBacklogStart(group)).toString();
    };
  }

  /** A snapshot omits deleted rows, so only the backlog can remove them from the group's sink. */
  Token findBacklogStart(GroupRecord group) {
    Token token = GroupRecord.parseToken(group.offset());
    if (token == null) {
      boolean isEarliest = StartPosition.earliest().toString().equals(group.offset());
      return createToken(isEarliest ? log.getFirstPosition() - 1 : log.getLastPosition());
    }
    if (token.position() + (token.isEndOfPosition() ? 1 : 0) < log.getFirstPosition()) {
      throw TidemarkException.of(
          ErrorCode.POSITION_EXPIRED,
          "shard %d no longer retains the deletes after the offset of group '%s'; clear the group's sink, reset to latest, and then to snapshot"
              .formatted(shard, group.group()));
    }
    return token;
  }

  private Token createRetainedToken(long position) {
    if (position < log.getFirstPosition() - 1) {
      throw TidemarkException.of(
          ErrorCode.POSITION_EXPIRED,
          "the time precedes the retained log of shard " + shard + "; use earliest or snapshot");
    }
    return createToken(position);
  }

  private Token createToken(long position) {
    return Token.endOf(log.getLineage().getHistoryId(position), shard, position);
  }
}
