package io.tidemark.server.change;

import io.tidemark.protocol.row.TableName;
import java.util.List;
import java.util.Set;

/**
 * The effect of one committed transaction on cacheable tables. Immutable and thread-safe.
 *
 * @param images in change order, so the last image of a key is its final state
 * @param invalidatedTables the tables of its cascade events, whose rows changed without images
 */
public record DecodedTransaction(
    long position, List<RowImage> images, Set<TableName> invalidatedTables) {
  /** Creates the effect of a transaction without cascade events. */
  public DecodedTransaction(long position, List<RowImage> images) {
    this(position, images, Set.of());
  }
}
