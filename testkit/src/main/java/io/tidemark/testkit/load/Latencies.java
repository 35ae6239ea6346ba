package io.tidemark.testkit.load;

/**
 * The latencies in microseconds of one kind of operation. An operation belongs to the second for
 * which its write was scheduled, however late it completes. Not thread-safe.
 *
 * @param bySecond all shards but the watched ones
 * @param watchedBySecond the shards of {@link LoadSettings#watchedShards}
 */
public record Latencies(
    HistogramSeries byShard, HistogramSeries bySecond, HistogramSeries watchedBySecond) {
  static Latencies createEmpty() {
    return new Latencies(new HistogramSeries(), new HistogramSeries(), new HistogramSeries());
  }

  void addLatencies(Latencies other) {
    byShard.addSeries(other.byShard);
    bySecond.addSeries(other.bySecond);
    watchedBySecond.addSeries(other.watchedBySecond);
  }
}
