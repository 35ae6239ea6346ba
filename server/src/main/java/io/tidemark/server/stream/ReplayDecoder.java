package io.tidemark.server.stream;

import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the log into consecutive batches. It blocks on disk reads. Not thread-safe. */
final class ReplayDecoder implements AutoCloseable {
  static final int TARGET_BATCH_BYTES = 512 << 10;

  private final CommittedLog log;
  private final EventFormat format;
  private final TransactionDecoder decoder = new TransactionDecoder();
  private @Nullable LogCursor cursor;
  private @Nullable TransactionEventReader transactionEvents;
  private Token resumeToken;

  ReplayDecoder(CommittedLog log, Token afterToken, EventFormat format) {
    this.log = log;
    this.format = format;
    this.resumeToken = afterToken;
  }

  /**
   * Returns the next batch, which ends at {@code lastPosition}, at the target size, or before an
   * event that cannot be read.
   *
   * @throws TidemarkException if the first event cannot be read
   */
  EncodedBatch readBatch(long lastPosition) {
    var encoder = new BatchEncoder(format, TARGET_BATCH_BYTES / 4);
    Token startToken = resumeToken;
    try {
      while (encoder.getByteCount() < TARGET_BATCH_BYTES
          && LogEventReader.getNextPosition(resumeToken) <= lastPosition) {
        readTransaction(encoder);
      }
    } catch (RuntimeException e) {
      close();
      if (resumeToken.equals(startToken)) {
        throw translateError(e, LogEventReader.getNextPosition(resumeToken));
      }
    }
    return encoder.build(resumeToken);
  }

  /** Returns whether the last batch ended inside a transaction, which is costly to reopen. */
  boolean isInTransaction() {
    return transactionEvents != null;
  }

  @Override
  public void close() {
    if (transactionEvents != null) {
      transactionEvents.close();
      transactionEvents = null;
    }
  }

  private void readTransaction(BatchEncoder encoder) {
    TransactionEventReader events =
        transactionEvents != null ? transactionEvents : openTransaction();
    while (events.hasNext() && encoder.getByteCount() < TARGET_BATCH_BYTES) {
      var event = events.next();
      encoder.addEvent(event);
      resumeToken = event.token();
    }
    if (!events.hasNext()) {
      resumeToken = events.getEndToken();
      close();
    }
  }

  private TransactionEventReader openTransaction() {
    long position = LogEventReader.getNextPosition(resumeToken);
    if (cursor == null) {
      cursor = log.openCursor(position - 1);
    }
    LoggedTransaction transaction =
        Objects.requireNonNull(cursor.poll(), "the position is not committed");
    Token endToken = Token.endOf(resumeToken.historyId(), resumeToken.shard(), position);
    TransactionEventReader events = TransactionEventReader.open(transaction, endToken, decoder);
    transactionEvents = events;
    if (!resumeToken.isEndOfPosition()) {
      events.skipFirstEvents(resumeToken.index() + 1);
    }
    return events;
  }

  private static TidemarkException translateError(RuntimeException error, long position) {
    if (error instanceof PositionExpiredException) {
      return TidemarkException.of(ErrorCode.POSITION_EXPIRED, String.valueOf(error.getMessage()));
    }
    if (error instanceof UncheckedIOException) {
      return TidemarkException.of(
          ErrorCode.UNAVAILABLE, "cannot read log position " + position + ": " + error, error);
    }
    return TidemarkException.of(
        ErrorCode.INTERNAL,
        "cannot decode the transaction at position " + position + ": " + error.getMessage(),
        error);
  }
}
