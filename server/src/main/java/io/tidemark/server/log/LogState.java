package io.tidemark.server.log;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.log.store.EntryId;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that is needed to interpret the entries after {@code lastId}. Immutable.
 *
 * @param nextSequence the sequence number that the next append of this term must have
 * @param firstChunkIndex where the unfinished large transaction starts, or 0 if there is none
 * @param prepared the unresolved XA prepares by xid
 */
record LogState(
    EntryId lastId,
    long nextSequence,
    @Nullable Genesis genesis,
    Catalog catalog,
    PrefixSummary prefix,
    long firstChunkIndex,
    Map<String, TransactionLocation> prepared,
    ConversionSummary conversions) {
  static final LogState INITIAL =
      new LogState(
          EntryId.NONE,
          0,
          null,
          Catalog.EMPTY,
          new PrefixSummary(0, GtidSet.EMPTY, CommitTimes.EMPTY),
          0,
          Map.of(),
          ConversionSummary.EMPTY);

  LogState withConversions(ConversionSummary summary) {
    return new LogState(
        lastId, nextSequence, genesis, catalog, prefix, firstChunkIndex, prepared, summary);
  }

  long getIndex() {
    return lastId.index();
  }

  long getPosition() {
    return prefix.position();
  }
}
