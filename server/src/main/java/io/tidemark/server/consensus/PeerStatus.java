package io.tidemark.server.consensus;

import io.tidemark.protocol.NodeRole;
import java.time.Duration;

/**
 * What a peer last reported about itself. A node polls each peer every 100 ms. Immutable.
 *
 * @param durablePosition a lower bound of its {@code durable} watermark
 * @param visiblePosition its {@code visible} watermark, negative while unknown; {@code state} is at
 *     least as new
 * @param ageMillis the time since the report arrived
 * @param roundTripMicros the time from the request to the report
 */
public record PeerStatus(
    String nodeId,
    MemberState state,
    long durablePosition,
    long visiblePosition,
    long ageMillis,
    long roundTripMicros) {
  /** The age from which a report no longer describes its peer. */
  public static final Duration STALE_AGE = Duration.ofSeconds(2);

  /** Below the default election timeout, so that a new leader never relies on the failed one. */
  private static final Duration UNREACHABLE_AGE = Duration.ofMillis(500);

  public NodeRole role() {
    return state.role();
  }

  public boolean isStale() {
    return ageMillis >= STALE_AGE.toMillis();
  }

  /**
   * Returns whether the report is recent enough to entrust the peer with leadership or with the
   * second copy of data.
   */
  public boolean isReachable() {
    return ageMillis < UNREACHABLE_AGE.toMillis();
  }
}
