package io.tidemark.server.delivery;

import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.RowTooLargeException;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of one committed transaction in bounded memory. Every event carries the
 * transaction's event count, so a small transaction is buffered and a large one is counted first.
 * Not thread-safe.
 */
final class TransactionEventReader implements AutoCloseable {
  /** The logged size up to which a transaction is buffered whatever its number of changes. */
  static final long MAX_BUFFERED_LOG_BYTES = 1 << 20;

  /** Compression and narrow rows make the decoded size exceed the logged size. */
  private static final long MAX_BUFFERED_HEAP_BYTES = 4 << 20;

  /** Bounds the time for which a transaction above that size delays later ones. */
  private static final int MAX_BUFFERED_CHANGE_COUNT = 8_192;

  /** The heap memory of a change beyond its values. */
  static final int CHANGE_OVERHEAD_BYTES = 200;

  private final Token endToken;
  private final TransactionInfo transactionInfo;
  private final List<Change> bufferedChanges;
  private final @Nullable ChangeReader streamedChanges;
  private int nextIndex;

  private TransactionEventReader(
      LoggedTransaction transaction,
      Token afterToken,
      int eventCount,
      List<Change> bufferedChanges,
      @Nullable ChangeReader streamedChanges) {
    this.endToken =
        Token.endOf(afterToken.historyId(), afterToken.shard(), transaction.getPosition());
    this.transactionInfo =
        new TransactionInfo(
            transaction.getGtid().toString(), transaction.getCommitTimeMicros() / 1000, eventCount);
    this.bufferedChanges = bufferedChanges;
    this.streamedChanges = streamedChanges;
    if (afterToken.position() == transaction.getPosition()) {
      nextIndex = Math.min(afterToken.index(), eventCount - 1) + 1;
    }
    if (streamedChanges != null && nextIndex < eventCount) {
      streamedChanges.skipChanges(nextIndex);
    }
  }

  /** Opens a reader of the events after {@code afterToken} in a transaction of any size. */
  static TransactionEventReader open(
      LoggedTransaction transaction,
      Token afterToken,
      int eventCount,
      long maxRowBytes,
      TransactionDecoder decoder) {
    ChangeReader changes = CommittedChanges.openChanges(transaction, decoder);
    changes.setMaxRowBytes(maxRowBytes);
    return new TransactionEventReader(transaction, afterToken, eventCount, List.of(), changes);
  }

  /** Returns a reader of the result of {@link #bufferChanges}, which holds no resource. */
  static TransactionEventReader wrap(
      LoggedTransaction transaction, Token afterToken, List<Change> changes) {
    return new TransactionEventReader(transaction, afterToken, changes.size(), changes, null);
  }

  /** Returns all changes of {@code transaction}, or null if they are too large to buffer. */
  static @Nullable List<Change> bufferChanges(
      LoggedTransaction transaction, long maxLogBytes, TransactionDecoder decoder) {
    long logBytes = CommittedChanges.getSizeBytes(transaction);
    if (logBytes > maxLogBytes
        || (logBytes > MAX_BUFFERED_LOG_BYTES && hasManyChanges(transaction, decoder))) {
      return null;
    }
    long maxHeapBytes = Math.max(MAX_BUFFERED_HEAP_BYTES, maxLogBytes);
    List<Change> changes = new ArrayList<>();
    long heapBytes = 0;
    try (ChangeReader reader = CommittedChanges.openChanges(transaction, decoder)) {
      reader.setMaxRowBytes(maxHeapBytes);
      for (Change change = reader.next(); change != null; change = reader.next()) {
        heapBytes += CHANGE_OVERHEAD_BYTES;
        heapBytes += BatchEncoder.getLength(change.before());
        heapBytes += BatchEncoder.getLength(change.after());
        // The event of each table repeats the statement.
        heapBytes += change.ddl() == null ? 0 : change.ddl().length();
        if (heapBytes > maxHeapBytes) {
          return null;
        }
        changes.add(change);
      }
    } catch (RowTooLargeException e) {
      return null;
    }
    return changes;
  }

  private static boolean hasManyChanges(LoggedTransaction transaction, TransactionDecoder decoder) {
    try (ChangeReader reader = CommittedChanges.openChanges(transaction, decoder)) {
      reader.setMaxRowBytes(MAX_BUFFERED_LOG_BYTES);
      return reader.skipChanges(MAX_BUFFERED_CHANGE_COUNT + 1L) > MAX_BUFFERED_CHANGE_COUNT;
    }
  }

  boolean hasNext() {
    return nextIndex < transactionInfo.eventCount();
  }

  ChangeEvent next() {
    Change change =
        streamedChanges == null
            ? bufferedChanges.get(nextIndex)
            : readStreamedChange(streamedChanges);
    if (change == null) {
      throw new IllegalStateException(
          "transaction ended after %d of %d events"
              .formatted(nextIndex, transactionInfo.eventCount()));
    }
    return createEvent(change, takeToken(), transactionInfo);
  }

  static ChangeEvent createEvent(Change change, Token token, TransactionInfo transactionInfo) {
    boolean hasRow = change.before() != null || change.after() != null;
    var event =
        new ChangeEvent(
            token,
            change.operation(),
            change.table(),
            hasRow ? change.schema() : null,
            change.key(),
            change.before(),
            change.after(),
            change.ddl(),
            transactionInfo,
            change.exactParent());
    return change.operation() == Operation.CASCADE && change.exactParent() == null
        ? event.toUndeterminedCascade()
        : event;
  }

  Token getEndToken() {
    return endToken;
  }

  @Override
  public void close() {
    if (streamedChanges != null) {
      streamedChanges.close();
    }
  }

  private @Nullable Change readStreamedChange(ChangeReader changes) {
    try {
      return changes.next();
    } catch (RowTooLargeException e) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          String.valueOf(e.getMessage()),
          new OversizedEventException(takeToken(), e));
    }
  }

  private Token takeToken() {
    return new Token(endToken.historyId(), endToken.shard(), endToken.position(), nextIndex++);
  }
}
