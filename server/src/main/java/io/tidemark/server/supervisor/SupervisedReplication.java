package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.DatabaseFailures.call;
import static io.tidemark.server.supervisor.DatabaseFailures.run;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.compare.DefinitionQueries;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.SafetySettingsCheck;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.apply.VisibilityTracker;
import io.tidemark.server.apply.XaRestorer;
import io.tidemark.server.capture.BinlogCapture;
import io.tidemark.server.capture.BinlogRewinder;
import io.tidemark.server.capture.CaptureWarmup;
import io.tidemark.server.capture.ErrantGtidReconciler;
import io.tidemark.server.capture.RecoveryPoint;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.log.MarkerGtids;
import io.tidemark.server.quarantine.AcceptedLoss;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.role.ReplicationControl;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The capture, feed and visibility tracker of a {@link SupervisedMysql}. For the role thread. */
final class SupervisedReplication implements ReplicationControl {
  /** What the parts of a {@link SupervisedMysql} share. */
  record Server(
      NodeConfig node,
      MysqlEndpoint endpoint,
      AdminSession session,
      MysqlDataDirectory directory,
      QuarantineFile quarantineFile,
      HistoryFile historyFile,
      RecoveryPoint recoveryPoint,
      MysqlOperations operations,
      SupervisedFence fence) {}

  private final MysqlEndpoint endpoint;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final MeterRegistry registry;
  private final Duration visibilityInterval;
  private final MysqlDataDirectory directory;
  private final QuarantineFile quarantineFile;
  private final HistoryFile historyFile;
  private final AdminSession session;
  private final MysqlAdmin admin;
  private final ApplierMonitor applier;
  private final RecoveryPoint recoveryPoint;
  private final ReplicaChannel channel;
  private final XaRestorer xaRestorer;
  private final Counter quarantinedPromotions;
  private final ScheduledEvents scheduledEvents;
  private final ErrantGtidReconciler reconciler;
  private final HealthCheck healthCheck;
  private final MysqlOperations operations;
  private final SupervisedFence fence;
  private @Nullable VisibilityTracker tracker;
  private @Nullable BinlogCapture capture;
  private @Nullable CaptureWarmup warmup;

  SupervisedReplication(
      Server server,
      RoleSettings settings,
      Consensus consensus,
      Watermarks watermarks,
      MeterRegistry registry) {
    this.watermarks = watermarks;
    this.registry = registry;
    log = consensus.getLog();
    endpoint = server.endpoint();
    session = server.session();
    directory = server.directory();
    quarantineFile = server.quarantineFile();
    historyFile = server.historyFile();
    recoveryPoint = server.recoveryPoint();
    operations = server.operations();
    fence = server.fence();
    visibilityInterval = settings.visibilityInterval();
    admin = new MysqlAdmin(session);
    scheduledEvents = new ScheduledEvents(session);
    applier = new ApplierMonitor(session, settings.mysqlTimeout());
    xaRestorer = new XaRestorer(log, watermarks.quarantine());
    channel = new ReplicaChannel(server.node(), session, log, watermarks, registry);
    quarantinedPromotions =
        Counter.builder("tidemark.quarantine.promotions")
            .description("Promotions of this copy while it may have lacked acknowledged changes")
            .register(registry);
    reconciler = new ErrantGtidReconciler(consensus, endpoint, directory.getPath());
    healthCheck =
        new HealthCheck(
            session,
            applier,
            directory,
            watermarks,
            consensus.getLocalState(),
            settings.mysqlTimeout());
  }

  @Override
  public GtidSet readExecutedGtids() throws DatabaseException {
    return call("reading gtid_executed", admin::readExecutedGtids);
  }

  @Override
  public boolean hasDiscardedTransactions(GtidSet executed) throws DatabaseException {
    return call(
        "verifying the data's history", () -> historyFile.hasDiscardedTransactions(executed));
  }

  @Override
  public long readTimeZoneChecksum() throws DatabaseException {
    try (Connection connection = endpoint.openConnection()) {
      return DefinitionQueries.readTimeZoneChecksum(connection);
    } catch (SQLException e) {
      throw DatabaseFailures.translate("reading the time zone tables", e);
    }
  }

  @Override
  public void startTracking() throws DatabaseException {
    run("loading the quarantine marks", () -> quarantineFile.loadState(log.getLastPosition()));
    run("quarantining the tables of an XA transaction", xaRestorer::markFailedTables);
    run("restoring lost GTIDs", () -> BinlogRewinder.restoreLostGtids(admin, log));
    tracker =
        call(
            "starting the visibility tracker",
            () ->
                VisibilityTracker.start(
                    endpoint,
                    log,
                    watermarks,
                    visibilityInterval,
                    reconciler::tryReconcile,
                    operations.getChangeListener()));
    warmup = CaptureWarmup.start(endpoint, log);
  }

  @Override
  public void startApplier() throws DatabaseException {

    run("starting the applier", () -> channel.start(operations.getChangeListener()));
  }

  @Override
  public void stopApplier() throws DatabaseException {
    run("stopping the applier", admin::stopReplica);
    run("rolling back the XA transactions of readers", applier::rollBackReaderTransactions);
    channel.closeFeed();
  }

