package io.tidemark.server.read;

import io.tidemark.protocol.NodeRole;
import io.tidemark.server.watermark.Watermarks;

/** The state of the copy that a {@link ShardReader} reads. Thread-safe and cheap to query. */
public interface ShardCopy {
  int shard();

  NodeRole getRole();

  /** Returns the shard's history id. It is known whenever the role is a serving one. */
  long getHistoryId();

  /** Returns the watermarks that the cache and the read gates follow. */
  Watermarks watermarks();
}
