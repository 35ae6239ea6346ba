package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.protocol.row.TableName;
import java.util.Set;

/**
 * The form in which a replica receives a transaction. Immutable if its sets are.
 *
 * @param quarantinedTables the tables whose keyed rows become unchecked upserts
 * @param omittedTables the tables whose rows are not sent
 */
public record FeedMode(Set<TableName> quarantinedTables, Set<TableName> omittedTables) {
  public static final FeedMode STRICT = new FeedMode(Set.of(), Set.of());

  /** Returns whether the transaction of {@code analysis} needs the IDEMPOTENT applier. */
  boolean needsIdempotent(TransactionAnalysis analysis) {
    return analysis.needsIdempotent()
        || (!quarantinedTables.isEmpty()
            && analysis.tables().stream().anyMatch(this::isQuarantined));
  }

  boolean isQuarantined(TableName table) {
    return quarantinedTables.contains(table)
        || quarantinedTables.contains(TransactionAnalysis.UNKNOWN_TABLE);
  }
}
