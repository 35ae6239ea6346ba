package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogChange;
import io.tidemark.server.conversion.ConversionSummary;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns committed entries into numbered transactions. The live log and every replay from disk use
 * this one deterministic function, so a position means the same on all copies. Not thread-safe.
 */
final class LogReplayer {
  private final EntryReader entryReader;
  private final Map<String, TransactionLocation> prepared;
  private @Nullable Map<String, TransactionLocation> preparedCopy;
  private EntryId lastId;
  private long nextSequence;
  private @Nullable Genesis genesis;
  private Catalog catalog;
  private PrefixSummary prefix;
  private long firstChunkIndex;
  private ConversionSummary conversions;

  LogReplayer(LogState state, EntryReader entryReader) {
    this.entryReader = entryReader;
    prepared = new HashMap<>(state.prepared());
    lastId = state.lastId();
    nextSequence = state.nextSequence();
    genesis = state.genesis();
    catalog = state.catalog();
    prefix = state.prefix();
    firstChunkIndex = state.firstChunkIndex();
    conversions = state.conversions();
  }

  LogState getState() {
    if (preparedCopy == null) {
      preparedCopy = Map.copyOf(prepared);
    }
    return new LogState(
        lastId, nextSequence, genesis, catalog, prefix, firstChunkIndex, preparedCopy, conversions);
  }

  long getNextIndex() {
    return lastId.index() + 1;
  }

  /**
   * Applies the next entry and passes the transactions that it completes to {@code output}.
   *
   * @return false if the entry is invalid, which also invalidates all later appends of its term
   */
  boolean applyEntry(StoredEntry entry, Consumer<CommittedTransaction> output) {
    if (entry.index() != getNextIndex() || entry.term() < lastId.term()) {
      throw new IllegalStateException("entry " + entry.getId() + " cannot follow " + lastId);
    }
    byte type = EntryCodec.getType(entry.payload());
    if (entry.term() != lastId.term()) {
      nextSequence = 0;
      firstChunkIndex = 0;
    }
    lastId = entry.getId();
    if (type == EntryCodec.TERM_START || type == EntryCodec.COMMAND) {
      return true;
    }
    // Raft can refuse one proposal and accept the next one of the same term.
    if (EntryCodec.getSequence(entry.payload()) != nextSequence || !isExpectedType(type)) {
      return false;
    }
    nextSequence++;
    applyAppend(type, entry, output);
    return true;
  }

  private boolean isExpectedType(byte type) {
    return switch (type) {
      case EntryCodec.GENESIS -> genesis == null;
      case EntryCodec.MIDDLE_CHUNK, EntryCodec.LAST_CHUNK -> firstChunkIndex != 0;
      default -> genesis != null;
    };
  }

  private void applyAppend(byte type, StoredEntry entry, Consumer<CommittedTransaction> output) {
    ByteBuf body = EntryCodec.openBody(entry.payload());
    switch (type) {
      case EntryCodec.GENESIS -> {
        genesis = FieldCodec.readGenesis(body, Catalog::fromByteArray);
        catalog = genesis.catalog();
        prefix = new PrefixSummary(0, genesis.baseGtidSet(), CommitTimes.EMPTY);
      }
      case EntryCodec.CATALOG -> catalog = Catalog.fromByteArray(FieldCodec.readBytes(body));
      case EntryCodec.CATALOG_CHANGE ->
          catalog = catalog.withChange(CatalogChange.fromByteArray(FieldCodec.readBytes(body)));
      case EntryCodec.TRANSACTIONS -> {
        while (body.isReadable()) {
          TransactionMetadata info = FieldCodec.readInfo(body);
          output.accept(
              commitTransaction(info, entry.index(), body.readerIndex(), entry.payload()));
          body.skipBytes(Math.toIntExact(info.sizeBytes()));
        }
      }
      case EntryCodec.FIRST_CHUNK -> firstChunkIndex = entry.index();
      case EntryCodec.MIDDLE_CHUNK, EntryCodec.CORRECTION -> {}
      case EntryCodec.LAST_CHUNK ->
          output.accept(
              commitTransaction(
                  FieldCodec.readInfo(body), firstChunkIndex, TransactionLocation.CHUNKED, null));
      default -> throw new IllegalStateException("entry " + lastId + " has unknown type " + type);
    }
  }

  private CommittedTransaction commitTransaction(
      TransactionMetadata info, long firstIndex, int payloadOffset, byte @Nullable [] payload) {
    firstChunkIndex = 0;
    prefix = prefix.extendBy(info);
    if (info.kind() == TransactionKind.DDL) {
      conversions = conversions.extendBy(prefix.position(), info.attributes().conversions());
    }
    TransactionLocation location =
        new TransactionLocation(prefix.position(), info, catalog, firstIndex, payloadOffset);
    TransactionLocation preparedLocation = trackXaTransaction(location);
    return new CommittedTransaction(
        prefix,
        new StoredTransaction(location, payload, preparedLocation, lastId.index(), entryReader));
  }

  /** Updates the unresolved prepares, and returns the one that {@code location} commits. */
  private @Nullable TransactionLocation trackXaTransaction(TransactionLocation location) {
    TransactionMetadata info = location.info();
    if (info.xid() == null) {
      return null;
    }
    preparedCopy = null;
    if (info.kind() == TransactionKind.XA_PREPARE) {
      prepared.put(info.xid(), location);
      return null;
    }
    TransactionLocation resolved = prepared.remove(info.xid());
    return info.kind() == TransactionKind.XA_COMMIT ? resolved : null;
  }
}
