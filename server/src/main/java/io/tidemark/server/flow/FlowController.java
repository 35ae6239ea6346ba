package io.tidemark.server.flow;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.PositionExpiredException;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Measures the backlogs of a shard's copies, and limits the commit rate while this node is the
 * primary. One thread calls {@link #runStep}; the other methods are thread-safe.
 */
public final class FlowController {
  /** Half of the interval of the peers' reports. */
  public static final Duration STEP_INTERVAL = Duration.ofMillis(50);

  private static final double MIN_REPORTED_BACKLOG_SECONDS = 2;
  private static final long MIN_BULK_BYTES = 64 << 10;

  private final Consensus consensus;
  private final Watermarks watermarks;
  private final CommitThrottle throttle;
  private final FailoverEstimator failover;
  private final FlowPolicy policy = new FlowPolicy(this::isBulkPosition);
  private @Nullable ApplyProgress localProgress;
  private volatile double localBacklogSeconds = Double.NaN;
  private volatile double failoverSeconds = Double.NaN;
  private volatile double logLagSeconds = Double.NaN;
  private volatile Optional<String> jobThrottleReason = Optional.empty();

  public FlowController(
      Consensus consensus,
      Watermarks watermarks,
      CommitThrottle throttle,
      Duration electionTimeout,
      MeterRegistry registry) {
    this.consensus = consensus;
    this.watermarks = watermarks;
    this.throttle = throttle;
    failover = new FailoverEstimator(electionTimeout, policy::getBacklogSeconds);
    Gauge.builder("tidemark.follower.log.lag", () -> logLagSeconds)
        .description("How long this primary's slower follower needs to receive the rest of the log")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("tidemark.failover.expected", () -> failoverSeconds)
        .description("How long writes would pause if this primary failed now")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("tidemark.apply.backlog", () -> localBacklogSeconds)
        .description("How long this copy needs to apply its committed log")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("tidemark.flow.control.rate.limit", throttle::getCommitRate)
        .description("The transactions per second to which this primary limits commits")
        .register(registry);
    FunctionCounter.builder(
            "tidemark.flow.control.delay", throttle, CommitThrottle::getTotalDelaySeconds)
        .description("The time for which flow control has held commits back")
        .baseUnit("seconds")
        .register(registry);
  }

  /** Takes one sample. A replica does so too, so that it has a limit when it is promoted. */
  public void runStep() {
    long nowNs = System.nanoTime();
    long durablePosition = watermarks.durable().get();
    ShardMembers members = consensus.getMembers();
    throttle.setCommitRate(policy.computeCommitRate(nowNs, durablePosition, members.peers()));
    double expectedSeconds = failover.estimateSeconds(nowNs, durablePosition, members);
    failoverSeconds = watermarks.isPrimary() ? expectedSeconds : Double.NaN;
    logLagSeconds = watermarks.isPrimary() ? failover.getMaxLogLagSeconds() : Double.NaN;
    jobThrottleReason =
        JobThrottle.findReason(
            members,
            policy::getBacklogSeconds,
            throttle.getCommitRate() < CommitThrottle.UNLIMITED);
    sampleLocalProgress(nowNs, durablePosition);
  }

  /**
   * Returns why batch jobs should wait, or throws {@code UNAVAILABLE} unless this is the primary.
   */
  public Optional<String> checkJobThrottle() {
    if (!watermarks.isPrimary()) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node is not the primary");
    }
    return jobThrottleReason;
  }

  /** Returns a suffix for the node's status, which is empty without a limit or a long backlog. */
  public String describe() {
    double backlogSeconds = localBacklogSeconds;
    double commitRate = throttle.getCommitRate();
    if (commitRate < CommitThrottle.UNLIMITED) {
      return "; flow control allows " + Math.round(commitRate) + " commits/s";
    }
    return backlogSeconds >= MIN_REPORTED_BACKLOG_SECONDS
        ? "; lagging, with a backlog of " + Math.round(backlogSeconds) + " s"
        : "";
  }

  private void sampleLocalProgress(long nowNs, long durablePosition) {
    long visiblePosition = watermarks.visible().get();
    if (visiblePosition == Watermark.UNKNOWN) {
      localProgress = null;
    } else if (localProgress == null || visiblePosition < localProgress.getVisiblePosition()) {
      localProgress =
          new ApplyProgress(nowNs, durablePosition, visiblePosition, this::isBulkPosition);
    } else {
      localProgress.addSample(nowNs, durablePosition, visiblePosition);
    }
    localBacklogSeconds = localProgress == null ? Double.NaN : localProgress.getBacklogSeconds();
  }

  private boolean isBulkPosition(long position) {
    try {
      LoggedTransaction transaction = consensus.getLog().openCursor(position - 1).poll();
      if (transaction == null) {
        return false;
      }
      LoggedTransaction prepared = transaction.getPreparedTransaction();
      return transaction.getKind() == TransactionKind.DDL
          || (prepared == null ? transaction : prepared).getSizeBytes() >= MIN_BULK_BYTES;
    } catch (PositionExpiredException e) {
      return false;
    }
  }
}
