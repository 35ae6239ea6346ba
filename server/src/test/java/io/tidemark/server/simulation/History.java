package io.tidemark.server.simulation;

import io.tidemark.protocol.row.Key;
import io.tidemark.server.cache.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What has really happened in the shard, against which the invariants are checked. */
final class History {
  /** How often each kind of step has occurred, to show what the schedules have covered. */
  final Map<String, Long> counts = new TreeMap<>();

  final Map<Long, Hazard> hazardsById = new HashMap<>();

  /** The data on which a primary has run a transaction with a hazard. */
  final List<MysqlData> hazardSources = new ArrayList<>();

  /** Whether a fault has replaced one of {@link #hazardSources}. */
  boolean hasLostHazardSource;

  /** Whether a former primary's applier has failed on a transaction that its crash rolled back. */
  boolean hasFailedReplay;

  private final Scheduler scheduler;
  private final Set<Long> ledTerms = new HashSet<>();
  private final List<Entry> entries = new ArrayList<>();
  private final List<TableState> statesByPosition = new ArrayList<>();
  private long primaryVisiblePosition;

  History(Scheduler scheduler, TableState base) {
    this.scheduler = scheduler;
    statesByPosition.add(base);
  }

  int getLastPosition() {
    return statesByPosition.size() - 1;
  }

  TableState getLastState() {
    return statesByPosition.get(getLastPosition());
  }

  void incrementCount(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  void recordLeader(String nodeId, long term) {
    incrementCount("elections");
    scheduler.recordTrace(nodeId + " wins term " + term);
    scheduler.checkInvariant(Invariant.ONE_LEADER_PER_TERM, ledTerms.add(term), nodeId);
  }

  void recordCommit(String nodeId, int index, Entry entry) {
    if (index > entries.size()) {
      entries.add(entry);
      if (entry.content() instanceof Transaction transaction) {
        statesByPosition.add(getLastState().applyTransaction(transaction));
      }
    }
    scheduler.checkInvariant(
        Invariant.COMMITTED_LOGS_AGREE, entries.get(index - 1).equals(entry), nodeId);
  }

  void recordPrimaryVisible(long position) {
    primaryVisiblePosition = Math.max(primaryVisiblePosition, position);
  }

  /** Checks {@code invariant} by whether the log holds {@code transaction} at {@code position}. */
  void checkCommitted(Invariant invariant, int position, Transaction transaction) {
    boolean isCommitted =
        position <= getLastPosition()
            && statesByPosition.get(position).lastId() == transaction.id();
    scheduler.checkInvariant(invariant, isCommitted, transaction);
  }

  void checkCopy(String nodeId, MysqlData data) {
    boolean isEqual =
        data.getPosition() <= getLastPosition()
            && statesByPosition.get(data.getPosition()).hasContentOf(data.getTable());
    scheduler.checkInvariant(Invariant.MYSQL_HOLDS_LOG_PREFIX, isEqual, nodeId);
  }

  void checkEvent(int position, Transaction transaction) {
    incrementCount("events");
    checkCommitted(Invariant.EVENTS_FOLLOW_LOG, position, transaction);
    scheduler.checkInvariant(
        Invariant.EVENT_WAS_VISIBLE_ON_PRIMARY, position <= primaryVisiblePosition, transaction);
  }

  void checkRead(String nodeId, int tokenPosition, List<Key> keys, RowSet result) {
    incrementCount("reads");
    boolean isMatch = false;
    if (result.position() <= getLastPosition()) {
      for (int position = (int) result.position();
          position >= tokenPosition && !isMatch;
          position--) {
        isMatch = Arrays.equals(statesByPosition.get(position).selectRows(keys), result.rows());
      }
    }
    scheduler.checkInvariant(Invariant.READ_IS_WITHIN_TOKENS, isMatch, nodeId);
  }
}
