package io.tidemark.server.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeriesPolicyTest {
  private static final String OLD_VERSION = "8.4.2";
  private static final String NEW_VERSION = "9.3.0";
  private static final long EXPIRED_AGE_MILLIS = 5_000;
  private static final PeerStatus UNREACHABLE_OLD_PEER =
      createPeer(OLD_VERSION, true, EXPIRED_AGE_MILLIS);
  private static final PeerStatus STARTING_PEER =
      new PeerStatus("starting", new LocalMemberState().getState(), 0, -1, 0, 0);

  @Test
  void defersPromotionUntilTheVoterReportsItsData() {
    assertThat(mustDeferPromotion(NEW_VERSION)).isTrue();
    assertThat(mustDeferPromotion(NEW_VERSION, UNREACHABLE_OLD_PEER)).isTrue();
    assertThat(mustDeferPromotion(NEW_VERSION, UNREACHABLE_OLD_PEER, STARTING_PEER)).isTrue();
  }

  @Test
  void defersPromotionOnlyToAnOlderPeerWithData() {
    assertThat(
            mustDeferPromotion(NEW_VERSION, UNREACHABLE_OLD_PEER, createPeer(OLD_VERSION, true, 0)))
        .isTrue();
    assertThat(
            mustDeferPromotion(
                NEW_VERSION, UNREACHABLE_OLD_PEER, createPeer(OLD_VERSION, false, 0)))
        .isFalse();
  }

  @Test
  void promotesWithoutStatusesIfAPeerHasTheSameSeries() {
    assertThat(
            mustDeferPromotion(
                NEW_VERSION, createPeer(NEW_VERSION, true, EXPIRED_AGE_MILLIS), STARTING_PEER))
        .isFalse();
  }

  @Test
  void promotesTheOldestSeriesWithoutStatuses() {
    assertThat(mustDeferPromotion(OLD_VERSION, STARTING_PEER)).isFalse();
  }

  private static boolean mustDeferPromotion(String leaderVersion, PeerStatus... peers) {
    var leader = new SeriesPolicy.Member("leader", MysqlVersion.parse(leaderVersion), true, 0);
    return SeriesPolicy.mustDeferPromotion(leader, List.of(peers));
  }

  private static PeerStatus createPeer(String version, boolean canRecoverLocally, long ageMillis) {
    var state = new LocalMemberState();
    state.setRole(NodeRole.RECOVERING, canRecoverLocally);
    state.setMysqlVersion(MysqlVersion.parse(version));
    return new PeerStatus("peer", state.getState(), 0, -1, ageMillis, 0);
  }
}
