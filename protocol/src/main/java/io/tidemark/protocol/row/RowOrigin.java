package io.tidemark.protocol.row;

import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * The received event from which a {@link Key} object comes, and that event's new row. A read of the
 * key can then tell the server which version the client holds, through any method of the client.
 * Only the decoder of a server's frames creates one, so an event that an application has built
 * claims nothing. The reference is weak, because consumers keep keys in maps and a row retains its
 * frame. Not for applications. Thread-safe.
 */
public final class RowOrigin extends WeakReference<Row> {
  private final long historyId;
  private final int shard;
  private final long position;
  private final int eventIndex;

  private RowOrigin(Row row, long historyId, int shard, long position, int eventIndex) {
    super(row);
    this.historyId = historyId;
    this.shard = shard;
    this.position = position;
    this.eventIndex = eventIndex;
  }

  /** Records that the identified event of the log has {@code key} and the new {@code row}. */
  public static void attachOrigin(
      Key key, Row row, long historyId, int shard, long position, int eventIndex) {
    key.origin = new RowOrigin(row, historyId, shard, position, eventIndex);
  }

  /** Makes {@code key} refer to {@code copy} if its event's row is equal. */
  public static void replaceRow(Key key, Row copy) {
    RowOrigin origin = key.origin;
    if (origin != null && copy.equals(origin.get())) {
      attachOrigin(key, copy, origin.historyId, origin.shard, origin.position, origin.eventIndex);
    }
  }

  /** Returns the origin of {@code key}, or null unless it is an event of this history and shard. */
  public static @Nullable RowOrigin findOrigin(Key key, long historyId, int shard) {
    RowOrigin origin = key.origin;
    return origin != null && origin.historyId == historyId && origin.shard == shard ? origin : null;
  }

  /** Returns the event's position. */
  public long getPosition() {
    return position;
  }

  /** Returns the event's index in its transaction. */
  public int getEventIndex() {
    return eventIndex;
  }
}
