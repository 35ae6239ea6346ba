package io.tidemark.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.PeerStatus;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the policy and the throttle against modelled writers and replicas, in steps of 1 ms. */
class FlowPolicyTest {
  private final Random random = new Random(1);
  private final ReplicaModel first = new ReplicaModel("a", 13);
  private final ReplicaModel second = new ReplicaModel("b", 71);
  private long timeMs;
  private long durablePosition;
  private long ddlPosition = -1;
  private final FlowPolicy policy = new FlowPolicy(position -> position == ddlPosition);
  private final CommitThrottle throttle = new CommitThrottle(() -> timeMs * 1_000_000);
  private double waitingCount;
  private double maxTakeoverSeconds;

  private final class ReplicaModel {
    final String id;
    final int reportOffsetMs;
    double applyRate = 4000;
    double position;
    long stallMs;
    long ddlMs;
    boolean isDown;
    long reportedPosition;
    long reportTimeMs;

    ReplicaModel(String id, int reportOffsetMs) {
      this.id = id;
      this.reportOffsetMs = reportOffsetMs;
    }

    void runStep() {
      if (isDown) {
        return;
      }
      if (ddlMs > 0 && position == ddlPosition - 1) {
        ddlMs--;
      } else if (stallMs-- <= 0) {
        long endPosition = ddlMs > 0 ? ddlPosition - 1 : durablePosition;
        position = Math.min((double) endPosition, position + applyRate / 1000);
      }
      if (timeMs % 100 == reportOffsetMs) {
        reportedPosition = (long) position;
        reportTimeMs = timeMs;
      }
    }

    double getBacklogSeconds() {
      return (durablePosition - position) / applyRate;
    }

    PeerStatus getStatus() {
      return new PeerStatus(
          id,
          new LocalMemberState().getState(),
          reportedPosition,
          reportedPosition,
          timeMs - reportTimeMs,
          0);
    }
  }

  @ParameterizedTest
  @CsvSource({"4000, 4400", "4000, 12000", "100, 300", "15000, 30000"})
  void slowsSustainedWritesSmoothlyToTheApplyRate(int applyRate, int offeredRate) {
    first.applyRate = applyRate;
    second.applyRate = applyRate;
    runWriters(0, 3);
    runWriters(offeredRate, 10);
    assertThat(maxTakeoverSeconds).isLessThan(1.7);
    LongSummaryStatistics rates = runWriters(offeredRate, 60);
    assertThat(maxTakeoverSeconds).isLessThan(0.7);
    assertThat((double) rates.getMin()).isGreaterThan(0.85 * applyRate);
    assertThat(rates.getAverage()).isGreaterThan(0.98 * applyRate);
    assertThat(getMinBacklogSeconds()).isBetween(0.2, 0.7);
    runWriters(applyRate / 2, 5);
    assertThat(throttle.getCommitRate()).isInfinite();
  }

  @Test
  void followsAnApplyRateThatVaries() {
    runWriters(0, 3);
    for (int index = 0; index < 300; index++) {
      first.applyRate = random.nextInt(2500, 5500);
      second.applyRate = random.nextInt(2500, 5500);
      first.stallMs = random.nextInt(10) == 0 ? 300 : 0;
      second.stallMs = random.nextInt(10) == 0 ? 300 : 0;
      assertThat(runWriters(10_000, 1).getMin()).isGreaterThan(1500);
      assertThat(maxTakeoverSeconds).isLessThan(1.7);
    }
  }

  @Test
  void delaysNothingForShortStallsOfTheOnlyReplica() {
    second.isDown = true;
    first.applyRate = 10_000;
    for (int index = 0; index < 20; index++) {
      runWriters(1458, 3);
      first.stallMs = random.nextInt(100, 1000);
    }
    assertThat(throttle.getTotalDelaySeconds()).isZero();
  }

  @Test
  void leavesATenthOfTheApplyRateToANodeThatCatchesUp() {
    runWriters(0, 3);
    second.isDown = true;
    runWriters(10_000, 10);
    second.isDown = false;
    assertThat(runWriters(10_000, 90).getAverage()).isBetween(3550.0, 3720.0);
    assertThat(maxTakeoverSeconds).isLessThan(1);
    runWriters(10_000, 40);
    assertThat(second.getBacklogSeconds()).isLessThan(1);
    assertThat(runWriters(10_000, 30).getAverage()).isGreaterThan(3900);
  }

  @ParameterizedTest
  @CsvSource({"0, 10000, 3550", "500, 10000, 3550", "3000, 10000, 3550", "500, 1458, 1450"})
  void slowsWritesByAtMostATenthForOneSlowReplica(int slowRate, int offeredRate, int expectedRate) {
    runWriters(0, 3);
    second.applyRate = slowRate + 0.001;
    runWriters(offeredRate, 5);
    assertThat(runWriters(offeredRate, 120).getAverage()).isGreaterThan(expectedRate);
  }

