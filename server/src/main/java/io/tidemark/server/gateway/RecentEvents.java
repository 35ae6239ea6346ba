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
import io.tidemark.server.delivery.LargeTransaction;
import io.tidemark.server.delivery.LargeTransactionCache;
import io.tidemark.server.delivery.StreamRequest;
import org.jspecify.annotations.Nullable;

/** The newest batches of one shard's live subscription. Thread-safe; one thread changes it. */
final class RecentEvents {
  private final BatchCache batches;
  private final LargeTransactionCache largeTransactions;
  private volatile @Nullable Token endToken;

  RecentEvents(long maxBytes, LargeTransactionCache largeTransactions) {
    this.batches = new BatchCache(maxBytes);
    this.largeTransactions = largeTransactions;
  }

  /** Appends the upstream's next batch. The first one after {@link #clear} must be a heartbeat. */
  void appendBatch(EventBatch batch) {
    Token startToken = endToken;
    if (startToken != null && !batch.resumeToken().equals(startToken)) {
      LargeTransaction large = LargeTransaction.parseSummary(batch.events());
      batches.addBatch(
          startToken,
          EventFormat.BINARY,
          large == null
              ? BatchEncoder.encode(batch.events(), batch.resumeToken(), EventFormat.BINARY)
              : EncodedBatch.createPlaceholder(large, batch.resumeToken()));
    }
    endToken = batch.resumeToken();
  }

  /** Discards all batches and continues after {@code heartbeat}. */
  void restartAt(EventBatch heartbeat) {
    batches.evictMatching(batch -> true);
    endToken = heartbeat.resumeToken();
  }

  void clear() {
    endToken = null;
    batches.evictMatching(batch -> true);
  }

  /** Returns the token up to which the upstream has delivered, or null before its first batch. */
  @Nullable Token getEndToken() {
    return endToken;
  }

  /** Returns whether every event after {@code token} is in memory or has yet to arrive. */
  boolean coversToken(Token token) {
    Token end = findEndInHistory(token);
    return end != null
        && (!end.isAfter(token) || batches.openCursor(EventFormat.BINARY).findBatch(token) != null);
  }

  /** Returns a reader that throws {@code POSITION_EXPIRED} once its next event is not in memory. */
  EventReader openReader(StreamRequest request, Token afterToken, Runnable onReadable) {
    var reader = new BatchReader(batches, largeTransactions, request, afterToken, onReadable);
    return (delivery, maxBytes) -> {
      Token end = findEndInHistory(reader.getResumeToken());
      if (end == null) {
        throw TidemarkException.of(ErrorCode.POSITION_EXPIRED, "the live subscription restarted");
      }
      reader.readEvents(delivery, end, maxBytes);
    };
  }

  private @Nullable Token findEndInHistory(Token token) {
    Token end = endToken;
    return end != null && end.shard() == token.shard() && end.historyId() == token.historyId()
        ? end
        : null;
  }
}
