package io.tidemark.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive events of one shard. A batch without events is a heartbeat. Immutable and
 * thread-safe.
 *
 * @param events the events in delivery order
 * @param resumeToken the log is delivered up to and including this token
 * @param snapshot the progress after this batch while a snapshot runs, otherwise null
 */
public record EventBatch(
    List<ChangeEvent> events, Token resumeToken, @Nullable SnapshotProgress snapshot) {

  /** Returns the shard of the events. */
  public int getShard() {
    return resumeToken.shard();
  }

  /** Returns the start position that continues after this batch without skipping anything. */
  public StartPosition getResumePosition() {
    return snapshot == null
        ? StartPosition.after(resumeToken)
        : StartPosition.after(snapshot.cursor());
  }
}
