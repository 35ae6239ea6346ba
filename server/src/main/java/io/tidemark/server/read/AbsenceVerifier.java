package io.tidemark.server.read;

import io.tidemark.mysql.catalog.ColumnConversion;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.KeyMismatchException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.RedefinitionIndex;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.conversion.ConversionSummary.LoggedConversion;
import io.tidemark.server.conversion.ExchangeTracer;
import io.tidemark.server.conversion.KeyConversions;
import io.tidemark.server.log.CommittedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a result in which a row may be absent, or another one, because DDL after the read's token
 * has converted its key. Thread-safe; no method blocks.
 */
final class AbsenceVerifier {
  private final CommittedLog log;
  private final Executor executor;
  private final RedefinitionIndex index;

  /** Creates a verifier that reads the log on {@code executor}, which must have one thread. */
  AbsenceVerifier(CommittedLog log, Executor executor) {
    this.log = log;
    this.executor = executor;
    index = new RedefinitionIndex(log);
  }

  /** Implements {@link RowLoader#hasStableKeys}. */
  boolean hasStableKeys(
      TableName table, List<String> keyColumns, long position, long lastPosition) {
    List<LoggedConversion> entries =
        addExchangedEntries(findEntries(table, position, lastPosition), position, lastPosition);
    if (entries == null || hasLostConversions(table, position)) {
      return false;
    }
    return entries.isEmpty()
        || entries.stream()
            .noneMatch(next -> keyColumns.stream().anyMatch(next.conversion()::affectsColumn));
  }

  /** Applies {@link ExchangeTracer#traceEntries} to a result of {@link #findEntries}. */
  private @Nullable List<LoggedConversion> addExchangedEntries(
      @Nullable List<LoggedConversion> entries, long position, long lastPosition) {
    return entries == null || entries.isEmpty()
        ? entries
        : new ExchangeTracer(
                table -> findEntries(table, position, lastPosition),
                table -> hasLostConversions(table, position))
            .traceEntries(entries);
  }

  /** Returns the conversions in log order, or null if the log must be indexed first. */
  private @Nullable List<LoggedConversion> findEntries(
      TableName table, long position, long lastPosition) {
    boolean isCommitted = lastPosition <= log.getLastPosition();
    ConversionSummary summary = log.getConversions();
    if (isCommitted && summary.isCompleteAfter(position)) {
      return summary.listEntries(table, position, lastPosition);
    }
    long expiredPosition = log.getFirstPosition() - 1;
    ConversionSummary expired = log.getExpiredConversions();
    List<LoggedConversion> retained =
        index.findEntries(table, Math.max(position, expiredPosition), lastPosition);
    if (retained == null || expiredPosition != log.getFirstPosition() - 1) {
      return null;
    }
    return position >= expiredPosition
        ? retained
        : Stream.concat(
                expired
                    .listEntries(table, position, Math.min(expiredPosition, lastPosition))
                    .stream(),
                retained.stream())
            .toList();
  }

  /** Implements {@link RowLoader#verifyAbsences}. */
  CompletableFuture<List<RowSet>> verifyAbsences(
      List<ReadRequest> requests, List<RowSet> results, long position, long lastPosition) {
    var future = new CompletableFuture<List<RowSet>>();
    // A result's position is an upper bound, which on a primary can be uncommitted.
    long endPosition = Math.min(lastPosition, log.getLastPosition());
    submitStep(requests, results, position, endPosition, future);
    return future;
  }

