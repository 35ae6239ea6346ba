package io.tidemark.server.snapshot;

import io.tidemark.protocol.Token;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EncodedBatch;
import io.tidemark.server.delivery.EventFilter;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.EventScope;
import io.tidemark.server.delivery.Failures;
import io.tidemark.server.delivery.LogEventReader;
import io.tidemark.server.limit.MemoryLease;
import io.tidemark.server.watermark.Watermark;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges a snapshot's chunks into the log's events, each at its position, and continues with the
 * log alone after the last chunk. One chunk is scanned while the previous one is delivered. Not
 * thread-safe.
 */
final class SnapshotReader implements EventReader {
  /** A {@link RowChunk} with its rows encoded as events. */
  record EncodedChunk(
      long position,
      EncodedBatch rows,
      MemoryLease lease,
      ScanState startState,
      List<SelectedRows.Segment> segments,
      boolean isLast) {}

  private final LogEventReader logReader;
  private final EventFilter subscriptionFilter;
  private final Watermark released;
  private final Supplier<CompletableFuture<EncodedChunk>> chunkLoader;
  private final Runnable onFinished;
  private ScanState state;
  private CompletableFuture<EncodedChunk> nextChunk;
  private @Nullable EncodedChunk currentChunk;
  private int segmentIndex;
  // Held until the next call, by which time the sink has retained what it still needs.
  private MemoryLease deliveredLease = MemoryLease.NONE;
  private boolean isFinished;

  SnapshotReader(
      LogEventReader logReader,
      ScanState initialState,
      Watermark released,
      Supplier<CompletableFuture<EncodedChunk>> chunkLoader,
      Runnable onFinished) {
    this.logReader = logReader;
    this.subscriptionFilter = logReader.getFilter();
    this.state = initialState;
    this.released = released;
    this.chunkLoader = chunkLoader;
    this.onFinished = onFinished;
    this.nextChunk = chunkLoader.get();
  }

  @Override
  public void readEvents(Delivery delivery, int maxBytes) {
    deliveredLease.release();
    if (isFinished) {
      logReader.readEvents(delivery, maxBytes);
      return;
    }
    if (maxBytes > 0) {
      EncodedChunk chunk = currentChunk != null ? currentChunk : takeChunk();
      if (chunk != null) {
        readThroughChunk(chunk, delivery, maxBytes);
      }
    }
    if (!isFinished) {
      delivery.setSnapshot(state.toProgress(logReader.getResumeToken()));
    }
    if (currentChunk == null && nextChunk.isDone()) {
      delivery.setHasMore(true);
    }
  }

  @Override
  public void close() {
    deliveredLease.release();
    if (currentChunk != null) {
      currentChunk.lease().release();
    }
    if (!nextChunk.cancel(false)) {
      var unused = nextChunk.thenAccept(chunk -> chunk.lease().release());
    }
    finishSnapshot();
  }

  private void finishSnapshot() {
    if (!isFinished) {
      isFinished = true;
      nextChunk = new CompletableFuture<>(); // Drops the last chunk.

      onFinished.run();
    }
  }

  private @Nullable EncodedChunk takeChunk() {
    if (!nextChunk.isDone()) {
      return null;
    }
    EncodedChunk chunk = Failures.getResult(nextChunk);
    if (!chunk.isLast()) {
      nextChunk = chunkLoader.get();
    }
    ScanState startState = chunk.startState();
    currentChunk = chunk;
    state = startState;
    segmentIndex = 0;
    logReader.setLimitPosition(chunk.position());
    logReader.setFilter(
        (table, scope) ->
            subscriptionFilter.accepts(table, scope)
                && (scope != EventScope.KEYLESS_ROW || startState.isComplete(table)),
        /* isInSnapshot= */ true);
    return chunk;
  }

  private void readThroughChunk(EncodedChunk chunk, Delivery delivery, int maxBytes) {
    logReader.readEvents(delivery, maxBytes);
    Token readToken = chunk.rows().getEndToken();
    if (LogEventReader.getNextPosition(logReader.getResumeToken()) <= chunk.position()
        || released.get() < readToken.position()) {
      return;
    }
    if (delivery.getEventCount() > 0) {
      // EventCursors requires log events and rows in separate batches.
      delivery.setHasMore(true);
      return;
    }
    int startIndex = segmentIndex == 0 ? 0 : chunk.segments().get(segmentIndex - 1).endIndex();
    SelectedRows.Segment segment = chunk.segments().get(segmentIndex++);
    delivery.addRange(chunk.rows(), startIndex, segment.endIndex());
    state = segment.endState();
    if (segmentIndex < chunk.segments().size()) {
      delivery.setHasMore(true);
      return;
    }
    deliveredLease = chunk.lease();
    currentChunk = null;
    if (chunk.isLast()) {
      logReader.setLimitPosition(Long.MAX_VALUE);
      logReader.setFilter(subscriptionFilter, /* isInSnapshot= */ false);
      finishSnapshot();
    }
  }
}
