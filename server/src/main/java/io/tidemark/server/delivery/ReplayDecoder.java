package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.Change;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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

  /**
   * A smaller transaction is always decoded, so that subscribers of different tables share the
   * batches of ordinary traffic.
   */
  static final long MIN_OMITTED_BYTES = 32 << 10;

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
   * a range is returned as a placeholder. A bulk transaction that {@code filter} rejects is
   * omitted.
   */
  EncodedBatch readBatch(int targetBytes, EventFilter filter) {
    BatchEncoder encoder = BatchEncoder.createWithThreadBuffer(format);
    Token startToken = resumeToken;
    Set<TableName> omittedTables = new HashSet<>();
    try {
      if (!tryEncodeTransactions(encoder, targetBytes, filter, omittedTables)
          && resumeToken.equals(startToken)) {
        LargeTransaction transaction = LargeTransaction.of(skipTransaction());
        return EncodedBatch.createPlaceholder(transaction, resumeToken);
      }
    } catch (RuntimeException e) {
      close();
      if (resumeToken.equals(startToken)) {
        throw e;
      }
    }
    return encoder.build(resumeToken).withOmittedTables(omittedTables);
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
  private boolean tryEncodeTransactions(
      BatchEncoder encoder, int targetBytes, EventFilter filter, Set<TableName> omittedTables) {
    while (hasRemaining() && encoder.getByteCount() < targetBytes) {
      if (openEvents == null) {
        if (mayOmit(unopenedTransactions.element(), filter)) {
          omittedTables.addAll(Objects.requireNonNull(skipTransaction().getTables()));
          continue;
        }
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

  /** A placeholder is better for a large transaction, because it serves every subscriber. */
  private static boolean mayOmit(LoggedTransaction transaction, EventFilter filter) {
    long logBytes = CommittedChanges.getSizeBytes(transaction);
    return logBytes >= MIN_OMITTED_BYTES
        && logBytes <= TransactionEventReader.MAX_BUFFERED_LOG_BYTES
        && LargeTransaction.of(transaction).isRejectedBy(filter);
  }

  private LoggedTransaction skipTransaction() {
    LoggedTransaction transaction = unopenedTransactions.remove();
    resumeToken =
        Token.endOf(resumeToken.historyId(), resumeToken.shard(), transaction.getPosition());
    return transaction;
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
