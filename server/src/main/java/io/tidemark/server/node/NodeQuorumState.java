package io.tidemark.server.node;

import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.watermark.Watermarks;
import java.util.concurrent.TimeUnit;

/** What a node's admission control protects. Thread-safe. */
record NodeQuorumState(Consensus consensus, Watermarks watermarks, ShardReader reader)
    implements AdmissionController.QuorumState {
  /** A report that is older than two intervals of the polls is overdue. */
  private static final long MAX_REPORT_AGE_MS = 200;

  /** A delay of this machine affects all peers, and that of a peer only its own round trip. */
  @Override
  public long getPeerRoundTripNs() {
    return consensus.getMembers().peers().stream()
        .mapToLong(NodeQuorumState::estimateRoundTripNs)
        .min()
        .orElse(-1);
  }

  @Override
  public boolean isPrimary() {
    return watermarks.isPrimary();
  }

  @Override
  public long getReadDebtNs() {
    return reader.getPrimaryDebtNs();
  }

  @Override
  public void reportOverload(boolean isOverloaded) {
    consensus.getLocalState().setOverloaded(isOverloaded);
  }

  private static long estimateRoundTripNs(PeerStatus peer) {
    return Math.max(
        TimeUnit.MICROSECONDS.toNanos(peer.roundTripMicros()),
        TimeUnit.MILLISECONDS.toNanos(peer.ageMillis() - MAX_REPORT_AGE_MS));
  }
}
