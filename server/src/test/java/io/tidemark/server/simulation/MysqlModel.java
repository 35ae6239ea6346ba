package io.tidemark.server.simulation;

import io.tidemark.mysql.binlog.rewrite.QuarantineCause;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.FeedMode;
import io.tidemark.server.apply.QuarantinePolicy;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One MySQL process with the node's capture, feed and tracker. Rows become visible some time after
 * their acknowledgment, and their GTID some time after that.
 */
final class MysqlModel {
  private static final int MAX_UNSYNCED_TRANSACTION_COUNT = 10;

  final SimulatedProcess process;
  final MysqlData data;
  boolean isOffline = true;
  boolean isReadOnly = true;
  boolean isApplying;
  boolean isTracking;

  /** The term of the attached acknowledger, or 0 while semi-sync is disabled. */
  long captureTerm;

  @Nullable DatabaseException taskFailure;
  private final SimulatedNode node;
  private final Scheduler scheduler;
  private final History history;
  private final SimulatedLog log;
  private final Watermarks watermarks;
  private GtidSet executedGtids;
  private long lastGtidNumber;
  private boolean isApplyScheduled;

  /** Starts the server. Crash recovery commits all that the binlog holds. */
  MysqlModel(SimulatedNode node, MysqlData data) {
    this.node = node;
    this.data = data;
    scheduler = node.machine.scheduler;
    history = node.machine.history;
    log = node.consensus.getLog();
    watermarks = node.watermarks;
    process = new SimulatedProcess(scheduler);
    data.prepared.forEach(this::commitRows);
    data.prepared.clear();
    if (!data.checkpoint.isEmpty()) {
      data.syncedPosition = data.getPosition();
      data.checkpoint = List.of();
    }
    executedGtids = data.getTable().gtidSet();
  }

  GtidSet getExecutedGtids() {
    return executedGtids;
  }

  boolean acceptsWrites() {
    return process.isRunning() && !isOffline && !isReadOnly;
  }

  boolean isCommitting() {
    return !data.prepared.isEmpty() || !executedGtids.equals(data.getTable().gtidSet());
  }

  void kill() {
    if (process.isAlive()) {
      process.kill();
      int lostCount = scheduler.random.nextInt(MAX_UNSYNCED_TRANSACTION_COUNT);
      data.syncedPosition = Math.max(data.syncedPosition, data.getPosition() - lostCount);
      data.states.subList(data.syncedPosition + 1, data.states.size()).clear();
      scheduleTracking();
    }
  }

  /** Writes a user's transaction to the binlog. */
  void beginCommit(Function<Gtid, Transaction> transactionByGtid) {
    Gtid gtid;
    do {
      gtid = new Gtid(data.serverUuid, ++lastGtidNumber);
    } while (data.getTable().gtidSet().contains(gtid));
    Transaction transaction = transactionByGtid.apply(gtid);
    data.prepared.add(transaction);
    long term = captureTerm;
    if (term == 0) {
      confirmUpTo(transaction);
    } else {
      node.process.scheduleAction(200, () -> captureTransaction(term, transaction));
    }
  }

  /** As in MySQL, this confirms every commit that still waits. */
  void disableSemiSync() {
    captureTerm = 0;
    taskFailure = null;
    if (!data.prepared.isEmpty()) {
      confirmUpTo(data.prepared.get(data.prepared.size() - 1));
    }
  }

  /** Feeds the next committed transaction to the applier, if that is idle. */
  void feedApplier() {
    int position = data.getPosition() + 1;
    if (!isApplying || isApplyScheduled || !process.isAlive() || position > log.getLastPosition()) {
      return;
    }
    Transaction transaction = log.findTransaction(position);
    if (transaction == null) {
      taskFailure = createDivergedError("the feed's position has expired");
      return;
    }
    SubmittedTransaction submitted = new SubmittedTransaction(position, transaction);
    QuarantinePolicy policy = node.database.policy;
    Hazard hazard = history.hazardsById.getOrDefault(transaction.id(), Hazard.NONE);
    Map<TableName, QuarantineCause> causes =
        hazard == Hazard.INEXACT
            ? Map.of(TableState.SCHEMA.getTable(), QuarantineCause.MALFORMED_STATEMENT)
            : Map.of();
    FeedMode mode = policy.isSkipped(submitted) ? null : policy.chooseMode(submitted, causes);
    boolean isFailing =
        mode != null
            && switch (hazard) {
              case NONE, INEXACT -> false;
              case STRICT_ERROR -> mode.quarantinedTables().isEmpty();
              case ERROR, CRASH -> true;
            };
    history.hasFailedReplay |= isFailing && transaction.gtid().uuid().equals(data.serverUuid);
    watermarks.submitted().advance(position);
    isApplyScheduled = true;
    process.scheduleAction(
        scheduler.drawLatencyUs(3000),
        () -> {
          isApplyScheduled = false;
          if (isApplying && isFailing) {
            failApplier(hazard);
          } else if (isApplying) {
            if (hazard != Hazard.NONE) {
              data.firstWrongPosition = Math.min(data.firstWrongPosition, position);
            }
            scheduler.checkInvariant(
                Invariant.ONLY_FAILING_ENTRIES_ARE_SKIPPED,
                mode != null || hazard == Hazard.ERROR || hazard == Hazard.CRASH,
                transaction);
            commitRows(transaction);
            schedulePublication();
            node.process.scheduleAction(0, this::feedApplier);
          }
        });
  }

