package io.tidemark.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.log.store.EntryId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StateTrackerTest {
  private static final Duration MAX_STALENESS = Duration.ofHours(1);

  private final StateTracker tracker = new StateTracker("s0-b");

  @Test
  void followerIsCurrentOnlyAfterApplyingAnAnnouncedCommit() {
    tracker.setLeader(1, "s0-a");
    tracker.recordLeaderCommit(new EntryId(1, 10));
    tracker.setAppliedId(new EntryId(1, 9));
    tracker.recordLeaderCommit(new EntryId(1, 20));
    assertThat(tracker.isCurrentWithin(MAX_STALENESS)).isFalse();

    tracker.setAppliedId(new EntryId(1, 10));
    tracker.recordLeaderCommit(new EntryId(1, 30));
    assertThat(tracker.isCurrentWithin(MAX_STALENESS)).isTrue();
    assertThat(tracker.isCurrentWithin(Duration.ZERO)).isFalse();
  }

  @Test
  void leaderIsCurrentUntilItLosesLeadership() {
    tracker.setLeader(1, "s0-b");
    assertThat(tracker.isCurrentWithin(Duration.ZERO)).isTrue();

    tracker.clearLeader("no quorum");
    assertThat(tracker.isCurrentWithin(MAX_STALENESS)).isTrue();
    assertThat(tracker.isCurrentWithin(Duration.ZERO)).isFalse();
  }
}
