package io.tidemark.server.delivery;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The result of one poll: ranges of shared encoded events, and the position that follows them. It
 * is a heartbeat if it has no events. A subscription reuses its instance. The events can be read
 * once, which releases them, so that a subscriber that stops reading retains no batch. Not
 * thread-safe.
 */
public final class Delivery {
  /** Receives a range of a shared array, which it may keep but must not modify. */
  @FunctionalInterface
  public interface BytesConsumer {
    void accept(byte[] data, int offset, int length);
  }

  /** Receives one event and its range of a shared array, which it must not modify. */
  @FunctionalInterface
  public interface EventConsumer {
    void accept(Token token, byte[] data, int offset, int length);
  }

  /** See {@link #forEachBlockEnd}. Larger blocks compress little better, and fewer are shared. */
  private static final int TARGET_BLOCK_BYTES = 8 << 10;

  private final List<EncodedBatch> batches = new ArrayList<>();
  private final List<TableSchema> schemas = new ArrayList<>();
  private final List<TableName> parentTables = new ArrayList<>();
  // The first index and the exclusive end index of each element of batches.
  private int[] bounds = new int[32];
  private List<ChangeEvent> unencodedEvents = List.of();
  private int byteCount;
  private int eventCount;
  private Token resumeToken;
  private @Nullable SnapshotProgress snapshot;
  private boolean hasMore;
  private boolean needsEarlyHeartbeat;
  private boolean hasDdl;

  /** Creates a heartbeat at {@code resumeToken}. */
  public Delivery(Token resumeToken) {
    this.resumeToken = resumeToken;
  }

  /** Returns the token up to which the log is delivered. */
  public Token getResumeToken() {
    return resumeToken;
  }

  /** Returns the progress after these events while a snapshot runs, otherwise null. */
  public @Nullable SnapshotProgress getSnapshot() {
    return snapshot;
  }

  /** Returns the distinct schemas to which the events refer. */
  public List<TableSchema> getSchemas() {
    return schemas;
  }

  /** Returns the parent table of each determined cascade, in order. */
  public List<TableName> getParentTables() {
    return parentTables;
  }

  public int getByteCount() {
    return byteCount;
  }

  public int getEventCount() {
    return eventCount;
  }

  /** Returns whether the poll stopped at a limit, so that the next one needs no notification. */
  public boolean hasMore() {
    return hasMore;
  }

  /**
   * Divides the encoded events into blocks for compression, and passes the end offset of each. Call
   * it before the events are read. Whether an event ends a block depends only on its own token and
   * size, so subscribers that start at different events have all but their first and last blocks in
   * common.
   */
  public void forEachBlockEnd(IntConsumer consumer) {
    int offset = 0;
    for (int range = 0; byteCount > TARGET_BLOCK_BYTES && range < batches.size(); range++) {
      EncodedBatch batch = batches.get(range);
      for (int index = bounds[2 * range]; index < bounds[2 * range + 1]; index++) {
        offset += batch.getOffset(index + 1) - batch.getOffset(index);
        if (offset < byteCount && batch.endsBlock(index, TARGET_BLOCK_BYTES)) {
          consumer.accept(offset);
        }
      }
    }
    consumer.accept(byteCount);
  }

  /** Copies the encoded events to {@code output}. */
  public void writeTo(ByteBuf output) {
    forEachRange(output::writeBytes);
  }

  /** Passes the events, whose format must be binary, in order and without copying them. */
  public void forEachRange(BytesConsumer consumer) {
    forEachRange(consumer, null);
  }

