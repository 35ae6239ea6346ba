package io.tidemark.server.gateway;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.delivery.BatchCache;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.BatchReader;
import io.tidemark.server.delivery.EncodedBatch;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.delivery.EventReader;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.LargeTransaction;
import io.tidemark.server.delivery.LargeTransactionCache;
import io.tidemark.server.delivery.StreamRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest batches of one shard's live subscription. It merges small ones after a short time,
 * because the garbage collector's pauses grow with the number of retained objects. See
 * journal/decisions/hot-path.md. Thread-safe; one thread changes it.
 */
final class RecentEvents {
  static final int MERGED_BATCH_BYTES = 64 << 10;

  /** The format of most subscribers, and of the upstream. */
  private static final EventFormat SOURCE_FORMAT = EventFormat.forCompact(false);

  private final List<EncodedBatch> unmergedBatches = new ArrayList<>();
  private final BatchCache batches;
  private final LargeTransactionCache largeTransactions;
  private volatile @Nullable Token endToken;

  // The starts of the last merged batch and of unmergedBatches.
  private @Nullable Token mergedStartToken;
  private @Nullable Token unmergedStartToken;
  private long unmergedBytes;

  RecentEvents(long maxBytes, LargeTransactionCache largeTransactions) {
    this.batches = new BatchCache(maxBytes, SOURCE_FORMAT);
    this.largeTransactions = largeTransactions;
  }

  /** Appends the upstream's next batch. The first one after {@link #clear} must be a heartbeat. */
  void appendBatch(EventBatch batch) {
    Token startToken = endToken;
    if (startToken != null && !batch.resumeToken().equals(startToken)) {
      LargeTransaction large = LargeTransaction.parseSummary(batch.events());
      addBatch(
          startToken,
          large == null
              ? BatchEncoder.encode(batch.events(), batch.resumeToken(), SOURCE_FORMAT)
              : EncodedBatch.createPlaceholder(large, batch.resumeToken()));
    }
    endToken = batch.resumeToken();
  }

  /** Discards all batches and continues after {@code heartbeat}. */
  void restartAt(EventBatch heartbeat) {
    discardBatches();
    endToken = heartbeat.resumeToken();
  }

  void clear() {
    endToken = null;
    discardBatches();
  }

  /** Returns the token up to which the upstream has delivered, or null before its first batch. */
  @Nullable Token getEndToken() {
    return endToken;
  }

  /** Returns whether every event after {@code token} is in memory or has yet to arrive. */
  boolean coversToken(Token token) {
    Token end = findEndInHistory(token);
    return end != null
        && (!end.isAfter(token) || batches.openCursor(SOURCE_FORMAT).findBatch(token) != null);
  }

  /**
   * Returns a reader that throws {@code POSITION_EXPIRED} once its next event is not in memory. For
   * a current Java client that has fallen behind it throws {@code OVERLOADED}, on which the client
   * uses the replicas if it can, and otherwise subscribes again.
   */
  EventReader openReader(StreamRequest request, Token afterToken, Runnable onReadable) {
    var reader = new BatchReader(batches, largeTransactions, request, afterToken, onReadable);
    return (delivery, maxBytes) -> {
      Token end = findEndInHistory(reader.getResumeToken());
      if (end == null) {
        throw TidemarkException.of(ErrorCode.POSITION_EXPIRED, "the live subscription restarted");
      }
      try {
        reader.readEvents(delivery, end, maxBytes);
      } catch (TidemarkException e) {
        if (e.getCode() == ErrorCode.POSITION_EXPIRED
            && request.format().codec() instanceof EventFormat.Codec.Compact
            && end.position() - reader.getResumeToken().position() > EventSource.MAX_LIVE_LAG) {
          throw TidemarkException.of(
              ErrorCode.OVERLOADED, "the subscriber has fallen behind this gateway's memory");
        }
        throw e;
      }
    };
  }

  /** Merges before it adds, so that the cache evicts in the order of the log. */
  private void addBatch(Token startToken, EncodedBatch batch) {
    if (!batch.isMergeable() || unmergedBytes + batch.getRetainedBytes() > MERGED_BATCH_BYTES) {
      mergeBatches();
    }
    batches.addBatch(startToken, SOURCE_FORMAT, batch);
    if (batch.isMergeable() && batch.getRetainedBytes() < MERGED_BATCH_BYTES) {
      unmergedStartToken = unmergedBatches.isEmpty() ? startToken : unmergedStartToken;
      unmergedBatches.add(batch);
      unmergedBytes += batch.getRetainedBytes();
    }
  }

  private void mergeBatches() {
    if (unmergedBatches.size() > 1) {
      Token startToken = Objects.requireNonNull(unmergedStartToken);
      if (mergedStartToken != null) {
        // One merge later, when no live subscriber would transcode the merged batch again.
        batches.evictTranscoded(mergedStartToken, startToken);
      }
      batches.replaceBatches(startToken, EncodedBatch.mergeBatches(unmergedBatches));
      mergedStartToken = startToken;
    }
    unmergedBatches.clear();
    unmergedBytes = 0;
  }

  private void discardBatches() {
    batches.evictMatching(batch -> true);
    unmergedBatches.clear();
    unmergedBytes = 0;
    mergedStartToken = null;
  }

  private @Nullable Token findEndInHistory(Token token) {
    Token end = endToken;
    return end != null && end.shard() == token.shard() && end.historyId() == token.historyId()
        ? end
        : null;
  }
}
