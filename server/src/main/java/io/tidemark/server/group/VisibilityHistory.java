package io.tidemark.server.group;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Samples of the primary's visible position, by this process's monotonic clock. Thread-safe. */
final class VisibilityHistory {
  private static final int MAX_SAMPLE_COUNT = 16_384;

  private final NavigableMap<Long, Long> positionsByTimeMs = new TreeMap<>();

  synchronized void addSample(long timeMs, long position) {
    Map.Entry<Long, Long> last = positionsByTimeMs.lastEntry();
    if (last == null || last.getValue() < position) {
      positionsByTimeMs.put(timeMs, position);
    }
    if (positionsByTimeMs.size() > MAX_SAMPLE_COUNT) {
      downsampleHistory(timeMs);
    }
  }

  /** Returns a position that was visible before {@code timeMs}, or null without such a sample. */
  synchronized @Nullable Long findPositionBefore(long timeMs) {
    Map.Entry<Long, Long> sample = positionsByTimeMs.lowerEntry(timeMs);
    return sample == null ? null : sample.getValue();
  }

  /** Keeps samples at intervals of 1/256 of their age, which leaves about 4,000 for a year. */
  private void downsampleHistory(long nowMs) {
    Iterator<Long> timesMs = positionsByTimeMs.keySet().iterator();
    long keptTimeMs = timesMs.next();
    while (timesMs.hasNext()) {
      long timeMs = timesMs.next();
      if (timeMs - keptTimeMs < (nowMs - timeMs) / 256) {
        timesMs.remove();
      } else {
        keptTimeMs = timeMs;
      }
    }
  }
}
