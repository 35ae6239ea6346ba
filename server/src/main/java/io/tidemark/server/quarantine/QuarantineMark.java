package io.tidemark.server.quarantine;

import io.tidemark.protocol.row.Key;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The quarantine of one table on one copy. Immutable.
 *
 * @param reasons all reasons since the quarantine began
 * @param position an upper bound of the position of the latest cause
 * @param keys the only keys whose rows may differ, or null if any row may
 * @param isStrict whether the applier treats the table as an ordinary one again
 */
public record QuarantineMark(
    Set<QuarantineReason> reasons, long position, @Nullable Set<Key> keys, boolean isStrict) {
  public QuarantineMark {
    reasons = Set.copyOf(reasons);
    keys = keys == null ? null : Set.copyOf(keys);
  }

  /** Returns whether this copy of the table is as likely to be right as any other. */
  public boolean isPrecautionary() {
    return reasons.equals(Set.of(QuarantineReason.IN_PLACE_REBUILD));
  }

  /** Returns whether even the primary may lack rows of the table, so that it must not answer. */
  public boolean appliesToPrimary() {
    return reasons.contains(QuarantineReason.IN_PLACE_REBUILD);
  }

  /** Returns whether this copy failed to reproduce a change, as opposed to merely differing. */
  public boolean hasKnownCause() {
    return reasons.stream().anyMatch(QuarantineReason::isKnownCause);
  }

  /** Returns a mark of the whole table that covers this mark and {@code other}. */
  QuarantineMark merge(QuarantineMark other) {
    Set<QuarantineReason> allReasons = new HashSet<>(reasons);
    allReasons.addAll(other.reasons);
    return new QuarantineMark(allReasons, Math.max(position, other.position), null, false);
  }
}
