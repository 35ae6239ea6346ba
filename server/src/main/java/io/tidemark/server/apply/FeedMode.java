package io.tidemark.server.apply;

import io.tidemark.protocol.row.TableName;
import java.util.Set;

/**
 * The form in which a replica receives a transaction. Immutable if its sets are.
 *
 * @param quarantinedTables the tables whose keyed rows become unchecked upserts. The applier is
 *     IDEMPOTENT while there are any.
 * @param omittedTables the tables whose rows are not sent
 */
public record FeedMode(Set<TableName> quarantinedTables, Set<TableName> omittedTables) {
  public static final FeedMode STRICT = new FeedMode(Set.of(), Set.of());
}
