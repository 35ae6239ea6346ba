package io.tidemark.server.group;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import org.jspecify.annotations.Nullable;

/** Relates group offsets to one shard's log. Thread-safe. */
record OffsetResolver(int shard, CommittedLog log) {
  private static final int MAX_OFFSET_LENGTH = 20_000;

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
    if (token.shard() != shard || token.historyId() != end.historyId()) {
      throw TidemarkException.of(
          ErrorCode.INVALID_TOKEN, "'offset' is not a position in the log of shard " + shard);
    }
    if (token.isAfter(end)) {
      // A leader learns late that it is deposed, and its successor may have issued the token.
      throw TidemarkException.of(
          ErrorCode.UNAVAILABLE,
          "'offset' has position %d, but this node's log of shard %d ends at %d"
              .formatted(token.position(), shard, end.position()));
    }
  }

  /** Returns the offset that a reset stores. It may read from disk. */
  String resolveResetOffset(GroupRequest request) {
    if (request.timeMs() != null) {
      return findTokenBeforeTime(request.timeMs()).toString();
    }
    if (request.offset() == null) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "a reset needs an offset or a time");
    }
    if (StartPosition.parse(request.offset()) instanceof StartPosition.Named named) {
      return named == StartPosition.Named.LATEST
          ? createToken(log.getLastPosition()).toString()
          : request.offset();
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

  private Token findTokenBeforeTime(long timeMs) {
    long position = log.findPositionBeforeTime(MILLISECONDS.toMicros(timeMs));
    if (position > 0 && position < log.getFirstPosition()) {
      throw TidemarkException.of(
          ErrorCode.POSITION_EXPIRED,
          "the time precedes the retained log of shard " + shard + "; use earliest or snapshot");
    }
    return createToken(position);
  }

  private Token createToken(long position) {
    Genesis genesis = log.getGenesis();
    if (genesis == null) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "shard " + shard + " has no genesis yet");
    }
    return Token.endOf(genesis.historyId(), shard, position);
  }
}