  @Override
  public void attachAcknowledger(LogWriter writer) throws DatabaseException {
    run(
        "attaching the acknowledger",
        () -> {
          closeTask(warmup);
          fence.startWatchdog();
          healthCheck.checkSettings(SafetySettingsCheck.REPLICA);
          admin.enableSemiSync();
          capture =
              BinlogCapture.start(
                  endpoint,
                  recoveryPoint,
                  writer,
                  log,
                  watermarks,
                  fence.getThrottle(),
                  registry,
                  operations.getChangeListener());
        });
  }

  @Override
  public CompletableFuture<Void> restorePrimaryState() throws DatabaseException {
    QuarantineSet quarantine = watermarks.quarantine();
    Gtid forkMarker = MarkerGtids.findDueForkMarker(log);
    if (forkMarker == null
        && log.listPreparedTransactions().isEmpty()
        && !quarantine.getState().mayLackChanges()
        && call("listing scheduled events", scheduledEvents::isEmpty)) {
      return CompletableFuture.completedFuture(null);
    }
    return operations.runAsync(
        "restoring XA transactions and scheduled events",
        () -> {
          if (forkMarker != null) {
            try (AdminSession markerSession = new AdminSession(endpoint)) {
              MarkerGtids.commitForkMarker(markerSession, forkMarker);
            }
          }
          xaRestorer.restoreTransactions(endpoint);
          try (AdminSession eventSession = new AdminSession(endpoint)) {
            new ScheduledEvents(eventSession).enableEventsOn(endpoint);
            if (quarantine.getState().mayLackChanges()) {
              AcceptedLoss.commitRecord(eventSession, quarantine, log);
              quarantinedPromotions.increment();
            }
          }
        });
  }

  @Override
  public void detachAcknowledger() throws DatabaseException {
    fence.stopWatchdog();
    // The statement waits for MySQL's acknowledgment receiver, which polls with a timeout of 1 s.
    // Closing the acknowledger's socket while it waits ends that poll.
    BinlogCapture attached = capture;
    CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS).execute(() -> closeTask(attached));
    run("disabling semi-sync", admin::disableSemiSync);
    closeTask(attached);
    capture = null;
    run("stopping the event scheduler", () -> scheduledEvents.setSchedulerRunning(false));
    run("ending the primary's sessions", admin::killPrimarySessions);
    run("flushing the logs", admin::flushLogs);
    run("deleting the recovery point", () -> recoveryPoint.deleteRecoveryPoint(session));
  }

  boolean isAcknowledging() {
    return capture != null;
  }

  void stopTracking() {
    closeTask(tracker);
    closeTask(warmup);
  }

  /** Ends all tasks. Safe only after the server has ended. */
  void closeTasks() {
    listTasks().forEach(ReplicationTask::close);
    closeTask(warmup);
    tracker = null;
    channel.closeFeed();
    capture = null;
  }

  /** Records the end of a server process, which may have failed in a restored XA transaction. */
  void recordExit(boolean hasCrashed) {
    xaRestorer.endAttempt(hasCrashed);
  }

  /** See {@link ReplicaChannel#recordCrash}. */
  DatabaseException.Kind recordCrash() throws IOException {
    return channel.recordCrash();
  }

  void checkFreeSpace() throws DatabaseException {
    healthCheck.checkFreeSpace();
  }

  /** Throws if a task has failed, or the server's disk or settings are not in order. */
  void checkHealth() throws DatabaseException {
    for (ReplicationTask task : listTasks()) {
      Throwable failure = task.getFailure();
      if (failure != null) {
        DatabaseException translated =
            DatabaseFailures.translate(task.getClass().getSimpleName(), failure);
        boolean hasErrantGtids = translated.getKind() == DatabaseException.Kind.DIVERGED;
        // A task does not resume after a timeout, and a restart discards refused statements.
        throw translated.getKind() == DatabaseException.Kind.UNRESPONSIVE
                || (hasErrantGtids && BinlogRewinder.hasOnlyRefusedStatements(directory.getPath()))
            ? new DatabaseException(String.valueOf(translated.getMessage()))
            : translated;
      }
    }
    run("health check", this::checkRole);
  }

  private void checkRole() throws IOException, SQLException, DatabaseException {
    if (tracker != null) {
      historyFile.followLog();
    }
    if (capture == null) {
      var stopReason = healthCheck.checkReplica(channel.getFeed() != null);
      if (stopReason.isPresent()) {
        channel.handleStop(stopReason.get(), operations.getChangeListener());
      }
    } else if (!fence.isOnlinePrimary()) {
      healthCheck.checkSettings(SafetySettingsCheck.OFFLINE_PRIMARY);
      healthCheck.checkFreeSpace();
    } else {
      healthCheck.checkPrimary();
    }
  }

  private List<ReplicationTask> listTasks() {
    return Stream.of(tracker, channel.getFeed(), capture).filter(Objects::nonNull).toList();
  }

  private static void closeTask(@Nullable ReplicationTask task) {
    if (task != null) {
      task.close();
    }
  }
}
