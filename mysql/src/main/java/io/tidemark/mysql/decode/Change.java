package io.tidemark.mysql.decode;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * One change in a transaction. Its key and rows own their arrays. Immutable.
 *
 * @param operation the kind of change, never {@link Operation#READ}
 * @param schema the table at the time of the change; only the foreign key columns for a cascade,
 *     and no columns for DDL and TRUNCATE
 * @param key the primary key of a row change, if the table has one
 * @param before the old row; for a cascade, the old foreign key values, or null if they are unknown
 * @param after the new row; for a cascade, the new foreign key values, or null if rows were deleted
 * @param ddl the statement of a DDL change
 * @param cachePolicy what a cache may keep of a row change
 * @param exactParent for a cascade that changed exactly the rows that equal {@code before} in their
 *     collation, the table from which its values come. Otherwise null, and the values only bound
 *     the changed rows
 * @param hasParentTypes whether a cascade is of the first level and its columns have the types of
 *     the parent's, so that {@code before} can be compared with child rows
 */
public record Change(
    Operation operation,
    TableSchema schema,
    @Nullable Key key,
    @Nullable Row before,
    @Nullable Row after,
    @Nullable String ddl,
    CachePolicy cachePolicy,
    @Nullable TableName exactParent,
    boolean hasParentTypes) {
  /** Creates a change other than an exact cascade. */
  public Change(
      Operation operation,
      TableSchema schema,
      @Nullable Key key,
      @Nullable Row before,
      @Nullable Row after,
      @Nullable String ddl,
      CachePolicy cachePolicy) {
    this(operation, schema, key, before, after, ddl, cachePolicy, null, false);
  }

  /** Returns the changed table. For DDL that names no table, the table part is empty. */
  public TableName table() {
    return schema.getTable();
  }
}
