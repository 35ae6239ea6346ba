package io.tidemark.server.log;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.conversion.ConversionSummary;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of the shard's log that this node knows to be committed. Its end never moves backwards
 * within a process. After a start it lags until the node has caught up with a leader. Thread-safe.
 */
public interface CommittedLog {
  /** The result of a lookup that has no position. */
  long NO_POSITION = -1;

  /** Returns the genesis, or null if none is known to be committed. */
  @Nullable Genesis getGenesis();

  /** Returns the committed forks, oldest first. */
  default List<Lineage.Fork> getForks() {
    return List.of();
  }

  /** Returns the log's histories, or throws {@code UNAVAILABLE} before the genesis. */
  default Lineage getLineage() {
    Genesis genesis = getGenesis();
    if (genesis == null) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node has no committed log yet");
    }
    return new Lineage(genesis.historyId(), getForks());
  }

  /** Returns the most recently logged catalog, or null before the genesis. */
  @Nullable Catalog getCatalog();

  /**
   * Returns the lowest readable position: 1 until retention or a Raft snapshot removes a prefix.
   */
  long getFirstPosition();

  /** Returns the conversions through at least an earlier result of {@link #getLastPosition()}. */
  default ConversionSummary getConversions() {
    return ConversionSummary.createUnknown(Long.MAX_VALUE);
  }

  /**
   * Returns the conversions before at least an earlier result of {@link #getFirstPosition()},
   * including those that {@link ConversionRecovery} derived.
   */
  default ConversionSummary getExpiredConversions() {
    return getConversions();
  }

  /** Returns the position of the last committed transaction, or 0 if there is none. */
  long getLastPosition();

  /** Returns the last position and its GTID set atomically; 0 and empty before the genesis. */
  LogPrefix getEnd();

  /** Returns the GTIDs before {@link #getFirstPosition()}, with the base set. */
  default GtidSet getExpiredGtidSet() {
    return getGtidSet(getFirstPosition() - 1);
  }

  /**
   * Returns the base set plus the GTIDs up to the committed {@code position}.
   *
   * @throws PositionExpiredException if {@code position + 1} is no longer retained
   */
  default GtidSet getGtidSet(long position) {
    LogPrefix end = getEnd();
    GtidSet laterGtids = GtidSet.EMPTY;
    LogCursor cursor = openCursor(position);
    while (cursor.getPosition() < end.position()) {
      laterGtids = laterGtids.with(Objects.requireNonNull(cursor.poll()).getGtid());
    }
    return end.gtidSet().subtract(laterGtids);
  }

  /**
   * Returns the highest position whose prefix, base set included, is contained in {@code gtidSet}.
   * Returns {@link #NO_POSITION} if there is no genesis, or if {@code gtidSet} lacks a GTID that
   * precedes {@link #getFirstPosition()}, so that the log cannot bring that server up to date.
   */
  long findLongestPrefix(GtidSet gtidSet);

  /**
   * Returns the position of {@code gtid}. For a GTID in the base set or before the retained log,
   * returns the upper bound {@code getFirstPosition() - 1}. Returns {@link #NO_POSITION} if the
   * GTID is not committed.
   */
  long findPosition(Gtid gtid);

  /**
   * Returns the position just before the first transaction whose commit time is at least {@code
   * timeMicros}, or the last position if there is no such transaction. Returns {@link #NO_POSITION}
   * if that transaction is no longer retained. A commit time in the future does not count once a
   * later transaction is before {@code timeMicros}.
   */
  long findPositionBeforeTime(long timeMicros);

  /**
   * Opens a cursor whose first transaction is {@code afterPosition + 1}, which may lie beyond the
   * committed end.
   *
   * @throws PositionExpiredException if {@code afterPosition + 1} is no longer retained
   */
  LogCursor openCursor(long afterPosition);

  /** Returns a lookup of the last {@code positionCount} positions, each of which takes 12 bytes. */
  default TransactionLookup createLookup(long positionCount) {
    return () -> position -> openCursor(position - 1).poll();
  }

  /** Returns the XA prepares that the committed log has not resolved, in log order. */
  List<LoggedTransaction> listPreparedTransactions();

  /**
   * Passes a large transaction to {@code listener} after each of its chunks but the last, on the
   * thread that applies the log. The listener must not block.
   */
  default void addChunkListener(Consumer<UnfinishedTransaction> listener) {}

  /**
   * Runs {@code listener}, which must not block, after each entry that can decide a {@link
   * LoggedTransaction#pollCorrection}.
   */
  default void addCorrectionListener(Runnable listener) {}
}
