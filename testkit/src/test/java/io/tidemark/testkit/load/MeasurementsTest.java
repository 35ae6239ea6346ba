package io.tidemark.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.json.Json;
import io.tidemark.testkit.check.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MeasurementsTest {
  private static final LoadSettings SETTINGS =
      LoadSettings.createSmall(2, 1000, 1, Duration.ofSeconds(10), 1);
  private static final RunWindow WINDOW = new RunWindow(0, 1_000_000, 11_000_000);

  @Test
  void countsLateAnswerInLatencyButNotInThroughput() throws IOException {
    Recorder recorder = new Recorder(SETTINGS);
    recorder.setWindow(WINDOW);
    recorder.recordLatency(Measurements.Timer.READ_BACK, 0, 500_000, 600_000);
    recorder.recordLatency(Measurements.Timer.READ_BACK, 0, 2_000_000, 2_000_100);
    recorder.recordLatency(Measurements.Timer.READ_BACK, 1, 10_000_000, 15_000_000);
    WorkerResult result = WorkerResult.createEmpty();
    recorder.copyInto(result.measurements());

    result.addResult(
        Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(result), WorkerResult.class));

    Percentiles total =
        result.measurements().getLatencies(Measurements.Timer.READ_BACK).byShard().summarizeTotal();
    assertThat(total.count()).isEqualTo(4);
    assertThat(total.p50()).isEqualTo(0.1);
    assertThat(total.p99()).isBetween(5000.0, 5050.0);
    assertThat(result.measurements().getCompletedCount(Measurements.Timer.READ_BACK)).isEqualTo(2);
  }

  @Test
  void timesAnAnswerWithoutAScheduledTimeFromTheStartOfTheRun() {
    Recorder recorder = new Recorder(SETTINGS);
    recorder.setWindow(new RunWindow(5_000_000, 5_000_000, 6_000_000));
    recorder.recordLatency(Measurements.Timer.READ_BACK, 0, 0, 5_000_100);

    Measurements measurements = Measurements.createEmpty();
    recorder.copyInto(measurements);

    Latencies latencies = measurements.getLatencies(Measurements.Timer.READ_BACK);
    assertThat(latencies.byShard().summarizeTotal().p50()).isEqualTo(0.1);
  }

  @Test
  void countsFailureInLatencyButNotInThroughput() {
    Recorder recorder = new Recorder(SETTINGS);
    recorder.setWindow(WINDOW);
    recorder.recordFailure(Measurements.Timer.READ_BACK, 0, 2_000_000);

    Measurements measurements = Measurements.createEmpty();
    recorder.copyInto(measurements);

    assertThat(measurements.summarizeTimer(Measurements.Timer.READ_BACK).p50())
        .isGreaterThan(59_999);
    assertThat(measurements.getCompletedCount(Measurements.Timer.READ_BACK)).isZero();
  }

  @Test
  void schedulesRequestedRate() {
    WriteSchedule schedule = new WriteSchedule(SETTINGS, 0, WINDOW);
    List<Long> timesUs =
        Stream.generate(schedule::claimSlot)
            .takeWhile(Objects::nonNull)
            .map(WriteSchedule.Slot::scheduledUs)
            .toList();
    assertThat(timesUs).isSorted().hasSizeBetween(10_600, 11_400);
  }

  @Test
  void rejectsConsumersWithDifferentStreams() {
    Violations violations = new Violations();
    StreamDigest.checkAgreement(
        List.of(
            new StreamDigest(0, 0, ConsumerKind.ORDERS, 5, 7),
            new StreamDigest(0, 1, ConsumerKind.ORDERS, 6, 8),
            new StreamDigest(1, 0, ConsumerKind.ORDERS, 5, 7),
            new StreamDigest(1, 1, ConsumerKind.ORDERS, 6, 9)),
        violations);
    assertThat(violations.getExamples()).singleElement().asString().contains("shard 1");
  }
}
