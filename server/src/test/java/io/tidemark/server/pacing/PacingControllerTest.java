package io.tidemark.server.pacing;

import static io.tidemark.server.pacing.LinkSimulation.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.pacing.LinkSimulation.Result;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PacingControllerTest {
  @ParameterizedTest
  @CsvSource({"1, 0.4, 0.6", "12, 1.5, 2", "150, 4.9, 5"})
  void unlimitedLinkKeepsAShortInterval(int consumerCount, double minMs, double maxMs) {
    var simulation = new LinkSimulation(1);
    simulation.addConsumers(consumerCount, 0.1);
    simulation.measure(2);

    Result result = simulation.measure(3);

    assertThat(result.meanIntervalMs()).isBetween(minMs, maxMs);
    assertThat(result.readBackP99Ms()).isLessThan(maxMs + 1);
    assertThat(result.packetsPerSecond()).isLessThan(consumerCount * 4_000 / minMs);
  }

  @ParameterizedTest
  @CsvSource({"1, 30, 8000", "2, 150, 40000", "3, 300, 40000", "4, 12, 5000"})
  void packetLimitedLinkKeepsItsQueueShort(long seed, int consumerCount, int packetsPerSecond) {
    var simulation = new LinkSimulation(seed);
    simulation.packetsPerSecond = packetsPerSecond;
    simulation.addConsumers(consumerCount, 2);
    simulation.measure(10);

    Result result = simulation.measure(20);

    double saturatingIntervalMs = 4_000.0 * consumerCount / packetsPerSecond;
    assertThat(result.linkDelayP99Ms()).isLessThan(5);
    assertThat(result.meanIntervalMs()).isLessThan(1.5 * saturatingIntervalMs);
    assertThat(result.readBackP99Ms()).isLessThan(1.6 * saturatingIntervalMs + 6);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void linkThatSlowsGraduallyKeepsItsDelayLow(long seed) {
    var simulation = new LinkSimulation(seed);
    simulation.commitIntervalNs = 4 * MS;
    simulation.packetsPerSecond = 80_000;
    simulation.delayMsByRate = rate -> 5 * Math.pow(rate / 54_000, 4);
    simulation.noiseNs = () -> simulation.drawExponentialNs(0.5);
    simulation.addConsumers(150, 1);
    simulation.measure(10);

    Result result = simulation.measure(15);

    assertThat(result.linkDelayP99Ms()).isLessThan(4);
    assertThat(result.meanIntervalMs()).isBetween(14.0, 25.0);
  }

  @Test
  void intervalFollowsTheConsumersAndReturnsWhenTheLimitEnds() {
    var simulation = new LinkSimulation(1);
    simulation.packetsPerSecond = 10_000;
    simulation.addConsumers(30, 2);
    simulation.measure(15);

    simulation.addConsumers(30, 2);
    Result doubled = simulation.measure(5);
    assertThat(doubled.linkDelayP99Ms()).isLessThan(6);
    assertThat(doubled.meanIntervalMs()).isGreaterThan(22);

    simulation.packetsPerSecond = 1e9;
    simulation.measure(25);
    assertThat(simulation.measure(1).meanIntervalMs()).isLessThan(4);
  }

  @ParameterizedTest
  @CsvSource({"1, 12, 1.8", "2, 12, 1.8", "3, 60, 3.9"})
  void foreignDelayDoesNotStretchTheInterval(long seed, int consumerCount, double quietMs) {
    var simulation = new LinkSimulation(seed);
    simulation.addConsumers(consumerCount, 1);
    simulation.measure(2);

    simulation.noiseNs = () -> simulation.drawExponentialNs(3);
    assertThat(simulation.measure(15).meanIntervalMs()).as("jitter").isLessThan(1.5 * quietMs);
    simulation.noiseNs = () -> 5 * MS;
    assertThat(simulation.measure(15).meanIntervalMs()).as("step").isLessThan(1.5 * quietMs);
    simulation.noiseNs = createBurstyNoise(simulation);
    assertThat(simulation.measure(15).meanIntervalMs()).as("bursts").isLessThan(2 * quietMs);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 2", "2, 18, 4", "3, 33, 7"})
  void withheldCoresDoNotStretchTheInterval(long seed, int consumerCount, double maxMs) {
    var simulation = new LinkSimulation(seed);
    simulation.addConsumers(consumerCount, 1);
    simulation.measure(2);

    simulation.noiseNs = createPauses(simulation);

    assertThat(simulation.measure(60).meanIntervalMs()).isLessThan(maxMs);
  }

  @Test
  void slowAndDistantConsumersDoNotDelayTheOthers() {
    var simulation = new LinkSimulation(1);
    simulation.addConsumers(2, 1);
    simulation.addConsumers(5, 100, () -> 0, false);
    simulation.addConsumers(5, 1, () -> simulation.drawExponentialNs(200), false);
    simulation.measure(2);

    Result result = simulation.measure(20);

    assertThat(result.meanIntervalMs()).isLessThan(2);
    assertThat(result.readBackP99Ms()).isLessThan(4);
  }

  @Test
  void consumerThatIsShortOfCpuKeepsUpWithLargerBatches() {
    var simulation = new LinkSimulation(1);
    simulation.addConsumers(11, 1, () -> 0, false);
    long[] busyEndNs = {0};
    long[] packetCostNs = {0};
    LongSupplier stallNs =
        () -> {
          busyEndNs[0] = Math.max(busyEndNs[0], simulation.getTimeNs()) + packetCostNs[0];
          return busyEndNs[0] - simulation.getTimeNs();
        };
    simulation.addConsumers(1, 1, stallNs, true);
    simulation.measure(2);
    packetCostNs[0] = 3 * MS;
    simulation.measure(2);

    Result result = simulation.measure(10);

    assertThat(result.readBackP50Ms()).isLessThan(30);
    assertThat(result.meanIntervalMs()).isLessThan(2);
  }

  @Test
  void eventsShareThePacketsOfResultsWhenTheRoundTripIsNearTheInterval() {
    var simulation = new LinkSimulation(1);
    simulation.commitIntervalNs = MS / 4;
    simulation.addConsumers(12, 1.5);
    simulation.measure(2);

    assertThat(simulation.measure(2).packetsPerDelivery()).isLessThan(2.2);
  }

  /** Returns pauses of 8 ms that fill 70% or 10% of the time, in turns of about a second. */
  private static LongSupplier createPauses(LinkSimulation simulation) {
    return new LongSupplier() {
      private long turnEndNs = simulation.getTimeNs();
      private long pauseStartNs = turnEndNs;
      private long pauseEndNs = turnEndNs;
      private boolean isStarved;

      @Override
      public long getAsLong() {
        long nowNs = simulation.getTimeNs();
        while (nowNs >= turnEndNs) {
          isStarved = !isStarved;
          turnEndNs += simulation.drawExponentialNs(1_000);
        }
        while (nowNs >= pauseEndNs) {
          pauseStartNs = pauseEndNs + simulation.drawExponentialNs(isStarved ? 3.4 : 72);
          pauseEndNs = pauseStartNs + simulation.drawExponentialNs(8);
        }
        return (nowNs >= pauseStartNs ? pauseEndNs - nowNs : 0)
            + simulation.drawExponentialNs(isStarved ? 2 : 0.7);
      }
    };
  }

  /** Returns jitter of 4 ms for 300 ms at a time, about once a second. */
  private static LongSupplier createBurstyNoise(LinkSimulation simulation) {
    return new LongSupplier() {
      private long endNs = simulation.getTimeNs();
      private boolean isBurst;

      @Override
      public long getAsLong() {
        while (simulation.getTimeNs() >= endNs) {
          isBurst = !isBurst;
          endNs += simulation.drawExponentialNs(isBurst ? 300 : 1_000);
        }
        return simulation.drawExponentialNs(isBurst ? 4 : 0.3);
      }
    };
  }
}
