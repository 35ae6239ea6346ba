package io.tidemark.protocol;

import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * One committed change, or one snapshot row. Immutable and thread-safe.
 *
 * @param token a read with this token returns this change or a newer version
 * @param operation the kind of change
 * @param table the changed table; for DDL, the parts that the statement does not name are empty
 * @param schema the columns at the time of the change, shared by {@code before} and {@code after};
 *     for a cascade, the foreign key columns; null if the event has neither key nor row
 * @param key the primary key; null if the table has none or the event concerns no single row
 * @param before the old row of an update or delete; null in a keys-only subscription
 * @param after the new row of an insert, update or snapshot; null in a keys-only subscription
 * @param ddl the statement of a schema change
 * @param transaction the transaction that caused the event
 * @param parentTable the table from which the values of a cascade come, or null
 */
public record ChangeEvent(
    Token token,
    Operation operation,
    TableName table,
    @Nullable TableSchema schema,
    @Nullable Key key,
    @Nullable Row before,
    @Nullable Row after,
    @Nullable String ddl,
    TransactionInfo transaction,
    @Nullable TableName parentTable) {
  /** Rejects a key or row without a schema with {@link IllegalArgumentException}. */
  public ChangeEvent {
    if (schema == null && (key != null || before != null || after != null)) {
      throw new IllegalArgumentException("event of " + table + " has a key or row but no schema");
    }
    if (schema != null && key != null) {
      key = key.withColumnNames(schema.getPrimaryKeyNames());
    }
  }

  /** Creates an event without a parent table. */
  public ChangeEvent(
      Token token,
      Operation operation,
      TableName table,
      @Nullable TableSchema schema,
      @Nullable Key key,
      @Nullable Row before,
      @Nullable Row after,
      @Nullable String ddl,
      TransactionInfo transaction) {
    this(token, operation, table, schema, key, before, after, ddl, transaction, null);
  }

  /** Returns the event of a snapshot's {@code row}. */
  public static ChangeEvent forSnapshot(Token token, Row row, TransactionInfo transaction) {
    TableSchema schema = row.getSchema();
    return new ChangeEvent(
        token,
        Operation.READ,
        schema.getTable(),
        schema,
        row.getKey(),
        null,
        row,
        null,
        transaction);
  }

  /**
   * Returns this event as a keys-only subscription delivers it. A cascade keeps its rows, because
   * they hold only the foreign key values.
   */
  public ChangeEvent withoutRows() {
    return operation == Operation.CASCADE
        ? this
        : new ChangeEvent(token, operation, table, schema, key, null, null, ddl, transaction);
  }

  /**
   * Returns whether a sink applies this event after one with {@code storedToken}, of the same
   * shard, table and key. A later snapshot can repeat a row with an equal token.
   */
  public boolean supersedes(Token storedToken) {
    return operation == Operation.READ ? !storedToken.isAfter(token) : token.isAfter(storedToken);
  }

  /** Returns this event with {@code newToken}. */
  public ChangeEvent withToken(Token newToken) {
    return new ChangeEvent(
        newToken, operation, table, schema, key, before, after, ddl, transaction, parentTable);
  }

  /** Returns this event with {@code parent} as its parent table. */
  public ChangeEvent withParentTable(TableName parent) {
    return new ChangeEvent(
        token, operation, table, schema, key, before, after, ddl, transaction, parent);
  }

  /** Returns whether this is a cascade whose values name exactly the changed rows. */
  public boolean isDeterminedCascade() {
    return operation == Operation.CASCADE && before != null;
  }

  /** Returns the cascade event that says only that rows of this event's table may have changed. */
  public ChangeEvent toUndeterminedCascade() {
    return new ChangeEvent(
        token, Operation.CASCADE, table, null, null, null, null, null, transaction);
  }
}
