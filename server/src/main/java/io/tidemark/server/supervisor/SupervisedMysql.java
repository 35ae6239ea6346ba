package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.DatabaseFailures.call;
import static io.tidemark.server.supervisor.DatabaseFailures.run;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.BinlogPurger;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.apply.SourceVersions;
import io.tidemark.server.capture.BinlogRewinder;
import io.tidemark.server.capture.RecoveryPoint;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.flow.CommitThrottle;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.role.MysqlLifecycle;
import io.tidemark.server.role.ReplicationControl;
import io.tidemark.server.role.RoleSettings;
import io.tidemark.server.role.WriteFence;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A MySQL server that runs as a child process of the node. {@link #getPid} and {@link #purgeBinlog}
 * are thread-safe; all else is for the role thread.
 */
public final class SupervisedMysql implements MysqlLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(SupervisedMysql.class);
  private static final Duration KILL_RETRY_INTERVAL = Duration.ofMillis(20);

  private final MysqlEndpoint endpoint;
  private final InstallationSelector installation;
  private final CommittedLog log;
  private final Watermarks watermarks;
  private final Duration timeout;
  private final MysqlDataDirectory directory;
  private final QuarantineFile quarantineFile;
  private final AdminSession session;
  private final MysqlAdmin admin;
  private final RecoveryPoint recoveryPoint;
  private final MysqlLauncher launcher;
  private final PeerClone peerClone;
  private final BinlogPurger binlogPurger;
  private final MysqlOperations operations = new MysqlOperations();
  private final SupervisedFence fence;
  private final SupervisedReplication replication;
  private volatile @Nullable MysqlProcess process;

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

    endpoint = MysqlConfigs.createNodeEndpoint(node);
    timeout = settings.mysqlTimeout();

    directory = new MysqlDataDirectory(node.self().dataDirectory());
    quarantineFile = new QuarantineFile(directory.getPath(), watermarks.quarantine(), consensus);
    recoveryPoint = new RecoveryPoint(directory.getPath());
    var historyFile = new HistoryFile(directory, consensus);
    installation = new InstallationSelector(node, directory.getPath());
    session = new AdminSession(endpoint);
    admin = new MysqlAdmin(session);

    launcher = new MysqlLauncher(directory, started -> process = started);
    peerClone =
        new PeerClone(
            currentConfig, storage, installation, launcher, directory, quarantineFile, historyFile);
    binlogPurger = new BinlogPurger(endpoint, directory.getPath(), storage.maxBinlogBytes());
    fence =
        new SupervisedFence(
            session, installation, () -> Objects.requireNonNull(process, "process"), timeout);
    var server =
        new SupervisedReplication.Server(
            node,
            endpoint,
            session,
            directory,
            quarantineFile,
            historyFile,
            recoveryPoint,
            operations,
            fence);
    replication = new SupervisedReplication(server, settings, consensus, watermarks, registry);
  }

  /** Sets the callback for the end of an operation and the failure of a replication task. */
  public void setChangeListener(Runnable listener) {
    operations.setChangeListener(listener);
  }

  public ReplicationControl getReplication() {
    return replication;
  }

  public WriteFence getFence() {
    return fence;
  }

  public MysqlEndpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the throttle, which is enabled while the server accepts writes. */
  public CommitThrottle getThrottle() {
    return fence.getThrottle();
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
    return operations.runAsync(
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
    return operations.runAsync("rewind", () -> recoveryPoint.rewindBinlog(log));
  }

  @Override
  public CompletableFuture<Void> start() {
    return operations.runAsync(
        "MySQL start",
        () -> {
          directory.deleteStagingDirectory();
          directory.reclaimRelayLogs();
          replication.checkFreeSpace();
          if (!recoveryPoint.isPresent()) {
            BinlogRewinder.discardRefusedStatements(directory.getPath());
          }
          launcher.startOnData(installation.getConfig());
          recoveryPoint.deleteRecoveryPoint(session);
          directory.removeOrphanSchemaDirectories(admin.readSchemaNames());
        });
  }

  @Override
  public CompletableFuture<Void> cloneFrom(
      String donorId,
      MysqlVersion donorVersion,
      DatabaseState newState,
      Consumer<String> waitReasonListener) {
    return operations.runAsync(
        "clone of " + donorId,
        () -> peerClone.replaceData(donorId, donorVersion, newState, waitReasonListener));
  }

  @Override
  public void kill() {
    fence.getThrottle().setEnabled(false);
    fence.stopWatchdog();
    // An operation ends when its process does. An interrupt would close the log's file channels.
    while (!operations.isIdle()) {
      killProcess();
      LockSupport.parkNanos(KILL_RETRY_INTERVAL.toNanos());
    }
    // The server ends before the acknowledger, whose loss would let a shutdown confirm commits.
    killProcess();
    replication.closeTasks();
    session.close();
  }

  @Override
  public @Nullable DatabaseException takeCrash() {
    MysqlProcess ended = process;
    process = null;
    replication.recordExit(ended != null && ended.hasCrashed());
    if (ended == null || !ended.hasCrashed()) {
      return null;
    }
    try {
      return new DatabaseException(
          ended.hasLoggedPageCorruption()
              ? DatabaseException.Kind.DIVERGED
              : replication.recordCrash(),
          ended.describeExit(),
          null);
    } catch (IOException e) {
      return new DatabaseException(DatabaseException.Kind.APPLIER_ERROR, "mysqld crashed", e);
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
      if (current != null
          && current.isAlive()
          && operations.isIdle()
          && !replication.isAcknowledging()) {
        admin.setOffline(true, timeout);
        replication.stopTracking();
        // A shutdown can wait 10 s for an applier that has only just started.
        admin.stopReplica();
        current.shutDown(admin.computeShutdownTimeout());
      } else if (current != null && current.isAlive() && operations.isIdle()) {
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
  public void checkHealth() throws DatabaseException {
    MysqlProcess current = process;
    if (current == null || !current.isAlive()) {
      throw new DatabaseException("the MySQL process ended");
    }
    fence.checkWatchdog();
    try {
      current.rotateLog();
    } catch (IOException e) {
      LOGGER.warn("Cannot rotate MySQL's log: {}", e.toString());
    }
    replication.checkHealth();
  }
}
