package io.tidemark.server.stream;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermark;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log's events for one subscriber, from the tail where it can and by replay elsewhere. It
 * enforces the event gate: no event passes until its position is emittable. Not thread-safe.
 */
public final class LogEventReader implements EventReader {
  /** Bounds the duration of one call when the filter rejects most events. */
  private static final int MAX_EXAMINED_BYTES = 1 << 20;

  private final CommittedLog log;
  private final EventTail tail;
  private final ReplayCache replayCache;
  private final Watermark emittable;
  private final EventFormat format;
  private final Principal principal;
  private final Runnable onReadable;
  private EventFilter filter;
  private Token resumeToken;
  private long lastLoadedBytes;
  private long limitPosition = Long.MAX_VALUE;
  private @Nullable CompletableFuture<EncodedBatch> pendingLoad;
  // Soft, so that subscribers that stop reading cannot exhaust the heap.
  private @Nullable SoftReference<EncodedBatch> partlyReadBatch;

  LogEventReader(
      CommittedLog log,
      EventTail tail,
      ReplayCache replayCache,
      Watermark emittable,
      SubscriptionRequest request,
      Token afterToken,
      Runnable onReadable) {
    this.log = log;
    this.tail = tail;
    this.replayCache = replayCache;
    this.emittable = emittable;
    this.format = request.format();
    this.principal = request.principal();
    this.filter = EventFilter.of(request.tables(), request.principal());
    this.resumeToken = afterToken;
    this.onReadable = onReadable;
  }

  /** Returns the lowest position that can have an event after {@code token}. */
  public static long getNextPosition(Token token) {
    return token.isEndOfPosition() && token.position() < Long.MAX_VALUE
        ? token.position() + 1
        : token.position();
  }

  /** Returns the token up to which the log has been read. */
  public Token getResumeToken() {
    return resumeToken;
  }

  public EventFilter getFilter() {
    return filter;
  }

  public void setFilter(EventFilter filter) {
    this.filter = filter;
  }

  /** Withholds the events after {@code limitPosition}, in addition to the event gate. */
  public void setLimitPosition(long limitPosition) {
    this.limitPosition = limitPosition;
  }

  @Override
  public void readEvents(Delivery delivery, int maxBytes) {
    long gatePosition = Math.min(limitPosition, emittable.get());
    long lastPosition = limitToHistory(gatePosition);
    long examinedBytes = 0;
    while (getNextPosition(resumeToken) <= lastPosition) {
      if (delivery.getByteCount() >= maxBytes || examinedBytes >= MAX_EXAMINED_BYTES) {
        delivery.setHasMore(true);
        break;
      }
      EncodedBatch batch = findNextBatch(delivery);
      if (batch == null) {
        break;
      }
      readBatch(batch, delivery, lastPosition, maxBytes);
      examinedBytes += batch.getRetainedBytes();
    }
    if (lastPosition < gatePosition && getNextPosition(resumeToken) > lastPosition) {
      delivery.setHasMore(true);
    }
    delivery.setResumeToken(resumeToken);
  }

  /**
   * Moves to the next history at a fork, and returns the last position up to {@code lastPosition}
   * in the resulting one: the events of a delivery share the history of its resume token.
   */
  private long limitToHistory(long lastPosition) {
    Lineage lineage = log.getLineage();
    // A subscription can start beyond the log's end, and the log can then fork before its start.
    lineage.checkToken(resumeToken.historyId(), resumeToken.position());
    long endPosition = lineage.getEndPosition(resumeToken.historyId());
    if (getNextPosition(resumeToken) > endPosition) {
      resumeToken =
          Token.endOf(lineage.getHistoryId(endPosition), resumeToken.shard(), endPosition);
      partlyReadBatch = null;
      endPosition = lineage.getEndPosition(resumeToken.historyId());
    }
    return Math.min(lastPosition, endPosition);
  }

  private @Nullable EncodedBatch findNextBatch(Delivery delivery) {
    if (pendingLoad == null) {
      EncodedBatch batch = partlyReadBatch == null ? null : partlyReadBatch.get();
      if (batch == null) {
        batch = tail.getBatch(getNextPosition(resumeToken), format);
      }
      if (batch != null) {
        return batch;
      }
      pendingLoad = replayCache.loadBatch(new BatchKey(resumeToken, format), principal);
      if (!pendingLoad.isDone()) {
        pendingLoad.whenComplete((loaded, error) -> onReadable.run());
      }
    }
    CompletableFuture<EncodedBatch> load = pendingLoad;
    if (!load.isDone()) {
      return null;
    }
    if (load.isCompletedExceptionally() && delivery.getEventCount() > 0) {
      // The events before the failure are delivered first; the next call throws.
      delivery.setHasMore(true);
      return null;
    }
    EncodedBatch batch = getLoadedBatch(load);
    pendingLoad = null;
    long loadedBytes = replayCache.getLoadedBytes();
    replayCache.prefetch(batch, format, loadedBytes - lastLoadedBytes);
    lastLoadedBytes = loadedBytes;
    return batch;
  }

  /** An event that is too large to decode fails only the subscriptions that would receive it. */
  private EncodedBatch getLoadedBatch(CompletableFuture<EncodedBatch> load) {
    try {
      return Failures.getResult(load);
    } catch (TidemarkException e) {
      if (e.getCause() instanceof OversizedEventException event && event.isRejectedBy(filter)) {
        return BatchEncoder.encode(List.of(), event.getToken(), format);
      }
      throw e;
    }
  }

  private void readBatch(EncodedBatch batch, Delivery delivery, long lastPosition, int maxBytes) {
    Token limitToken =
        batch.getEndToken().position() <= lastPosition
            ? batch.getEndToken()
            : Token.endOf(resumeToken.historyId(), resumeToken.shard(), lastPosition);
    resumeToken = delivery.addEvents(batch, resumeToken, limitToken, filter, maxBytes);
    partlyReadBatch = resumeToken.equals(batch.getEndToken()) ? null : new SoftReference<>(batch);
  }
}
