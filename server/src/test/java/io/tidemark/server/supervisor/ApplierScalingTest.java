package io.tidemark.server.supervisor;

import static io.tidemark.server.supervisor.ApplierScaling.PARALLEL_WORKER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ApplierScalingTest {
  private final ApplierScaling scaling = new ApplierScaling();
  private int workerCount;
  private long visiblePosition;
  private long pageReadCount;

  @Test
  void usesWorkersOnlyWhileDiskReadsDominate() {
    assertThat(applyThousandTransactions(2000, 900)).isZero();
    assertThat(applyThousandTransactions(3000, 900)).isEqualTo(PARALLEL_WORKER_COUNT);
    assertThat(applyThousandTransactions(0, 900)).isEqualTo(PARALLEL_WORKER_COUNT);
    assertThat(applyThousandTransactions(0, 10)).isZero();
  }

  @Test
  void staysSingleThreadedWhenCatchingUpOrLimitedByCpu() {
    applyThousandTransactions(9000, 900);
    assertThat(applyThousandTransactions(8000, 900)).isZero();
    assertThat(applyThousandTransactions(9000, 10)).isZero();
  }

  @Test
  void keepsAConfiguredWorkerCount() {
    workerCount = 4;
    applyThousandTransactions(2000, 900);
    assertThat(applyThousandTransactions(3000, 900)).isEqualTo(4);
    assertThat(applyThousandTransactions(0, 0)).isEqualTo(4);
  }

  private int applyThousandTransactions(long backlogCount, long newReadCount) {
    visiblePosition += 1000;
    pageReadCount += newReadCount;
    workerCount =
        scaling.chooseWorkerCount(
            workerCount,
            new ApplierScaling.Sample(
                visiblePosition + backlogCount, visiblePosition, pageReadCount));
    return workerCount;
  }
}
