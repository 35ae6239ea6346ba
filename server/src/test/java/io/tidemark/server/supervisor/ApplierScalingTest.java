package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.ApplierScaling.CPU_BOUND_WORKER_COUNT;
import static io.tidemark.server.supervisor.ApplierScaling.DISK_BOUND_WORKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplierScalingTest {
  private final ApplierScaling scaling = new ApplierScaling();
  private ApplierScaling.Sample sample = new ApplierScaling.Sample(0, 0, 0, 0);
  private int workerCount;
  private int readsPerTransaction;

  @Test
  void keepsWorkersUntilTheLoadDrops() {
    assertThat(applyForOneSecond(6000, 2000)).isZero();
    assertThat(applyForOneSecond(6000, 3000)).isEqualTo(CPU_BOUND_WORKER_COUNT);
    assertThat(applyForOneSecond(7000, 0)).isEqualTo(CPU_BOUND_WORKER_COUNT);
    assertThat(applyForOneSecond(1500, 0)).isZero();
  }

  @Test
  void stopsWorkersAfterATransientBacklogAndLaterEachTimeItRecurs() {
    assertThat(countSamplesWithWorkers()).isEqualTo(ApplierScaling.MIN_HOLD_SAMPLE_COUNT);
    assertThat(countSamplesWithWorkers()).isBetween(3 * ApplierScaling.MIN_HOLD_SAMPLE_COUNT, 100);
    for (int index = 0; index < 100; index++) {
      applyForOneSecond(7000, 0);
    }
    assertThat(countSamplesWithWorkers()).isEqualTo(ApplierScaling.MIN_HOLD_SAMPLE_COUNT);
  }

  /** Causes a short backlog, and returns for how many samples the workers run after it. */
  private int countSamplesWithWorkers() {
    applyForOneSecond(6000, 2000);
    applyForOneSecond(6000, 3000);
    int sampleCount = 0;
    for (; workerCount > 0 && sampleCount < 1000; sampleCount++) {
      applyForOneSecond(7000, 0);
    }
    return sampleCount;
  }

  @Test
  void startsMoreWorkersForDiskReads() {
    readsPerTransaction = 1;
    applyForOneSecond(1000, 2000);
    assertThat(applyForOneSecond(1000, 2500)).isEqualTo(DISK_BOUND_WORKER_COUNT);
  }

  @Test
  void stopsWorkersThatAreSlowerAndRetriesLater() {
    applyForOneSecond(6000, 2000);
    applyForOneSecond(6000, 3000);
    for (int index = 0; index < ApplierScaling.RETRY_SAMPLE_COUNT; index++) {
      assertThat(applyForOneSecond(4000, 6000)).isZero();
    }
    assertThat(applyForOneSecond(4000, 6000)).isEqualTo(CPU_BOUND_WORKER_COUNT);
  }

  @Test
  void staysSingleThreadedWhileCatchingUp() {
    applyForOneSecond(6000, 9000);
    assertThat(applyForOneSecond(6000, 8000)).isZero();
  }

  @Test
  void keepsAConfiguredWorkerCount() {
    workerCount = 7;
    applyForOneSecond(6000, 2000);
    assertThat(applyForOneSecond(6000, 3000)).isEqualTo(7);
    assertThat(applyForOneSecond(1, 0)).isEqualTo(7);
  }

  private int applyForOneSecond(long appliedCount, long backlogCount) {
    long visiblePosition = sample.visiblePosition() + appliedCount;
    sample =
        new ApplierScaling.Sample(
            sample.timeNs() + 1_000_000_000,
            visiblePosition + backlogCount,
            visiblePosition,
            sample.pageReadCount() + appliedCount * readsPerTransaction);
    workerCount = scaling.chooseWorkerCount(workerCount, sample);
    return workerCount;
  }
}
