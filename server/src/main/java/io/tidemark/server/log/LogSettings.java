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
    long segmentBytes, long retentionBytes, Duration retentionAge, long tailBytes) {
  /** Validates the ranges. */
  public LogSettings {
    if (segmentBytes < (64 << 10) || segmentBytes > (1 << 30)) {
      throw new IllegalArgumentException(
          "segmentBytes must be from 64 KiB to 1 GiB, found " + segmentBytes);
    }
    if (retentionBytes < 2 * segmentBytes) {
      throw new IllegalArgumentException(
          "retentionBytes must be at least twice segmentBytes, found " + retentionBytes);
    }
    if (retentionAge.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "retentionAge must be at least 1 s, found " + retentionAge);
    }
    if (tailBytes < 0) {
      throw new IllegalArgumentException("tailBytes must not be negative, found " + tailBytes);
    }
  }
}
