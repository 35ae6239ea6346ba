package io.tidemark.kafka;

import java.util.List;

/** The JMX attributes that report a task's failed shards. Implementations are thread-safe. */
public interface ShardFailuresMXBean {
  /** Returns the number of shards that produce no records until the task restarts. */
  int getFailedShardCount();

  /** Returns the error message of each failed shard, by shard number. */
  List<String> getErrorMessages();
}
