package io.tidemark.server.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.role.SlowPrimaryPolicy.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowPrimaryPolicyTest {
  private static final long STEP_NS = 50_000_000;
  private static final MachineHealth HEALTHY = createHealth(1, 500);
  private static final MachineHealth SLOW = createHealth(0.4, 500);
  private static final MachineHealth HARDLY_RUNNING = createHealth(0.1, 500);

  private final HandoverHistory history = new HandoverHistory();
  private final SlowPrimaryPolicy policy =
      new SlowPrimaryPolicy("b", Duration.ofSeconds(5), history);
  private long nowNs;
  private long term = 1;
  private boolean isCandidate = true;

  @ParameterizedTest
  @CsvSource({
    "1, 500, 0.6, 500, true",
    "1, 500, 0.7, 500, false",
    "0.2, 500, 0.1, 500, false",
    "1, 2000, 1, 30000, true",
    "1, 200, 1, 15000, false",
    "1, 30000, 1, 70000, false",
    "1, 50000, 0.4, 500, false",
    "0.4, 500, 1, 50000, false"
  })
  void needsALargeAdvantageAndNoLargeDisadvantage(
      double localShare,
      long localMicros,
      double primaryShare,
      long primaryMicros,
      boolean isFaster) {
    assertThat(
            SlowPrimaryPolicy.isMuchFaster(
                createHealth(localShare, localMicros), createHealth(primaryShare, primaryMicros)))
        .isEqualTo(isFaster);
  }

  @Test
  void startsAnElectionOnlyAfterAskingAPrimaryThatHardlyRuns() {
    assertThat(observePrimary(HARDLY_RUNNING, 4.9)).containsOnly(Action.NONE);
    observePrimary(HARDLY_RUNNING, 0.2);
    assertThat(observePrimary(HARDLY_RUNNING, 3.8)).containsOnly(Action.REQUEST);
    assertThat(observePrimary(SLOW, 60)).containsOnly(Action.REQUEST);
    assertThat(observePrimary(HARDLY_RUNNING, 1)).containsOnly(Action.START_ELECTION);
    isCandidate = false;
    assertThat(observePrimary(HARDLY_RUNNING, 60)).containsOnly(Action.NONE);
  }

  @Test
  void ignoresOccasionalStallsAndKeepsARequestThroughABriefRecovery() {
    for (int index = 0; index < 100; index++) {
      assertThat(observePrimary(HARDLY_RUNNING, 3)).containsOnly(Action.NONE);
      observePrimary(HEALTHY, 2);
    }
    observePrimary(SLOW, 6);
    assertThat(observePrimary(HEALTHY, 0.5)).containsOnly(Action.REQUEST);
    observePrimary(HEALTHY, 1);
    assertThat(observePrimary(SLOW, 1)).containsOnly(Action.NONE);
    term++;
    observePrimary(HEALTHY, 1);
    assertThat(history.hasHandoverFrom("a")).isFalse();
  }

  @Test
  void lengthensTheIntervalBetweenHandovers() {
    List<Long> handoverSeconds = new ArrayList<>();
    while (nowNs < TimeUnit.HOURS.toNanos(1)) {
      if (observePrimary(createStarvedHealth(0.4, 50), 0.05).contains(Action.REQUEST)) {
        handoverSeconds.add(TimeUnit.NANOSECONDS.toSeconds(nowNs));
        term++;
      }
    }

    assertThat(handoverSeconds).startsWith(0L, 4L, 16L, 36L, 64L, 100L).hasSize(30);
  }

  @Test
  void formerSlowPrimaryAsksLater() {
    history.addHandover(0, new HandoverStatus.Handover("b", 1, 60_000));

    assertThat(observePrimary(SLOW, 5.9)).containsOnly(Action.NONE);
    assertThat(observePrimary(SLOW, 0.2)).contains(Action.REQUEST);
  }

  @Test
  void copiesFromPeersDoNotRenewAHandover() {
    var copy = new HandoverStatus.Handover("a", 1, 0);
    for (long minute = 0; minute <= 60; minute++) {
      long timeNs = TimeUnit.MINUTES.toNanos(minute);
      history.removeExpired(timeNs);
      history.addHandover(timeNs, copy);
      assertThat(new HandoverStatus(0, history.listHandovers(timeNs)).wasSlowPrimary("a"))
          .isEqualTo(minute < 60);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "starved with slow commits, 0.6, 50, true",
    "starved and idle, 0.4, 0, false",
    "starved with fast commits, 0.4, 6, false",
    "overloaded on a machine that is about as good, 0.8, 500, false"
  })
  void asksAtOnceOnlyIfStealTimeSlowsCommits(
      String name, double runShare, long latencyMillis, boolean isRequestExpected) {
    MachineHealth health = createStarvedHealth(runShare, latencyMillis);

    assertThat(observePrimary(health, 0.25).contains(Action.REQUEST))
        .as(name)
        .isEqualTo(isRequestExpected);
    assertThat(observePrimary(health, 600))
        .containsOnly(isRequestExpected ? Action.REQUEST : Action.NONE);
  }

  @ParameterizedTest
  @CsvSource({"16, 17", "21, 4", "31, 0.5"})
  void waitsLongerForLessHarm(long latencyMillis, double minSeconds) {
    MachineHealth health = createStarvedHealth(0.5, latencyMillis);

    assertThat(observePrimary(health, minSeconds)).containsOnly(Action.NONE);
    assertThat(observePrimary(health, minSeconds / 2)).contains(Action.REQUEST);
  }

  @Test
  void successorMustBeFasterInBothWindows() {
    MachineHealth primary = createStarvedHealth(0.5, 30);

    assertThat(SlowPrimaryPolicy.computeUrgency(new MachineHealth(0.9, 1, 0.9, 500, 0), primary))
        .isPositive();
    assertThat(SlowPrimaryPolicy.computeUrgency(new MachineHealth(0.6, 1, 1, 500, 0), primary))
        .isZero();
    assertThat(SlowPrimaryPolicy.computeUrgency(new MachineHealth(0.9, 1, 0.6, 500, 0), primary))
        .isZero();
  }

  private static MachineHealth createHealth(double runShare, long roundTripMicros) {
    return new MachineHealth(runShare, runShare, runShare, roundTripMicros, 0);
  }

  private static MachineHealth createStarvedHealth(double runShare, long latencyMillis) {
    return new MachineHealth(runShare, 1, runShare, 500, 1000 * latencyMillis);
  }

  private Set<Action> observePrimary(MachineHealth health, double seconds) {
    Set<Action> actions = EnumSet.noneOf(Action.class);
    for (long index = 0; index < Math.round(seconds * 1e9 / STEP_NS); index++) {
      nowNs += STEP_NS;
      actions.add(
          policy.chooseAction(
              nowNs,
              term,
              new SlowPrimaryPolicy.Observation("a", health, HEALTHY, isCandidate, "c", HEALTHY)));
    }
    return actions;
  }
}
