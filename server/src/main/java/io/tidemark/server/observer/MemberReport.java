package io.tidemark.server.observer;

import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.NodeCapability;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What an observer and a voter tell each other. The observer sends one every 100 ms, and the voter
 * responds with one. Immutable.
 *
 * @param address the sender's binary address, which tells apart machines that have had one id
 * @param genesisId the first history of the sender's log, or 0
 * @param commitId the last committed entry that the sender has
 * @param isCurrent whether the sender has all that its leader had committed a second ago
 * @param capabilityNames the enabled {@link NodeCapability} constants
 * @param roundTripMicros the duration of the observer's previous exchange with that voter
 */
record MemberReport(
    String nodeId,
    String address,
    MemberState state,
    ConsensusState consensus,
    long genesisId,
    EntryId commitId,
    boolean isCurrent,
    long durablePosition,
    long visiblePosition,
    Set<String> capabilityNames,
    long roundTripMicros) {
  static final String PATH = "/v1/admin/observers/report";
  private static final Duration MAX_STALENESS = Duration.ofSeconds(1);

  /** Describes the local node. */
  static MemberReport create(
      NodeSpec self,
      Consensus consensus,
      CommittedEntries entries,
      Watermarks watermarks,
      long roundTripMicros) {
    // Read before the state and the commit, which are thus at least as new.
    long visiblePosition = watermarks.visible().get();
    boolean isCurrent = consensus.isCurrentWithin(MAX_STALENESS);
    Genesis genesis = consensus.getLog().getGenesis();
    return new MemberReport(
        self.id(),
        self.getBinaryAddress().toString(),
        consensus.getLocalState().getState(),
        consensus.getState(),
        genesis == null ? 0 : genesis.historyId(),
        entries.getEnd().id(),
        isCurrent,
        watermarks.durable().get(),
        visiblePosition,
        Stream.of(NodeCapability.values())
            .filter(consensus::isEnabled)
            .map(Enum::name)
            .collect(Collectors.toSet()),
        roundTripMicros);
  }

  /** Returns whether the sender leads, or has recently had its leader's commit index. */
  boolean followsLeader() {
    return isCurrent
        && consensus.leaderId() != null
        && (consensus.isLeader() || consensus.isCaughtUp());
  }

  /** A report, and the monotonic time of its arrival. Immutable. */
  record Received(MemberReport report, long timeNs, long roundTripMicros) {
    PeerStatus toPeerStatus(long nowNs) {
      return new PeerStatus(
          report.nodeId(),
          report.state(),
          report.durablePosition(),
          report.visiblePosition(),
          TimeUnit.NANOSECONDS.toMillis(nowNs - timeNs),
          roundTripMicros);
    }
  }
}