  /** Stands in for a comparison and a repair from the primary. */
  void repairTable() {
    QuarantineSet quarantine = watermarks.quarantine();
    // A comparison holds the feed, and reads only after MySQL has applied all that it received.
    if (process.isRunning()
        && !isApplyScheduled
        && node.servingState.getRole().isServing()
        && !quarantine.isEmpty()
        && quarantine.getState().cloneReason() == null) {
      history.incrementCount("repairs");
      data.firstWrongPosition = Integer.MAX_VALUE;
      data.syncedPosition = data.getPosition();
      quarantine.liftMarks(List.of(TableState.SCHEMA.getTable()), data.getPosition());
    }
  }

  void scheduleTracking() {
    GtidSet observed = executedGtids;
    node.process.scheduleAction(scheduler.drawLatencyUs(500), () -> trackVisibility(observed));
  }

  private void failApplier(Hazard hazard) {
    if (hazard == Hazard.CRASH) {
      history.incrementCount("applier crashes");
      node.database.hasCrashed = true;
      kill();
      return;
    }
    history.incrementCount("applier errors");
    node.database.policy.recordApplierError(data.getPosition());
    node.process.scheduleAction(100_000, this::feedApplier);
  }

  private void captureTransaction(long term, Transaction transaction) {
    if (captureTerm != term || taskFailure != null) {
      return;
    }
    Hazard hazard = history.hazardsById.getOrDefault(transaction.id(), Hazard.NONE);
    if (hazard != Hazard.NONE) {
      history.hazardSources.add(data);
    }
    if (hazard == Hazard.INEXACT) {
      if (!process.isAlive()) {
        taskFailure = new DatabaseException("the checkpoint failed");
        return;
      }
      data.syncedPosition = data.getPosition();
      data.checkpoint =
          List.copyOf(data.prepared.subList(0, data.prepared.indexOf(transaction) + 1));
    }
    node.consensus
        .appendContent(term, transaction)
        .whenComplete(
            (result, error) -> {
              if (captureTerm == term && error != null) {
                taskFailure = new DatabaseException("the capture's append failed");
              } else if (captureTerm == term && taskFailure == null) {
                watermarks.submitted().advance(log.getLastPosition());
                process.scheduleAction(
                    scheduler.drawLatencyUs(2000), () -> confirmUpTo(transaction));
              }
            });
  }

  private void confirmUpTo(Transaction acknowledged) {
    while (data.prepared.contains(acknowledged)) {
      Transaction transaction = data.prepared.remove(0);
      history.incrementCount("confirmed writes");
      history.checkCommitted(
          Invariant.CONFIRMED_WRITE_IS_COMMITTED, data.getPosition() + 1, transaction);
      commitRows(transaction);
      history.recordPrimaryVisible(data.getPosition());
      schedulePublication();
    }
  }

  private void commitRows(Transaction transaction) {
    data.states.add(data.getTable().applyTransaction(transaction));
    history.checkCommitted(Invariant.MYSQL_HOLDS_LOG_PREFIX, data.getPosition(), transaction);
  }

  private void schedulePublication() {
    process.scheduleAction(
        scheduler.drawLatencyUs(200),
        () -> {
          executedGtids = data.getTable().gtidSet();
          scheduleTracking();
        });
  }

  private void trackVisibility(GtidSet observed) {
    if (!isTracking) {
      return;
    }
    if (!process.isAlive()) {
      isTracking = false;
      watermarks.invalidateVisible();
    } else if (log.findLongestPrefix(executedGtids) == CommittedLog.NO_POSITION) {
      taskFailure = createDivergedError("the tracker's position has expired");
    } else {
      watermarks.publishVisible(log.findLongestPrefix(observed));
    }
  }

  private static DatabaseException createDivergedError(String message) {
    return new DatabaseException(DatabaseException.Kind.DIVERGED, message, null);
  }
}
