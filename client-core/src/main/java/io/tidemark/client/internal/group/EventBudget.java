package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import org.jspecify.annotations.Nullable;

/** Divides a group member's memory for unfinished events among its shards. Not thread-safe. */
public final class EventBudget {
  /** An estimate for the objects of one event and its entries in a scheduler. */
  static final int EVENT_OVERHEAD_BYTES = 640;

  /** The usage of one shard during one ownership epoch. */
  final class Account {
    private long usedBytes;
    private boolean closed;

    /**
     * A shard that acquired a larger share earlier can keep the budget full, so each shard may
     * always use the share that it would have if the member owned all shards.
     */
    boolean hasCapacity() {
      return usedBytes <= maxBytes / (totalBytes < maxBytes ? accountCount : shardCount);
    }

    /** Adds {@code bytes} to the usage; a negative value releases memory. */
    void addBytes(long bytes) {
      if (!closed) {
        usedBytes += bytes;
        totalBytes += bytes;
      }
    }

    /** Gives this share to the other shards. Call it once. */
    void close() {
      addBytes(-usedBytes);
      closed = true;
      accountCount--;
    }
  }

  private final long maxBytes;
  private int shardCount;
  private long totalBytes;
  private int accountCount;

  public EventBudget(long maxBytes, int shardCount) {
    this.maxBytes = maxBytes;
    this.shardCount = shardCount;
  }

  public void setShardCount(int newShardCount) {
    shardCount = newShardCount;
  }

  Account openAccount() {
    accountCount++;
    return new Account();
  }

  static long estimateBytes(ChangeEvent event) {
    return EVENT_OVERHEAD_BYTES
        + getLength(event.key())
        + getLength(event.before())
        + getLength(event.after())
        + (event.ddl() == null ? 0 : event.ddl().length());
  }

  /** Returns an equal event whose rows do not retain the frame of the whole batch. */
  static ChangeEvent detachRows(ChangeEvent event) {
    Row after = detachRow(event.after());
    if (event.key() != null && after != null) {
      RowOrigin.replaceRow(event.key(), after);
    }
    return new ChangeEvent(
        event.token(),
        event.operation(),
        event.table(),
        event.schema(),
        event.key(),
        detachRow(event.before()),
        after,
        event.ddl(),
        event.transaction(),
        event.parentTable());
  }

  private static @Nullable Row detachRow(@Nullable Row row) {
    return row == null ? null : row.detach();
  }

  private static long getLength(@Nullable EncodedValues values) {
    return values == null ? 0 : values.getLength();
  }
}
