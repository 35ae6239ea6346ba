package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.protocol.row.TableSchema;

/**
 * A parsed table map event. Immutable.
 *
 * @param id the number by which the statement's rows events refer to the table
 * @param cachePolicy the policy without regard to virtual columns, which only the catalog knows
 * @param hasKeyPrefix whether the primary index holds only a prefix of a column
 * @param isSystemTable whether the table is in one of MySQL's own databases
 */
public record TableMap(
    long id,
    TableSchema schema,
    ColumnFormat[] columns,
    CachePolicy cachePolicy,
    boolean hasKeyPrefix,
    boolean isSystemTable) {
  public static final int ID_BYTES = 6;
}
