package io.tidemark.server.flow;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * Decides whether batch jobs should wait. Flow control delays all writers alike, so jobs must stop
 * before it starts. Stateless and thread-safe.
 */
final class JobThrottle {
  /** Half of the backlog at which flow control starts. */
  private static final double MAX_LAG_SECONDS = 0.25;

  private JobThrottle() {}

  /**
   * Returns why jobs should wait. A node that is down or recovering is no reason, because it would
   * stop them for hours.
   *
   * @param backlogSeconds gives a peer's apply backlog by its id, or infinity if that is unknown
   */
  static Optional<String> findReason(
      ShardMembers members, ToDoubleFunction<String> backlogSeconds, boolean areCommitsLimited) {
    if (areCommitsLimited) {
      return Optional.of("flow control limits the commit rate");
    }
    for (PeerStatus peer : members.listLivePeers().toList()) {
      double seconds = backlogSeconds.applyAsDouble(peer.nodeId());
      if (peer.role() == NodeRole.REPLICA
          && Double.isFinite(seconds)
          && seconds > MAX_LAG_SECONDS) {
        return Optional.of(
            String.format(Locale.ROOT, "%s has a backlog of %.1f s", peer.nodeId(), seconds));
      }
      if (peer.state().isOverloaded()) {
        return Optional.of("most subscribers of " + peer.nodeId() + " wait for its rate limit");
      }
    }
    return Optional.empty();
  }
}