  /**
   * Passes the encoded events in order, without copying them.
   *
   * @param largeEventConsumer receives the events that have only a binary encoding, if not null
   */
  public void forEachRange(
      BytesConsumer consumer, @Nullable Consumer<ChangeEvent> largeEventConsumer) {
    for (int range = 0; range < batches.size(); range++) {
      EncodedBatch batch = batches.get(range);
      int offset = batch.getOffset(bounds[2 * range]);
      int endIndex = batch.getArrayEndIndex(bounds[2 * range + 1]);
      consumer.accept(batch.getData(), offset, batch.getOffset(endIndex) - offset);
      if (endIndex == bounds[2 * range + 1]) {
        continue;
      }
      if (largeEventConsumer == null) {
        batch.getLargeEvent().forEachRange(consumer);
      } else {
        largeEventConsumer.accept(batch.getLargeEvent().getEvent());
      }
    }
    batches.clear();
  }

  /** Like {@link #forEachRange(BytesConsumer, Consumer)}, but passes one event at a time. */
  public void forEachEvent(EventConsumer consumer, Consumer<ChangeEvent> largeEventConsumer) {
    for (int range = 0; range < batches.size(); range++) {
      EncodedBatch batch = batches.get(range);
      int endIndex = batch.getArrayEndIndex(bounds[2 * range + 1]);
      for (int index = bounds[2 * range]; index < endIndex; index++) {
        int offset = batch.getOffset(index);
        consumer.accept(
            batch.getToken(index), batch.getData(), offset, batch.getOffset(index + 1) - offset);
      }
      if (endIndex < bounds[2 * range + 1]) {
        largeEventConsumer.accept(batch.getLargeEvent().getEvent());
      }
    }
    batches.clear();
  }

  /** Sets events that the sink encodes itself, and that only {@link #decodeEvents} returns. */
  public void setUnencodedEvents(List<ChangeEvent> events) {
    unencodedEvents = events;
    eventCount = events.size();
  }

  /** Decodes the events, whose format must be binary. */
  public List<ChangeEvent> decodeEvents() {
    List<ChangeEvent> events = new ArrayList<>(eventCount);
    events.addAll(unencodedEvents);
    unencodedEvents = List.of();
    for (int range = 0; range < batches.size(); range++) {
      events.addAll(batches.get(range).decodeEvents(bounds[2 * range], bounds[2 * range + 1]));
    }
    batches.clear();
    return events;
  }

  /**
   * Appends the events of {@code batch} that follow {@code afterToken} and pass {@code filter}, up
   * to {@code limitToken} or until this delivery holds {@code maxBytes}.
   *
   * @return the token up to which {@code batch} has been read
   */
  public Token addEvents(
      EncodedBatch batch, Token afterToken, Token limitToken, EventFilter filter, int maxBytes) {
    int endIndex = batch.findIndexAfter(limitToken);
    int rangeStart = batch.findIndexAfter(afterToken);
    for (int index = rangeStart; index < endIndex; ) {
      int runEnd = Math.min(endIndex, batch.getRunEndIndex(index));
      if (endRangeUnlessShared(batch, rangeStart, index, filter)) {
        rangeStart = runEnd;
        index = runEnd - 1;
      } else if (!tryAddLabels(batch.getSchema(index))) {
        addRange(batch, rangeStart, index);
        hasMore = true;
        return index > batch.findIndexAfter(afterToken) ? batch.getToken(index - 1) : afterToken;
      }
      long limitOffset = (long) batch.getOffset(rangeStart) + maxBytes - byteCount;
      if (batch.getOffset(runEnd) >= limitOffset) {
        while (batch.getOffset(index + 1) < limitOffset) {
          index++;
        }
        if (index + 1 < endIndex) {
          addRange(batch, rangeStart, index + 1);
          return batch.getToken(index);
        }
      }
      index = runEnd;
    }
    addRange(batch, rangeStart, endIndex);
    return limitToken;
  }

  /** Appends every event of {@code batch} that {@code filter} accepts. */
  public void addAccepted(EncodedBatch batch, EventFilter filter) {
    int rangeStart = 0;
    for (int index = 0; index < batch.getEventCount(); index = batch.getRunEndIndex(index)) {
      if (endRangeUnlessShared(batch, rangeStart, index, filter)) {
        rangeStart = batch.getRunEndIndex(index);
      }
    }
    addRange(batch, rangeStart, batch.getEventCount());
  }

