package io.tidemark.server.role;

import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.MachineHealth;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica asks a slow primary for its role, and when it starts an election instead.
 * It reads no clock. See journal/decisions/slow-primary.md. Not thread-safe.
 */
final class SlowPrimaryPolicy {
  /** What the replica does now. */
  enum Action {
    NONE,
    REQUEST,
    START_ELECTION
  }

  /**
   * What a follower knows of its primary.
   *
   * @param isCandidate whether the local node is a current replica without marks, and the third
   *     node can form a quorum with it
   */
  record Observation(
      String primaryId,
      MachineHealth primaryHealth,
      MachineHealth localHealth,
      boolean isCandidate) {}

  private static final double MIN_RUN_SHARE_RATIO = 1.5;
  private static final double MIN_RUN_SHARE_GAIN = 0.2;
  private static final int MIN_ROUND_TRIP_RATIO = 4;

  /** Far above the round trip between the zones of a region. */
  private static final long MIN_ROUND_TRIP_GAIN_MICROS = 20_000;

  /**
   * A primary with a higher run share can hand over without losing its open transactions' outcomes.
   */
  private static final double MAX_DEPOSED_RUN_SHARE = 0.25;

  /**
   * A node that was a slow primary itself waits this much longer, so that the other replica asks
   * first.
   */
  private static final long FORMER_PRIMARY_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

  /** A request is withdrawn below this share of the evidence that it needed. */
  private static final double WITHDRAWAL_SHARE = 0.6;

  /** Time in which the primary is not slower removes evidence this many times as fast. */
  private static final int DECAY_FACTOR = 2;

  /** A longer interval between two steps means that the local node did not observe the primary. */
  private static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long REQUEST_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(4);

  private final String nodeId;
  private final long timeoutNs;
  private final HandoverHistory history;
  private long lastStepNs;
  private long observedTerm;
  private long evidenceNs;
  private HandoverStatus.@Nullable Handover request;
  private long requestTimeNs;

  /** {@code timeout} is how long the primary must have been slower. */
  SlowPrimaryPolicy(String nodeId, Duration timeout, HandoverHistory history) {
    timeoutNs = timeout.toNanos();
    this.nodeId = nodeId;
    this.history = history;
  }

  /**
   * Returns whether a primary on a machine with {@code candidate} would be much faster than with
   * {@code primary}, and in no respect much slower.
   */
  static boolean isMuchFaster(MachineHealth candidate, MachineHealth primary) {
    return hasAdvantage(candidate, primary) && !hasAdvantage(primary, candidate);
  }

  /** Returns whether {@code first} is much faster than {@code second} in some respect. */
  static boolean hasAdvantage(MachineHealth first, MachineHealth second) {
    return first.runShare()
            >= Math.max(
                MIN_RUN_SHARE_RATIO * second.runShare(), second.runShare() + MIN_RUN_SHARE_GAIN)
        || second.roundTripMicros()
            >= Math.max(
                MIN_ROUND_TRIP_RATIO * first.roundTripMicros(),
                first.roundTripMicros() + MIN_ROUND_TRIP_GAIN_MICROS);
  }

  /**
   * Takes one step.
   *
   * @param term the term of the last known leader
   * @param observation null unless the node follows a primary whose health it knows
   */
  Action chooseAction(long nowNs, long term, @Nullable Observation observation) {
    long elapsedNs = Math.max(0, Math.min(nowNs - lastStepNs, MAX_STEP_NS));
    lastStepNs = nowNs;
    if (term != observedTerm) {
      if (request != null) {
        history.addHandover(nowNs, request);
      }
      observedTerm = term;
      evidenceNs = 0;
      request = null;
    }
    boolean isSlower =
        observation != null && isMuchFaster(observation.localHealth(), observation.primaryHealth());
    long thresholdNs = timeoutNs + (history.hasHandoverFrom(nodeId) ? FORMER_PRIMARY_DELAY_NS : 0);
    evidenceNs =
        isSlower
            ? Math.min(thresholdNs, evidenceNs + elapsedNs)
            : Math.max(0, evidenceNs - DECAY_FACTOR * elapsedNs);
    if (evidenceNs < WITHDRAWAL_SHARE * thresholdNs) {
      request = null;
    }
    if (observation == null || !observation.isCandidate()) {
      return Action.NONE;
    }
    if (request == null && evidenceNs == thresholdNs && history.permitsHandover(nowNs)) {
      request = new HandoverStatus.Handover(observation.primaryId(), term, 0);
      requestTimeNs = nowNs;
    }
    if (request == null) {
      return Action.NONE;
    }
    return isSlower
            && nowNs - requestTimeNs >= REQUEST_TIMEOUT_NS
            && observation.primaryHealth().runShare() <= MAX_DEPOSED_RUN_SHARE
        ? Action.START_ELECTION
        : Action.REQUEST;
  }
}
