package io.tidemark.server.restore;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.quarantine.QuarantineEnd;
import io.tidemark.server.quarantine.QuarantineMark;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantineSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a restore is exact. It quarantines tables as a replica does, but has no primary
 * to compare with. So each cause needs a {@link QuarantineEnd}: a replica that had it, and only
 * applied the log, equalled the primary at or before the target. Thread-safe.
 */
final class RestoreQuarantines {
  /** A position at which {@code table} can have come to differ from the primary's. */
  record Cause(TableName table, long position) {}

  private final QuarantineSet quarantine;
  private final Set<Cause> openCauses = ConcurrentHashMap.newKeySet();

  RestoreQuarantines(QuarantineSet quarantine) {
    this.quarantine = quarantine;
    // A rebuild loses no rows under the feed, which pauses the purge for it.
    quarantine.addChangeListener(
        () ->
            quarantine
                .getState()
                .marks()
                .forEach(
                    (table, mark) -> {
                      if (!mark.isPrecautionary()) {
                        openCauses.add(new Cause(table, mark.position()));
                      }
                    }));
  }

  /** Acts on {@code end}, once its position is applied and no later one is planned. */
  void applyEnd(QuarantineEnd end) {
    List<TableName> equalTables =
        end.tables().stream()
            .map(QuarantineEnd.Table::name)
            .filter(
                table ->
                    openCauses.stream()
                        .filter(cause -> cause.table().equals(table))
                        .allMatch(cause -> end.coversCause(table, cause.position())))
            .toList();
    if (end.kind() == QuarantineEnd.Kind.EQUAL) {
      quarantine.resumeStrictApply(equalTables, end.position());
    } else {
      quarantine.liftMarks(equalTables, end.position());
      openCauses.removeIf(cause -> end.coversCause(cause.table(), cause.position()));
    }
  }

  /**
   * Returns why the data at the plan's target may differ from the primary's, or null if it is
   * exact. A record follows its comparison, so this can read the log beyond the target.
   */
  @Nullable String findInexactness(RestorePlan plan) throws IOException {
    List<Cause> causes =
        openCauses.stream().sorted(Comparator.comparingLong(Cause::position)).toList();
    plan.readBeyondTarget(() -> causes.stream().allMatch(cause -> findEnd(plan, cause) != null));
    List<Cause> inexact = new ArrayList<>();
    long endPosition = 0;
    for (Cause cause : causes) {
      QuarantineEnd end = findEnd(plan, cause);
      if (end == null || end.position() > plan.getTargetPosition()) {
        inexact.add(cause);
        endPosition = Math.max(endPosition, end == null ? Long.MAX_VALUE : end.position());
      }
    }
    String cloneReason = quarantine.getState().cloneReason();
    if (inexact.isEmpty()) {
      return cloneReason;
    }
    long causePosition = inexact.get(0).position();
    QuarantineMark mark = quarantine.findMark(inexact.get(0).table());
    boolean isFinding = mark != null && mark.reasons().contains(QuarantineReason.COMPARISON);
    return "the transaction at position %d quarantined %s, and %s. The last token before it is %s%s"
        .formatted(
            causePosition,
            inexact.stream().map(Cause::table).distinct().sorted().toList(),
            endPosition == Long.MAX_VALUE
                ? "the archive does not show that the log repairs the difference, so later positions need a later backup"
                : "the copies were equal again only at the token " + plan.createToken(endPosition),
            plan.createToken(causePosition - 1),
            isFinding
                ? ", but a comparison found the difference, so earlier targets can have it too"
                : "");
  }

  private static @Nullable QuarantineEnd findEnd(RestorePlan plan, Cause cause) {
    return plan.getQuarantineEnds().stream()
        .filter(end -> end.kind() == QuarantineEnd.Kind.LIFTED)
        .filter(end -> end.coversCause(cause.table(), cause.position()))
        .findFirst()
        .orElse(null);
  }
}
