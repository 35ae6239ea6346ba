package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.protocol.row.TableName;
import java.util.Set;

/**
 * The form in which a replica receives a transaction. Immutable if its sets are.
 *
 * @param quarantinedTables the tables whose keyed rows become unchecked upserts. The applier is
 *     IDEMPOTENT while there are any, except for a transaction that needs STRICT and has none of
 *     them.
 * @param omittedTables the tables whose rows are not sent
 */
public record FeedMode(Set<TableName> quarantinedTables, Set<TableName> omittedTables) {
  public static final FeedMode STRICT = new FeedMode(Set.of(), Set.of());

  boolean isQuarantined(TableName table) {
    return quarantinedTables.contains(table)
        || quarantinedTables.contains(TransactionAnalysis.UNKNOWN_TABLE);
  }
}
