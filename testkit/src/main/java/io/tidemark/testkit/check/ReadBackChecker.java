package io.tidemark.testkit.check;

import io.tidemark.testkit.history.RowId;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks one consumer's read-backs of one shard while they happen. An answer is right if it equals,
 * byte for byte, the row of its event or of a later event for that key, up to the response's token.
 * An answer that is ahead of the stream is compared by its hash with the events that follow.
 *
 * <p>It retains only the events of keys that have an unanswered read. Not thread-safe.
 *
 * @param <R> the row type, with {@code equals} and {@code hashCode}
 */
public final class ReadBackChecker<R> {
  /** An event whose read-back is not decided yet. */
  public static final class Version<R> {
    private final KeyHistory<R> history;
    private final long position;
    private final @Nullable R row;
    private @Nullable Version<R> next;
    private boolean isDecided;

    private Version(KeyHistory<R> history, long position, @Nullable R row) {
      this.history = history;
      this.position = position;
      this.row = row;
    }
  }

  private static final class KeyHistory<R> {
    final RowId rowId;
    @Nullable Version<R> latest;
    @Nullable Version<R> oldest;

    KeyHistory(RowId rowId) {
      this.rowId = rowId;
    }
  }

  private final int shard;
  private final Violations violations;
  private final Map<RowId, KeyHistory<R>> histories = new HashMap<>();
  private final DeferredAnswers deferredAnswers = new DeferredAnswers();
  private long completePosition;
  private long undecidedCount;

  /** Creates a checker that reports to {@code violations}. */
  public ReadBackChecker(int shard, Violations violations) {
    this.shard = shard;
    this.violations = violations;
  }

  /**
   * Registers an event, with a null {@code row} for a delete. The caller must pass the result to
   * {@link #checkAnswer} or {@link #releaseVersion}.
   */
  public Version<R> addEvent(RowId rowId, long position, @Nullable R row) {
    deferredAnswers.matchEvent(rowId, row, position);
    KeyHistory<R> history = histories.computeIfAbsent(rowId, KeyHistory::new);
    Version<R> version = new Version<>(history, position, row);
    if (history.latest == null) {
      history.oldest = version;
    } else {
      history.latest.next = version;
    }
    history.latest = version;
    undecidedCount++;
    return version;
  }

  /** Declares that every event up to and including {@code position} has been added. */
  public void advancePosition(long position) {
    completePosition = Math.max(completePosition, position);
    deferredAnswers.expireAnswers(completePosition, this::addViolation);
  }

  /** Checks that {@code row}, null if absent, is a right answer to the read of {@code version}. */
  public void checkAnswer(Version<R> version, @Nullable R row, long resultPosition) {
    for (Version<R> candidate = version;
        candidate != null && candidate.position <= resultPosition;
        candidate = candidate.next) {
      if (Objects.equals(candidate.row, row)) {
        releaseVersion(version);
        return;
      }
    }
    if (resultPosition > completePosition) {
      deferredAnswers.addAnswer(version.history.rowId, row, resultPosition);
    } else {
      addViolation(
          "read of %s returned %s, which is no version between positions %d and %d; the event had %s"
              .formatted(
                  version.history.rowId, row, version.position, resultPosition, version.row));
    }
    releaseVersion(version);
  }

  /** Ends the read of {@code version} without an answer. */
  public void releaseVersion(Version<R> version) {
    undecidedCount--;
    version.isDecided = true;
    KeyHistory<R> history = version.history;
    while (history.oldest != null && history.oldest.isDecided) {
      Version<R> decided = history.oldest;
      history.oldest = decided.next;
      // A dead version in the old generation would otherwise keep all later ones alive.
      decided.next = null;
    }
    if (history.oldest == null) {
      histories.remove(history.rowId);
    }
  }

  /** Returns the number of events whose read is unanswered or not yet decided. */
  public long getUndecidedCount() {
    return undecidedCount + deferredAnswers.getCount();
  }

  private void addViolation(String description) {
    violations.add(Promise.FRESH_READS, shard, description);
  }
}
