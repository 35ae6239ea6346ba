package io.tidemark.server.role;

import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.watermark.Watermark;
import java.util.List;

/**
 * Reports whether the local log can bring the local MySQL data up to date, and evaluates the peers'
 * reports. A log entry cannot be applied without such data, so a write survives the loss of the
 * primary only if a peer has it. Not thread-safe.
 */
final class DataRedundancy {

  private final RoleContext context;

  /** The last {@code visible} position. A restart of MySQL does not make its data unusable. */
  private long dataPosition = Watermark.UNKNOWN;

  DataRedundancy(RoleContext context) {
    this.context = context;
  }

  /** Returns whether a reachable peer has usable data, which a promotion requires. */
  static boolean hasReachableCopy(RoleContext context) {
    return context.listReachablePeers().anyMatch(peer -> peer.state().hasUsableData());
  }

  /**
   * Returns whether a primary may go on accepting writes. Ages count from the newest report,
   * because no write is confirmed while both peers are silent.
   */
  static boolean hasRecentCopy(RoleContext context) {
    List<PeerStatus> peers = context.getMembers().peers();
    long minAgeMillis = peers.stream().mapToLong(PeerStatus::ageMillis).min().orElse(0);
    return peers.stream()
        .filter(peer -> peer.ageMillis() - minAgeMillis < PeerStatus.STALE_AGE.toMillis())
        .anyMatch(peer -> peer.state().hasUsableData());
  }

  /** Reports the data of the stopped server as unusable, until it has been verified again. */
  void markDataUnusable() {
    dataPosition = Watermark.UNKNOWN;
  }

  void publishState(RoleState state) {
    long visiblePosition = context.watermarks().visible().get();
    if (visiblePosition != Watermark.UNKNOWN) {
      dataPosition = visiblePosition;
    } else if (!context.consensus().isVoter()) {
      // Only `nodes promote` evaluates an observer's report, and it can wait for a restart.
      dataPosition =
          state instanceof Verifying verifying ? verifying.getDataPosition() : Watermark.UNKNOWN;
    }
    boolean isUsable =
        dataPosition != Watermark.UNKNOWN
            && dataPosition >= context.getLog().getFirstPosition() - 1;
    context.getLocalState().setUsableData(isUsable);
  }
}
