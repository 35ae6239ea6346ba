package io.tidemark.testkit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations per promise and keeps the first few messages of each. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 10;

  private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
  private final List<String> examples = new ArrayList<>();

  /** Records that {@code shard} violated {@code promise}. */
  public synchronized void add(Promise promise, int shard, String message) {
    if (counts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.add(promise + ": shard " + shard + ": " + message);
    }
  }

  /** Returns the number of violations of {@code promise}. */
  public synchronized long getCount(Promise promise) {
    return counts.getOrDefault(promise, 0L);
  }

  /** Returns the number of violations of all promises. */
  public synchronized long getTotalCount() {
    long totalCount = 0;
    for (long count : counts.values()) {
      totalCount += count;
    }
    return totalCount;
  }

  /** Returns the retained messages. */
  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }
}
