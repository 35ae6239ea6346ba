package io.tidemark.server.repair;

import io.tidemark.server.quarantine.QuarantineReason;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the marks of one table say about which copy is right. Immutable.
 *
 * @param overwritableIds the replicas against which the primary is known to be right
 * @param protectedIds the replicas that may have changes which are missing on the primary, which
 *     was a quarantined replica itself
 * @param undecidedIds the replicas with {@link QuarantineReason#UNDECIDED}
 */
record CopyTrust(
    List<String> replicaIds,
    Set<String> overwritableIds,
    Set<String> protectedIds,
    Set<String> undecidedIds) {
  /** Derives the trust. {@code isForced} means that the operator has chosen the primary. */
  static CopyTrust fromMarks(
      CopyGroup copies, Map<String, MarkRequest.Mark> marksByNode, boolean isForced) {
    MarkRequest.Mark primaryMark = marksByNode.get(copies.getPrimaryId());
    Set<String> overwritableIds = new HashSet<>();
    Set<String> protectedIds = new HashSet<>();
    Set<String> undecidedIds = new HashSet<>();
    for (String replicaId : copies.getReplicaIds()) {
      MarkRequest.Mark mark = marksByNode.get(replicaId);
      boolean hasOnlyKnownCauses = mark != null && hasOnlyKnownCauses(mark);
      if (isForced || (hasOnlyKnownCauses && primaryMark == null)) {
        overwritableIds.add(replicaId);
      } else if (hasKnownCause(primaryMark) || hasReason(mark, QuarantineReason.ACCEPTED_LOSS)) {
        protectedIds.add(replicaId);
      } else if (hasReason(mark, QuarantineReason.UNDECIDED)) {
        undecidedIds.add(replicaId);
      }
    }
    return new CopyTrust(copies.getReplicaIds(), overwritableIds, protectedIds, undecidedIds);
  }

  /** Returns the trust under which the primary is also right against {@code nodeIds}. */
  CopyTrust withOverwritableIds(Set<String> nodeIds) {
    Set<String> allIds = new HashSet<>(overwritableIds);
    allIds.addAll(nodeIds);
    return new CopyTrust(replicaIds, allIds, protectedIds, undecidedIds);
  }

  /** Returns whether this trust permits every repair that {@code other} permits. */
  boolean permitsAllOf(CopyTrust other) {
    return overwritableIds.containsAll(other.overwritableIds)
        && other.protectedIds.containsAll(protectedIds)
        && other.undecidedIds.containsAll(undecidedIds);
  }

  /** Returns the trust under which no key is repaired. */
  CopyTrust protectAllReplicas() {
    return new CopyTrust(replicaIds, Set.of(), Set.copyOf(replicaIds), Set.of());
  }

  /**
   * Returns whether the primary's state may replace that of {@code differingIds}. Unless the
   * primary is known to be right, that needs a second copy with its state, or that no replica loses
   * anything.
   */
  boolean mayOverwrite(Collection<String> differingIds, Predicate<String> losesNothing) {
    // Two copies that missed the same change agree, so their agreement proves nothing.
    if (!Collections.disjoint(differingIds, protectedIds)) {
      return false;
    }
    return (!differingIds.containsAll(replicaIds)
            && Collections.disjoint(differingIds, undecidedIds))
        || differingIds.stream().allMatch(losesNothing.or(overwritableIds::contains));
  }

  /** Returns whether the copy with {@code mark} may have failed to reproduce a change. */
  static boolean hasKnownCause(MarkRequest.@Nullable Mark mark) {
    return mark != null && mark.reasons().stream().anyMatch(QuarantineReason::isKnownCause);
  }

  static boolean hasOnlyKnownCauses(MarkRequest.Mark mark) {
    return mark.reasons().stream().allMatch(QuarantineReason::isKnownCause);
  }

  static boolean hasReason(MarkRequest.@Nullable Mark mark, QuarantineReason reason) {
    return mark != null && mark.reasons().contains(reason);
  }
}