  /** Each rate of the slow replica is near the offered one, where a reserve would let it gain. */
  @ParameterizedTest
  @ValueSource(ints = {1650, 1822, 1950})
  void delaysNothingForALaggingReplicaWhileTheOtherKeepsUp(int slowRate) {
    runWriters(1822, 3);
    second.applyRate = slowRate;
    second.stallMs = 1200;
    runWriters(1822, 60);
    assertThat(throttle.getTotalDelaySeconds()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1650, 1822, 2500})
  void hardlyDelaysWritesForStallsOfTheReplicaThatKeepsUp(int slowRate) {
    runWriters(1822, 3);
    first.applyRate = 3000;
    second.applyRate = slowRate;
    for (int index = 0; index < 40; index++) {
      second.stallMs = 900;
      runWriters(1822, 2);
      first.stallMs = random.nextInt(100, 700);
    }
    // The slow replica's limit applies only while the other one is stalled.
    assertThat(throttle.getTotalDelaySeconds()).isLessThan(0.1);
  }

  @Test
  void delaysNothingForTheBurstAfterAFailover() {
    second.isDown = true;
    first.applyRate = 3000;
    runWriters(1822, 3);
    runWriters(0, 2);
    runWriters(5000, 1);
    runWriters(1822, 10);
    assertThat(throttle.getTotalDelaySeconds()).isZero();
  }

  @Test
  void delaysNothingForASlowReplicaThroughTheLossAndReturnOfTheOther() {
    runWriters(1822, 30);
    second.isDown = true;
    runWriters(0, 2);
    first.applyRate = 1600;
    runWriters(2700, 4);
    runWriters(1822, 54);
    second.isDown = false;
    runWriters(1822, 70);
    assertThat(throttle.getTotalDelaySeconds()).isZero();
    assertThat(getMinBacklogSeconds()).isLessThan(0.4);
  }

  @ParameterizedTest
  @CsvSource({"900, 1822", "4000, 20000"})
  void boundsTheBacklogOfTheOnlyReplica(int applyRate, int offeredRate) {
    runWriters(1822, 30);
    second.isDown = true;
    first.applyRate = applyRate;
    runWriters(offeredRate, 300);
    assertThat(maxTakeoverSeconds).isLessThan(OutageAllowance.MAX_BACKLOG_SECONDS);
    assertThat(runWriters(offeredRate, 10).getAverage()).isGreaterThan(0.85 * applyRate);
  }

  @Test
  void removesTheBacklogOfAnOutageIfTheReturnedReplicaIsSlowToo() {
    runWriters(1822, 30);
    second.isDown = true;
    first.applyRate = 1500;
    second.applyRate = 1400;
    runWriters(1822, 60);
    second.isDown = false;
    runWriters(1822, 290);
    assertThat(runWriters(1822, 300).getMin()).isGreaterThan(1200);
    assertThat(getMinBacklogSeconds()).isLessThan(0.7);
  }

  @ParameterizedTest
  @CsvSource({"10000, 3400", "1458, 1450"})
  void exemptsTheBacklogBehindDdl(int offeredRate, int expectedRate) {
    runWriters(0, 3);
    runWriters(offeredRate, 10);
    ddlPosition = ++durablePosition;
    first.ddlMs = 10_000;
    second.ddlMs = 11_000;
    assertThat(runWriters(offeredRate, 9).getMin()).isGreaterThan(expectedRate);
    assertThat(getMinBacklogSeconds()).isGreaterThan(8);
    assertThat(runWriters(offeredRate, 90).getMin()).isGreaterThan(expectedRate);
    runWriters(offeredRate, 40);
    assertThat(second.getBacklogSeconds()).isLessThan(1);
  }

  @Test
  void limitsNothingWithoutAReplica() {
    runWriters(10_000, 5);
    first.isDown = true;
    second.isDown = true;
    runWriters(10_000, 2);
    assertThat(throttle.getCommitRate()).isInfinite();
    assertThat(getMinBacklogSeconds()).isInfinite();
  }

  private double getMinBacklogSeconds() {
    return Math.min(policy.getBacklogSeconds(first.id), policy.getBacklogSeconds(second.id));
  }

  /** Returns the commits of each second, and sets {@link #maxTakeoverSeconds}. */
  private LongSummaryStatistics runWriters(int offeredRate, int seconds) {
    throttle.setEnabled(true);
    maxTakeoverSeconds = 0;
    LongSummaryStatistics rates = new LongSummaryStatistics();
    for (int index = 0; index < seconds; index++) {
      long startPosition = durablePosition;
      for (int step = 0; step < 1000; step++) {
        runStep(offeredRate);
      }
      rates.accept(durablePosition - startPosition);
    }
    return rates;
  }

  private void runStep(int offeredRate) {
    timeMs++;
    int writerCount = Math.max(4, offeredRate / 200);
    waitingCount = Math.min(writerCount, waitingCount + offeredRate / 1000.0);
    if (throttle.getDelay().isZero()) {
      int groupSize = (int) waitingCount;
      throttle.recordGroup(groupSize, Duration.ZERO);
      durablePosition += groupSize;
      waitingCount -= groupSize;
    } else {
      throttle.recordGroup(0, Duration.ofMillis(1));
    }
    first.runStep();
    second.runStep();
    if (timeMs % FlowController.STEP_INTERVAL.toMillis() == 0) {
      List<PeerStatus> peers = List.of(first.getStatus(), second.getStatus());
      throttle.setCommitRate(policy.computeCommitRate(timeMs * 1_000_000, durablePosition, peers));
    }
    maxTakeoverSeconds =
        Math.max(
            maxTakeoverSeconds, Math.min(first.getBacklogSeconds(), second.getBacklogSeconds()));
  }
}
