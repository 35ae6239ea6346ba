package io.tidemark.server.role;

import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import java.util.Comparator;

/** Orders the copies of a shard by how much of them is quarantined. Stateless. */
final class QuarantineRank {
  /** Puts the least quarantined copy first. */
  static final Comparator<PeerStatus> PEER_ORDER =
      Comparator.comparingInt(peer -> peer.state().quarantineRank());

  private static final int CLONE_WEIGHT = 1 << 24;

  private QuarantineRank() {}

  /** Reports the local rank to the peers, from now on before each change of it takes effect. */
  static void startReporting(RoleContext context) {
    QuarantineSet quarantine = context.watermarks().quarantine();
    Runnable reporter =
        () ->
            context
                .getLocalState()
                .setQuarantine(getLocalRank(context), quarantine.getState().mayLackChanges());
    quarantine.addChangeListener(reporter);
    reporter.run();
  }

  /** See {@link MemberState#quarantineRank}. */
  static int getLocalRank(RoleContext context) {
    QuarantineState state = context.watermarks().quarantine().getState();
    // An inexact table counts twice, because a copy that merely differs may be the right one.
    return state.marks().size()
        + state.listInexactTables().size()
        + (state.cloneReason() == null ? 0 : CLONE_WEIGHT);
  }
}
