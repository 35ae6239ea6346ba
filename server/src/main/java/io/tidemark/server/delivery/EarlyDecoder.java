package io.tidemark.server.delivery;

import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.UnfinishedTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes and counts the events of a large transaction while its chunks arrive, so that its first
 * batches are ready when it is committed. It is only an optimization: after any failure the {@link
 * LargeTransactionDecoder} decodes the transaction from the log. Not thread-safe.
 */
final class EarlyDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyDecoder.class);

  private final int shard;
  private final CommittedLog log;
  private final LargeTransactionCache cache;
  private final LargeTransactionDecoder decoder;
  private final Predicate<TableName> hasSubscriber;
  private final long minBytes;
  private final Executor executor;
  private @Nullable UnfinishedTransaction lastTransaction;
  private CompletableFuture<?> lastDecoding = CompletableFuture.completedFuture(true);

  /** Creates a decoder of transactions above {@code minBytes}, which blocks {@code executor}. */
  EarlyDecoder(
      int shard,
      CommittedLog log,
      LargeTransactionCache cache,
      LargeTransactionDecoder decoder,
      Predicate<TableName> hasSubscriber,
      long minBytes,
      Executor executor) {
    this.shard = shard;
    this.log = log;
    this.cache = cache;
    this.decoder = decoder;
    this.hasSubscriber = hasSubscriber;
    this.minBytes = minBytes;
    this.executor = executor;
  }

  /** Called after each chunk, on the thread that applies the log. */
  void handleChunk(UnfinishedTransaction transaction) {
    if (transaction.equals(lastTransaction)
        || transaction.getByteCount() <= minBytes
        || !lastDecoding.isDone()) {
      return;
    }
    lastTransaction = transaction;
    long previousPosition = transaction.getPosition() - 1;
    Token startToken =
        Token.endOf(log.getLineage().getHistoryId(previousPosition), shard, previousPosition);
    lastDecoding = CompletableFuture.runAsync(() -> tryDecode(transaction, startToken), executor);
    cache.awaitDecoding(startToken, lastDecoding);
  }

  private void tryDecode(UnfinishedTransaction transaction, Token startToken) {
    try (ChangeReader changes =
        new TransactionDecoder()
            .openChanges(
                BinlogEventReader.of(transaction.openStream()), transaction.getCatalog())) {
      changes.setMaxRowBytes(LargeTransactionDecoder.MAX_SMALL_ROW_BYTES);
      decodeTransaction(transaction, changes, startToken);
    } catch (RuntimeException e) {
      LOGGER.debug("Cannot decode position {} before its commit", transaction.getPosition(), e);
    }
  }

  private void decodeTransaction(
      UnfinishedTransaction transaction, ChangeReader changes, Token startToken) {
    Change change = changes.next();
    if (change == null || !hasSubscriber.test(change.table())) {
      return;
    }
    var incompleteInfo = new TransactionInfo(readGtid(transaction), 0, 0);
    Token endToken = Token.endOf(startToken.historyId(), shard, transaction.getPosition());
    List<EncodedBatch> batches = new ArrayList<>();
    int eventCount = 0;
    long freeBytes = cache.getCapacityBytes() * 3 / 4;
    // After the commit, subscribers wait, and counting the rest is faster than decoding it.
    do {
      BatchEncoder encoder = BatchEncoder.createWithThreadBuffer(EventFormat.BINARY);
      Token token;
      do {
        token = new Token(endToken.historyId(), shard, endToken.position(), eventCount++);
        encoder.addEvent(TransactionEventReader.createEvent(change, token, incompleteInfo));
        change = changes.next();
      } while (change != null
          && encoder.getByteCount() < LargeTransactionDecoder.TARGET_BATCH_BYTES);
      EncodedBatch batch = encoder.build(change == null ? endToken : token);
      batches.add(batch);
      freeBytes -= batch.getRetainedBytes();
    } while (change != null && freeBytes > 0 && transaction.findResult() == null);
    int totalCount =
        Math.toIntExact(eventCount + (change == null ? 0 : 1 + changes.countChanges()));
    LoggedTransaction committed = Objects.requireNonNull(transaction.findResult());
    if (committed.getKind() == TransactionKind.ROWS
        && !changes.needsFallbackTables()
        && committed.getInfo().attributes().undeterminedTables().isEmpty()
        && committed.getGtid().toString().equals(incompleteInfo.gtid())
        && committed.getCatalog().equals(transaction.getCatalog())) {
      long commitTimeMs = committed.getCommitTimeMicros() / 1000;
      batches.forEach(batch -> batch.completeTransactionInfo(commitTimeMs, totalCount));
      decoder.recordDecoding(committed.getPosition(), eventCount, totalCount);
      cache.addLeadingBatches(startToken, batches);
    }
  }

  private static String readGtid(UnfinishedTransaction transaction) {
    try (BinlogEventReader events = BinlogEventReader.of(transaction.openStream())) {
      return GtidEvent.parse(Objects.requireNonNull(events.nextPrefix())).gtid().toString();
    }
  }
}
