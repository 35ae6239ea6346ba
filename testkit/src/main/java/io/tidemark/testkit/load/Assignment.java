package io.tidemark.testkit.load;

import java.util.List;

/**
 * One worker's part of a run. Immutable.
 *
 * @param startTokens per shard, the token after which the run's events start
 * @param writerShards the shards that this worker writes to
 * @param consumerIndexes the consumers that this worker runs
 */
public record Assignment(
    LoadSettings settings,
    String database,
    List<String> startTokens,
    List<Integer> writerShards,
    List<Integer> consumerIndexes) {}
