package io.tidemark.server.observer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.json.Json;
import io.tidemark.server.consensus.ConsensusState;
import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.StateTracker;
import io.tidemark.server.log.store.EntryId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class VoterTrackerTest {
  private static final long GENESIS_ID = 7;
  private static final EntryId COMMIT_ID = new EntryId(5, 10);

  private final StateTracker tracker = new StateTracker("d");
  private long timeNs;
  private final VoterTracker voters =
      new VoterTracker(List.of("a", "b", "c"), tracker, () -> GENESIS_ID, () -> timeNs);

  @BeforeEach
  void openLog() {
    tracker.resetAfterOpening(false);
  }

  @Test
  void prefersAFollowerAndFallsBackToTheLeader() {
    recordReport("a", 5, "a", GENESIS_ID);
    recordReport("c", 5, "a", GENESIS_ID);
    assertThat(voters.selectSource()).contains("c");

    timeNs += Duration.ofMillis(1500).toNanos();
    recordReport("a", 5, "a", GENESIS_ID);

    assertThat(voters.selectSource()).contains("a");
    assertThat(voters.isUsableSource("c")).isFalse();
    assertThat(voters.isUsableSource("b")).isFalse();
  }

  @Test
  void ignoresADeposedLeaderAndLosesASilentOne() {
    recordReport("b", 6, "b", GENESIS_ID);
    recordReport("a", 5, "a", GENESIS_ID);
    assertThat(tracker.getState().leaderId()).isEqualTo("b");

    timeNs += PeerStatus.STALE_AGE.toNanos();
    recordReport("a", 5, "a", GENESIS_ID);

    assertThat(tracker.getState().leaderId()).isNull();
  }

  @Test
  void catchesUpOnlyWithItsOwnLog() {
    tracker.setAppliedId(COMMIT_ID);

    recordReport("a", 5, "a", GENESIS_ID + 1);
    assertThat(tracker.getState().isCaughtUp()).isFalse();

    recordReport("a", 5, "a", GENESIS_ID);
    assertThat(tracker.getState().isCaughtUp()).isTrue();
    assertThat(tracker.getState().isLeader()).isFalse();
  }

  private void recordReport(String nodeId, long term, String leaderId, long genesisId) {
    var state = new ConsensusState(term, leaderId, nodeId.equals(leaderId), false, true, null);
    var report =
        new MemberReport(
            nodeId,
            "host:1",
            new LocalMemberState().getState(),
            state,
            genesisId,
            COMMIT_ID,
            true,
            0,
            0,
            Set.of(),
            0);
    voters.recordReport(Json.fromBytes(Json.toBytes(report), MemberReport.class), timeNs);
  }
}
