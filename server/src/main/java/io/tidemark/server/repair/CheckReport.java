package io.tidemark.server.repair;

import java.util.List;
import java.util.stream.Stream;

/**
 * The result of comparing all copies of a shard. They are equal if {@code differences} and {@code
 * failures} are empty. Immutable.
 *
 * @param primary the node with which the others were compared
 * @param failures what could not be compared, and why
 * @param warnings the triggers, functions and accounts that can make the copies differ
 */
public record CheckReport(
    String primary,
    int tableCount,
    long rowCount,
    List<Difference> differences,
    List<String> failures,
    List<String> warnings) {
  static final int MAX_EXAMPLE_KEYS = 5;

  /** Returns this report with the differences and failures of another copy's comparison. */
  CheckReport addFindings(CheckReport other) {
    return new CheckReport(
        primary,
        tableCount,
        rowCount,
        Stream.concat(differences.stream(), other.differences.stream()).toList(),
        Stream.concat(failures.stream(), other.failures.stream()).toList(),
        warnings);
  }

  /**
   * An object that differs between {@code node} and the primary.
   *
   * @param aspect {@code rows}, or a part of the definition
   * @param exampleKeys some primary keys that differ on any replica, as SQL
   */
  public record Difference(String table, String node, String aspect, List<String> exampleKeys) {}
}