  /** Reads with old tokens take turns with the others. */
  private void submitStep(
      List<ReadRequest> requests,
      List<RowSet> results,
      long position,
      long lastPosition,
      CompletableFuture<List<RowSet>> future) {
    CompletableFuture.runAsync(
            () -> {
              if (future.isCancelled()) {
                return;
              }
              for (int readIndex = 0; readIndex < requests.size(); readIndex++) {
                ReadRequest request = requests.get(readIndex);
                List<LoggedConversion> ownEntries =
                    findEntries(request.table(), position, lastPosition);
                List<LoggedConversion> allEntries =
                    addExchangedEntries(ownEntries, position, lastPosition);
                List<LoggedConversion> databaseDrops =
                    findEntries(
                        new TableName(request.table().database(), ""), position, lastPosition);
                if (ownEntries == null || allEntries == null || databaseDrops == null) {
                  index.indexNextPart(position, lastPosition);
                  submitStep(requests, results, position, lastPosition, future);
                  return;
                }
                if (results.get(readIndex).dependsOnKeys(request.keyColumns())) {
                  // Another table's former types must not hide those of the rows that stayed.
                  for (List<LoggedConversion> entries :
                      Stream.of(ownEntries, allEntries).distinct().toList()) {
                    checkResult(
                        request,
                        results.get(readIndex),
                        Stream.concat(databaseDrops.stream(), entries.stream())
                            .map(LoggedConversion::conversion)
                            .toList(),
                        position);
                  }
                }
              }
              future.complete(results);
            },
            executor)
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                future.completeExceptionally(failure);
              }
            });
  }

  private void checkResult(
      ReadRequest request, RowSet rows, List<ColumnConversion> conversions, long position) {
    TableSchema schema = rows.schema();
    List<Key> absentKeys = new ArrayList<>();
    List<Key> keys = KeyLists.normalizeRequest(schema, request).keys();
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      if (request.isWhere() || rows.rows()[keyIndex] == null) {
        absentKeys.add(keys.get(keyIndex));
      }
    }
    List<String> names = keys.isEmpty() ? request.keyColumns() : keys.get(0).getColumnNames();
    names = names.isEmpty() ? schema.getPrimaryKeyNames() : names;
    for (int valueIndex = 0; valueIndex < names.size(); valueIndex++) {
      int columnIndex = schema.findColumnIndex(names.get(valueIndex));
      List<@Nullable Object> values = new ArrayList<>();
      for (Key key : absentKeys) {
        values.add(key.getValues().get(valueIndex));
      }
      if (columnIndex >= 0
          && mayHaveOtherKey(
              request.table(),
              selectConversions(conversions, request, schema, schema.getColumn(columnIndex)),
              schema.getColumn(columnIndex),
              rows.hasAbsence(request.keyColumns()) ? values : null,
              position)) {
        throw TidemarkException.ofInvalidArgument(
            new KeyMismatchException(
                schema,
                names,
                "DDL after the token may have converted the values of column '%s'"
                    .formatted(names.get(valueIndex))));
      }
    }
  }

  /** Additions concern only columns that identify a row, and no other column of a where. */
  private static List<ColumnConversion> selectConversions(
      List<ColumnConversion> conversions, ReadRequest request, TableSchema schema, Column column) {
    boolean isKey = !request.isWhere() || schema.getPrimaryKeyNames().contains(column.name());
    return conversions.stream()
        .filter(next -> next.affectsColumn(column.name()) && (isKey || !next.isAddition()))
        .toList();
  }

  /** Judges one key column; {@code absentValues} is null if every key has a row. */
  private boolean mayHaveOtherKey(
      TableName table,
      List<ColumnConversion> conversions,
      Column column,
      @Nullable List<@Nullable Object> absentValues,
      long position) {
    return hasLostConversions(table, position)
        || KeyConversions.addsRemovedColumn(
            conversions, isRetained(position) || log.getConversions().isCompleteAfter(position))
        || KeyConversions.mayReassignValue(conversions, column)
        || (absentValues != null
            && KeyConversions.mayChangeValue(
                conversions, isRetained(position), column, absentValues));
  }

  private boolean isRetained(long position) {
    return position >= log.getFirstPosition() - 1;
  }

  private boolean hasLostConversions(TableName table, long position) {
    return !isRetained(position) && log.getExpiredConversions().hasEvictionAfter(table, position);
  }
}
