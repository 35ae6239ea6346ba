package io.tidemark.server.log;

import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The replicated state after one entry. It is a restart point, a seek point, a boundary for
 * retention and a Raft snapshot. Immutable.
 *
 * @param snapshots the serialized {@link ReplicatedState}s by name; kept only on disk once saved
 */
record Checkpoint(LogState state, long creationTimeMillis, Map<String, byte[]> snapshots) {
  static final Checkpoint INITIAL = new Checkpoint(LogState.INITIAL, 0, Map.of());

  long getIndex() {
    return state.getIndex();
  }

  /** Returns a time by which all was committed, even if a primary's clock ran ahead. */
  long getCommitTimeBoundMillis() {
    return Math.min(
        creationTimeMillis,
        TimeUnit.MICROSECONDS.toMillis(state.prefix().getMaxCommitTimeMicros()));
  }

  Checkpoint withoutSnapshots() {
    return new Checkpoint(state, creationTimeMillis, Map.of());
  }
}
