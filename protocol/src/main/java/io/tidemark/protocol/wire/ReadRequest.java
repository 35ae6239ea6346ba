package io.tidemark.protocol.wire;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows of one table that a read selects. A connection sends the table and columns once, in a
 * {@link Message.DefineTable}, and only the keys' values in each READ frame. Immutable and
 * thread-safe.
 *
 * @param keyColumns the columns of every key, which the answering schema resolves; empty for that
 *     schema's primary key
 */
public record ReadRequest(TableName table, List<String> keyColumns, List<Key> keys) {
  /** MySQL's limit on the columns of an index. */
  private static final int MAX_KEY_COLUMN_COUNT = 16;

  private static final int MAX_COLUMN_NAME_LENGTH = 64;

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
        table, keyColumns, isUniform ? List.copyOf(keys) : alignKeys(keys, keyColumns));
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
