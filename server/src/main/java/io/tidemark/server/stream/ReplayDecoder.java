package io.tidemark.server.stream;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.LoggedTransaction;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Decodes one {@link LogRange} into batches. It blocks on disk reads. Not thread-safe. */
final class ReplayDecoder implements AutoCloseable {
  /**
   * Below {@link BatchEncoder#HUMONGOUS_BYTES}, so that cached batches do not fragment the heap.
   */
  static final int TARGET_BATCH_BYTES = 416 << 10;

  /** An estimate of the range's log entries and of one buffered transaction or log chunk. */
  private static final long BASE_RETAINED_BYTES = 3 << 20;

  private final Queue<LoggedTransaction> unopenedTransactions;
  private final EventFormat format;
  private final DecodeFailures failures;

  private @Nullable TransactionEventReader openEvents;
  private boolean isAtLargeTransaction;
  private Token resumeToken;
  private long lastRowBytes;

  ReplayDecoder(
      Queue<LoggedTransaction> transactions,
      Token afterToken,
      EventFormat format,
      DecodeFailures failures) {
    this.failures = failures;
    this.unopenedTransactions = transactions;
    this.format = format;
    this.resumeToken = afterToken;
  }

  /**
   * Returns the next batch, which ends with the range, at the target size, or before an event that
   * cannot be read; if that is its first event, the failure is thrown. A large transaction shares
   * no batch with another one, so all of its subscribers request the same batches.
   */
  EncodedBatch readBatch(LargeEventLimiter limiter) {
    BatchEncoder encoder = BatchEncoder.createWithThreadBuffer(format);
    Token startToken = resumeToken;
    try {
      readSmallTransactions(encoder);
      if (isAtLargeTransaction && resumeToken.equals(startToken)) {
        return limiter.runExclusively(() -> limiter.trackBatch(readLargeTransaction(encoder)));
      }
    } catch (RuntimeException e) {
      close();
      if (resumeToken.equals(startToken)) {
        throw e;
      }
    }
    return encoder.build(resumeToken);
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

  private void readSmallTransactions(BatchEncoder encoder) {
    while (!isAtLargeTransaction && hasRemaining() && encoder.getByteCount() < TARGET_BATCH_BYTES) {
      if (openEvents == null) {
        List<Change> changes =
            TransactionEventReader.bufferChanges(
                unopenedTransactions.element(), failures.getThreadDecoder());
        if (changes == null) {
          isAtLargeTransaction = true;
          return;
        }
        openEvents =
            TransactionEventReader.wrap(unopenedTransactions.remove(), resumeToken, changes);
      }
      encodeEvents(openEvents, encoder);
    }
  }

  private EncodedBatch readLargeTransaction(BatchEncoder encoder) {
    if (openEvents == null) {
      // Other threads continue this reader, so it has its own decoder.
      openEvents =
          TransactionEventReader.open(
              unopenedTransactions.remove(), resumeToken, failures.createDecoder());
    }
    encodeEvents(openEvents, encoder);
    return encoder.build(resumeToken);
  }

  private void encodeEvents(TransactionEventReader events, BatchEncoder encoder) {
    while (events.hasNext() && encoder.getByteCount() < TARGET_BATCH_BYTES) {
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
    isAtLargeTransaction = false;
    if (openEvents != null) {
      openEvents.close();
      openEvents = null;
    }
  }
}
