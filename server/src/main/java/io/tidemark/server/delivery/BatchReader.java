package io.tidemark.server.delivery;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.security.ColumnGuard;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one subscriber's events from shared batches, on a node or a gateway: live ones where it
 * can, and otherwise those of a loader. It skips a large transaction of other tables. Not
 * thread-safe.
 */
public final class BatchReader {
  /** Bounds the duration of one call when the filter rejects most events. */
  private static final int MAX_EXAMINED_COUNT = 16_384;

  /** A selection decodes and encodes the events that it examines. */
  private static final int SELECTED_EVENT_WEIGHT = 8;

  private final BatchCache.Cursor liveBatches;
  private final @Nullable BatchLoader replayLoader;
  private final LargeTransactionCache largeTransactions;

  private final StreamRequest request;
  private final Runnable onReadable;
  private final @Nullable EventSelector selector;

  /** The format of the batches that this reader loads. A selector encodes its own results. */
  private final EventFormat sourceFormat;

  private EventFilter filter;
  private Token resumeToken;
  private long lastLoadedBytes;

  private @Nullable BatchLoader transactionLoader;
  private @Nullable CompletableFuture<@Nullable EncodedBatch> pendingLoad;
  // Soft, so that subscribers that stop reading cannot exhaust the heap.
  private @Nullable SoftReference<EncodedBatch> partlyReadBatch;

  /** Creates a reader that throws {@code POSITION_EXPIRED} if it is behind {@code liveBatches}. */
  public BatchReader(
      BatchCache liveBatches,
      LargeTransactionCache largeTransactions,
      StreamRequest request,
      Token afterToken,
      Runnable onReadable) {
    this(liveBatches, null, null, largeTransactions, request, afterToken, onReadable);
  }

  BatchReader(
      BatchCache liveBatches,
      @Nullable BatchLoader replayLoader,
      @Nullable ColumnGuard guard,
      LargeTransactionCache largeTransactions,
      StreamRequest request,
      Token afterToken,
      Runnable onReadable) {
    if (guard == null && request.principal().hasColumnLists()) {
      throw new IllegalStateException("an API key with column lists needs a guard");
    }
    boolean hasWholeTables = request.selection() == null && guard == null;
    this.sourceFormat = hasWholeTables ? request.format() : liveBatches.getSourceFormat();
    this.liveBatches = liveBatches.openCursor(sourceFormat);
    this.replayLoader = replayLoader;
    this.largeTransactions = largeTransactions;
    this.request = request;
    this.filter = EventFilter.of(request.tables(), request.principal());
    this.selector =
        hasWholeTables
            ? null
            : new EventSelector(
                request.selection(),
                guard,
                request.format(),
                filter,
                liveBatches.getBatchIndexes(),
                largeTransactions.getLargeRows());
    this.resumeToken = afterToken;
    this.onReadable = onReadable;
  }

  /** Returns the token up to which the log has been read. */
  public Token getResumeToken() {
    return resumeToken;
  }

  EventFilter getFilter() {
    return filter;
  }

  void setFilter(EventFilter filter, boolean isInSnapshot) {
    this.filter = filter;
    partlyReadBatch = null; // It can omit tables that only the previous filter rejects.
    if (selector != null) {
      selector.setFilter(filter, isInSnapshot);
    }
  }

  /** Continues after {@code token}, which is the same position in another history. */
  void moveTo(Token token) {
    resumeToken = token;
    partlyReadBatch = null;
  }

  /** Implements {@link EventReader#readEvents} for the events up to {@code limitToken}. */
  public void readEvents(Delivery delivery, Token limitToken, int maxBytes) {
    long examinedCount = 0;
    while (limitToken.isAfter(resumeToken)) {
      if (delivery.getByteCount() >= maxBytes || examinedCount >= MAX_EXAMINED_COUNT) {
        delivery.setHasMore(true);
        break;
      }
      EncodedBatch batch = findNextBatch(delivery);
      if (batch == null) {
        break;
      }
      examinedCount +=
          1 + (long) batch.getEventCount() * (selector == null ? 1 : SELECTED_EVENT_WEIGHT);
      LargeTransaction large = batch.getLargeTransaction();
      if (large == null) {
        readBatch(batch, delivery, limitToken, maxBytes);
        if (delivery.hasMore()) {
          break;
        }
      } else if (trySummarize(large, batch.getEndToken(), delivery)) {
        delivery.setHasMore(true);
        break;
      } else {
        enterTransaction(large, batch.getEndToken());
      }
    }
    delivery.setResumeToken(resumeToken);
  }

