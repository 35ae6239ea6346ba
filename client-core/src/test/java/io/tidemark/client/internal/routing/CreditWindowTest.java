package io.tidemark.client.internal.routing;

import static io.tidemark.client.internal.routing.CreditWindow.IGNORED_REQUEST_COUNT;
import static io.tidemark.client.internal.routing.CreditWindow.MIN_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CreditWindowTest {
  private static final int MAX_BYTES = 2 << 20;
  private static final int EVENT_BYTES = 512;

  @Property(seed = "1", tries = 100)
  void pendingReadBacksStayWithinOneWindow(@ForAll Random random) {
    PendingRequests requests = new PendingRequests(MIN_BYTES / EVENT_BYTES + IGNORED_REQUEST_COUNT);
    CreditWindow window = createWindow(MIN_BYTES, requests);
    long polledBytes = 0;
    for (int step = 0; step < 200; step++) {
      long freeEventCount = (window.updateLimitBytes(polledBytes) - polledBytes) / EVENT_BYTES;
      long pendingCount = requests.getStartedCount() - requests.getFinishedCount();
      assertThat(freeEventCount + pendingCount).as("events or reads in progress").isPositive();
      for (long count = random.nextLong(freeEventCount + 1); count > 0; count--) {
        polledBytes += EVENT_BYTES;
        assertThat(requests.tryStartRequest()).isTrue();
      }
      for (long count = Math.min(pendingCount, random.nextInt(50)); count > 0; count--) {
        requests.finishRequest();
      }
    }
  }

  @Example
  void constantBacklogOfOtherRequestsDoesNotStopTheStream() {
    PendingRequests requests = new PendingRequests(1000);
    CreditWindow window = createWindow(MIN_BYTES, requests);
    for (int count = 0; count < 1000; count++) {
      requests.tryStartRequest();
    }
    assertThat(window.updateLimitBytes(MIN_BYTES)).isEqualTo(MIN_BYTES);
    for (int count = 0; count < 1000; count++) {
      requests.finishRequest();
      requests.tryStartRequest();
    }
    assertThat(window.updateLimitBytes(MIN_BYTES)).isEqualTo(2L * MIN_BYTES);
  }

  @Example
  void sizeFollowsTheConsumersThroughput() {
    assertThat(simulateSizeBytes(10_000)).isBetween((long) MIN_BYTES, MIN_BYTES + 1000L);
    assertThat(simulateSizeBytes(300_000)).isBetween(850_000L, 950_000L);
    assertThat(simulateSizeBytes(100_000_000)).isEqualTo(MAX_BYTES);
  }

  private static CreditWindow createWindow(int maxBytes, PendingRequests requests) {
    return new CreditWindow(
        new StreamOptions(List.of(), false, maxBytes, null, null, null), requests, 0);
  }

  /** Consumes at most one window every 10 ms for 20 s, and returns the final size. */
  private static long simulateSizeBytes(long bytesPerSecond) {
    CreditWindow window = createWindow(MAX_BYTES, new PendingRequests(1));
    long polledBytes = 0;
    for (long timeMs = 0; timeMs < 20_000; timeMs += 10) {
      polledBytes += Math.min(window.getSizeBytes(), bytesPerSecond / 100);
      window.decaySize(MILLISECONDS.toNanos(timeMs));
      window.updateLimitBytes(polledBytes);
    }
    return window.getSizeBytes();
  }
}
