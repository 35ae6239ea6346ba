package io.tidemark.testkit.load;

import java.util.BitSet;

/**
 * Collects {@link Measurements}. Thread-safe; each I/O thread has its own, so that the lock is not
 * contended.
 */
final class Recorder {
  /** The latency with which an operation that never succeeded counts. */
  private static final long FAILURE_LATENCY_US = 60 * RunClock.SECOND_US;

  private static final int[] SECOND_LIMITS_BY_PHASE = {16, Integer.MAX_VALUE};

  private final Measurements measurements = Measurements.createEmpty();

  /**
   * The warm-up is recorded too, and discarded. A branch that is first taken when the measurement
   * starts would deoptimize the consumers, which doubled the first second's p99.
   */
  private final Measurements[] measurementsByPhase = {Measurements.createEmpty(), measurements};

  private final BitSet watchedShards = new BitSet();
  private RunWindow window = RunWindow.EMPTY;

  Recorder(LoadSettings settings) {
    settings.watchedShards().forEach(watchedShards::set);
  }

  synchronized void setWindow(RunWindow newWindow) {
    window = newWindow;
  }

  /** An unknown {@code scheduledUs} is 0, and counts as the start of the run. */
  synchronized void recordLatency(
      Measurements.Timer timer, int shard, long scheduledUs, long endUs) {
    long startUs = Math.max(scheduledUs, window.startUs());
    getMeasurements(endUs).addCompleted(timer, 1);
    // The difference can be negative, within the clock error, if two machines took the times.
    addSample(timer, shard, startUs, Math.max(0, endUs - startUs));
  }

  synchronized void recordFailure(Measurements.Timer timer, int shard, long scheduledUs) {
    addSample(timer, shard, Math.max(scheduledUs, window.startUs()), FAILURE_LATENCY_US);
  }

  private void addSample(Measurements.Timer timer, int shard, long startUs, long latencyUs) {
    int second = (int) (Math.abs(startUs - window.measureUs()) / RunClock.SECOND_US);
    Latencies latencies = getMeasurements(startUs).getLatencies(timer);
    HistogramSeries timeline =
        watchedShards.get(shard) ? latencies.watchedBySecond() : latencies.bySecond();
    timeline
        .getHistogram(second % SECOND_LIMITS_BY_PHASE[window.getPhase(startUs)])
        .recordValue(latencyUs);
    latencies.byShard().getHistogram(shard).recordValue(latencyUs);
  }

  private Measurements getMeasurements(long timeUs) {
    return measurementsByPhase[window.getPhase(timeUs)];
  }

  synchronized void addCount(Measurements.Counter counter, long count) {
    measurements.addCount(counter, count);
  }

  synchronized void copyInto(Measurements total) {
    total.addMeasurements(measurements);
  }
}
