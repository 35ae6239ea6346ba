package io.tidemark.protocol;

/**
 * The state of an unfinished snapshot of one shard. Immutable and thread-safe.
 *
 * @param cursor resumes the snapshot
 * @param rowCount rows delivered so far
 * @param estimatedRowCount MySQL's estimate of the total, which {@code rowCount} can exceed
 */
public record SnapshotProgress(SnapshotCursor cursor, long rowCount, long estimatedRowCount) {}
