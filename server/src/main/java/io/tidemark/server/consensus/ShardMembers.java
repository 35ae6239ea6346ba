package io.tidemark.server.consensus;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.config.ShardSpec;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One node's view of the other voters of its shard, at one instant. It never has an observer.
 * Immutable.
 *
 * @param peers the last report of each peer that has reported since this node started, however old,
 *     ordered by id
 */
public record ShardMembers(List<PeerStatus> peers) {
  private static final int PEER_COUNT = ShardSpec.NODES_PER_SHARD - 1;

  public ShardMembers {
    peers = List.copyOf(peers);
  }

  /** Returns the last report of {@code nodeId}, however old. */
  public Optional<PeerStatus> findPeer(String nodeId) {
    return peers.stream().filter(peer -> peer.nodeId().equals(nodeId)).findAny();
  }

  /** Lists the reports that are not {@linkplain PeerStatus#isStale stale}. */
  public Stream<PeerStatus> listLivePeers() {
    return peers.stream().filter(peer -> !peer.isStale());
  }

  /** See {@link PeerStatus#isReachable}. */
  public Stream<PeerStatus> listReachablePeers() {
    return peers.stream().filter(PeerStatus::isReachable);
  }

  public boolean areAllPeersReachable() {
    return listReachablePeers().count() >= PEER_COUNT;
  }

  public Optional<PeerStatus> findReachablePrimary() {
    return listReachablePeers().filter(peer -> peer.role() == NodeRole.PRIMARY).findAny();
  }
}
