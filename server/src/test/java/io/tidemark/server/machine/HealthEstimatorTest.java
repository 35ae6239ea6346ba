package io.tidemark.server.machine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tidemark.server.consensus.LocalMemberState;
import io.tidemark.server.consensus.MachineHealth;
import io.tidemark.server.consensus.MemberState;
import io.tidemark.server.consensus.PeerStatus;
import io.tidemark.server.consensus.ShardMembers;
import io.tidemark.server.machine.HealthEstimator.CommitTotals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthEstimatorTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final CommitTotals NO_COMMITS = new CommitTotals(0, 0);

  /** The times are milliseconds of each 100 ms. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    // sleep delay, ping, run queue of the JVM, of MySQL, garbage collection, busy, steal
    "idle, 0, 0, 0, 0, 0, 0, 0, 1",
    "stopped machine, 70, 0, 0, 0, 0, 30, 0, 0.3",
    "stopped MySQL, 0, 70, 0, 0, 0, 30, 0, 0.3",
    "overloaded JVM, 70, 0, 70, 0, 0, 400, 0, 1",
    "overloaded MySQL, 0, 70, 0, 70, 0, 400, 0, 1",
    "garbage collection, 70, 0, 0, 0, 70, 400, 0, 1",
    "withheld cores, 0, 0, 0, 0, 0, 200, 300, 0.4",
    "steal time of an idle machine, 0, 0, 0, 0, 0, 5, 5, 0.95"
  })
  void countsOnlyDelaysThatLoadDoesNotCause(
      String name,
      long sleepDelayMs,
      long pingMs,
      long runQueueMs,
      long mysqlRunQueueMs,
      long collectionMs,
      long busyMs,
      long stealMs,
      double expectedRunShare) {
    var estimator = new HealthEstimator(() -> 3 * mysqlRunQueueMs * MILLISECOND_NS);
    MachineHealth health = null;
    for (long index = 0; index < 50; index++) {
      estimator.recordProbe(
          sleepDelayMs * MILLISECOND_NS, pingMs * MILLISECOND_NS, createMembers(300));
      long scale = index * MILLISECOND_NS;
      if (estimator.isSampleDue(100 * scale)) {
        health =
            estimator.addSample(
                100 * scale,
                new CpuCounters(
                    runQueueMs * scale, collectionMs * scale, busyMs * scale, stealMs * scale),
                NO_COMMITS);
      }
    }

    assertThat(requireNonNull(health).runShare())
        .as(name)
        .isCloseTo(expectedRunShare, within(0.01));
  }

  @Test
  void reportsTheShortestRoundTripOfACompleteWindow() {
    var estimator = new HealthEstimator(() -> 0);
    List<@Nullable MachineHealth> results = new ArrayList<>();
    for (long second = 0; second < 6; second++) {
      estimator.recordProbe(0, 0, createMembers(second == 1 ? 300 : 40_000));
      results.add(
          estimator.addSample(
              second * 1000 * MILLISECOND_NS, new CpuCounters(0, 0, 0, 0), NO_COMMITS));
    }

    var near = new MachineHealth(1, 1, 1, 300, 0);
    var distant = new MachineHealth(1, 1, 1, 40_000, 0);
    assertThat(results).containsExactly(null, null, near, near, distant, distant);
  }

  @ParameterizedTest
  @CsvSource({"2, 100, 1, 4000", "3, 100, 0.5, 40000", "3, 4, 0.5, 0"})
  void recentValuesFollowThreeSlowSamples(
      int slowSampleCount, long commitCount, double expectedRunShare, long expectedLatencyMicros) {
    var estimator = new HealthEstimator(() -> 0);
    MachineHealth health = null;
    long stealNs = 0;
    long latencyNs = 0;
    for (long index = 0; index < 20; index++) {
      boolean isSlow = index >= 20 - slowSampleCount;
      long nowNs = index * 250 * MILLISECOND_NS;
      stealNs += isSlow ? 250 * MILLISECOND_NS : 0;
      latencyNs += commitCount * (isSlow ? 40 : 4) * MILLISECOND_NS;
      estimator.recordProbe(0, 0, createMembers(300));
      health =
          estimator.addSample(
              nowNs,
              new CpuCounters(0, 0, nowNs, stealNs),
              new CommitTotals(index * commitCount, latencyNs));
    }

    assertThat(requireNonNull(health).recentRunShare()).isEqualTo(expectedRunShare);
    assertThat(health.commitLatencyMicros()).isEqualTo(expectedLatencyMicros);
    assertThat(health.unstalledShare()).isEqualTo(1);
  }

  @Test
  void parsesTheKernelsCounters() throws IOException {
    String machineLine = "cpu  100 2 30 9000 70 4 5 60 0 0";

    assertThat(CpuCounters.parseCounters("45638 72718 9", machineLine, 3))
        .isEqualTo(
            new CpuCounters(
                72_718, 3 * MILLISECOND_NS, 1410 * MILLISECOND_NS, 600 * MILLISECOND_NS));
    assertThatThrownBy(() -> CpuCounters.parseCounters("0 0 0", machineLine, 3))
        .isInstanceOf(IOException.class);
  }

  private static ShardMembers createMembers(long roundTripMicros) {
    MemberState state = new LocalMemberState().getState();
    return new ShardMembers(
        List.of(
            new PeerStatus("b", state, 0, 0, 0, roundTripMicros),
            new PeerStatus("c", state, 0, 0, 0, 90_000)));
  }
}
