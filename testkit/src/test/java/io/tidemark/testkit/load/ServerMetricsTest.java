package io.tidemark.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.load.ServerMetrics.Sample;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerMetricsTest {
  @Test
  void primaryReadsOmitThoseFromBeforeThePromotion() {
    List<Sample> start =
        List.of(createSample("s0-a", true, 0, 6000, 10), createSample("s0-b", false, 0, 0, 0));
    List<Sample> end =
        List.of(createSample("s0-a", true, 1, 6002, 11), createSample("s0-b", false, 1, 500, 0));

    assertThat(ServerMetrics.computeUsage(start, end).primaryReadCount()).isEqualTo(3);
  }

  private static Sample createSample(
      String nodeId, boolean isPrimary, long timeNs, double hitCount, double missCount) {
    return new Sample(
        nodeId,
        isPrimary,
        timeNs,
        Map.of(
            "tidemark_reads_total{result=\"hit\"}", hitCount,
            "tidemark_reads_total{result=\"miss\"}", missCount));
  }
}
