package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.DatabaseFailures.call;
import static io.tidemark.server.supervisor.DatabaseFailures.run;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlProcess;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.ScheduledEvents;
import io.tidemark.mysql.control.ShutdownWatchdog;
import io.tidemark.mysql.control.UserSessions;
import io.tidemark.mysql.control.WriterActivity;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.apply.ReplicationTask;
import io.tidemark.server.flow.CommitThrottle;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.role.WriteFence;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The write fence of a {@link SupervisedMysql}, with the watchdog that guards a writable server.
 * For the role thread.
 */
final class SupervisedFence implements WriteFence {
  /** Allows for a machine that hardly runs. */
  private static final int FLUSH_TIMEOUT_FACTOR = 3;

  private final AdminSession session;
  private final MysqlAdmin admin;
  private final ScheduledEvents scheduledEvents;
  private final InstallationSelector installation;
  private final Supplier<MysqlProcess> runningProcess;
  private final Duration timeout;
  private final CommitThrottle throttle = new CommitThrottle(System::nanoTime);
  private @Nullable ShutdownWatchdog watchdog;
  private @Nullable FutureTask<ShutdownWatchdog> watchdogStart;
  private boolean isOffline;

  SupervisedFence(
      AdminSession session,
      InstallationSelector installation,
      Supplier<MysqlProcess> runningProcess,
      Duration timeout) {
    this.session = session;
    this.installation = installation;
    this.runningProcess = runningProcess;
    this.timeout = timeout;
    admin = new MysqlAdmin(session);
    scheduledEvents = new ScheduledEvents(session);
  }

  CommitThrottle getThrottle() {
    return throttle;
  }

  /** Returns whether the server has become writable as a primary, and admits users. */
  boolean isOnlinePrimary() {
    return watchdog != null && !isOffline;
  }

  /** Starts the process that {@link #allowWrites} needs, while the promotion continues. */
  void startWatchdog() throws IOException {
    MysqlServerConfig config = installation.getConfig();
    MysqlProcess process = runningProcess.get();
    watchdogStart = new FutureTask<>(() -> ShutdownWatchdog.start(config, process));
    TaskGuard.createThread("watchdog-start", watchdogStart).start();
  }

  void checkWatchdog() throws DatabaseException {
    if (watchdog != null && !watchdog.isAlive()) {
      throw new DatabaseException("the shutdown watchdog's process ended");
    }
  }

  @Override
  public void setOffline(boolean isOffline) throws DatabaseException {
    run("setting offline_mode", () -> admin.setOffline(isOffline, timeout));
    this.isOffline = isOffline;
  }

  @Override
  public void allowWrites() throws DatabaseException {
    run(
        "allowing writes",
        () -> {
          watchdog = Objects.requireNonNull(watchdogStart, "watchdogStart").get();
          throttle.setEnabled(true);
          admin.allowWrites();
          isOffline = false;
          scheduledEvents.setSchedulerRunning(installation.getConfig().runsScheduledEvents());
        });
  }

  @Override
  public void refuseWrites() throws DatabaseException {
    throttle.setEnabled(false);
    run("setting super_read_only", () -> admin.refuseWrites(timeout.dividedBy(2)));
  }

  @Override
  public void flushCommits() throws DatabaseException {
    run(
        "flushing the redo log",
        () -> admin.flushEngineLogs(timeout.multipliedBy(FLUSH_TIMEOUT_FACTOR)));
  }

  @Override
  public boolean hasSessionOlderThan(Duration age) throws DatabaseException {
    return call("listing sessions", () -> UserSessions.hasSessionOlderThan(session, age, timeout));
  }

  @Override
  public WriterActivity readWriterActivity() throws DatabaseException {
    return call("listing killed sessions", () -> WriterActivity.readActivity(session, timeout));
  }

  void stopWatchdog() {
    FutureTask<ShutdownWatchdog> start = watchdogStart;
    if (start != null) {
      ReplicationTask.closeQuietly(() -> start.get().close());
    }
    watchdogStart = null;
    watchdog = null;
  }
}
