package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.DatabaseFailures.call;
import static io.tidemark.server.supervisor.DatabaseFailures.run;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.catalog.CatalogReader;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.BinlogPurger;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.SafetySettingsCheck;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.control.ShutdownWatchdog;
import io.tidemark.mysql.control.WriterActivity;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.apply.SourceVersions;
import io.tidemark.server.apply.VisibilityTracker;
import io.tidemark.server.apply.XaRestorer;
import io.tidemark.server.capture.BinlogCapture;
import io.tidemark.server.capture.BinlogRewinder;
import io.tidemark.server.capture.ErrantGtidReconciler;
import io.tidemark.server.capture.RecoveryPoint;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.flow.CommitThrottle;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogWriter;
import io.tidemark.server.quarantine.AcceptedLoss;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.role.Database;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A MySQL server that runs as a child process of the node. {@link #getPid} and {@link #purgeBinlog}
 * are thread-safe; all else is for the role thread.
 */
public final class SupervisedMysql implements Database {
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisedMysql.class);
  private static final Duration KILL_RETRY_INTERVAL = Duration.ofMillis(20);

  private final MysqlEndpoint endpoint;
  private final InstallationSelector installation;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final MeterRegistry registry;
  private final Duration timeout;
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
  private final MysqlLauncher launcher;
  private final PeerClone peerClone;
  private final BinlogPurger binlogPurger;
  private final CommitThrottle throttle = new CommitThrottle(System::nanoTime);
  private Runnable changeListener = () -> {};
  private CompletableFuture<Void> operation = CompletableFuture.completedFuture(null);
  private volatile @Nullable MysqlProcess process;
  private @Nullable VisibilityTracker tracker;

  private @Nullable BinlogCapture capture;
  private @Nullable ShutdownWatchdog watchdog;
  private boolean isOffline;

  public SupervisedMysql(
      Supplier<NodeConfig> currentConfig,
      RoleSettings settings,
      StorageSettings storage,
      Consensus consensus,
      Watermarks watermarks,
      MeterRegistry registry)
      throws IOException {
    NodeConfig node = currentConfig.get();
    this.log = consensus.getLog();
    this.watermarks = watermarks;
    this.registry = registry;
    endpoint = MysqlConfigs.createNodeEndpoint(node);
    timeout = settings.mysqlTimeout();
    visibilityInterval = settings.visibilityInterval();
    directory = new MysqlDataDirectory(node.self().dataDirectory());
    quarantineFile = new QuarantineFile(directory.getPath(), watermarks.quarantine(), consensus);
    recoveryPoint = new RecoveryPoint(directory.getPath());
    historyFile = new HistoryFile(directory, consensus);
    installation = new InstallationSelector(node, directory.getPath());
    session = new AdminSession(endpoint);
    admin = new MysqlAdmin(session);
    scheduledEvents = new ScheduledEvents(session);
    applier = new ApplierMonitor(session, timeout);
    xaRestorer = new XaRestorer(log, watermarks.quarantine());
    channel = new ReplicaChannel(node, session, log, watermarks, registry);
    quarantinedPromotions =
        Counter.builder("tidemark.quarantine.promotions")
            .description("Promotions of this copy while it may have lacked acknowledged changes")
            .register(registry);
    launcher = new MysqlLauncher(directory, started -> process = started);
    peerClone =
        new PeerClone(
            currentConfig, storage, installation, launcher, directory, quarantineFile, historyFile);
    binlogPurger = new BinlogPurger(endpoint, directory.getPath(), storage.maxBinlogBytes());
    reconciler = new ErrantGtidReconciler(consensus, endpoint, directory.getPath());
    healthCheck = new HealthCheck(session, applier, directory, watermarks, timeout);
  }

  /** Sets the callback for the end of an operation and the failure of a replication task. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  public MysqlEndpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the throttle, which is enabled while the server accepts writes. */
  public CommitThrottle getThrottle() {
    return throttle;
  }

  /** Deletes the binlog files beyond the limits. It can block for seconds. */
  public void purgeBinlog() {
    try {
      if (watermarks.visible().get() != Watermark.UNKNOWN) {
        binlogPurger.purgeFiles();
      }
    } catch (IOException | SQLException e) {
      LOGGER.info("Cannot purge the binlog: {}", e.toString());
    }
  }

  /** Returns the id of the running server process, or null. */
  public @Nullable Long getPid() {
    MysqlProcess current = process;
    return current != null && current.isAlive() ? current.getPid() : null;
  }

  /** Returns the {@code server_uuid} of the server, or null until it has started. */
  public @Nullable String getServerUuid() {
    MysqlProcess current = process;
    return current == null ? null : current.getServerUuid();
  }

  @Override
  public @Nullable DatabaseState readState() throws DatabaseException {
    return call("reading the data's state", () -> Optional.ofNullable(directory.readState()))
        .orElse(null);
  }

  @Override
  public void writeState(DatabaseState state) throws DatabaseException {
    run("writing the data's state", () -> directory.writeState(state));
  }

  @Override
  public Optional<MysqlVersion> getVersion() {
    return installation.getVersion();
  }

  @Override
  public boolean isVersionConfigured() {
    return installation.isConfigured();
  }

  @Override
  public Optional<MysqlVersion> readSourceVersion() {
    return SourceVersions.readLastVersion(log);
  }

  @Override
  public CompletableFuture<Void> initialize(@Nullable MysqlVersion shardVersion) {
    return runAsync(
        "initialization",
        () -> {
          Path staged = directory.createStagingDirectory().resolve("empty");
          MysqlProcess.initialize(installation.selectInstallation(shardVersion), staged);
          directory.replaceWith(staged, new DatabaseState(DatabaseState.Origin.EMPTY, 0, 0));
        });
  }

  @Override
  public boolean needsLogForRewind() {
    return recoveryPoint.isPresent();
  }

  @Override
  public CompletableFuture<Void> rewind() {
    return runAsync("rewind", () -> recoveryPoint.rewindBinlog(log));
  }

  @Override
  public CompletableFuture<Void> start() {
    return runAsync(
        "MySQL start",
        () -> {
          directory.deleteStagingDirectory();
          directory.reclaimRelayLogs();
          healthCheck.checkFreeSpace();
          if (!recoveryPoint.isPresent()) {
            BinlogRewinder.discardRefusedStatements(directory.getPath());
          }
          launcher.startOnData(installation.getConfig());
          recoveryPoint.deleteRecoveryPoint(session);
          directory.removeOrphanSchemaDirectories(admin.readSchemaNames());
          quarantineFile.markInexactTablesOfPrimary();
        });
  }

  @Override
  public CompletableFuture<Void> cloneFrom(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> obstacleListener) {
    return runAsync(
        "clone of " + donorId,
        () -> peerClone.replaceData(donorId, donorVersion, newState, obstacleListener));
  }

  private CompletableFuture<Void> runAsync(String name, DatabaseFailures.Action action) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            run(name, action);
            result.complete(null);
          } catch (DatabaseException e) {
            result.completeExceptionally(e);
          }
          changeListener.run();
        };
    operation = result;
    TaskGuard.createThread("mysql-operation", task).start();
    return result;
  }

  @Override
  public void kill() {
    throttle.setEnabled(false);
    stopWatchdog();
    // An operation ends when its process does. An interrupt would close the log's file channels.
    while (!operation.isDone()) {
      killProcess();
      LockSupport.parkNanos(KILL_RETRY_INTERVAL.toNanos());
    }
    // The server ends before the acknowledger, whose loss would let a shutdown confirm commits.
    killProcess();
    listTasks().forEach(ReplicationTask::close);
    tracker = null;
    channel.closeFeed();
    capture = null;
    session.close();
  }

  @Override
  public @Nullable DatabaseException takeCrash() {
    MysqlProcess ended = process;
    process = null;
    xaRestorer.endAttempt(ended != null && ended.hasCrashed());
    if (ended == null || !ended.hasCrashed()) {
      return null;
    }
    try {
      return new DatabaseException(
          ended.hasLoggedPageCorruption() ? DatabaseException.Kind.DIVERGED : channel.recordCrash(),
          ended.describeExit(),
          null);
    } catch (IOException e) {
      return new DatabaseException(DatabaseException.Kind.APPLIER_ERROR, "mysqld crashed", e);
    }
  }

  private void stopWatchdog() {
    if (watchdog != null) {
      watchdog.close();
      watchdog = null;
    }
  }

  private void killProcess() {
    MysqlProcess current = process;
    if (current != null) {
      current.kill();
    }
  }

  @Override
  public void shutDown() {
    MysqlProcess current = process;
    try {
      if (current != null && current.isAlive() && operation.isDone() && capture == null) {
        admin.setOffline(true, timeout);
        closeTask(tracker);
        // A shutdown can wait 10 s for an applier that has only just started.
        admin.stopReplica();
        current.shutDown(admin.computeShutdownTimeout());
      } else if (current != null && current.isAlive() && operation.isDone()) {
        flushPrimary();
      }
    } catch (SQLException e) {
      LOGGER.warn("Killing MySQL, which does not respond: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      kill();
    }
  }

  /**
   * The log cannot restore what MySQL has committed without logging it, so the kill must keep it.
   */
  private void flushPrimary() throws SQLException {
    admin.setOffline(true, timeout);
    try {
      admin.refuseWrites(timeout.dividedBy(2));
    } finally {
      admin.flushEngineLogs(timeout);
    }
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
  public Catalog readCatalog() throws DatabaseException {
    try (Connection connection = getEndpoint().openConnection()) {
      return CatalogReader.read(connection);
    } catch (SQLException e) {
      throw DatabaseFailures.translate("reading the catalog", e);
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
                    getEndpoint(),
                    log,
                    watermarks,
                    visibilityInterval,
                    reconciler::tryReconcile,
                    changeListener));
  }

  @Override
  public void startApplier() throws DatabaseException {

    run("starting the applier", () -> channel.start(changeListener));
  }

  @Override
  public void stopApplier() throws DatabaseException {
    run("stopping the applier", admin::stopReplica);
    run("rolling back the XA transactions of readers", applier::rollBackReaderTransactions);
    channel.closeFeed();
  }

  @Override
  public void setOffline(boolean isOffline) throws DatabaseException {
    run("setting offline_mode", () -> admin.setOffline(isOffline, timeout));
    this.isOffline = isOffline;
  }

  @Override
  public void attachAcknowledger(LogWriter writer) throws DatabaseException {
    run(
        "attaching the acknowledger",
        () -> {
          healthCheck.checkSettings(SafetySettingsCheck.REPLICA);

          admin.enableSemiSync();
          capture =
              BinlogCapture.start(
                  getEndpoint(),
                  recoveryPoint,
                  writer,
                  log,
                  watermarks,
                  throttle,
                  registry,
                  changeListener);
        });
  }

  @Override
  public CompletableFuture<Void> restorePrimaryState() throws DatabaseException {
    QuarantineSet quarantine = watermarks.quarantine();
    if (log.listPreparedTransactions().isEmpty()
        && !quarantine.getState().mayLackChanges()
        && call("listing scheduled events", scheduledEvents::isEmpty)) {
      return CompletableFuture.completedFuture(null);
    }
    return runAsync(
        "restoring XA transactions and scheduled events",
        () -> {
          xaRestorer.restoreTransactions(getEndpoint());
          try (AdminSession eventSession = new AdminSession(getEndpoint())) {
            new ScheduledEvents(eventSession).enableEventsOn(getEndpoint());
            if (quarantine.getState().mayLackChanges()) {
              AcceptedLoss.commitRecord(eventSession, quarantine, log);
              quarantinedPromotions.increment();
            }
          }
        });
  }

  @Override
  public void detachAcknowledger() throws DatabaseException {
    stopWatchdog();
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

  @Override
  public void allowWrites() throws DatabaseException {
    run(
        "allowing writes",
        () -> {
          MysqlServerConfig config = installation.getConfig();
          watchdog = ShutdownWatchdog.start(config, Objects.requireNonNull(process, "process"));
          throttle.setEnabled(true);
          admin.allowWrites();
          isOffline = false;
          scheduledEvents.setSchedulerRunning(config.runsScheduledEvents());
        });
  }

  @Override
  public void refuseWrites() throws DatabaseException {
    throttle.setEnabled(false);
    run("setting super_read_only", () -> admin.refuseWrites(timeout.dividedBy(2)));
  }

  @Override
  public WriterActivity readWriterActivity() throws DatabaseException {
    return call("listing killed sessions", () -> WriterActivity.readActivity(session, timeout));
  }

  @Override
  public void checkHealth() throws DatabaseException {
    MysqlProcess current = process;
    if (current == null || !current.isAlive()) {
      throw new DatabaseException("the MySQL process ended");
    }
    if (watchdog != null && !watchdog.isAlive()) {
      throw new DatabaseException("the shutdown watchdog's process ended");
    }
    try {
      current.rotateLog();
    } catch (IOException e) {
      LOGGER.warn("Cannot rotate MySQL's log: {}", e.toString());
    }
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
        channel.handleStop(stopReason.get(), changeListener);
      }
    } else if (watchdog == null || isOffline) {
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
