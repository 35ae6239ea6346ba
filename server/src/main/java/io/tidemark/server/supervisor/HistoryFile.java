package io.tidemark.server.supervisor;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.recovery.TermEpochs;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LogPrefix;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.role.DatabaseState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps with the MySQL data the history that it follows. GTIDs cannot tell that, because a server
 * with an old disk assigns the discarded ones again after a fork. For one thread at a time.
 */
final class HistoryFile {
  private static final String FILE_NAME = "tidemark.history";

  /** The data had no transaction outside the log in {@code term} of {@code historyId}. */
  record Verification(long historyId, long term) {}

  private final MysqlDataDirectory directory;
  private final Consensus consensus;
  private final CommittedLog log;
  private long followedId;

  HistoryFile(MysqlDataDirectory directory, Consensus consensus) {
    this.directory = directory;
    this.consensus = consensus;
    log = consensus.getLog();
  }

  /**
   * Returns whether data with the GTIDs {@code executed} has transactions that a fork discarded.
   * Records the current history if it has none outside the log, which must be current.
   */
  boolean hasDiscardedTransactions(GtidSet executed) throws IOException {
    // In this order, the log's end has no GTID of a fork that the lineage lacks.
    long term = consensus.getState().term();
    LogPrefix end = log.getEnd();
    Lineage lineage = log.getLineage();
    Verification recorded = readVerification(directory);
    if (recorded != null
        && recorded.historyId() != lineage.getCurrentId()
        && !isWithinPrefix(executed, lineage.getEndPosition(recorded.historyId()))) {
      return true;
    }
    if (end.gtidSet().containsAll(executed)) {
      recordVerification(new Verification(lineage.getCurrentId(), term));
    }
    return false;
  }

  /** Records a fork that the log has passed since the data was verified. */
  void followLog() throws IOException {
    Lineage lineage = log.getLineage();
    if (lineage.getCurrentId() != followedId) {
      recordVerification(new Verification(lineage.getCurrentId(), lineage.getLastForkTerm()));
    }
  }

  /** Returns whether a recovery may have lost transactions since the data was last verified. */
  boolean mayHaveDiscardedTransactions() throws IOException {
    Lineage lineage = log.getLineage();
    Verification recorded =
        Objects.requireNonNullElse(
            readVerification(directory), new Verification(lineage.genesisId(), 0));
    // A new epoch precedes its fork.
    return TermEpochs.isInLaterEpoch(consensus.getState().term(), recorded.term())
        || lineage.getLastForkTerm() > recorded.term()
        || lineage.getEndPosition(recorded.historyId()) == CommittedLog.NO_POSITION;
  }

  /** Returns what holds for a copy of a peer that follows the current history. */
  Verification getCurrentVerification() {
    return new Verification(log.getLineage().getCurrentId(), consensus.getState().term());
  }

  static void writeVerification(Path dataDirectory, Verification verification) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(2 * Long.BYTES);
    content.putLong(verification.historyId()).putLong(verification.term());
    LogFiles.writeEnvelope(dataDirectory.resolve(FILE_NAME), content.array());
  }

  private void recordVerification(Verification verification) throws IOException {
    writeVerification(directory.getPath(), verification);
    followedId = verification.historyId();
    consensus.getLocalState().setHistoryId(followedId);
  }

  /** Returns null for data that has not joined the shard, or was last run by an earlier release. */
  static @Nullable Verification readVerification(MysqlDataDirectory directory) throws IOException {
    DatabaseState state = directory.readState();
    Path file = directory.getPath().resolve(FILE_NAME);
    if (state == null || state.origin() != DatabaseState.Origin.JOINED || !Files.exists(file)) {
      return null;
    }
    ByteBuffer content = LogFiles.readEnvelope(file);
    // A corrupt file proves no more than the first history.
    return content == null
        ? new Verification(state.historyId(), 0)
        : new Verification(content.getLong(), content.getLong());
  }

  /** Returns whether the log has all of {@code executed} up to {@code lastPosition}. */
  private boolean isWithinPrefix(GtidSet executed, long lastPosition) {
    if (lastPosition == CommittedLog.NO_POSITION) {
      return false;
    }
    long position = log.findLongestPrefix(executed);
    long baseCount = Objects.requireNonNull(log.getGenesis()).baseGtidSet().countGtids();
    long count = executed.countGtids() - baseCount;
    if (position == CommittedLog.NO_POSITION || count > lastPosition) {
      return count <= lastPosition;
    }
    // A crash can leave gaps in the set.
    LogCursor cursor = log.openCursor(position);
    long laterCount = count - position;
    while (laterCount > 0 && cursor.getPosition() < lastPosition) {
      LoggedTransaction transaction = Objects.requireNonNull(cursor.poll());
      laterCount -= executed.contains(transaction.getGtid()) ? 1 : 0;
    }
    return laterCount == 0;
  }
}
