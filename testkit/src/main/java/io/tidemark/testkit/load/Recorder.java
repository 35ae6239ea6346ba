package io.tidemark.testkit.load;

import java.util.BitSet;

/**
 * Collects {@link Measurements}. Thread-safe; each I/O thread has its own, so that the lock is not
 * contended.
 */
final class Recorder {
  private final Measurements measurements = Measurements.createEmpty();
  private final BitSet watchedShards = new BitSet();
  private RunWindow window = RunWindow.EMPTY;

  Recorder(LoadSettings settings) {
    settings.watchedShards().forEach(watchedShards::set);
  }

  synchronized void setWindow(RunWindow newWindow) {
    window = newWindow;
  }

  synchronized void recordLatency(Measurements.Timer timer, int shard, long startUs, long endUs) {
    if (window.isMeasured(endUs)) {
      measurements.addCompleted(timer, 1);
    }
    if (window.isMeasured(startUs)) {
      // The difference can be negative, within the clock error, if two machines took the times.
      long latencyUs = Math.max(0, endUs - startUs);
      int second = (int) ((startUs - window.measureUs()) / RunClock.SECOND_US);
      Latencies latencies = measurements.getLatencies(timer);
      HistogramSeries timeline =
          watchedShards.get(shard) ? latencies.watchedBySecond() : latencies.bySecond();
      timeline.getHistogram(second).recordValue(latencyUs);
      latencies.byShard().getHistogram(shard).recordValue(latencyUs);
    }
  }

  synchronized void addCount(Measurements.Counter counter, long count) {
    measurements.addCount(counter, count);
  }

  synchronized void copyInto(Measurements total) {
    total.addMeasurements(measurements);
  }
}
