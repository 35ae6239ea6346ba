package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group's state on one shard. Immutable and thread-safe.
 *
 * @param owner the member that consumes the shard, or null
 * @param epoch changes with every change of owner; a commit must carry it
 * @param offset the text of the {@link StartPosition} for the next owner; null before any commit
 * @param releaseRequested whether the owner should finish its events and release the shard
 * @param memberCount the members with a live session
 * @param lagTransactions committed transactions after the offset, plus the remaining rows of a
 *     snapshot; null without a log position
 * @param lagMs in a list, the age of the oldest such transaction; null if it is not retained
 * @param tables the tables that members must name, empty for all; null until a member declares them
 * @param creationTimeMs when the group was created on this shard; 0 if that is not recorded, and
 *     null if the group does not exist
 * @param history the first history of the shard's log
 * @param resetTimeMs when the offset was last reset; null if no reset is recorded
 * @param leaderTimeMs the clock of the shard's leader at this answer; null if it is not reported
 * @param formerOffset in the response to a reset, the offset that it replaces; otherwise null
 * @param select the rows and columns of {@code tables} that members must stream, or null for all
 * @param control null unless the group is paused or skips events
 * @param snapshot null unless the offset is inside a snapshot or a backfill
 */
public record GroupStatus(
    String group,
    int shard,
    @Nullable String owner,
    long epoch,
    @Nullable String offset,
    boolean releaseRequested,
    int memberCount,
    @Nullable Long lagTransactions,
    @Nullable Long lagMs,
    @Nullable List<String> tables,
    @Nullable Long creationTimeMs,
    @Nullable History history,
    @Nullable Long resetTimeMs,
    @Nullable Long leaderTimeMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String formerOffset,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Selection select,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GroupControl control,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Snapshot snapshot) {
  /** Returns this status as the response to a reset that replaces {@code replacedOffset}. */
  public GroupStatus withFormerOffset(@Nullable String replacedOffset) {
    return new GroupStatus(
        group,
        shard,
        owner,
        epoch,
        offset,
        releaseRequested,
        memberCount,
        lagTransactions,
        lagMs,
        tables,
        creationTimeMs,
        history,
        resetTimeMs,
        leaderTimeMs,
        replacedOffset,
        select,
        control,
        snapshot);
  }

  /**
   * The progress of a snapshot at the group's offset. Immutable.
   *
   * @param estimatedRowCount MySQL's estimate of the total, or 0 before the scan has made one
   */
  public record Snapshot(long rowCount, long estimatedRowCount) {
    /** Returns {@code logLag} plus the remaining rows, of which there is at least one. */
    public long addToLag(long logLag) {
      return logLag + Math.max(1, estimatedRowCount - rowCount);
    }
  }

  /**
   * What distinguishes a new group from one that a new log does not know yet. Immutable.
   *
   * @param creationTimeMs in Unix milliseconds, or 0 if that is not recorded
   * @param restored whether the log continues a backup, and still retains its first transaction
   * @param fromBackup whether the log continues a backup, whatever it retains
   */
  public record History(long creationTimeMs, boolean restored, boolean fromBackup) {}
}
