package io.tidemark.it.differential;

import java.util.List;
import java.util.SplittableRandom;

/** Seeded random choices. Not thread-safe. */
final class Choices {
  private final SplittableRandom random;

  Choices(long seed) {
    random = new SplittableRandom(seed);
  }

  Choices split() {
    return new Choices(random.nextLong());
  }

  /** Returns a number from {@code min} to {@code max}, both included. */
  int nextInt(int min, int max) {
    return random.nextInt(min, max + 1);
  }

  boolean nextBoolean(int truePercent) {
    return random.nextInt(100) < truePercent;
  }

  String selectOne(String... options) {
    return selectOne(List.of(options));
  }

  <T> T selectOne(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