  private @Nullable EncodedBatch findNextBatch(Delivery delivery) {
    BatchLoader loader = transactionLoader != null ? transactionLoader : replayLoader;
    if (pendingLoad == null) {
      EncodedBatch batch = partlyReadBatch == null ? null : partlyReadBatch.get();
      if (batch == null && transactionLoader == null) {
        batch = liveBatches.findBatch(resumeToken);
      }
      if (batch != null) {
        return batch;
      }
      pendingLoad = startLoad(loader);
    }
    CompletableFuture<@Nullable EncodedBatch> load = pendingLoad;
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
    if (batch == null || !batch.isCompleteFor(filter)) {
      return findNextBatch(delivery);
    }
    if (loader != null && !batch.isLarge()) {
      prefetchAfter(batch, loader);
    }
    return batch;
  }

  private CompletableFuture<@Nullable EncodedBatch> startLoad(@Nullable BatchLoader loader) {
    if (loader == null) {
      return CompletableFuture.failedFuture(
          TidemarkException.of(
              ErrorCode.POSITION_EXPIRED,
              "the events after " + resumeToken + " are not in memory"));
    }
    var load =
        loader.loadBatch(new BatchKey(resumeToken, sourceFormat), request.principal(), filter);
    if (!load.isDone()) {
      load.whenComplete((loaded, error) -> onReadable.run());
    }
    return load;
  }

  /** Prefetches no more batches than this subscriber will read before they are evicted. */
  private void prefetchAfter(EncodedBatch batch, BatchLoader loader) {
    BatchCache cache = loader.getCache();
    long loadedBytes = cache.getAddedBytes();
    long turnoverBytes = Math.max(loadedBytes - lastLoadedBytes, batch.getRetainedBytes());
    lastLoadedBytes = loadedBytes;
    loader.prefetchBatches(
        new BatchKey(batch.getEndToken(), sourceFormat),
        cache.getCapacityBytes() / 2 / turnoverBytes,
        request.principal(),
        filter);
  }

  /** An event that is too large to decode fails only the subscriptions that would receive it. */
  private @Nullable EncodedBatch getLoadedBatch(CompletableFuture<@Nullable EncodedBatch> load) {
    try {
      return Failures.getResult(load);
    } catch (TidemarkException e) {
      if (e.getCause() instanceof OversizedEventException event && event.isRejectedBy(filter)) {
        return BatchEncoder.encode(List.of(), event.getToken(), request.format());
      }
      throw e;
    }
  }

  /** Returns false unless a summary replaces {@code large}. A summary is a delivery of its own. */
  private boolean trySummarize(LargeTransaction large, Token endToken, Delivery delivery) {
    List<ChangeEvent> summary =
        request.summarizesLargeTransactions() && resumeToken.isEndOfPosition()
            ? large.createSummary(endToken)
            : List.of();
    if (!summary.isEmpty() && delivery.getEventCount() == 0) {
      delivery.addAccepted(BatchEncoder.encode(summary, endToken, request.format()), filter);
      resumeToken = endToken;
    }
    return !summary.isEmpty();
  }

  private void enterTransaction(LargeTransaction large, Token endToken) {
    if (large.isRejectedBy(filter)) {
      resumeToken = endToken;
      return;
    }
    // On a gateway, a placeholder can also cover earlier positions that have no events.
    if (resumeToken.position() < endToken.position()) {
      resumeToken = Token.endOf(endToken.historyId(), endToken.shard(), endToken.position() - 1);
    }
    transactionLoader = largeTransactions.createLoader(large, endToken.position());
    lastLoadedBytes = transactionLoader.getCache().getAddedBytes();
  }

  private void readBatch(EncodedBatch batch, Delivery delivery, Token limitToken, int maxBytes) {
    Token endToken = batch.getEndToken();
    Token lastToken = endToken.isAfter(limitToken) ? limitToken : endToken;
    resumeToken =
        selector == null
            ? delivery.addEvents(batch, resumeToken, lastToken, filter, maxBytes)
            : selector.addEvents(delivery, batch, resumeToken, lastToken, maxBytes);
    partlyReadBatch =
        resumeToken.equals(endToken) || batch.isLarge() ? null : new SoftReference<>(batch);
    if (resumeToken.isEndOfPosition()) {
      transactionLoader = null;
    }
  }
}
