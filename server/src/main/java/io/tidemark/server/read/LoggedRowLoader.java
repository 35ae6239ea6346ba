package io.tidemark.server.read;

import io.tidemark.mysql.decode.Change;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.CacheFill;
import io.tidemark.server.cache.RowCache;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.CacheEffects;
import io.tidemark.server.change.CommittedChanges;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.TransactionLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the evicted rows of a node's cache from the transactions that last changed them. See
 * journal/decisions/uncached-replays.md. Thread-safe.
 */
final class LoggedRowLoader implements ReplayLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoggedRowLoader.class);

  /** Decoding more of the log than this for one key costs more than a query. */
  private static final int MAX_LOG_BYTES_PER_KEY = 64 << 10;

  /** Bounds the memory of one batch. Queries answer the keys beyond it. */
  private static final int MAX_BATCH_BYTES = 8 << 20;

  /** Covers the objects of a decoded change, whose logged form can be far smaller. */
  private static final int OVERHEAD_BYTES_PER_CHANGE = 256;

  private final ThreadLocal<TransactionDecoder> decoders =
      ThreadLocal.withInitial(TransactionDecoder::new);
  private final RowCache cache;
  private final TransactionLookup log;
  private final Executor executor;

  LoggedRowLoader(RowCache cache, TransactionLookup log, Executor executor) {
    this.cache = cache;
    this.log = log;
    this.executor = executor;
  }

  @Override
  public boolean tryPrepareRead(ReplayRead read) {
    ReadRequest request = read.requests.get(0);
    long[] positions =
        read.requests.size() > 1 || request.isWhere()
            ? null
            : cache.findLastChanges(request.table(), request.keys());
    if (positions != null) {
      read.changePositions = positions;
    }
    return positions != null;
  }

  @Override
  public CompletableFuture<?> loadBatch(List<ReplayRead> reads) {
    return CompletableFuture.runAsync(
        () -> TaskGuard.runGuarded(() -> answerReads(reads)), executor);
  }

  private void answerReads(List<ReplayRead> reads) {
    Map<Long, DecodedTransaction> transactions = decodeTransactions(reads);
    Map<TableName, Set<Key>> frequentKeys = new HashMap<>();
    for (ReplayRead read : reads) {
      ReadRequest request = read.requests.get(0);
      RowSet rows =
          cache.restoreRows(request.table(), request.keys(), read.position, transactions::get);
      if (rows != null) {
        read.completeRead(List.of(rows), null);
        if (read.isFrequent) {
          frequentKeys
              .computeIfAbsent(request.table(), table -> new LinkedHashSet<>())
              .addAll(request.keys());
        }
      }
    }
    frequentKeys.forEach(
        (table, keys) -> {
          CacheFill fill = cache.beginFill(table, List.copyOf(keys), /* isLive= */ false);
          RowSet rows = cache.restoreRows(table, fill.keys, 0, transactions::get);
          if (rows != null) {
            cache.completeFill(fill, rows, rows.position());
          }
        });
  }

  private Map<Long, DecodedTransaction> decodeTransactions(List<ReplayRead> reads) {
    long[] positions =
        reads.stream().flatMapToLong(read -> Arrays.stream(read.changePositions)).toArray();
    Arrays.sort(positions);
    Map<Long, DecodedTransaction> transactions = new HashMap<>();
    long remainingBytes = MAX_BATCH_BYTES;
    try (TransactionLookup.Session session = log.openSession()) {
      for (int start = 0, end = 0; start < positions.length && remainingBytes > 0; start = end) {
        while (end < positions.length && positions[end] == positions[start]) {
          end++;
        }
        LoggedTransaction logged =
            positions[start] == 0 ? null : session.readTransaction(positions[start]);
        if (logged != null && logged.getSizeBytes() / (end - start) <= MAX_LOG_BYTES_PER_KEY) {
          List<Change> changes = new ArrayList<>();
          remainingBytes = decodeChanges(logged, changes, remainingBytes);
          if (remainingBytes > 0) {
            transactions.put(
                positions[start],
                new DecodedTransaction(
                    positions[start], CacheEffects.fromChanges(logged, changes)));
          }
        }
      }
    } catch (RuntimeException e) {
      // Retention can delete a segment at any time. A replay of it reports any other cause.
      LOGGER.debug("Queries answer the reads whose transactions cannot be decoded", e);
    }
    return transactions;
  }

  /** Returns what is left of {@code maxBytes}. Unless that is positive, changes can be missing. */
  private long decodeChanges(LoggedTransaction transaction, List<Change> changes, long maxBytes) {
    long remainingBytes = maxBytes;
    try (ChangeReader reader = CommittedChanges.openChanges(transaction, decoders.get())) {
      reader.setMaxRowBytes(MAX_BATCH_BYTES);
      for (Change change = reader.next();
          change != null && remainingBytes > 0;
          change = reader.next()) {
        changes.add(change);
        remainingBytes -=
            OVERHEAD_BYTES_PER_CHANGE + getLength(change.before()) + getLength(change.after());
      }
    }
    return remainingBytes;
  }

  private static long getLength(@Nullable Row row) {
    return row == null ? 0 : row.getLength();
  }
}