  /** Appends the events of {@code batch} from {@code fromIndex} to {@code toIndex}, exclusive. */
  public void addRange(EncodedBatch batch, int fromIndex, int toIndex) {
    if (fromIndex == toIndex) {
      return;
    }
    int boundsIndex = 2 * batches.size();
    if (boundsIndex == bounds.length) {
      bounds = Arrays.copyOf(bounds, 2 * bounds.length);
    }
    bounds[boundsIndex] = fromIndex;
    bounds[boundsIndex + 1] = toIndex;
    batches.add(batch);
    byteCount += batch.getOffset(toIndex) - batch.getOffset(fromIndex);
    eventCount += toIndex - fromIndex;
    for (int index = fromIndex; index < toIndex; index = batch.getRunEndIndex(index)) {
      TableSchema schema = batch.getSchema(index);
      if (schema != null) {
        addSchema(schema);
      }
      TableName parentTable = batch.getParentTable(index);
      if (parentTable != null) {
        parentTables.add(parentTable);
      }
    }
  }

  public void setResumeToken(Token resumeToken) {
    this.resumeToken = resumeToken;
  }

  public void setSnapshot(@Nullable SnapshotProgress snapshot) {
    this.snapshot = snapshot;
  }

  public void setHasMore(boolean hasMore) {
    this.hasMore = hasMore;
  }

  /** Notes that a selection has moved the resume token, although it may have added no event. */
  void requestEarlyHeartbeat() {
    needsEarlyHeartbeat = true;
  }

  boolean needsEarlyHeartbeat() {
    return needsEarlyHeartbeat;
  }

  /** Notes that a selection has added a DDL event. */
  void recordDdl() {
    hasDdl = true;
  }

  boolean hasDdl() {
    return hasDdl;
  }

  /** Resets this instance to a heartbeat at its resume token. */
  public void clear() {
    batches.clear();
    unencodedEvents = List.of();
    schemas.clear();
    parentTables.clear();
    byteCount = 0;
    eventCount = 0;
    snapshot = null;
    hasMore = false;
    needsEarlyHeartbeat = false;
    hasDdl = false;
  }

  /**
   * Returns false if the subscriber gets event {@code index} as it is encoded. Otherwise appends
   * the range before it, and the redacted event if only its {@link Restriction} applies.
   */
  private boolean endRangeUnlessShared(
      EncodedBatch batch, int rangeStart, int index, EventFilter filter) {
    boolean isAccepted = filter.accepts(batch.getTable(index), batch.getScope(index));
    Restriction restriction = batch.getRestriction(index);
    if (isAccepted && (restriction == null || restriction.isAllowedBy(filter))) {
      return false;
    }
    addRange(batch, rangeStart, index);
    if (isAccepted && restriction != null) {
      addRange(restriction.encodeRedacted(), 0, 1);
    }
    return true;
  }

  /**
   * Returns false if earlier events have other labels under the fingerprint of {@code schema}. A
   * frame has one schema per fingerprint, and a gateway checks selections against its labels.
   */
  private boolean tryAddLabels(@Nullable TableSchema schema) {
    if (schema == null || schema.getLabelHash() == 0) {
      return true;
    }
    for (int index = 0; index < schemas.size(); index++) {
      if (schemas.get(index).getFingerprint() == schema.getFingerprint()) {
        return schemas.get(index).getLabelHash() == schema.getLabelHash();
      }
    }
    schemas.add(schema);
    return true;
  }

  private void addSchema(TableSchema schema) {
    for (int index = schemas.size() - 1; index >= 0; index--) {
      if (schemas.get(index).getFingerprint() == schema.getFingerprint()) {
        if (!schema.hasCommonKeyCollations()) {
          // A change of collation keeps the fingerprint, and the hint must hold for all events.
          schemas.set(index, schema);
        }
        return;
      }
    }
    schemas.add(schema);
  }
}
