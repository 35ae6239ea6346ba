package io.tidemark.server.simulation;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.WriterActivity;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.apply.QuarantinePolicy;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.role.MysqlLifecycle;
import io.tidemark.server.role.ReplicationControl;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.role.WriteFence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The role state machine's control of the modelled MySQL. Each statement takes simulated time. */
final class SimulatedDatabase implements MysqlLifecycle, ReplicationControl, WriteFence {
  private static final long TIMEOUT_US = RoleSettings.DEFAULTS.mysqlTimeout().toNanos() / 1000;

  private interface Operation {
    void run() throws DatabaseException;
  }

  @Nullable MysqlModel server;
  boolean hasLongSession;
  boolean failsToListSessions;
  int disconnectionCount;
  final QuarantinePolicy policy;
  boolean hasCrashed;
  private final SimulatedNode node;
  private final Machine machine;
  private final Scheduler scheduler;
  private CompletableFuture<Void> outstanding = CompletableFuture.completedFuture(null);

  SimulatedDatabase(SimulatedNode node, Machine machine) {
    this.node = node;
    this.machine = machine;
    this.scheduler = machine.scheduler;
    policy =
        new QuarantinePolicy(
            node.consensus.getLog(),
            node.watermarks,
            transaction -> Set.of(),
            new CompositeMeterRegistry());
    if (machine.mysqlData != null) {
      loadQuarantine();
    }
  }

  @Override
  public @Nullable DatabaseState readState() {
    return machine.mysqlData == null ? null : machine.mysqlData.nodeState;
  }

  @Override
  public void writeState(DatabaseState state) {
    node.process.blockFor(scheduler.drawLatencyUs(2000));
    getData().nodeState = state;
  }

  @Override
  public Optional<MysqlVersion> getVersion() {
    return Optional.of(new MysqlVersion(8, 4, 0));
  }

  @Override
  public boolean isVersionConfigured() {
    return true;
  }

  @Override
  public Optional<MysqlVersion> readSourceVersion() {
    return getVersion();
  }

  @Override
  public CompletableFuture<Void> initialize(@Nullable MysqlVersion shardVersion) {
    DatabaseState state = new DatabaseState(DatabaseState.Origin.EMPTY, 0, 0);
    return startOperation(
        () -> machine.mysqlData = new MysqlData(scheduler, List.of(TableState.EMPTY), state));
  }

  @Override
  public boolean needsLogForRewind() {
    return !getData().checkpoint.isEmpty();
  }

  @Override
  public CompletableFuture<Void> rewind() {
    return startOperation(
        () -> {
          List<Transaction> prepared = getData().prepared;
          machine.history.incrementCount(prepared.isEmpty() ? "empty rewinds" : "rewinds");
          prepared.clear();
          SimulatedLog log = node.consensus.getLog();
          for (Transaction transaction : getData().checkpoint) {
            int position = getData().getPosition() + prepared.size() + 1;
            if (position <= log.getLastPosition()
                && transaction.equals(log.findTransaction(position))) {
              prepared.add(transaction);
              machine.history.incrementCount("commits from a checkpoint");
            }
          }
        });
  }

  @Override
  public CompletableFuture<Void> start() {
    return startOperation(() -> server = new MysqlModel(node, getData()));
  }

  @Override
  public CompletableFuture<Void> cloneFrom(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> waitReasonListener) {
    return startOperation(
        () -> {
          SimulatedNode donorNode = machine.getLink(donorId).target.node;
          MysqlModel donor = donorNode == null ? null : donorNode.database.server;
          if (donor == null || !donor.process.isRunning()) {
            throw new DatabaseException("the donor does not respond");
          }
          machine.history.incrementCount("clones");
          machine.mysqlData = new MysqlData(scheduler, donor.data.states, newState);
          getData().copyDifferencesOf(donor.data);
          loadQuarantine();
        });
  }

  @Override
  public @Nullable DatabaseException takeCrash() {
    if (!hasCrashed) {
      return null;
    }
    hasCrashed = false;
    return new DatabaseException(
        policy.recordCrash() ? DatabaseException.Kind.FAILED : DatabaseException.Kind.APPLIER_ERROR,
        "mysqld crashed",
        null);
  }

  @Override
  public void kill() {
    outstanding.completeExceptionally(new DatabaseException("the operation was ended"));
    if (server != null) {
      server.isTracking = false;
      server.captureTerm = 0;
      server.kill();
      server = null;
      node.watermarks.invalidateVisible();
    }
  }

  @Override
  public void shutDown() {
    kill();
  }

  @Override
  public GtidSet readExecutedGtids() throws DatabaseException {
    return runStatement().getExecutedGtids();
  }

  /** The simulation never loses two disks at once, so its log never forks. */
  @Override
  public boolean hasDiscardedTransactions(GtidSet executed) {
    return false;
  }

  @Override
  public long readTimeZoneChecksum() {
    return 0;
  }

