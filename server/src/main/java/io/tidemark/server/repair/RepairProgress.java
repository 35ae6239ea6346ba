package io.tidemark.server.repair;

import io.tidemark.protocol.row.Key;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the primary remembers of a table between the rounds of its repair. The marks are the durable
 * state, so a new primary starts without this. Not thread-safe.
 */
final class RepairProgress {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);
  private static final Duration MAX_CLONE_DELAY = Duration.ofMinutes(1);
  private static final int MAX_REPETITIONS = 3;
  private static final int MAX_REMEMBERED_KEYS = 4000;

  private final Set<String> clonedNodeIds = new HashSet<>();
  private final Set<KeyDifference> repairedDifferences = new HashSet<>();
  private final RenumberingCheck renumberingCheck = new RenumberingCheck();
  private Set<String> undecidedNodeIds = Set.of();
  private Set<Key> narrowedKeys = Set.of();
  private List<Object> inputs = List.of();
  private long nextRoundNs = System.nanoTime();
  private long causePosition;
  private int failureCount;
  private long lastOutcome;
  private int repetitionCount;
  private boolean isEscalated;
  private boolean hasUnrepairedKeys = true;
  private long escalationNs;
  private String detail = "the repair has not started";

  /**
   * Returns whether the next round is due.
   *
   * @param markPosition the highest position of the table's marks
   * @param newInputs all else whose change can give an undecided table another outcome
   */
  boolean isDue(long markPosition, List<Object> newInputs) {
    if (markPosition > causePosition || !inputs.equals(newInputs)) {
      addCause(markPosition);
      inputs = newInputs;
      repetitionCount = 0;
      repairedDifferences.clear();
      hasUnrepairedKeys = true;
      nextRoundNs = failureCount == 0 ? System.nanoTime() : nextRoundNs;
    }
    return System.nanoTime() - nextRoundNs >= 0;
  }

  /** Records that marks up to {@code position} are not new. */
  void addCause(long position) {
    causePosition = Math.max(causePosition, position);
  }

  void delayNextRound(Duration delay) {
    failureCount = 0;
    nextRoundNs = System.nanoTime() + delay.toNanos();
  }

  /** Delays the next round exponentially. Returns the number of consecutive failures. */
  int recordFailure() {
    long delayNs = MIN_RETRY_DELAY.toNanos() << Math.min(failureCount, Short.SIZE);
    nextRoundNs = System.nanoTime() + Math.min(delayNs, MAX_RETRY_DELAY.toNanos());
    return ++failureCount;
  }

  /** Records the hash of a round's keys or error. Returns whether further rounds are futile. */
  boolean recordOutcome(long outcome) {
    repetitionCount = outcome == lastOutcome ? repetitionCount + 1 : 0;
    lastOutcome = outcome;
    hasUnrepairedKeys = outcome != 0;
    return repetitionCount >= MAX_REPETITIONS;
  }

  void addRepaired(List<KeyDifference> differences) {
    if (repairedDifferences.size() < MAX_REMEMBERED_KEYS) {
      repairedDifferences.addAll(differences);
    }
  }

  /** Returns whether exactly this difference has been repaired since the latest cause. */
  boolean wasRepaired(KeyDifference difference) {
    return repairedDifferences.contains(difference);
  }

  RenumberingCheck getRenumberingCheck() {
    return renumberingCheck;
  }

  /** Returns the nodes that were cloned for this difference. The caller may change the set. */
  Set<String> getClonedNodeIds() {
    return clonedNodeIds;
  }

  /** Returns whether the last round found what only a clone can repair. */
  boolean isEscalated() {
    return isEscalated;
  }

  /** Returns whether a further round can repair keys, and give their events. */
  boolean awaitsKeyRepair() {
    return hasUnrepairedKeys && !isEscalated && undecidedNodeIds.isEmpty();
  }

  /** Returns whether this table's clone may still wait for the repairs of other tables. */
  boolean mayDelayClone() {
    return System.nanoTime() - escalationNs < MAX_CLONE_DELAY.toNanos();
  }

  void setEscalated(boolean needsClone) {
    escalationNs = isEscalated ? escalationNs : System.nanoTime();
    isEscalated = needsClone;
  }

  Set<String> getUndecidedNodeIds() {
    return undecidedNodeIds;
  }

  void setUndecidedNodeIds(Set<String> nodeIds) {
    undecidedNodeIds = nodeIds;
  }

  Set<Key> getNarrowedKeys() {
    return narrowedKeys;
  }

  void setNarrowedKeys(Set<Key> keys) {
    narrowedKeys = keys;
  }

  /** Returns what the repair waits for. */
  String getDetail() {
    return detail;
  }

  void setDetail(String newDetail) {
    detail = newDetail;
  }
}
