package io.tidemark.server.topology;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides on the primary whether a voter's id may pass to an observer now. It takes its clock as a
 * parameter. Confined to the topology's thread.
 */
public final class MoveGuard {
  private final String localId;
  private final Supplier<MemberState> localStates;
  private final Supplier<ShardMembers> members;
  private final Function<String, Optional<PeerStatus>> observers;
  private final LongSupplier clockNs;
  private List<TopologyNode> knownVoters = List.of();
  private long knownSinceNs;

  public MoveGuard(
      String localId,
      Supplier<MemberState> localStates,
      Supplier<ShardMembers> members,
      Function<String, Optional<PeerStatus>> observers,
      LongSupplier clockNs) {
    this.localId = localId;
    this.localStates = localStates;
    this.members = members;
    this.observers = observers;
    this.clockNs = clockNs;
  }

  /** Throws {@code UNAVAILABLE} unless three exact, current copies remain after the move. */
  void checkMove(MoveRequest request, List<TopologyNode> voters) {
    if (!voters.equals(knownVoters)) {
      knownVoters = voters;
      knownSinceNs = clockNs.getAsLong();
    }
    MemberState local = localStates.get();
    checkCondition(
        !request.nodeId().equals(localId),
        "node " + localId + " must hand over the primary role first");
    checkCondition(
        local.role() == NodeRole.PRIMARY && local.quarantineRank() == 0,
        "node " + localId + " is not a primary without quarantined tables");
    for (TopologyNode voter : voters) {
      if (!voter.id().equals(localId) && !voter.id().equals(request.nodeId())) {
        // An earlier report can be from the machine that the previous move has fenced.
        long knownMs = TimeUnit.NANOSECONDS.toMillis(clockNs.getAsLong() - knownSinceNs);
        checkCopy(
            voter.id(),
            members
                .get()
                .findPeer(voter.id())
                .filter(peer -> peer.ageMillis() + peer.roundTripMicros() / 1000 + 2 < knownMs),
            request);
      }
    }
    checkCopy(request.observerId(), observers.apply(request.observerId()), request);
  }

  private static void checkCopy(String nodeId, Optional<PeerStatus> report, MoveRequest request) {
    PeerStatus peer =
        report
            .filter(PeerStatus::isReachable)
            .filter(status -> status.role() == NodeRole.REPLICA)
            .orElseThrow(() -> createError("node " + nodeId + " is not a reachable replica"));
    checkCondition(
        peer.state().quarantineRank() == 0 && !peer.state().mayLackChanges(),
        "node " + nodeId + " has quarantined tables");
    checkCondition(peer.visiblePosition() >= request.minPosition(), "node " + nodeId + " lags");
  }

  private static void checkCondition(boolean isSatisfied, String problem) {
    if (!isSatisfied) {
      throw createError(problem);
    }
  }

  private static TidemarkException createError(String problem) {
    return TidemarkException.of(ErrorCode.UNAVAILABLE, problem);
  }
}
