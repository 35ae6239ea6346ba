package io.tidemark.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobThrottleTest {
  @ParameterizedTest
  @CsvSource({
    "REPLICA, 0, 0.1, false, false,",
    "REPLICA, 0, 0.3, false, false, s0-b has a backlog of 0.3 s",
    "REPLICA, 0, Infinity, false, false,",
    "RECOVERING, 0, 600, false, false,",
    "REPLICA, 5000, 600, true, false,",
    "REPLICA, 0, 0, true, false, most subscribers of s0-b wait for its rate limit",
    "REPLICA, 0, 0, false, true, flow control limits the commit rate"
  })
  void throttlesOnlyForServingPeers(
      NodeRole role,
      long ageMs,
      double backlogSeconds,
      boolean isOverloaded,
      boolean areCommitsLimited,
      String expectedReason) {
    var state = new LocalMemberState();
    state.setRole(role, true);
    state.setOverloaded(isOverloaded);
    var members =
        new ShardMembers(List.of(new PeerStatus("s0-b", state.getState(), 0, 0, ageMs, 0)));

    assertThat(
            JobThrottle.findReason(members, id -> backlogSeconds, areCommitsLimited).orElse(null))
        .isEqualTo(expectedReason);
  }
}
