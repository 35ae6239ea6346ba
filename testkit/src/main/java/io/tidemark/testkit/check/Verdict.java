package io.tidemark.testkit.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of checking a history. Immutable.
 *
 * @param wrongCount the number of violations; one during a fault counts once
 * @param recordCounts the number of records of each kind
 * @param examples the first violations of each promise
 */
public record Verdict(
    long wrongCount,
    List<PromiseResult> promises,
    Map<String, Long> recordCounts,
    List<String> examples) {
  /** How many records were checked against {@code promise}, and how many violations were found. */
  public record PromiseResult(Promise promise, long checkedCount, long violationCount) {}

  /** Returns the verdict as lines of text. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    for (PromiseResult result : promises) {
      String status = result.checkedCount() == 0 ? "untested" : "ok";
      text.append(
          String.format(
              Locale.ROOT,
              "%-8s  %-68s %,11d checked, %,d wrong%n",
              result.violationCount() > 0 ? "VIOLATED" : status,
              result.promise().getDescription(),
              result.checkedCount(),
              result.violationCount()));
    }
    examples.forEach(example -> text.append("  ").append(example).append('\n'));
    return text.append(wrongCount == 0 ? "PASS: " : "FAIL: ")
        .append(wrongCount)
        .append(" violations. Records: ")
        .append(
            recordCounts.entrySet().stream()
                .map(entry -> entry.getKey().replace('_', ' ') + " " + entry.getValue())
                .collect(Collectors.joining(", ")))
        .append('\n')
        .toString();
  }
}
