package io.tidemark.server.log;

/**
 * Small state that is replicated through the shard's log beside the transactions, such as consumer
 * group offsets. All methods are called by one thread at a time and must not block.
 */
public interface ReplicatedState {
  /**
   * Applies a committed command, once and in log order, and returns the result for its proposer.
   * Must be deterministic and must not throw.
   */
  byte[] applyCommand(byte[] command);

  /** Serializes the whole state. Called about once per log segment, and for each Raft snapshot. */
  byte[] saveSnapshot();

  /** Replaces the whole state by a result of {@link #saveSnapshot()}. */
  void restoreSnapshot(byte[] snapshot);
}
