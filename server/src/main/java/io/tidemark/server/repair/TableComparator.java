package io.tidemark.server.repair;

import com.mysql.cj.exceptions.MysqlErrorNumbers;
import io.tidemark.mysql.compare.Operand;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the rows of a table, in chunks of its primary key. Each chunk is compared at one
 * position, but different chunks need not be. Thread-safe: threads with their own {@link CopyGroup}
 * compare different chunks.
 */
final class TableComparator {
  private static final int MIN_CHUNK_ROWS = 500;
  private static final int MAX_CHUNK_ROWS = 100_000;

  /** The rows of one key listing, and so the keys that are in memory. */
  private static final int MAX_LISTED_ROWS = 2000;

  private static final int BUCKET_COUNT = 1024;
  private static final long CHECKSUM_RANGE = 1L << 32;

  /**
   * A range of rows that was compared.
   *
   * @param differingNodeIds the replicas whose rows differ from the primary's
   */
  record Chunk(String condition, long rowCount, Set<String> differingNodeIds) {}

  /** Receives a bounded number of differing keys at a time. */
  interface KeyHandler {
    /** Returns whether to go on listing. */
    boolean handleKeys(Set<RowKey> keys) throws SQLException, IOException, InterruptedException;
  }

  private final ShardCopies shard;
  private final TableQueries queries;
  private final long ddlPosition;
  private final long targetChunkNs;
  private final Deque<String> failedRanges = new ArrayDeque<>();
  private volatile int chunkRows = MIN_CHUNK_ROWS;
  private @Nullable RowKey lowerBound;
  private boolean hasTakenLastRange;

  /** Starts a pass whose chunks take about {@code targetChunkTime}. */
  TableComparator(ShardCopies shard, CopyGroup copies, TableName table, Duration targetChunkTime)
      throws SQLException {
    this.shard = shard;
    ddlPosition = shard.history().findDdlPosition(table);
    queries = new TableQueries(copies.getPrimaryConnection().readLayout(table));
    targetChunkNs = shard.context().addNetworkTime(targetChunkTime).toNanos();
  }

  TableLayout getLayout() {
    return queries.getLayout();
  }

  /** Returns whether the last chunk has been started. */
  synchronized boolean isExhausted() {
    return hasTakenLastRange && failedRanges.isEmpty();
  }

  /** Starts another pass with the same layout. */
  synchronized void restart() {
    lowerBound = null;
    hasTakenLastRange = false;
  }

  /** Returns whether DDL has changed the table since the pass started. */
  boolean isOutdated() {
    return shard.history().findDdlPosition(getLayout().table()) > ddlPosition;
  }

  /**
   * Compares the next chunk, or returns null if none is left. A chunk that fails is the next again.
   */
  @Nullable Chunk compareNextChunk(CopyGroup copies)
      throws SQLException, IOException, InterruptedException {
    copies.refreshSnapshots(ddlPosition);
    String condition = null;
    try {
      condition = takeNextRange(copies);
      return condition == null ? null : compareRange(copies, condition);
    } catch (CopyException e) {
      synchronized (this) {
        // DISCARD TABLESPACE is replicated, and leaves no rows to compare.
        if (e.getCause() instanceof SQLException cause
            && cause.getErrorCode() == MysqlErrorNumbers.ER_TABLESPACE_DISCARDED) {
          hasTakenLastRange = true;
          return null;
        }
        if (condition != null) {
          failedRanges.add(condition);
        }
      }
      throw e;
    }
  }

  /** Lists the differing keys of the chunk that {@code copies} compared last. */
  void listKeys(CopyGroup copies, Chunk chunk, KeyHandler handler)
      throws SQLException, IOException, InterruptedException {
    listKeysByBucket(copies, chunk.condition(), BUCKET_COUNT, handler);
  }

