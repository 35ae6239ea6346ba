package io.tidemark.server.role;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DiskStallDetectorTest {
  enum Situation {
    STALLED,
    IDLE,
    BUSY,
    COMMITTING,
    PEER_STALLED,
    WITHOUT_STATISTICS
  }

  @ParameterizedTest
  @EnumSource
  void reportsOnlyAStallThatAFailoverEnds(Situation situation) {
    var disks =
        new DiskStallDetector.Disks() {
          private long writeCount;

          @Override
          public OptionalLong readWriteCount() {
            writeCount += situation == Situation.BUSY ? 1 : 0;
            return situation == Situation.WITHOUT_STATISTICS
                ? OptionalLong.empty()
                : OptionalLong.of(writeCount);
          }

          @Override
          public CompletableFuture<Void> probeLocalDisk() {
            return situation == Situation.IDLE
                ? CompletableFuture.completedFuture(null)
                : new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<Void> probePeerDisks() {
            return situation == Situation.PEER_STALLED
                ? CompletableFuture.failedFuture(new IOException("timeout"))
                : CompletableFuture.completedFuture(null);
          }
        };
    DiskStallDetector detector = new DiskStallDetector(disks, Duration.ofSeconds(1));
    for (long timeMs = 0; timeMs < 5000; timeMs += 50) {
      long position = situation == Situation.COMMITTING ? timeMs : 0;
      assertThat(detector.isStalled(timeMs * 1_000_000, position))
          .as("after %d ms", timeMs)
          .isEqualTo(situation == Situation.STALLED && timeMs >= 1000);
    }
  }
}
