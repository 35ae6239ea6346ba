package io.tidemark.server.delivery;

import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.watermark.Watermark;

/**
 * Reads the log's events for one subscriber, from the tail where it can and by replay elsewhere. It
 * enforces the event gate: no event passes until its position is released. Not thread-safe.
 */
public final class LogEventReader implements EventReader {
  private final CommittedLog log;
  private final Watermark released;
  private final BatchReader batches;
  private long limitPosition = Long.MAX_VALUE;

  LogEventReader(CommittedLog log, Watermark released, BatchReader batches) {
    this.log = log;
    this.released = released;
    this.batches = batches;
  }

  /** Returns the lowest position that can have an event after {@code token}. */
  public static long getNextPosition(Token token) {
    return token.isEndOfPosition() && token.position() < Long.MAX_VALUE
        ? token.position() + 1
        : token.position();
  }

  /** Returns the token up to which the log has been read. */
  public Token getResumeToken() {
    return batches.getResumeToken();
  }

  public EventFilter getFilter() {
    return batches.getFilter();
  }

  /**
   * Replaces the filter. A selection's {@code changed} omits nothing while {@code isInSnapshot}.
   */
  public void setFilter(EventFilter filter, boolean isInSnapshot) {
    batches.setFilter(filter, isInSnapshot);
  }

  /** Withholds the events after {@code limitPosition}, in addition to the event gate. */
  public void setLimitPosition(long limitPosition) {
    this.limitPosition = limitPosition;
  }

  @Override
  public void readEvents(Delivery delivery, int maxBytes) {
    long gatePosition = Math.min(limitPosition, released.get());
    long lastPosition = limitToHistory(gatePosition);
    Token startToken = getResumeToken();
    batches.readEvents(
        delivery, Token.endOf(startToken.historyId(), startToken.shard(), lastPosition), maxBytes);
    if (lastPosition < gatePosition && getNextPosition(getResumeToken()) > lastPosition) {
      delivery.setHasMore(true);
    }
  }

  /**
   * Moves to the next history at a fork, and returns the last position up to {@code lastPosition}
   * in the resulting one: the events of a delivery share the history of its resume token.
   */
  private long limitToHistory(long lastPosition) {
    Lineage lineage = log.getLineage();
    Token resumeToken = getResumeToken();
    // A subscription can start beyond the log's end, and the log can then fork before its start.
    lineage.checkToken(resumeToken.historyId(), resumeToken.position());
    long endPosition = lineage.getEndPosition(resumeToken.historyId());
    if (getNextPosition(resumeToken) > endPosition) {
      resumeToken =
          Token.endOf(lineage.getHistoryId(endPosition), resumeToken.shard(), endPosition);
      batches.moveTo(resumeToken);
      endPosition = lineage.getEndPosition(resumeToken.historyId());
    }
    return Math.min(lastPosition, endPosition);
  }
}
