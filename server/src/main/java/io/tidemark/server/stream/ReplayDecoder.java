package io.tidemark.server.stream;

import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the log into consecutive batches. It blocks on disk reads. Not thread-safe. */
final class ReplayDecoder implements AutoCloseable {
  static final int TARGET_BATCH_BYTES = 512 << 10;

  private final CommittedLog log;
  private final DecodeFailures failures;
  private final EventFormat format;
  private final TransactionDecoder decoder = new TransactionDecoder();
  private @Nullable LoggedTransaction largeTransaction;
  private @Nullable TransactionEventReader streamedEvents;
  private Token resumeToken;
  private long lastRowBytes;

  ReplayDecoder(CommittedLog log, DecodeFailures failures, Token afterToken, EventFormat format) {
    this.log = log;
    this.failures = failures;
    this.format = format;
    this.resumeToken = afterToken;
  }

  /**
   * Returns the next batch, which ends at {@code lastPosition}, at the target size, or before an
   * event that cannot be read. A large transaction shares no batch with another one, so all of its
   * subscribers request the same batches.
   *
   * @throws TidemarkException if the first event cannot be read
   */
  EncodedBatch readBatch(long lastPosition, LargeEventLimiter limiter) {
    var encoder = new BatchEncoder(format, TARGET_BATCH_BYTES / 4);
    Token startToken = resumeToken;
    try {
      if (largeTransaction == null) {
        readSmallTransactions(encoder, lastPosition);
      }
      LoggedTransaction transaction = largeTransaction;
      if (transaction != null && resumeToken.equals(startToken)) {
        return limiter.decodeBatch(() -> readLargeTransaction(transaction, encoder));
      }
    } catch (RuntimeException e) {
      close();
      if (resumeToken.equals(startToken)) {
        throw failures.handleFailure(e, LogEventReader.getNextPosition(resumeToken));
      }
    }
    return encoder.build(resumeToken);
  }

  /** Returns whether the last batch ended inside a large transaction, which is costly to reopen. */
  boolean isInTransaction() {
    return streamedEvents != null;
  }

  /** Returns the size of the last row, whose binlog event this decoder can still hold. */
  long getLastRowBytes() {
    return lastRowBytes;
  }

  @Override
  public void close() {
    if (streamedEvents != null) {
      streamedEvents.close();
      streamedEvents = null;
    }
  }

  private void readSmallTransactions(BatchEncoder encoder, long lastPosition) {
    LogCursor cursor = log.openCursor(LogEventReader.getNextPosition(resumeToken) - 1);
    while (encoder.getByteCount() < TARGET_BATCH_BYTES && cursor.getPosition() < lastPosition) {
      LoggedTransaction transaction =
          Objects.requireNonNull(cursor.poll(), "the position is not committed");
      List<Change> changes = TransactionEventReader.bufferChanges(transaction, decoder);
      if (changes == null) {
        largeTransaction = transaction;
        return;
      }
      encodeEvents(TransactionEventReader.wrap(transaction, resumeToken, changes), encoder);
    }
  }

  private EncodedBatch readLargeTransaction(LoggedTransaction transaction, BatchEncoder encoder) {
    if (streamedEvents == null) {
      streamedEvents = TransactionEventReader.open(transaction, resumeToken, decoder);
    }
    encodeEvents(streamedEvents, encoder);
    if (resumeToken.isEndOfPosition()) {
      close();
    }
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
    }
  }
}
