package io.tidemark.server.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.log.store.EntryId;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryRuleTest {
  private static final EntryId OLD = new EntryId(3, 10);
  private static final EntryId NEW = new EntryId(3, 11);

  private Instant now = Instant.EPOCH;
  private final RecoveryRule rule = new RecoveryRule("a", List.of("b", "c"), 1, () -> now);

  @Test
  void waitsForAllPeersUnlessForced() {
    repeatReport("b", 100);
    assertThat(rule.canParticipate()).isFalse();
    assertThat(rule.isCompleteLog(NEW)).isFalse();

    rule.force();
    repeatReport("b", 20);
    assertThat(rule.isCompleteLog(OLD)).isTrue();
  }

  @Test
  void usesSlowerPeerEvenWhenForced() {
    rule.force();
    reportRound(OLD, NEW);
    reportRound(OLD, NEW);
    assertThat(rule.canParticipate()).isTrue();
    assertThat(rule.isCompleteLog(OLD)).isFalse();
  }

  @Test
  void findsEntryThatCommittedBetweenTwoReports() {
    reportRound(OLD, OLD);
    rule.recordReport(0, "b", new PeerReport(3, OLD));
    rule.recordReport(0, "c", new PeerReport(3, OLD));
    assertThat(rule.canParticipate()).isFalse();

    reportRound(NEW, OLD);
    assertThat(rule.getRecoveryVote()).isEqualTo(new Vote(5, "a"));
    assertThat(rule.isCompleteLog(OLD)).isFalse();
    assertThat(rule.isCompleteLog(new EntryId(2, 99))).isFalse();
    assertThat(rule.isCompleteLog(NEW)).isTrue();
  }

  @Test
  void stopsRequiringEntryThatIsMissingFromAllLogs() {
    reportRound(OLD, NEW);
    reportRound(OLD, OLD);
    assertThat(rule.isCompleteLog(OLD)).isFalse();
    reportRound(OLD, OLD);
    assertThat(rule.isCompleteLog(OLD)).isTrue();
  }

  @Test
  void doesNotRequireEntriesAppendedAfterReports() {
    reportRound(OLD, OLD);
    reportRound(OLD, OLD);
    reportRound(NEW, NEW);
    assertThat(rule.isCompleteLog(OLD)).isTrue();
  }

  @Test
  void reportsNoLossWhileBothPeersAreIntact() {
    reportRound(OLD, NEW);
    reportRound(OLD, NEW);
    assertThat(rule.getLossTerm()).isZero();
  }

  @Test
  void reportsALossAndEndsTheTermIfAPeerRecoversToo() {
    rule.recordReport(0, "b", new PeerReport(0, EntryId.NONE, true, 0));
    rule.recordReport(0, "c", new PeerReport(5, OLD));
    reportRound(OLD, OLD);
    assertThat(rule.getLossTerm()).isEqualTo(99_999);
    assertThat(rule.getRecoveryVote().term()).isEqualTo(100_000);
  }

  @Test
  void startsNewLogInEpochOfClockWithoutLoss() {
    now = Instant.parse("2020-01-01T00:00:07Z");
    for (long round = 0; round < 2; round++) {
      rule.recordReport(round, "b", new PeerReport(0, EntryId.NONE, true, 0));
      rule.recordReport(round, "c", new PeerReport(0, EntryId.NONE, true, 0));
    }

    assertThat(rule.getLossTerm()).isZero();
    assertThat(rule.getRecoveryVote().term()).isEqualTo(7_000_000);
  }

  @Test
  void detectsEachKindOfOldDisk() {
    RecoveryMarker marker = new RecoveryMarker(new Vote(5, "b"), NEW);
    assertThat(marker.isSatisfiedBy(new Vote(5, "b"), NEW::equals)).isTrue();
    assertThat(marker.isSatisfiedBy(new Vote(6, ""), NEW::equals)).isTrue();
    assertThat(marker.isSatisfiedBy(new Vote(5, ""), NEW::equals)).isFalse();
    assertThat(marker.isSatisfiedBy(new Vote(4, "b"), NEW::equals)).isFalse();
    assertThat(marker.isSatisfiedBy(new Vote(5, "b"), OLD::equals)).isFalse();
  }

  private void reportRound(EntryId firstPeerLastId, EntryId secondPeerLastId) {
    rule.recordReport(rule.getRound(), "b", new PeerReport(5, firstPeerLastId));
    rule.recordReport(rule.getRound(), "c", new PeerReport(4, secondPeerLastId));
  }

  private void repeatReport(String peerId, int count) {
    for (int index = 0; index < count; index++) {
      rule.recordReport(rule.getRound(), peerId, new PeerReport(3, OLD));
    }
  }
}
