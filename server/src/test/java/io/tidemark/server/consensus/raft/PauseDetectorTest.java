package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PauseDetectorTest {
  private static final long TIMEOUT_NS = 1000;

  @Property(seed = "1", tries = 100)
  void reportsEachLongPauseForALimitedTime(@ForAll long startNs, @ForAll Random random) {
    AtomicLong clockNs = new AtomicLong(startNs);
    var detector = new PauseDetector(Duration.ofNanos(TIMEOUT_NS), clockNs::get);
    for (int step = 0; step < 100; step++) {
      boolean isPause = random.nextBoolean();
      clockNs.addAndGet(isPause ? random.nextLong(600, 60_000) : random.nextLong(400));
      assertThat(detector.hasPausedRecently()).as("before the tick").isEqualTo(isPause);
      detector.recordTick();
      assertThat(detector.hasPausedRecently()).as("after the tick").isEqualTo(isPause);

      for (int tick = 0; tick < 3; tick++) {
        clockNs.addAndGet(detector.getTickInterval().toNanos());
        detector.recordTick();
      }
      assertThat(detector.hasPausedRecently()).isFalse();
    }
  }
}
