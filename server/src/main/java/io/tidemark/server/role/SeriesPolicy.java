package io.tidemark.server.role;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.consensus.PeerStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides what a node may do while its shard has two MySQL series, so that no older server
 * replicates from or clones a newer one. See journal/decisions/mysql-versions.md. Not thread-safe.
 */
record SeriesPolicy(RoleContext context) {
  /** No peer can run an older series. */
  private static final MysqlVersion OLDEST_VERSION = new MysqlVersion(8, 4, 0);

  /** A node whose data belongs to the shard. */
  record Member(String nodeId, MysqlVersion version, boolean isCandidate, int quarantineRank) {}

  /** Reports the local version to the peers. Empty data must not influence their choice. */
  void publishVersion() {
    context.mysql().getVersion().ifPresent(context.getLocalState()::setMysqlVersion);
  }

  private static Optional<MysqlVersion> findVersion(PeerStatus peer) {
    return Optional.ofNullable(peer.state().mysqlVersion());
  }

  /** Returns the version for a node without data: the oldest peer's, unless the log's is newer. */
  Optional<MysqlVersion> findShardVersion() {
    Optional<MysqlVersion> oldestPeerVersion =
        context
            .listReachablePeers()
            .flatMap(peer -> findVersion(peer).stream())
            .reduce((first, second) -> first.hasOlderSeriesThan(second) ? first : second);
    return Stream.concat(oldestPeerVersion.stream(), context.mysql().readSourceVersion().stream())
        .reduce((first, second) -> first.hasOlderSeriesThan(second) ? second : first);
  }

  /** Returns whether the local series is older than that of {@code version}. */
  boolean isOlderThan(MysqlVersion version) {
    return context.mysql().getVersion().filter(own -> own.hasOlderSeriesThan(version)).isPresent();
  }

  /** Returns whether empty local data has another series than {@link #findShardVersion} gives. */
  boolean needsOtherSeries() {
    return !context.mysql().isVersionConfigured()
        && findShardVersion()
            .flatMap(shard -> context.mysql().getVersion().filter(own -> !own.hasSameSeries(shard)))
            .isPresent();
  }

  /**
   * Returns whether {@code nodeId} alone has the newest series, while a node with an equally good
   * copy can become primary. As the primary it would have no replica.
   */
  boolean isOnlyUpgradedNode(String nodeId) {
    List<Member> members = listMembers();
    List<Member> others = members.stream().filter(other -> !other.nodeId().equals(nodeId)).toList();
    return members.stream()
        .anyMatch(member -> member.nodeId().equals(nodeId) && mustDefer(member, others));
  }

  /** Returns whether this node, as the leader, is or may be the only upgraded node. */
  boolean mustDeferPromotion() {
    return findLocalMember()
        .filter(leader -> mustDeferPromotion(leader, context.getMembers().peers()))
        .isPresent();
  }

  /**
   * A peer's vote can arrive before its status, so missing statuses do not show that no older node
   * can become primary.
   */
  static boolean mustDeferPromotion(Member leader, List<PeerStatus> peers) {
    List<Member> others = toMembers(peers);
    List<PeerStatus> reachablePeers = peers.stream().filter(PeerStatus::isReachable).toList();
    if (reachablePeers.isEmpty()
        || reachablePeers.stream().anyMatch(peer -> peer.state().isStarting())) {
      return OLDEST_VERSION.hasOlderSeriesThan(leader.version()) && hasNewestSeries(leader, others);
    }
    return mustDefer(leader, others);
  }

  private static boolean hasNewestSeries(Member member, List<Member> others) {
    return others.stream().allMatch(other -> other.version().hasOlderSeriesThan(member.version()));
  }

  private static boolean mustDefer(Member member, List<Member> others) {
    return hasNewestSeries(member, others)
        && others.stream()
            .anyMatch(
                other -> other.isCandidate() && other.quarantineRank() <= member.quarantineRank());
  }

  private List<Member> listMembers() {
    return Stream.concat(
            findLocalMember().stream(), toMembers(context.getMembers().peers()).stream())
        .toList();
  }

  private Optional<Member> findLocalMember() {
    return context
        .mysql()
        .getVersion()
        .map(
            version ->
                new Member(context.nodeId(), version, true, QuarantineRank.getLocalRank(context)));
  }

  private static List<Member> toMembers(List<PeerStatus> peers) {
    return peers.stream().flatMap(peer -> findMember(peer).stream()).toList();
  }

  private static Optional<Member> findMember(PeerStatus peer) {
    boolean isCandidate = peer.isReachable() && peer.state().canRecoverLocally();
    return findVersion(peer)
        .map(
            version ->
                new Member(peer.nodeId(), version, isCandidate, peer.state().quarantineRank()));
  }
}
