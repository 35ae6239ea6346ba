package io.tidemark.testkit.check;

import io.tidemark.testkit.history.HistoryRecord.Copy;
import io.tidemark.testkit.history.RowDigest;
import java.util.BitSet;
import java.util.List;

/**
 * What one shard's complete event stream says was written. Immutable if the array is not modified.
 *
 * @param deliveredIds the ids of the writes that had events, as {@link BitSet} bytes
 * @param writtenRows the rows that remain after applying every event
 */
public record LogSummary(int shard, byte[] deliveredIds, RowDigest writtenRows) {
  /** Checks that every acknowledged write was delivered, and that no refused write was. */
  public void checkOutcomes(WriteOutcomes outcomes, Violations violations) {
    BitSet lostIds = BitSet.valueOf(outcomes.acknowledgedIds());
    lostIds.andNot(BitSet.valueOf(deliveredIds));
    lostIds.stream()
        .forEach(
            id ->
                violations.add(
                    Promise.DURABILITY, shard, "acknowledged write " + id + " has no event"));

    BitSet unexpectedIds = BitSet.valueOf(deliveredIds);
    unexpectedIds.andNot(BitSet.valueOf(outcomes.acknowledgedIds()));
    unexpectedIds.andNot(BitSet.valueOf(outcomes.unknownIds()));
    unexpectedIds.stream()
        .forEach(
            id ->
                violations.add(
                    Promise.SAVED_EVENTS,
                    shard,
                    "write " + id + " has events but was refused or never sent"));
  }

  /** Checks that each of the shard's {@code copies} equals the events' result and the others. */
  public void checkCopies(List<Copy> copies, Violations violations) {
    for (Copy copy : copies) {
      if (!copy.writtenRows().equals(writtenRows)) {
        violations.add(
            Promise.SAVED_EVENTS,
            shard,
            "%s stores %s, but the events give %s"
                .formatted(copy.node(), copy.writtenRows(), writtenRows));
      }
      if (!copy.allRows().equals(copies.get(0).allRows())) {
        violations.add(
            Promise.DURABILITY, shard, "copies diverged: " + copy + " and " + copies.get(0));
      }
    }
  }
}
