package io.tidemark.server.read;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;

/** The state of the copy that a {@link ShardReader} reads. Thread-safe and cheap to query. */
public interface ShardCopy {
  int shard();

  NodeRole getRole();

  /** Returns false while the copy's log cannot grow, because it has lost its leader. */
  default boolean hasLeader() {
    return true;
  }

  /** Returns the shard's current history id. It is known whenever the role is a serving one. */
  long getHistoryId();

  /**
   * Checks a token of another history than the current one. Throws if it is not valid here, and
   * returns false if only a node can decide that.
   */
  default boolean verifyEarlierToken(long historyId, long position) {
    new Lineage(getHistoryId(), List.of()).checkToken(historyId, position);
    return true;
  }

  /** Returns the watermarks that the cache and the read gates follow. */
  Watermarks watermarks();
}
