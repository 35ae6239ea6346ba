package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one {@link LogRange} or one large transaction into batches. It blocks on disk reads. Not
 * thread-safe.
 */
final class ReplayDecoder implements AutoCloseable {
  /**
   * Below {@link BatchEncoder#HUMONGOUS_BYTES}, so that cached batches do not fragment the heap.
   */
  static final int TARGET_BATCH_BYTES = 416 << 10;

  /** An estimate of the range's log entries and of one buffered transaction or log chunk. */
  private static final long BASE_RETAINED_BYTES = 3 << 20;

  private final Deque<LoggedTransaction> unopenedTransactions;
  private final long lastPosition;
  private final EventFormat format;
  private final DecodeFailures failures;

  private @Nullable TransactionEventReader openEvents;
  private long maxRowBytes;
  private Token resumeToken;
  private long lastRowBytes;

  ReplayDecoder(
      Deque<LoggedTransaction> transactions,
      Token afterToken,
      EventFormat format,
      DecodeFailures failures) {
    this.failures = failures;
    this.unopenedTransactions = transactions;
    this.lastPosition =
        transactions.isEmpty()
            ? LogEventReader.getNextPosition(afterToken)
            : transactions.getLast().getPosition();
    this.format = format;
    this.resumeToken = afterToken;
  }

  /** Opens a decoder of binary batches, which refuses a row above {@code maxRowBytes}. */
  static ReplayDecoder openLargeTransaction(
      LoggedTransaction transaction,
      Token afterToken,
      int eventCount,
      long maxRowBytes,
      DecodeFailures failures) {
    var decoder = new ReplayDecoder(new ArrayDeque<>(), afterToken, EventFormat.BINARY, failures);
    // Other threads continue this reader, so it has its own decoder.
    decoder.openEvents =
        TransactionEventReader.open(
            transaction, afterToken, eventCount, maxRowBytes, failures.createDecoder());
    decoder.maxRowBytes = maxRowBytes;
    return decoder;
  }

  /**
   * Returns the next batch, which ends with the range, at {@code targetBytes}, or before an event
   * that cannot be read; if that is its first event, the failure is thrown. A large transaction in
   * a range is returned as a placeholder.
   */
  EncodedBatch readBatch(int targetBytes) {
    BatchEncoder encoder = BatchEncoder.createWithThreadBuffer(format);
    Token startToken = resumeToken;
    try {
      if (!tryEncodeTransactions(encoder, targetBytes) && resumeToken.equals(startToken)) {
        LoggedTransaction transaction = unopenedTransactions.remove();
        resumeToken =
            Token.endOf(startToken.historyId(), startToken.shard(), transaction.getPosition());
        return EncodedBatch.createPlaceholder(LargeTransaction.of(transaction), resumeToken);
      }
    } catch (RuntimeException e) {
      close();
      if (resumeToken.equals(startToken)) {
        throw e;
      }
    }
    return encoder.build(resumeToken);
  }

  long getMaxRowBytes() {
    return maxRowBytes;
  }

  /** Returns the last position that this decoder reads. */
  long getLastPosition() {
    return lastPosition;
  }

  boolean hasRemaining() {
    return openEvents != null || !unopenedTransactions.isEmpty();
  }

  /** Returns an estimate that includes the binlog event of the last row. */
  long getRetainedBytes() {
    return BASE_RETAINED_BYTES + lastRowBytes;
  }

  @Override
  public void close() {
    unopenedTransactions.clear();
    closeTransaction();
  }

  /** Returns false if it stops before a large transaction. */
  private boolean tryEncodeTransactions(BatchEncoder encoder, int targetBytes) {
    while (hasRemaining() && encoder.getByteCount() < targetBytes) {
      if (openEvents == null) {
        List<Change> changes =
            TransactionEventReader.bufferChanges(
                unopenedTransactions.element(),
                TransactionEventReader.MAX_BUFFERED_LOG_BYTES,
                failures.getThreadDecoder());
        if (changes == null) {
          return false;
        }
        openEvents =
            TransactionEventReader.wrap(unopenedTransactions.remove(), resumeToken, changes);
      }
      encodeEvents(openEvents, encoder, targetBytes);
    }
    return true;
  }

  private void encodeEvents(TransactionEventReader events, BatchEncoder encoder, int targetBytes) {
    while (events.hasNext() && encoder.getByteCount() < targetBytes) {
      ChangeEvent event = events.next();
      encoder.addEvent(event);
      resumeToken = event.token();
      lastRowBytes = BatchEncoder.countValueBytes(event);
    }
    if (!events.hasNext()) {
      resumeToken = events.getEndToken();
      closeTransaction();
    }
  }

  private void closeTransaction() {

    if (openEvents != null) {
      openEvents.close();
      openEvents = null;
    }
  }
}
