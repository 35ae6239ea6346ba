package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.protocol.row.TableName;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A consumer group request to one shard's leader, which validates it. Use the factory methods.
 * Immutable and thread-safe.
 *
 * @param epoch the ownership epoch of a commit or release
 * @param offset the text of a {@link StartPosition}; in a heartbeat, the member's start
 * @param timeMs in Unix milliseconds: for a reset, the commit time; in a heartbeat that sets the
 *     first offset, the group's creation on any shard
 * @param tables the member's tables, or the group's new ones, as {@link TableSets} lists them; null
 *     if they are not declared
 * @param select the rows and columns of {@code tables}, or null for all of them
 */
public record GroupRequest(
    Action action,
    int shard,
    @Nullable String group,
    @Nullable String member,
    long epoch,
    @Nullable String offset,
    @Nullable Long timeMs,
    @Nullable List<String> tables,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Selection select) {
  /** A member that sends no request for this long loses its shards. */
  public static final long SESSION_TIMEOUT_MS = 3000;

  /** The limit on a committed offset's text. A snapshot cursor inside very long keys exceeds it. */
  public static final int MAX_OFFSET_LENGTH = 20_000;

  /** How far the clock of a reset's sender may be ahead of the leader's. */
  private static final long MAX_CLOCK_SKEW_MS = 1000;

  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9._-]{1,128}");

  /** What the request does. */
  public enum Action {
    HEARTBEAT,
    COMMIT,
    RELEASE,
    LEAVE,
    LIST,
    RESET,
    /** Answers as {@link #RESET} would, and changes nothing. */
    PREVIEW_RESET,
    DELETE,
    PAUSE,
    RESUME,
    SKIP,
    BACKFILL
  }

  /** Creates a request without a selection. */
  public GroupRequest(
      Action action,
      int shard,
      @Nullable String group,
      @Nullable String member,
      long epoch,
      @Nullable String offset,
      @Nullable Long timeMs,
      @Nullable List<String> tables) {
    this(action, shard, group, member, epoch, offset, timeMs, tables, null);
  }

  /** Joins the group or renews the member's session. */
  public static GroupRequest heartbeat(int shard, String group, String member) {
    return new GroupRequest(Action.HEARTBEAT, shard, group, member, 0, null, null, null);
  }

  /** Stores {@code offset} if the member owns the shard at {@code epoch}; renews its session. */
  public static GroupRequest commit(
      int shard, String group, String member, long epoch, StartPosition offset) {
    return new GroupRequest(
        Action.COMMIT, shard, group, member, epoch, offset.toString(), null, null);
  }

  /** Commits {@code offset} unless it is null, and gives up the shard. */
  public static GroupRequest release(
      int shard, String group, String member, long epoch, @Nullable StartPosition offset) {
    String offsetText = offset == null ? null : offset.toString();
    return new GroupRequest(Action.RELEASE, shard, group, member, epoch, offsetText, null, null);
  }

  /** Ends the member's session, so that its shard moves without a session timeout. */
  public static GroupRequest leave(int shard, String group, String member) {
    return new GroupRequest(Action.LEAVE, shard, group, member, 0, null, null, null);
  }

  /** Lists the shard's groups with their lag. */
  public static GroupRequest list(int shard) {
    return new GroupRequest(Action.LIST, shard, null, null, 0, null, null, null);
  }

  /** Sets the group's offset and fences its current owner. */
  public static GroupRequest reset(int shard, String group, StartPosition offset) {
    return new GroupRequest(Action.RESET, shard, group, null, 0, offset.toString(), null, null);
  }

  /** Resets the group to the first transaction committed at or after {@code time}. */
  public static GroupRequest reset(int shard, String group, Instant time) {
    return new GroupRequest(Action.RESET, shard, group, null, 0, null, time.toEpochMilli(), null);
  }

  /** Replaces the group's tables, keeps its offset and fences its current owner. */
  public static GroupRequest setTables(int shard, String group, List<TableName> tables) {
    return new GroupRequest(Action.RESET, shard, group, null, 0, null, null, null)
        .withTables(tables);
  }

  /** Removes the offset of a group that has no members. */
  public static GroupRequest delete(int shard, String group) {
    return new GroupRequest(Action.DELETE, shard, group, null, 0, null, null, null);
  }

  /** Fences the owner, and assigns the shard to no member until {@link #resume}. */
  public static GroupRequest pause(int shard, String group) {
    return new GroupRequest(Action.PAUSE, shard, group, null, 0, null, null, null);
  }

  /** Ends a pause. */
  public static GroupRequest resume(int shard, String group) {
    return new GroupRequest(Action.RESUME, shard, group, null, 0, null, null, null);
  }

  /** Makes the members pass the event of {@code token} without handling it. */
  public static GroupRequest skip(String group, Token token) {
    String text = token.withCursor(null).toString();
    return new GroupRequest(Action.SKIP, token.shard(), group, null, 0, text, null, null);
  }

  /** Merges a snapshot of {@code table}, which must have a primary key, into the group's stream. */
  public static GroupRequest backfill(int shard, String group, TableName table) {
    return new GroupRequest(Action.BACKFILL, shard, group, null, 0, null, null, null)
        .withTables(List.of(table));
  }

  /** Returns this reset as one that changes nothing. */
  public GroupRequest toPreview() {
    return new GroupRequest(
        Action.PREVIEW_RESET, shard, group, member, epoch, offset, timeMs, tables, select);
  }

  /** Throws {@link ErrorCode#INVALID_REQUEST} for a reset to a time after {@code nowMs}. */
  public void checkResetTime(long nowMs) {
    if (timeMs != null && timeMs > nowMs + MAX_CLOCK_SKEW_MS) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST,
          "the time %s is in the future: the clock of shard %d shows %s; to skip all events, reset to latest"
              .formatted(Instant.ofEpochMilli(timeMs), shard, Instant.ofEpochMilli(nowMs)));
    }
  }

  /** Returns this request with {@code names} as its tables; an empty list means all. */
  public GroupRequest withTables(List<TableName> names) {
    return new GroupRequest(
        action, shard, group, member, epoch, offset, timeMs, TableSets.normalize(names));
  }

  /** Returns this request with the tables, rows and columns of {@code selection}. */
  public GroupRequest withSelection(Selection selection) {
    return new GroupRequest(
        action,
        shard,
        group,
        member,
        epoch,
        offset,
        timeMs,
        TableSets.normalize(selection.getTables()),
        selection.isRestricted() ? selection : null);
  }

  /**
   * Returns this heartbeat as one that sets the shard's first offset, if its member is the owner.
   */
  public GroupRequest withStart(@Nullable StartPosition start, long groupCreationTimeMs) {
    String startText = start == null ? null : start.toString();
    return new GroupRequest(
        action, shard, group, member, epoch, startText, groupCreationTimeMs, tables, select);
  }

  /** Returns a valid group or member {@code name}, or throws {@link ErrorCode#INVALID_REQUEST}. */
  public static String checkName(String field, @Nullable String name) {
    if (name == null || !NAME_PATTERN.matcher(name).matches()) {
      throw TidemarkException.of(
          ErrorCode.INVALID_REQUEST, "'" + field + "' must match " + NAME_PATTERN);
    }
    return name;
  }
}
