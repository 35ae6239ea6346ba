package io.tidemark.testkit.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** A latency distribution in milliseconds, rounded up by at most 1%. Immutable. */
public record Percentiles(double p50, double p99, double p999, double max, long count) {
  /** Summarizes a histogram of microseconds. */
  public static Percentiles of(Histogram latenciesUs) {
    return new Percentiles(
        latenciesUs.getValueAtPercentile(50) / 1e3,
        latenciesUs.getValueAtPercentile(99) / 1e3,
        latenciesUs.getValueAtPercentile(99.9) / 1e3,
        latenciesUs.getMaxValue() / 1e3,
        latenciesUs.getTotalCount());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms", p50, p99, p999, max);
  }
}