  @Override
  public void startTracking() throws DatabaseException {
    MysqlModel mysql = runStatement();
    node.watermarks.submitted().advance(node.consensus.getLog().getLastPosition());
    machine.history.checkCopy(machine.id, mysql.data);
    loadQuarantine();
    node.consensus
        .getLocalState()
        .setHistoryId(node.consensus.getLog().getLineage().getCurrentId());
    mysql.isTracking = true;
    mysql.scheduleTracking();
  }

  @Override
  public void startApplier() throws DatabaseException {
    MysqlModel mysql = runStatement();
    mysql.isApplying = true;
    mysql.feedApplier();
  }

  @Override
  public void stopApplier() throws DatabaseException {
    runStatement().isApplying = false;
  }

  @Override
  public void setOffline(boolean isOffline) throws DatabaseException {
    runStatement().isOffline = isOffline;
    disconnectionCount += isOffline ? 1 : 0;
  }

  @Override
  public void attachAcknowledger(LogWriter writer) throws DatabaseException {
    long term = node.consensus.getWriterTerm();
    runStatement().captureTerm = term;
    if (node.watermarks.quarantine().getState().mayLackChanges()) {
      machine.scheduler.checkInvariant(
          Invariant.ONLY_OPERATOR_ACCEPTS_LOSS, node.hasForcedPromotion, machine.id);
      // The operator has declared this copy's rows right.
      getData().firstWrongPosition = Integer.MAX_VALUE;
      getData().syncedPosition = getData().getPosition();
      node.watermarks.quarantine().clearMarks();
      machine.history.incrementCount("forced promotions");
    }
    machine.history.incrementCount("promotions");
    machine.history.recordPrimaryVisible(getData().getPosition());
  }

  /** Every third term has state to restore, which takes time. */
  @Override
  public CompletableFuture<Void> restorePrimaryState() {
    return node.consensus.getWriterTerm() % 3 == 0
        ? startOperation(() -> {})
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public void detachAcknowledger() throws DatabaseException {
    MysqlModel mysql = runStatement();
    machine.history.incrementCount("step-downs without restart");
    mysql.disableSemiSync();
    mysql.data.syncedPosition = mysql.data.getPosition();
    mysql.data.checkpoint = List.of();
  }

  @Override
  public void allowWrites() throws DatabaseException {
    runStatement().isReadOnly = false;
    runStatement().isOffline = false;
  }

  @Override
  public void refuseWrites() throws DatabaseException {
    MysqlModel mysql = runStatement();
    boolean wasReadOnly = mysql.isReadOnly;
    mysql.isReadOnly = true;
    try {
      waitUntil(() -> !mysql.isCommitting(), TIMEOUT_US / 2);
    } catch (DatabaseException e) {
      mysql.isReadOnly = wasReadOnly;
      throw e;
    }
  }

  @Override
  public void flushCommits() throws DatabaseException {
    MysqlData data = waitUntil(() -> true, 3 * TIMEOUT_US).data;
    data.syncedPosition = data.getPosition();
    machine.history.incrementCount("flushes of deposed primaries");
  }

  @Override
  public boolean hasSessionOlderThan(Duration age) throws DatabaseException {
    runStatement();
    if (failsToListSessions) {
      throw new DatabaseException("cannot convert a string to utf8mb3");
    }
    return hasLongSession;
  }

  @Override
  public WriterActivity readWriterActivity() throws DatabaseException {
    return runStatement().isCommitting() ? WriterActivity.COMMITTING : WriterActivity.NONE;
  }

  @Override
  public void checkHealth() throws DatabaseException {
    MysqlModel mysql = waitUntil(() -> true, TIMEOUT_US);
    if (mysql.taskFailure != null) {
      throw mysql.taskFailure;
    }
  }

  private void loadQuarantine() {
    MysqlData data = getData();
    try {
      node.watermarks
          .quarantine()
          .restoreState(
              () -> QuarantineState.fromByteArray(data.quarantineState, data.getPosition()),
              state -> data.quarantineState = state);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private MysqlData getData() {
    return requireNonNull(machine.mysqlData);
  }

  private MysqlModel runStatement() throws DatabaseException {
    node.process.blockFor(scheduler.drawLatencyUs(5000));
    return waitUntil(() -> true, TIMEOUT_US);
  }

  private MysqlModel waitUntil(BooleanSupplier condition, long timeoutUs) throws DatabaseException {
    long deadlineUs = scheduler.getTimeUs() + timeoutUs;
    while (true) {
      if (server == null || !server.process.isAlive()) {
        throw new DatabaseException("the MySQL process ended");
      }
      if (server.process.isRunning() && condition.getAsBoolean()) {
        return server;
      }
      if (scheduler.getTimeUs() >= deadlineUs) {
        throw new DatabaseException(DatabaseException.Kind.UNRESPONSIVE, "timeout", null);
      }
      node.process.blockFor(5000);
    }
  }

  private CompletableFuture<Void> startOperation(Operation operation) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    outstanding = result;
    node.process.scheduleAction(
        scheduler.drawDurationUs(20_000, 1_000_000),
        () -> {
          try {
            if (!result.isDone()) {
              operation.run();
              result.complete(null);
            }
          } catch (DatabaseException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }
}
