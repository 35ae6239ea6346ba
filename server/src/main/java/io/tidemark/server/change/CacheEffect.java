package io.tidemark.server.change;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import org.jspecify.annotations.Nullable;

/** What one change means for rows that are held outside MySQL. Immutable and thread-safe. */
public sealed interface CacheEffect {
  /** An effect on the rows of one table. */
  sealed interface TableEffect extends CacheEffect {
    TableName table();
  }

  /**
   * The change of one row. A change of the primary key is a deletion and an insertion.
   *
   * @param before null for an insertion
   * @param after null for a deletion
   */
  record PutRow(
      TableSchema schema, CachePolicy policy, Key key, @Nullable Row before, @Nullable Row after)
      implements TableEffect {
    @Override
    public TableName table() {
      return schema.getTable();
    }

    /** Returns whether {@code after} is what SELECT returns. Otherwise it must not be served. */
    public boolean isExact() {
      return after == null || policy.hasExactImages();
    }
  }

  /**
   * A referential action on the rows whose columns equal {@code values}. No row gains a key or a
   * non-null value of a stored column.
   *
   * @param values names its columns, and contains no NULL
   */
  record Cascade(TableName table, Key values, Action action) implements TableEffect {
    /** What happens to the matching rows. */
    public enum Action {
      /** Exactly the rows with these bytes are deleted. */
      DELETE,
      /** The columns become NULL in exactly the rows with these bytes. */
      SET_NULL,
      /** Each row that matches under the collation is deleted, set to NULL or unchanged. */
      UNCERTAIN
    }
  }

  /** Any row of {@code table} can have changed. */
  record InvalidateTable(TableName table, Cause cause) implements TableEffect {
    /** Why there are no row images. */
    public enum Cause {
      /** DDL or TRUNCATE, after which the definition can differ too. */
      DDL,
      /** The transaction was not decoded; its rows are in the log. */
      LARGE_TRANSACTION,
      /** The log does not identify the changed rows, or its images can be wrong. */
      UNLOGGED_CHANGE
    }
  }

  /** Any row and any definition can have changed. */
  record InvalidateAll() implements CacheEffect {}
}
