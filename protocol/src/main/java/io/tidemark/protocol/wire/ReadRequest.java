package io.tidemark.protocol.wire;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Projection;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The rows of one table that a read selects, by keys or by equal values of indexed columns. A
 * connection sends the table and columns once, in a {@link Message.DefineTable}, and only the
 * values in each frame. Immutable and thread-safe.
 *
 * @param keyColumns the columns of every key, which the answering schema resolves; empty for that
 *     schema's primary key
 * @param isWhere whether {@code keys} has one element that selects all rows with its values
 * @param columns the columns of the result's rows; empty for all
 */
public record ReadRequest(
    TableName table,
    List<String> keyColumns,
    List<Key> keys,
    boolean isWhere,
    List<String> columns) {
  /** The largest number of requests that are read from one state. */
  public static final int MAX_READ_COUNT = 1_000;

  /** The largest number of rows that the {@code where} requests among them select in total. */
  public static final int MAX_WHERE_ROW_COUNT = 100_000;

  /** MySQL's limit on the columns of an index. */
  private static final int MAX_KEY_COLUMN_COUNT = 16;

  private static final int MAX_COLUMN_NAME_LENGTH = 64;

  /** Rejects a {@code where} without named values with {@link ErrorCode#INVALID_REQUEST}. */
  public ReadRequest {
    if (isWhere && (keyColumns.isEmpty() || keys.size() != 1)) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "'where' for table " + table + " needs one set of named columns");
    }
  }

  /** Creates a request for whole rows. */
  public ReadRequest(TableName table, List<String> keyColumns, List<Key> keys, boolean isWhere) {
    this(table, keyColumns, keys, isWhere, List.of());
  }

  /** Returns this request for only the columns {@code names}, which rows have in table order. */
  public ReadRequest withColumns(String... names) {
    return withColumns(List.of(names));
  }

  /** Like {@link #withColumns(String...)}; an empty list means all columns. */
  public ReadRequest withColumns(List<String> names) {
    try {
      Projection.checkNames("columns", names);
    } catch (IllegalArgumentException e) {
      throw TidemarkException.ofInvalidArgument(e);
    }
    return new ReadRequest(table, keyColumns, keys, isWhere, List.copyOf(names));
  }

  /** Returns whether one of {@code requests} names its columns. */
  public static boolean hasColumns(List<ReadRequest> requests) {
    for (int index = 0; index < requests.size(); index++) {
      if (!requests.get(index).columns.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@code requests} as reads of whole rows, which is all that a row cache may hold. */
  public static List<ReadRequest> removeColumns(List<ReadRequest> requests) {
    return hasColumns(requests)
        ? requests.stream().map(request -> request.withColumns(List.of())).toList()
        : requests;
  }

  /** Returns {@link Projection#of}, or throws {@link ErrorCode#INVALID_REQUEST}. */
  public static Projection bindColumns(TableSchema schema, List<String> columns) {
    try {
      return Projection.of(schema, columns);
    } catch (IllegalArgumentException e) {
      throw TidemarkException.of(ErrorCode.INVALID_REQUEST, "'columns': " + e.getMessage(), e);
    }
  }

  /** Returns {@code result}, which has whole rows, with this request's columns. */
  public ReadResult projectResult(ReadResult result) {
    return projectResult(result, byte[]::new);
  }

  private ReadResult projectResult(ReadResult result, IntFunction<byte[]> allocator) {
    if (columns.isEmpty()) {
      return result;
    }
    Projection projection = bindColumns(result.schema(), columns);
    return new ReadResult(
        Collections.unmodifiableList(projection.projectRows(result.rows(), allocator)),
        projection.getSchema(),
        result.token(),
        result.nodeId(),
        result.cacheable());
  }

  /**
   * Returns the projected result of each of {@code requests}, with arrays from {@code allocator}.
   */
  public static MultiReadResult projectResults(
      List<ReadRequest> requests, MultiReadResult result, IntFunction<byte[]> allocator) {
    List<ReadResult> results = new ArrayList<>(requests.size());
    requests.forEach(
        request ->
            results.add(request.projectResult(result.results().get(results.size()), allocator)));
    return new MultiReadResult(List.copyOf(results), result.token(), result.nodeId());
  }

  /** Selects one row of {@code database.table}, or null, for each of {@code keys}. */
  public static ReadRequest of(String table, Key... keys) {
    return of(TableName.parse(table), List.of(keys));
  }

  /**
   * Returns the request for {@code keys}, all with the columns of the first key that has names.
   *
   * @throws TidemarkException with {@link ErrorCode#KEY_MISMATCH} if another key names other
   *     columns
   */
  public static ReadRequest of(TableName table, List<Key> keys) {
    List<String> keyColumns = List.of();
    boolean isUniform = true;
    for (Key key : keys) {
      keyColumns = keyColumns.isEmpty() ? key.getColumnNames() : keyColumns;
      isUniform &= key.getColumnNames().equals(keys.get(0).getColumnNames());
    }
    checkKeyColumns(keyColumns);
    return new ReadRequest(
        table, keyColumns, isUniform ? List.copyOf(keys) : alignKeys(keys, keyColumns), false);
  }

  /**
   * Selects all rows of {@code database.table} whose {@code column} equals {@code value}, in
   * ascending primary key order. The column must be the first of a B-tree index.
   */
  public static ReadRequest ofWhere(String table, String column, Object value) {
    return ofWhere(TableName.parse(table), Key.of(value).withColumnNames(List.of(column)));
  }

  /** Like {@link #ofWhere(String, String, Object)}, for an index's leading columns in any order. */
  public static ReadRequest ofWhere(String table, Map<String, ?> valuesByColumn) {
    return ofWhere(
        TableName.parse(table),
        Key.of(valuesByColumn.values().toArray())
            .withColumnNames(List.copyOf(valuesByColumn.keySet())));
  }

  /** Like {@link #ofWhere(String, Map)}, for the columns that {@code values} names. */
  public static ReadRequest ofWhere(TableName table, Key values) {
    checkKeyColumns(values.getColumnNames());
    return new ReadRequest(table, values.getColumnNames(), List.of(values), true);
  }

  /** Throws unless {@code readCount} is from 1 to {@link #MAX_READ_COUNT}. */
  public static void checkReadCount(int readCount) {
    if (readCount < 1 || readCount > MAX_READ_COUNT) {
      throw TidemarkException.of(
          readCount < 1 ? ErrorCode.INVALID_REQUEST : ErrorCode.REQUEST_TOO_LARGE,
          "a request must have from 1 to " + MAX_READ_COUNT + " reads");
    }
  }

  /** Returns the number of keys in {@code requests}, where each {@code where} counts as one. */
  public static int countKeys(List<ReadRequest> requests) {
    int keyCount = 0;
    for (int index = 0; index < requests.size(); index++) {
      keyCount += requests.get(index).keys().size();
    }
    return keyCount;
  }

  /** Bounds the memory that a connection's table definitions retain. */
  static void checkKeyColumns(List<String> keyColumns) {
    for (int index = 0; index < keyColumns.size(); index++) {
      if (index == MAX_KEY_COLUMN_COUNT
          || keyColumns.get(index).length() > MAX_COLUMN_NAME_LENGTH) {
        throw TidemarkException.of(
            ErrorCode.INVALID_REQUEST,
            "a key has at most %d columns, with names of at most %d characters"
                .formatted(MAX_KEY_COLUMN_COUNT, MAX_COLUMN_NAME_LENGTH));
      }
    }
  }

  private static List<Key> alignKeys(List<Key> keys, List<String> keyColumns) {
    List<Key> alignedKeys = new ArrayList<>(keys.size());
    for (Key key : keys) {
      Key aligned =
          key.getColumnNames().isEmpty()
              ? key.withColumnNames(keyColumns)
              : key.reorderColumns(keyColumns);
      if (aligned == null) {
        throw TidemarkException.of(
            ErrorCode.KEY_MISMATCH,
            "one read has keys with the columns %s and %s; read them separately"
                .formatted(keyColumns, key.getColumnNames()));
      }
      alignedKeys.add(aligned);
    }
    return List.copyOf(alignedKeys);
  }
}
