package io.tidemark.server.log;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.server.log.store.SegmentStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Appends to the shard's log as the leader of one term.
 *
 * <p>The appends that take effect are always a prefix of the calls made on this writer: there is no
 * gap, even across a failed leadership transfer. A future completes once its entry is on a quorum
 * of disks and readable from the local {@link CommittedLog}. A failed future means that the outcome
 * is unknown, and every later call fails.
 *
 * <p>Futures complete in order on the thread that applies the log, so callbacks must not block. The
 * caller bounds the bytes in flight. Thread-safe; arrays are copied before a call returns.
 */
public interface LogWriter {
  /** The recommended upper bound of the event bytes in one append. */
  int TARGET_ENTRY_BYTES = 256 << 10;

  /** The largest encoded entry that is accepted. */
  int MAX_ENTRY_BYTES = SegmentStore.MAX_PAYLOAD_BYTES;

  /** Appends the first entry. Fails if the log already has a genesis. */
  CompletableFuture<Void> appendGenesis(Genesis genesis);

  /** Appends complete transactions as one entry, and yields the position of the last one. */
  CompletableFuture<Long> appendTransactions(List<BinlogTransaction> transactions);

  /**
   * Appends a chunk, other than the last, of a large transaction. Chunks may be cut at any byte,
   * also inside an event. A first chunk invalidates any unfinished transaction.
   */
  CompletableFuture<Void> appendChunk(boolean isFirst, byte[] events);

  /** Appends the last chunk (possibly empty) of a large transaction, and yields its position. */
  CompletableFuture<Long> appendLastChunk(TransactionMetadata info, byte[] events);

  /**
   * Appends the catalog that holds for all later transactions.
   *
   * @param previous the catalog after all earlier appends, so that only the difference is logged
   */
  CompletableFuture<Void> appendCatalog(Catalog previous, Catalog catalog);

  /**
   * Appends the result of {@link LoggedTransaction#pollCorrection} for the earlier {@code gtid}.
   */
  CompletableFuture<Void> appendCorrection(Gtid gtid, byte[] statement);
}
