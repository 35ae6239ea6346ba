package io.tidemark.client.internal.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.GroupStatus;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GroupOriginTest {
  private final GroupOrigin origin = new GroupOrigin(2);

  @Test
  void restoredShardWaitsForAnOlderOne() {
    recordStatus(0, 900, new GroupStatus.History(500, true, true));
    assertThat(origin.isKnown()).isFalse();
    recordStatus(1, 800, new GroupStatus.History(100, false, false));
    assertThat(origin.isKnown()).isTrue();
    assertThat(origin.getCreationTimeMs(0)).isEqualTo(800);
  }

  @Test
  void shardThatWasAddedAfterARestoreDoesNotProveAGroupNew() {
    recordStatus(0, 900, new GroupStatus.History(500, true, true));
    recordStatus(1, 900, new GroupStatus.History(600, false, false));
    assertThat(origin.getCreationTimeMs(0)).isLessThan(500);
  }

  @Test
  void originalFirstShardDecidesOnlyWithoutAnAnswerOfTheOthers() {
    recordStatus(0, 900, new GroupStatus.History(100, false, false));
    assertThat(origin.isKnown()).isFalse();
    origin.recordFailure(1);
    assertThat(origin.isKnown()).isTrue();
  }

  @Test
  void restoredAndTrimmedShardDoesNotDecideAlone() {
    recordStatus(0, 900, new GroupStatus.History(500, false, true));
    origin.recordFailure(1);
    assertThat(origin.isKnown()).isFalse();
    recordStatus(1, 300, new GroupStatus.History(100, false, false));
    assertThat(origin.isKnown()).isTrue();
    assertThat(origin.getCreationTimeMs(0)).isEqualTo(300);
  }

  @Test
  void creationTimeIsConvertedToTheClockOfTheTargetShard() {
    var history = new GroupStatus.History(100, false, false);
    // Shard 0, whose clock is 60 s ahead, recorded the group 10 s before shard 1.
    recordStatus(0, 150_000, history, 160_000L);
    recordStatus(1, 100_000, history, 100_000L);
    assertThat(origin.getCreationTimeMs(0)).isEqualTo(150_000);
    assertThat(origin.getCreationTimeMs(1)).isBetween(89_950L, 90_000L);
  }

  @Test
  void changeOfLeaderDoesNotDelayTheCreationTime() {
    var history = new GroupStatus.History(100, false, false);
    // Only the clock of shard 0's first leader is 60 s ahead.
    recordStatus(0, 150_000, history, 160_000L);
    recordStatus(0, 150_000, history, 100_000L);
    recordStatus(1, 100_000, history, 100_000L);

    assertThat(origin.getCreationTimeMs(0)).isEqualTo(100_000);
    assertThat(origin.getCreationTimeMs(1)).isBetween(89_950L, 90_000L);
  }

  @Test
  void recreatedGroupUsesTheClockOfTheNewLeader() {
    var history = new GroupStatus.History(100, false, false);
    recordStatus(0, 150_000, history, 160_000L);
    recordStatus(0, 95_000, history, 100_000L);
    recordStatus(1, 100_000, history, 100_000L);

    assertThat(origin.getCreationTimeMs(1)).isEqualTo(95_000);
  }

  @Test
  @ExpectedToFail(
      value = "no status describes the clock of the leader that recorded the creation",
      withExceptions = AssertionError.class)
  void memberThatJoinsAfterAChangeOfLeaderConvertsTheCreationTime() {
    var history = new GroupStatus.History(100, false, false);
    // A former leader, whose clock is 60 s ahead, recorded the group 10 s before shard 1.
    recordStatus(0, 150_000, history, 100_000L);
    recordStatus(1, 100_000, history, 100_000L);

    assertThat(origin.getCreationTimeMs(1)).isLessThanOrEqualTo(90_000L);
  }

  @Test
  void clockDifferenceWithinTheRoundTripIsIgnored() {
    var history = new GroupStatus.History(100, false, false);
    recordStatus(0, 90_000, history, 100_010L);
    recordStatus(1, 100_000, history, 100_000L);
    assertThat(origin.getCreationTimeMs(1)).isEqualTo(90_000);
  }

  private void recordStatus(int shard, long creationTimeMs, GroupStatus.History history) {
    recordStatus(shard, creationTimeMs, history, null);
  }

  private void recordStatus(
      int shard, long creationTimeMs, GroupStatus.History history, Long leaderTimeMs) {
    var status =
        new GroupStatus(
            "g",
            shard,
            "m",
            1,
            null,
            false,
            1,
            null,
            null,
            null,
            creationTimeMs,
            history,
            null,
            leaderTimeMs,
            null,
            null,
            null,
            null);
    origin.recordStatus(status, 0, 20_000_000);
  }
}
