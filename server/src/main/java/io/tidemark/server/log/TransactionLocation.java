package io.tidemark.server.log;

import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;

/**
 * A committed transaction without its events. Immutable.
 *
 * @param firstIndex the first entry that holds its events
 * @param payloadOffset the offset of the events in that entry, or {@link #CHUNKED}
 */
record TransactionLocation(
    long position, TransactionMetadata info, Catalog catalog, long firstIndex, int payloadOffset) {
  static final int CHUNKED = -1;
}
