package io.tidemark.server.admin;

import io.tidemark.server.security.Principal;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's record of a new primary. Immutable.
 *
 * @param timeMs when the node first saw {@code to} as the primary, in Unix milliseconds
 * @param from null if the node had seen no primary since its start
 */
record PrimaryChange(long timeMs, long term, @Nullable String from, String to, String reason) {
  /** A node that was down or partitioned records a change late. */
  private static final Comparator<PrimaryChange> MOST_ACCURATE_FIRST =
      Comparator.comparing((PrimaryChange change) -> change.from() == null)
          .thenComparingLong(PrimaryChange::timeMs);

  /** Returns the most accurate of several nodes' records for each term, newest term first. */
  static List<PrimaryChange> mergeRecords(List<PrimaryChange> records) {
    TreeMap<Long, PrimaryChange> changesByTerm = new TreeMap<>();
    for (PrimaryChange change : records) {
      changesByTerm.merge(change.term(), change, BinaryOperator.minBy(MOST_ACCURATE_FIRST));
    }
    return List.copyOf(changesByTerm.descendingMap().values());
  }

  /** A reason is free text, which can name any table. */
  PrimaryChange redactFor(Principal principal) {
    return principal.canReadAllTables() ? this : new PrimaryChange(timeMs, term, from, to, "");
  }
}
