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
   * @param isCandidate whether the local node is a current replica without marks
   * @param thirdId the other replica, or null
   * @param thirdHealth that replica's health, or null
   */
  record Observation(
      String primaryId,
      MachineHealth primaryHealth,
      MachineHealth localHealth,
      boolean isCandidate,
      @Nullable String thirdId,
      @Nullable MachineHealth thirdHealth) {}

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
   * Commits are slow from this latency plus a round trip. The mean in a fleet was 3 to 9 ms on
   * machines without much steal time.
   */
  private static final long MIN_SLOW_COMMIT_MICROS = 12_000;

  /** While commits are slow, this much more run share justifies a handover. */
  private static final double MIN_URGENT_RUN_SHARE_GAIN = 0.25;

  /** Commits that are this slow, plus a round trip, cause a request after the timeout. */
  private static final double REFERENCE_COMMIT_MICROS = 20_000;

  /**
   * A handover delays commits by about half a second, which only a growing queue or long harm
   * justifies. With a timeout of 5 s, 15 ms take 21 s, and 30 ms take 0.7 s.
   */
  private static final int URGENCY_EXPONENT = 5;

  private static final double MAX_URGENCY = 25;

  /**
   * The replica that is the worse successor waits this much longer, so that the other asks first.
   */
  private static final long SECOND_CHOICE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  /** Replicas whose run shares differ by less are equally good successors. */
  private static final double RUN_SHARE_TOLERANCE = 0.1;

  /** Is subtracted from the run share of a successor that was a slow primary itself. */
  private static final double FORMER_PRIMARY_PENALTY = 0.15;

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

  /** How long this node has deferred its request to the other replica. */
  private long waitNs;

  private HandoverStatus.@Nullable Handover request;
  private long requestTimeNs;

  /** {@code timeout} is how long the primary must have been slower while commits are not slow. */
  SlowPrimaryPolicy(String nodeId, Duration timeout, HandoverHistory history) {
    timeoutNs = timeout.toNanos();
    this.nodeId = nodeId;
    this.history = history;
  }

  /**
   * Returns whether {@code primary} is stalled or distant, and {@code candidate} is much faster and
   * in no respect much slower. Steal time alone never makes this true: it can be harmless.
   */
  static boolean isMuchFaster(MachineHealth candidate, MachineHealth primary) {
    boolean isLessStalled =
        isMuchHigher(candidate.unstalledShare(), primary.unstalledShare())
            && isMuchHigher(candidate.runShare(), primary.runShare());
    return (isLessStalled || isMuchCloser(candidate, primary)) && !hasAdvantage(primary, candidate);
  }

  /**
   * Returns how much evidence each second of {@code primary}'s slow commits adds, or 0 unless its
   * machine is slower than {@code candidate}.
   */
  static double computeUrgency(MachineHealth candidate, MachineHealth primary) {
    long latencyMicros = primary.commitLatencyMicros() - candidate.roundTripMicros();
    if (latencyMicros < MIN_SLOW_COMMIT_MICROS
        || candidate.computeMinRunShare() < primary.recentRunShare() + MIN_URGENT_RUN_SHARE_GAIN
        || isMuchCloser(primary, candidate)) {
      return 0;
    }
    return Math.min(
        MAX_URGENCY, StrictMath.pow(latencyMicros / REFERENCE_COMMIT_MICROS, URGENCY_EXPONENT));
  }

  /** Returns whether {@code first} is much faster than {@code second} in some respect. */
  static boolean hasAdvantage(MachineHealth first, MachineHealth second) {
    return isMuchHigher(first.runShare(), second.runShare()) || isMuchCloser(first, second);
  }

  private static boolean isMuchHigher(double firstShare, double secondShare) {
    return firstShare
        >= Math.max(MIN_RUN_SHARE_RATIO * secondShare, secondShare + MIN_RUN_SHARE_GAIN);
  }

  private static boolean isMuchCloser(MachineHealth first, MachineHealth second) {
    return second.roundTripMicros()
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
      waitNs = 0;
      request = null;
    }
    boolean isSlower =
        observation != null && isMuchFaster(observation.localHealth(), observation.primaryHealth());
    double urgency =
        observation == null
            ? 0
            : Math.max(
                isSlower ? 1 : 0,
                computeUrgency(observation.localHealth(), observation.primaryHealth()));
    evidenceNs =
        urgency > 0
            ? Math.min(timeoutNs, evidenceNs + (long) (urgency * elapsedNs))
            : Math.max(0, evidenceNs - DECAY_FACTOR * elapsedNs);
    if (evidenceNs < WITHDRAWAL_SHARE * timeoutNs) {
      request = null;
      waitNs = 0;
    }
    if (observation == null || !observation.isCandidate()) {
      return Action.NONE;
    }
    if (request == null && evidenceNs == timeoutNs && history.permitsHandover(nowNs)) {
      waitNs += elapsedNs;
      if (waitNs >= SECOND_CHOICE_DELAY_NS || !isSecondChoice(observation)) {
        request = new HandoverStatus.Handover(observation.primaryId(), term, 0);
        requestTimeNs = nowNs;
      }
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

  private boolean isSecondChoice(Observation observation) {
    String thirdId = observation.thirdId();
    MachineHealth thirdHealth = observation.thirdHealth();
    return thirdId != null
        && thirdHealth != null
        && rateSuccessor(thirdId, thirdHealth)
            > rateSuccessor(nodeId, observation.localHealth()) + RUN_SHARE_TOLERANCE;
  }

  private double rateSuccessor(String successorId, MachineHealth health) {
    return health.computeMinRunShare()
        - (history.hasHandoverFrom(successorId) ? FORMER_PRIMARY_PENALTY : 0);
  }
}