  /** Returns, for each node whose rows differ from the first node's, those that only one has. */
  static Map<String, Set<RawRow>> findDifferingRows(Map<String, List<RawRow>> rowsByNode) {
    Set<RawRow> primaryRows = new LinkedHashSet<>(rowsByNode.values().iterator().next());
    Map<String, Set<RawRow>> differences = new TreeMap<>();
    rowsByNode.forEach(
        (nodeId, rows) -> {
          Set<RawRow> difference = new LinkedHashSet<>(primaryRows);
          for (RawRow row : rows) {
            if (!difference.remove(row)) {
              difference.add(row);
            }
          }
          if (!difference.isEmpty()) {
            differences.put(nodeId, difference);
          }
        });
    return differences;
  }

  private Chunk compareRange(CopyGroup copies, String condition)
      throws SQLException, IOException, InterruptedException {
    long startNs = System.nanoTime();
    Map<String, List<RawRow>> checksums = copies.queryAll(queries.formatChecksumQuery(condition));
    double growthFactor = Math.min(4, (double) targetChunkNs / (System.nanoTime() - startNs + 1));
    long rowCount = checksums.values().iterator().next().get(0).getLong(0);
    chunkRows = (int) Math.max(MIN_CHUNK_ROWS, Math.min(MAX_CHUNK_ROWS, rowCount * growthFactor));
    shard.metrics().countComparedRows(rowCount);
    Set<String> differingNodeIds = findDifferingRows(checksums).keySet();
    // A snapshot does not hide DDL, which the copies execute at different times.
    if (!differingNodeIds.isEmpty() && isOutdated()) {
      throw new SQLTransientException("DDL has changed " + getLayout().table());
    }
    return new Chunk(condition, rowCount, differingNodeIds);
  }

  private synchronized @Nullable String takeNextRange(CopyGroup copies)
      throws IOException, InterruptedException {
    if (hasTakenLastRange || !failedRanges.isEmpty()) {
      return failedRanges.poll();
    }
    List<Operand> rangeKey = queries.getLayout().getRangeKey();
    List<RawRow> rows =
        rangeKey.isEmpty()
            ? List.of()
            : copies.queryNode(
                copies.getPrimaryId(), queries.formatBoundQuery(lowerBound, chunkRows));
    RowKey upperBound = rows.isEmpty() ? null : RowKey.readKey(rangeKey, rows.get(0));
    String condition = queries.formatRangeCondition(lowerBound, upperBound);
    lowerBound = upperBound;
    hasTakenLastRange = upperBound == null;
    return condition;
  }

  /** Lists small differing buckets together, and divides large ones. Returns whether to go on. */
  private boolean listKeysByBucket(
      CopyGroup copies, String condition, long bucketCount, KeyHandler handler)
      throws SQLException, IOException, InterruptedException {
    Map<Long, Long> rowCountsByBucket = new TreeMap<>();
    for (RawRow row :
        queryDifferingRows(copies, queries.formatBucketQuery(condition, bucketCount))) {
      rowCountsByBucket.merge(row.getLong(2), row.getLong(0), Math::max);
    }
    Deque<Map.Entry<Long, Long>> remaining = new ArrayDeque<>(rowCountsByBucket.entrySet());
    while (!remaining.isEmpty()) {
      List<Long> buckets = new ArrayList<>();
      long rowCount = 0;
      do {
        rowCount += remaining.getFirst().getValue();
        buckets.add(remaining.removeFirst().getKey());
      } while (!remaining.isEmpty()
          && rowCount + remaining.getFirst().getValue() <= MAX_LISTED_ROWS);
      String subset = condition + " AND " + queries.formatBucketCondition(bucketCount, buckets);
      boolean continues =
          (rowCount > MAX_LISTED_ROWS && bucketCount < CHECKSUM_RANGE)
              ? listKeysByBucket(copies, subset, bucketCount * BUCKET_COUNT, handler)
              : handler.handleKeys(
                  queryDifferingRows(copies, queries.formatKeyQuery(subset)).stream()
                      .map(queries::readKey)
                      .collect(Collectors.toCollection(LinkedHashSet::new)));
      if (!continues) {
        return false;
      }
    }
    return true;
  }

  private static List<RawRow> queryDifferingRows(CopyGroup copies, String sql)
      throws IOException, InterruptedException {
    copies.refreshSnapshots(copies.getPosition());
    return findDifferingRows(copies.queryAll(sql)).values().stream().flatMap(Set::stream).toList();
  }
}
