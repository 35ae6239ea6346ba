package io.tidemark.server.change;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.ConversionRecovery;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The logged statements that can change the values of existing columns, by table. It indexes only
 * the ranges that are requested, and of those only what the log retains. Every range here excludes
 * {@code afterPosition} and includes {@code lastPosition}. Thread-safe, if one thread calls {@link
 * #indexNextPart}.
 */
public final class RedefinitionIndex {
  private static final int MAX_PART_LENGTH = 8_192;

  private final CommittedLog log;
  private final Map<TableName, NavigableMap<Long, List<ColumnConversion>>> statementsByTable =
      new HashMap<>();

  /** The last position of each indexed range, by its {@code afterPosition}. No two are adjacent. */
  private final NavigableMap<Long, Long> indexedRanges = new TreeMap<>();

  public RedefinitionIndex(CommittedLog log) {
    this.log = log;
  }

  /** Returns the conversions of {@code table} in log order, or null if the range is not indexed. */
  public synchronized @Nullable List<LoggedConversion> findEntries(
      TableName table, long afterPosition, long lastPosition) {
    if (findIndexedEnd(afterPosition) < lastPosition) {
      return null;
    }
    NavigableMap<Long, List<ColumnConversion>> statements = statementsByTable.get(table);
    return statements == null || afterPosition >= lastPosition
        ? List.of()
        : statements.subMap(afterPosition, false, lastPosition, true).entrySet().stream()
            .flatMap(
                statement ->
                    statement.getValue().stream()
                        .map(conversion -> new LoggedConversion(statement.getKey(), conversion)))
            .toList();
  }

  /** Indexes a bounded part of a committed range. Blocking. */
  public void indexNextPart(long afterPosition, long lastPosition) {
    long partStart = findIndexedEnd(afterPosition);
    long partEnd = Math.min(lastPosition, partStart + MAX_PART_LENGTH);
    if (partStart < partEnd) {
      for (LogCursor cursor = log.openCursor(partStart); cursor.getPosition() < partEnd; ) {
        LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
        if (transaction.getKind() == TransactionKind.DDL) {
          addStatement(transaction);
        }
      }
      addRange(partStart, partEnd);
    }
  }

  /** Returns the position through which the log after {@code afterPosition} needs no indexing. */
  private synchronized long findIndexedEnd(long afterPosition) {
    long position = Math.max(afterPosition, log.getFirstPosition() - 1);
    Map.Entry<Long, Long> range = indexedRanges.floorEntry(position);
    return range == null ? position : Math.max(position, range.getValue());
  }

  private void addStatement(LoggedTransaction transaction) {
    Map<TableName, List<ColumnConversion>> conversionsByTable =
        ConversionRecovery.readConversions(transaction).stream()
            .collect(Collectors.groupingBy(ColumnConversion::table));
    synchronized (this) {
      conversionsByTable.forEach(
          (table, conversions) ->
              statementsByTable
                  .computeIfAbsent(table, name -> new TreeMap<>())
                  .put(transaction.getPosition(), conversions));
    }
  }

  private synchronized void addRange(long afterPosition, long lastPosition) {
    Map.Entry<Long, Long> previous = indexedRanges.floorEntry(afterPosition);
    long start =
        previous != null && previous.getValue() >= afterPosition
            ? previous.getKey()
            : afterPosition;
    Map<Long, Long> merged = indexedRanges.subMap(start, true, lastPosition, true);
    long end = merged.values().stream().reduce(lastPosition, Math::max);
    merged.clear();
    indexedRanges.put(start, end);

    long firstPosition = log.getFirstPosition();
    indexedRanges.values().removeIf(rangeEnd -> rangeEnd < firstPosition);
    statementsByTable.values().forEach(statements -> statements.headMap(firstPosition).clear());
    statementsByTable.values().removeIf(Map::isEmpty);
  }
}
