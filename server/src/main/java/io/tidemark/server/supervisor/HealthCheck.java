package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.SafetySettingsCheck;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic checks of one MySQL process and its disk. Not thread-safe. */
final class HealthCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthCheck.class);

  /** On a full disk MySQL waits without an error, so the node stops it just before that. */
  private static final long MIN_FREE_BYTES = 8 << 20;

  private static final Duration FULL_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_APPLIER_STALL = Duration.ofSeconds(1);

  /** After an applier error, every call checks for this long, because the retry often fails too. */
  private static final Duration FREQUENT_CHECK_PERIOD = Duration.ofSeconds(1);

  private final AdminSession session;
  private final ApplierMonitor applier;
  private final MysqlDataDirectory directory;
  private final Watermarks watermarks;
  private final LocalMemberState localState;
  private final Duration timeout;
  private final ApplierScaling scaling = new ApplierScaling();
  private long lastFullCheckNs = System.nanoTime();
  private long lastProgressNs = System.nanoTime();
  private long lastScalingSampleNs = System.nanoTime();
  private long frequentCheckEndNs = System.nanoTime();
  private long lastVisiblePosition;
  private boolean isApplierStalled;

  HealthCheck(
      AdminSession session,
      ApplierMonitor applier,
      MysqlDataDirectory directory,
      Watermarks watermarks,
      LocalMemberState localState,
      Duration timeout) {
    this.localState = localState;
    this.session = session;
    this.directory = directory;
    this.watermarks = watermarks;
    this.timeout = timeout;
    this.applier = applier;
  }

  void checkPrimary() throws SQLException, DatabaseException {
    checkSettings(SafetySettingsCheck.PRIMARY);
    if (startFullCheck()) {
      checkFreeSpace();
      int acknowledgerCount = SafetySettingsCheck.countAcknowledgers(session, timeout);
      if (acknowledgerCount > 1) {
        throw new DatabaseException(acknowledgerCount + " semi-sync acknowledgers are connected");
      }
    }
  }

  /** Returns why replication has stopped, if it should run and has. */
  Optional<ApplierMonitor.StopReason> checkReplica(boolean isApplying)
      throws SQLException, DatabaseException {
    if (!startFullCheck() && System.nanoTime() - frequentCheckEndNs > 0) {
      return Optional.empty();
    }
    checkSettings(SafetySettingsCheck.REPLICA);
    checkFreeSpace();
    Optional<ApplierMonitor.StopReason> reason =
        isApplying ? applier.findStopReason() : Optional.empty();
    if (reason.isPresent()) {
      frequentCheckEndNs = System.nanoTime() + FREQUENT_CHECK_PERIOD.toNanos();
    } else if (isApplying) {
      checkApplierProgress();
      scaleApplier();
    }
    return reason;
  }

  void checkFreeSpace() throws DatabaseException {
    if (directory.getFreeBytes() < MIN_FREE_BYTES) {
      throw new DatabaseException(
          directory.getPath() + " is missing or has less than " + MIN_FREE_BYTES + " bytes free");
    }
  }

  void checkSettings(SafetySettingsCheck check) throws SQLException, DatabaseException {
    Optional<String> violation = check.findViolation(session, timeout);
    if (violation.isPresent()) {
      throw new DatabaseException(violation.get());
    }
  }

  private boolean startFullCheck() {
    long nowNs = System.nanoTime();
    if (nowNs - lastFullCheckNs < Math.min(FULL_CHECK_INTERVAL.toNanos(), timeout.toNanos())) {
      return false;
    }
    lastFullCheckNs = nowNs;
    return true;
  }

  private void checkApplierProgress() throws SQLException, DatabaseException {
    long visiblePosition = watermarks.visible().get();
    isApplierStalled =
        visiblePosition == lastVisiblePosition && visiblePosition < watermarks.submitted().get();
    if (!isApplierStalled) {
      lastVisiblePosition = visiblePosition;
      lastProgressNs = System.nanoTime();
    } else if (System.nanoTime() - lastProgressNs > MAX_APPLIER_STALL.toNanos()) {
      applier.removeBlockers();
      lastProgressNs = System.nanoTime();
    }
  }

  private void scaleApplier() throws SQLException {
    long nowNs = System.nanoTime();
    // Stopping a stalled applier would roll back its large transaction.
    if (nowNs - lastScalingSampleNs < ApplierScaling.SAMPLE_INTERVAL.toNanos()
        || isApplierStalled) {
      return;
    }
    lastScalingSampleNs = nowNs;
    MachineHealth health = localState.getState().health();
    ApplierScaling.Sample sample =
        new ApplierScaling.Sample(
            nowNs,
            watermarks.durable().get(),
            lastVisiblePosition,
            applier.readPageReadCount(),
            health == null ? 1 : health.runShare());
    // One worker, the minimum of MySQL 9.3, counts as single-threaded.
    int reportedCount = applier.readWorkerCount();
    int workerCount = reportedCount == 1 ? 0 : reportedCount;
    int newCount = scaling.chooseWorkerCount(workerCount, sample);
    if (newCount != workerCount) {
      LOGGER.info(
          "Setting replica_parallel_workers to {} for the backlog, disk reads and run share",
          newCount);
      new MysqlAdmin(session).setApplierWorkerCount(newCount);
    }
  }
}
