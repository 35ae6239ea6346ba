package io.tidemark.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineUsageTest {
  private static final MachineUsage.Sample START = createSample(0, 100, 5_000);

  @Test
  void countsBothDirectionsOfTheInterfaceThatWasBusiestBetweenTheSamples() {
    assertThat(MachineUsage.computeUsage(START, createSample(2, 110, 5_020)))
        .isEqualTo(new MachineUsage(0.5, 0.25, 3_000, 20));
  }

  @Test
  void countsLoopbackPacketsOnce() {
    assertThat(MachineUsage.computeUsage(START, createSample(2, 200, 5_020)))
        .isEqualTo(new MachineUsage(0.5, 0.25, 5_000, 50));
  }

  private static MachineUsage.Sample createSample(long timeS, long loopbackCount, long linkCount) {
    String text =
        """
        Inter-|   Receive                            |  Transmit
         face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets
            lo: %1$d00  %1$d 0 0 0 0 0 0  %1$d00  %1$d 0 0 0 0 0 0
          eth0:%2$d00  %2$d 0 0 0 0 0 0  %3$d  %2$d 0 0 0 0 0 0
        """
            .formatted(loopbackCount, linkCount, linkCount * 200);
    long timeUs = timeS * RunClock.SECOND_US;
    return new MachineUsage.Sample(timeUs, timeUs / 2, timeUs / 4, MachineUsage.parseTraffic(text));
  }
}
