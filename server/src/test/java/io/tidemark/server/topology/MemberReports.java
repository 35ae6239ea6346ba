package io.tidemark.server.topology;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;

/** Creates the reports that a {@link MoveGuard} reads. */
final class MemberReports {
  static final long POSITION = 100;

  private MemberReports() {}

  static MemberState createState(NodeRole role, int quarantineRank, boolean mayLackChanges) {
    return new MemberState(
        role,
        false,
        true,
        true,
        null,
        0,
        1,
        0,
        quarantineRank,
        mayLackChanges,
        false,
        false,
        false,
        null,
        null,
        null,
        null,
        null);
  }

  static PeerStatus createReport(String nodeId, NodeRole role) {
    return new PeerStatus(nodeId, createState(role, 0, false), POSITION, POSITION, 0, 0);
  }
}
