package io.tidemark.server.log;

import java.time.Duration;

/**
 * The sizes and the retention of a node's log. Immutable.
 *
 * @param segmentBytes the size of a segment file, and the distance between checkpoints
 * @param retentionBytes the size beyond which the oldest transactions are deleted
 * @param retentionAge the age beyond which transactions are deleted
 * @param tailBytes the heap used for the newest transactions
 */
public record LogSettings(
    long segmentBytes, long retentionBytes, Duration retentionAge, long tailBytes) {}
