package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.consensus.ConsensusState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LeaderWatchdogTest {
  private final LeaderWatchdog watchdog =
      new LeaderWatchdog("d", List.of("b", "c"), Duration.ofNanos(1000));

  @Test
  void suspectsRefusingLeaderOnlyUntilElectionTimeoutTakesOver() {
    assertThat(watchdog.hasLeaderExited(createState(1, "b"), "c"::equals, 0)).isFalse();
    assertThat(watchdog.hasLeaderExited(createState(1, "b"), "b"::equals, 50)).isTrue();
    assertThat(watchdog.hasLeaderExited(createState(1, null), "b"::equals, 100)).isTrue();
    assertThat(watchdog.isFirstCandidate()).isFalse();
    assertThat(watchdog.hasLeaderExited(createState(1, "b"), "b"::equals, 1000)).isFalse();
  }

  @Test
  void makesTheFollowerWithTheLowerIdTheFirstCandidate() {
    var follower = new LeaderWatchdog("c", List.of("b", "d"), Duration.ofNanos(1000));
    follower.hasLeaderExited(createState(1, "b"), peerId -> false, 0);
    assertThat(follower.isFirstCandidate()).isTrue();
  }

  @Test
  void ignoresRefusalThatPrecedesLeadersTerm() {
    watchdog.hasLeaderExited(createState(1, "b"), "c"::equals, 0);
    assertThat(watchdog.hasLeaderExited(createState(2, "c"), peerId -> true, 50)).isFalse();
  }

  @Test
  void reportsOnlyDiskThatStaysBehindOtherDisks() {
    assertThat(watchdog.isDiskStalled(5, 5, 0)).isFalse();
    assertThat(watchdog.isDiskStalled(5, 5, 10_000)).isFalse();
    assertThat(watchdog.isDiskStalled(5, 9, 15_000)).isFalse();
    assertThat(watchdog.isDiskStalled(6, 9, 17_000)).isFalse();
    assertThat(watchdog.isDiskStalled(6, 9, 23_000)).isTrue();
  }

  private static ConsensusState createState(long term, @Nullable String leaderId) {
    return new ConsensusState(term, leaderId, false, false, true, null);
  }
}
