package io.tidemark.testkit.check;

import io.tidemark.testkit.history.WriteOutcome;
import java.util.BitSet;

/**
 * The write ids of one shard by outcome, as {@link BitSet} bytes. Any other id was refused or never
 * sent. Immutable if the arrays are not modified.
 */
public record WriteOutcomes(byte[] acknowledgedIds, byte[] unknownIds) {
  /** Returns the number of acknowledged writes. */
  public int countAcknowledged() {
    return BitSet.valueOf(acknowledgedIds).cardinality();
  }

  /** Returns the number of writes whose outcome is unknown. */
  public int countUnknown() {
    return BitSet.valueOf(unknownIds).cardinality();
  }

  /** Collects outcomes. Thread-safe. */
  public static final class Builder {
    private final BitSet acknowledgedIds = new BitSet();
    private final BitSet unknownIds = new BitSet();

    /** Records the outcome of {@code writeId}. */
    public synchronized void add(int writeId, WriteOutcome outcome) {
      acknowledgedIds.set(writeId, outcome == WriteOutcome.ACKNOWLEDGED);
      unknownIds.set(writeId, outcome == WriteOutcome.UNKNOWN);
    }

    /** Returns the outcomes recorded so far. */
    public synchronized WriteOutcomes build() {
      return new WriteOutcomes(acknowledgedIds.toByteArray(), unknownIds.toByteArray());
    }
  }
}
