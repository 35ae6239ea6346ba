package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.server.consensus.ConsensusConfig;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.consensus.transport.PeerTransport;
import io.tidemark.server.log.PersistentLog;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.stream.Stream;

/** The components that outlive a restart of Raft within the process. Immutable. */
record RaftContext(
    ConsensusConfig config,
    PersistentLog log,
    PeerTransport transport,
    StateTracker tracker,
    CapabilityNegotiator capabilities,
    PauseDetector pauses,
    Watermarks watermarks,
    MeterRegistry registry) {
  /** JRaft identifies a node by host and port. A node id as the host survives address changes. */
  static PeerId toPeerId(String nodeId) {
    return new PeerId(nodeId, 1);
  }

  List<PeerId> getMembers() {
    return Stream.concat(Stream.of(config.nodeId()), config.peerIds().stream())
        .sorted()
        .map(RaftContext::toPeerId)
        .toList();
  }

  void advanceDurable() {
    watermarks.durable().advance(log.getCommittedLog().getLastPosition());
  }
}
