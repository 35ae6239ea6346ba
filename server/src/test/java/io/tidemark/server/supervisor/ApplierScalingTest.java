package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.ApplierScaling.CPU_BOUND_WORKER_COUNT;
import static io.tidemark.server.supervisor.ApplierScaling.DISK_BOUND_WORKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ApplierScalingTest {
  private static final int MAX_SECONDS = 1000;

  private final ApplierScaling scaling = new ApplierScaling();
  private ApplierScaling.Sample sample = new ApplierScaling.Sample(0, 0, 0, 0, 1);
  private int workerCount;
  private int readsPerTransaction;
  private double runShare = 1;

  @Test
  void keepsWorkersThroughSlowSamplesWhileTheBacklogGrows() {
    startWorkers(4000);
    Random random = new Random(1);
    for (int second = 0; second < 600; second++) {
      long appliedCount = second % 5 == 0 ? 500 : random.nextInt(4000, 7000);
      assertThat(applyForOneSecond(appliedCount, 4000 + 500L * second))
          .isEqualTo(CPU_BOUND_WORKER_COUNT);
    }
  }

  @Test
  void startsWorkersAtTheBacklogThatFlowControlMaintains() {
    assertThat(countSecondsUntilChange(100, 40)).isEqualTo(ApplierScaling.START_SECONDS + 1);
  }

  @Test
  void stopsWorkersAfterATransientBacklogAndLaterEachTimeItRecurs() {
    startWorkers(6000);
    assertThat(countSecondsUntilChange(7000, 0)).isEqualTo(ApplierScaling.MIN_HOLD_SECONDS + 1);
    startWorkers(6000);
    assertThat(countSecondsUntilChange(7000, 0)).isEqualTo(3 * ApplierScaling.MIN_HOLD_SECONDS + 1);
    assertThat(countSecondsUntilChange(7000, 0)).isEqualTo(MAX_SECONDS);
    startWorkers(6000);
    assertThat(countSecondsUntilChange(7000, 0)).isEqualTo(ApplierScaling.MIN_HOLD_SECONDS + 1);
  }

  @Test
  void startsMoreWorkersForDiskReadsAndKeepsThemAtAnyRate() {
    startWorkers(6000);
    readsPerTransaction = 1;
    countSecondsUntilChange(1000, 2000);
    assertThat(workerCount).isEqualTo(DISK_BOUND_WORKER_COUNT);
    assertThat(countSecondsUntilChange(1000, 2000)).isEqualTo(MAX_SECONDS);
  }

  @Test
  void stopsWorkersThatAreSlowerUntilTheSingleThreadIsSlowerStill() {
    startWorkers(6000);
    assertThat(countSecondsUntilChange(4000, 6000)).isEqualTo(ApplierScaling.COMPARISON_SECONDS);
    assertThat(countSecondsUntilChange(6000, 6000)).isEqualTo(MAX_SECONDS);
    assertThat(countSecondsUntilChange(3000, 6000)).isLessThan(ApplierScaling.COMPARISON_SECONDS);
  }

  @Test
  void doesNotTakeTheAppliersRestartForASlowSingleThread() {
    startWorkers(6000);
    countSecondsUntilChange(1000, 6000);
    for (int second = 0; second < 5; second++) {
      assertThat(applyForOneSecond(100, 6000)).isZero();
    }
    assertThat(countSecondsUntilChange(6000, 6000)).isEqualTo(MAX_SECONDS);
  }

  @Test
  void staysSingleThreadedIfTheBacklogIsAboutToEnd() {
    for (long backlogCount = 20_000; backlogCount >= 0; backlogCount -= 4000) {
      assertThat(applyForOneSecond(6000, backlogCount)).isZero();
    }
  }

  @Test
  void usesWorkersOnlyForDiskReadsWhileTheHostWithholdsCores() {
    startWorkers(1000);
    runShare = 0.5;
    assertThat(countSecondsUntilChange(1000, 6000)).isLessThanOrEqualTo(3);
    assertThat(countSecondsUntilChange(1000, 6000)).isEqualTo(MAX_SECONDS);

    readsPerTransaction = 1;
    countSecondsUntilChange(1000, 6000);
    assertThat(workerCount).isEqualTo(DISK_BOUND_WORKER_COUNT);
  }

  @Test
  void startsNoWorkersWhileATenthOfTheTimeIsWithheld() {
    runShare = 0.9;
    countSecondsUntilChange(1000, 0);
    assertThat(countSecondsUntilChange(1000, 6000)).isEqualTo(MAX_SECONDS);
  }

  @Test
  void keepsAConfiguredWorkerCount() {
    workerCount = 7;
    assertThat(countSecondsUntilChange(6000, 3000)).isEqualTo(MAX_SECONDS);
    assertThat(countSecondsUntilChange(1, 0)).isEqualTo(MAX_SECONDS);
  }

  private void startWorkers(long singleThreadRate) {
    countSecondsUntilChange(singleThreadRate, singleThreadRate);
    assertThat(workerCount).isEqualTo(CPU_BOUND_WORKER_COUNT);
  }

  /** Repeats a sample until the worker count changes, at most {@link #MAX_SECONDS} times. */
  private int countSecondsUntilChange(long appliedCount, long backlogCount) {
    int initialCount = workerCount;
    int seconds = 0;
    for (; workerCount == initialCount && seconds < MAX_SECONDS; seconds++) {
      applyForOneSecond(appliedCount, backlogCount);
    }
    return seconds;
  }

  private int applyForOneSecond(long appliedCount, long backlogCount) {
    long visiblePosition = sample.visiblePosition() + appliedCount;
    sample =
        new ApplierScaling.Sample(
            sample.timeNs() + 1_000_000_000,
            visiblePosition + backlogCount,
            visiblePosition,
            sample.pageReadCount() + appliedCount * readsPerTransaction,
            runShare);
    workerCount = scaling.chooseWorkerCount(workerCount, sample);
    return workerCount;
  }
}
