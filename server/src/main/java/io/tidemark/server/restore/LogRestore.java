package io.tidemark.server.restore;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.adoption.StagingReplica;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.ApplierMonitor;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.PortReservation;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.apply.SourceVersions;
import io.tidemark.server.archive.DamagedArchiveException;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.quarantine.DifferenceRecords;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.role.DatabaseException;
import io.tidemark.server.supervisor.ReplicaChannel;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Applies a {@link RestorePlan} to the copy of its backup, through the feed of an ordinary replica.
 * So it rewrites transactions, applies XA transactions at their commit, and gets past the applier's
 * failures as a replica does. Not thread-safe.
 */
public final class LogRestore {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

  /** More than the forms in which the feed can send one transaction. */
  private static final int MAX_FAILURES_WITHOUT_PROGRESS = 10;

  private final RestorePlan plan;
  private final boolean allowsInexact;
  private final Consumer<String> progress;
  private final Watermarks watermarks = new Watermarks();
  private final RestoreQuarantines quarantines = new RestoreQuarantines(watermarks.quarantine());
  private final Deque<QuarantineEnd> pendingEnds = new ArrayDeque<>();
  private long maxAppliedPosition;
  private int failureCount;
  private long nextProgressTimeNs;

  /**
   * Creates the restore.
   *
   * @param allowsInexact whether to keep data that may differ from the primary's at the target
   */
  public LogRestore(RestorePlan plan, boolean allowsInexact, Consumer<String> progress) {
    this.plan = plan;
    this.allowsInexact = allowsInexact;
    this.progress = progress;
    plan.getQuarantineEnds().stream()
        .filter(end -> end.position() <= plan.getTargetPosition())
        .sorted(Comparator.comparingLong(QuarantineEnd::position))
        .forEach(pendingEnds::add);
    watermarks.requested().advance(Long.MAX_VALUE);
  }

  /** Brings the running {@code replica} to the target, or throws. */
  public void applyLog(StagingReplica replica)
      throws IOException, InterruptedException, SQLException {
    long startTimeNs = System.nanoTime();
    nextProgressTimeNs = startTimeNs + PROGRESS_INTERVAL.toNanos();
    long startPosition;
    try (var port = PortReservation.reserve(1);
        var session = new AdminSession(replica.getEndpoint())) {
      GtidSet executed = new MysqlAdmin(session).readExecutedGtids();
      plan.checkBackupData(executed);
      startPosition = plan.countTransactions(executed);
      maxAppliedPosition = startPosition;
      watermarks.submitted().advance(startPosition);
      progress.accept(
          "Applying %d transactions, through %s ..."
              .formatted(plan.getTargetPosition() - startPosition, plan.describeTarget()));
      ReplicaChannel channel = createChannel(replica, session, port.getFirstPort());
      while (!tryApply(replica, session, channel)) {
        session.close();
        watermarks.invalidateVisible();
        replica.restart();
      }
    }
    long count = plan.getTargetPosition() - startPosition;
    double seconds = (System.nanoTime() - startTimeNs) / 1e9;
    progress.accept(
        String.format(
            Locale.ROOT,
            "Applied %d transactions in %.1f s (%.0f a second).",
            count,
            seconds,
            count / seconds));
    checkExact();
  }

  private ReplicaChannel createChannel(StagingReplica replica, AdminSession session, int feedPort) {
    return new ReplicaChannel(
        replica.getEndpoint(),
        ReplicaChannel.createFeedEndpoint(feedPort, Credentials.generatePassword()),
        DifferenceRecords::findNamedTables,
        session,
        new BoundedLog(plan.getLog(), watermarks.durable()::get),
        watermarks,
        new SimpleMeterRegistry());
  }

  /** Returns false if MySQL must restart. */
  private boolean tryApply(StagingReplica replica, AdminSession session, ReplicaChannel channel)
      throws IOException, InterruptedException {
    String failure;
    try {
      channel.start(() -> {});
      followLog(session, channel);
      return true;
    } catch (DatabaseException | SQLException e) {
      failure = String.valueOf(e.getMessage());
      Thread.sleep(POLL_INTERVAL.toMillis()); // A crashed server closes its sockets before it ends.
    } finally {
      channel.closeFeed();
    }
    String exitReason = replica.findExitReason();
    if (exitReason != null) {
      failure = exitReason;
      channel.recordCrash();
    }
    countFailure(failure);
    progress.accept("Restarting MySQL, because " + failure);
    return false;
  }

  /**
   * Stops at each end of a quarantine, so that it takes effect at the position of its comparison.
   */
  private void followLog(AdminSession session, ReplicaChannel channel)
      throws IOException, InterruptedException, SQLException, DatabaseException {
    var admin = new MysqlAdmin(session);
    var monitor = new ApplierMonitor(session, QUERY_TIMEOUT);
    while (true) {
      long position = plan.countTransactions(admin.readExecutedGtids());
      recordProgress(position);
      while (!pendingEnds.isEmpty() && pendingEnds.getFirst().position() <= position) {
        quarantines.applyEnd(pendingEnds.removeFirst());
      }
      if (position == plan.getTargetPosition()) {
        return;
      }
      watermarks
          .durable()
          .advance(
              pendingEnds.isEmpty() ? plan.getTargetPosition() : pendingEnds.getFirst().position());
      checkFeed(channel);
      Optional<ApplierMonitor.StopReason> stopReason = monitor.findStopReason();
      if (stopReason.isPresent()) {
        countFailure(stopReason.get().message());
        channel.handleStop(stopReason.get(), () -> {});
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }

  private void checkFeed(ReplicaChannel channel) throws IOException, DatabaseException {
    Throwable failure = Objects.requireNonNull(channel.getFeed()).getFailure();
    if (failure instanceof SourceVersions.NewerSourceException) {
      throw new IOException(
          failure.getMessage() + "; use a backup from after that upgrade", failure);
    }
    if (failure instanceof UncheckedIOException error
        && error.getCause() instanceof DamagedArchiveException damage) {
      throw damage;
    }
    if (failure != null) {
      throw new DatabaseException("the feed failed: " + failure);
    }
  }

  private void recordProgress(long position) {
    watermarks.publishVisible(Math.min(position, watermarks.submitted().get()));
    if (position > maxAppliedPosition) {
      maxAppliedPosition = position;
      failureCount = 0;
    }
    if (System.nanoTime() - nextProgressTimeNs >= 0) {
      nextProgressTimeNs += PROGRESS_INTERVAL.toNanos();
      progress.accept("At position " + position + " of " + plan.getTargetPosition());
    }
  }

  private void countFailure(String failure) throws IOException {
    if (++failureCount > MAX_FAILURES_WITHOUT_PROGRESS) {
      throw new IOException(
          "MySQL cannot apply the log after position " + maxAppliedPosition + ": " + failure);
    }
  }

  private void checkExact() throws IOException {
    String reason = quarantines.findInexactness(plan);
    if (reason != null && !allowsInexact) {
      throw new IOException(
          "the rows at the target may differ from the primary's: %s. Choose another target, or pass --allow-inexact"
              .formatted(reason));
    }
    if (reason != null) {
      progress.accept("Warning: the rows may differ from the primary's: " + reason + ".");
    }
  }
}
