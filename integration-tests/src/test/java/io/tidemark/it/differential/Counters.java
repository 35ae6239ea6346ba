package io.tidemark.it.differential;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The counts that a run reports. Thread-safe. */
final class Counters {
  static final String STATEMENTS = "statements";
  static final String LOST_CONNECTIONS = "lost connections";
  static final String OPERATOR_REPAIRS = "tables repaired by an operator";

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  void increment(String name) {
    add(name, 1);
  }

  void add(String name, long amount) {
    counts.merge(name, amount, Long::sum);
  }

  long get(String name) {
    return counts.getOrDefault(name, 0L);
  }

  Map<String, Long> toMap() {
    return Map.copyOf(counts);
  }

  @Override
  public String toString() {
    return counts.entrySet().stream()
        .map(entry -> "%,12d %s%n".formatted(entry.getValue(), entry.getKey()))
        .collect(joining());
  }
}
