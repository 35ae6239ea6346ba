package io.tidemark.server.admin;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * A lower bound of how long this node's oldest invisible transaction has been durable. It samples
 * the watermarks, because a commit time can need a disk read. One thread calls {@link #addSample}.
 */
final class LagTracker {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_SAMPLE_COUNT = 86_400;

  private record Sample(long timeNs, long durablePosition) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long lagMs;

  /** Records the watermarks at {@code timeNs} of a monotonic clock. */
  void addSample(long timeNs, long durablePosition, long visiblePosition) {
    if (samples.size() < MAX_SAMPLE_COUNT) {
      samples.add(new Sample(timeNs, durablePosition));
    }
    while (!samples.isEmpty() && samples.getFirst().durablePosition() <= visiblePosition) {
      samples.removeFirst();
    }
    lagMs =
        samples.isEmpty() ? 0 : TimeUnit.NANOSECONDS.toMillis(timeNs - samples.getFirst().timeNs());
  }

  /** Thread-safe. */
  long getLagMs() {
    return lagMs;
  }
}
