package io.tidemark.server.role;

import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.quarantine.QuarantineState;

/**
 * Orders the copies of a shard by how much of them is quarantined. A lower rank is better, and 0
 * means that nothing is. Stateless.
 */
public final class QuarantineRank {
  private static final String ATTRIBUTE = "quarantine_rank";
  private static final String LACK_ATTRIBUTE = "may_lack_changes";
  private static final int CLONE_WEIGHT = 1 << 24;

  private QuarantineRank() {}

  /** Returns whether {@code peer} runs a release that quarantines tables. */
  public static boolean isReportedBy(PeerStatus peer) {
    return peer.attributes().containsKey(ATTRIBUTE);
  }

  /** Reports the local rank to the peers, from now on before each change of it takes effect. */
  static void startReporting(RoleContext context) {
    Consensus consensus = context.consensus();
    Runnable reporter =
        () -> {
          consensus.setLocalAttribute(LACK_ATTRIBUTE, Boolean.toString(mayLackChanges(context)));
          consensus.setLocalAttribute(ATTRIBUTE, Integer.toString(getLocalRank(context)));
        };
    context.watermarks().quarantine().addChangeListener(reporter);
    reporter.run();
  }

  static int getLocalRank(RoleContext context) {
    QuarantineState state = context.watermarks().quarantine().getState();
    // An inexact table counts twice, because a copy that merely differs may be the right one.
    return state.marks().size()
        + state.listInexactTables().size()
        + (state.cloneReason() == null ? 0 : CLONE_WEIGHT);
  }

  /** Returns the rank that {@code peer} has reported, or 0. */
  public static int getPeerRank(PeerStatus peer) {
    return Integer.parseInt(peer.attributes().getOrDefault(ATTRIBUTE, "0"));
  }

  static boolean mayLackChanges(RoleContext context) {
    return context.watermarks().quarantine().getState().mayLackChanges();
  }

  /** Returns whether {@code peer} may lack changes. An earlier release reports only its rank. */
  static boolean mayLackChanges(PeerStatus peer) {
    String value = peer.attributes().get(LACK_ATTRIBUTE);
    return value == null ? getPeerRank(peer) > 0 : Boolean.parseBoolean(value);
  }
}
