package io.tidemark.server.simulation;

import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.role.DatabaseState;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A MySQL data directory. */
final class MysqlData {
  final UUID serverUuid;

  /** The table after each transaction that InnoDB has committed, starting with the base. */
  final List<TableState> states;

  /** The transactions that are in the binlog and wait for their acknowledgment. */
  final List<Transaction> prepared = new ArrayList<>();

  /** The transactions that were prepared at the last checkpoint, which a crash does not lose. */
  List<Transaction> checkpoint = List.of();

  /** The first position whose rows differ from the log's, because of a {@link Hazard}. */
  int firstWrongPosition = Integer.MAX_VALUE;

  byte[] quarantineState = QuarantineState.EMPTY.toByteArray();

  DatabaseState nodeState;

  /** The position up to which a crash loses nothing. A replica does not fsync. */
  int syncedPosition;

  MysqlData(Scheduler scheduler, List<TableState> states, DatabaseState nodeState) {
    this(new UUID(1, scheduler.random.nextLong()), states, nodeState);
  }

  private MysqlData(UUID serverUuid, List<TableState> states, DatabaseState nodeState) {
    this.serverUuid = serverUuid;
    this.states = new ArrayList<>(states);
    this.nodeState = nodeState;
    syncedPosition = getPosition();
  }

  int getPosition() {
    return states.size() - 1;
  }

  TableState getTable() {
    return states.get(getPosition());
  }

  void copyDifferencesOf(MysqlData source) {
    firstWrongPosition = source.firstWrongPosition;
    quarantineState = source.quarantineState;
  }

  boolean hasWrongRows() {
    return firstWrongPosition <= getPosition();
  }

  MysqlData createCopy() {
    MysqlData copy = new MysqlData(serverUuid, states, nodeState);
    copy.prepared.addAll(prepared);
    copy.checkpoint = checkpoint;
    copy.copyDifferencesOf(this);
    return copy;
  }
}
