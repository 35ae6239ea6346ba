package io.tidemark.server.simulation;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.log.LoggedTransaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's applied entries. It has no binlog bytes, so it has no cursors. */
final class SimulatedLog implements CommittedLog {
  private final RaftDisk disk;
  private final List<Transaction> transactions = new ArrayList<>();
  private final List<GtidSet> gtidSetsByPosition = new ArrayList<>(List.of(GtidSet.EMPTY));
  private final List<Integer> positionsByIndex = new ArrayList<>(List.of(0));
  private @Nullable Genesis genesis;

  SimulatedLog(RaftDisk disk) {
    this.disk = disk;
  }

  int getAppliedIndex() {
    return positionsByIndex.size() - 1;
  }

  void applyEntry(Entry entry) {
    if (entry.content() instanceof Genesis first && genesis == null) {
      genesis = first;
      gtidSetsByPosition.set(0, first.baseGtidSet());
    } else if (entry.content() instanceof Transaction transaction) {
      gtidSetsByPosition.add(getEnd().gtidSet().with(transaction.gtid()));
      transactions.add(transaction);
    }
    positionsByIndex.add(transactions.size());
  }

  /** Deletes the synced entries up to {@code position}. */
  void expireUpTo(long position) {
    while (disk.baseIndex < Math.min(getAppliedIndex(), disk.entries.size())
        && positionsByIndex.get(disk.baseIndex + 1) <= position) {
      disk.baseIndex++;
    }
  }

  /** Returns the transaction, or null if it is expired or not committed yet. */
  @Nullable Transaction findTransaction(long position) {
    return position >= getFirstPosition() && position <= getLastPosition()
        ? transactions.get((int) position - 1)
        : null;
  }

  @Override
  public @Nullable Genesis getGenesis() {
    return genesis;
  }

  @Override
  public @Nullable Catalog getCatalog() {
    return genesis == null ? null : genesis.catalog();
  }

  @Override
  public long getFirstPosition() {
    return positionsByIndex.get(Math.min(disk.baseIndex, getAppliedIndex())) + 1L;
  }

  @Override
  public long getLastPosition() {
    return transactions.size();
  }

  @Override
  public LogPrefix getEnd() {
    return new LogPrefix(transactions.size(), gtidSetsByPosition.get(transactions.size()));
  }

  @Override
  public long findLongestPrefix(GtidSet gtidSet) {
    for (int position = transactions.size(); position >= getFirstPosition() - 1; position--) {
      if (genesis != null && gtidSet.containsAll(gtidSetsByPosition.get(position))) {
        return position;
      }
    }
    return NO_POSITION;
  }

  @Override
  public long findPosition(Gtid gtid) {
    throw new AssertionError("waits for a GTID are not modelled");
  }

  @Override
  public long findPositionBeforeTime(long timeMicros) {
    throw new AssertionError("commit times are not modelled");
  }

  @Override
  public LogCursor openCursor(long afterPosition) {
    throw new AssertionError("binlog bytes are not modelled");
  }

  @Override
  public List<LoggedTransaction> listPreparedTransactions() {
    return List.of();
  }
}
