package io.tidemark.server.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.CompactEventCodec;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.server.log.LogWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive encoded events in one array, with what a subscriber needs to filter them. The last
 * event is outside the array if it is a {@link LargeEvent}. Built by {@link BatchEncoder}.
 * Immutable and thread-safe.
 */
public final class EncodedBatch {
  private static final int BATCH_OVERHEAD_BYTES = 128;
  private static final int EVENT_OVERHEAD_BYTES = 48;
  private static final int RESTRICTION_OVERHEAD_BYTES = 128;
  private static final long LARGE_BATCH_BYTES = 2 << 20;

  /** The metadata of one event; {@code endOffset} is the exclusive end of its bytes. */
  record EventHeader(
      long position,
      int index,
      int endOffset,
      TableName table,
      @Nullable TableSchema schema,
      EventScope scope,
      @Nullable Restriction restriction) {
    /** Returns whether every subscriber treats this event and {@code other} alike. */
    boolean sharesRunWith(EventHeader other) {
      return restriction == null
          && other.restriction == null
          && scope == other.scope
          && table.equals(other.table)
          && getSchemaKey() == other.getSchemaKey();
    }

    EventHeader withEndOffset(int newEndOffset) {
      return new EventHeader(position, index, newEndOffset, table, schema, scope, restriction);
    }

    private long getSchemaKey() {
      return schema == null ? 0 : schema.getFingerprintWithHints();
    }
  }

  private final byte[] data;
  private final @Nullable LargeEvent largeEvent;
  private final EventHeader[] headers;
  private final Token endToken;
  private final int restrictionCount;
  private final int[] runEndIndexes;
  private final @Nullable LargeTransaction largeTransaction;

  /** The tables of the transactions that a replay has not decoded. */
  private final Set<TableName> omittedTables;

  /** Derived from the events, and owned by a {@link BatchIndexCache}. */
  private volatile @Nullable BatchIndex batchIndex;

  EncodedBatch(
      byte[] data, @Nullable LargeEvent largeEvent, EventHeader[] headers, Token endToken) {
    this(data, largeEvent, headers, endToken, null, Set.of());
  }

  private EncodedBatch(
      byte[] data,
      @Nullable LargeEvent largeEvent,
      EventHeader[] headers,
      Token endToken,
      @Nullable LargeTransaction largeTransaction,
      Set<TableName> omittedTables) {
    this.data = data;
    this.largeEvent = largeEvent;
    this.headers = headers;
    this.endToken = endToken;
    this.largeTransaction = largeTransaction;
    this.omittedTables = omittedTables;
    this.runEndIndexes = new int[headers.length];
    int count = 0;
    for (int index = headers.length - 1; index >= 0; index--) {
      count += headers[index].restriction() == null ? 0 : 1;
      boolean continuesRun =
          index + 1 < headers.length && headers[index].sharesRunWith(headers[index + 1]);
      runEndIndexes[index] = continuesRun ? runEndIndexes[index + 1] : index + 1;
    }
    this.restrictionCount = count;
  }

  /**
   * Returns a batch without events that stands for {@code transaction}, which ends at {@code
   * endToken}.
   */
  public static EncodedBatch createPlaceholder(LargeTransaction transaction, Token endToken) {
    return new EncodedBatch(new byte[0], null, new EventHeader[0], endToken, transaction, Set.of());
  }

  /** Returns this batch as one that lacks some transactions of {@code tables}. */
  EncodedBatch withOmittedTables(Set<TableName> tables) {
    return tables.isEmpty()
        ? this
        : new EncodedBatch(data, largeEvent, headers, endToken, null, Set.copyOf(tables));
  }

  /** Returns whether this batch has every event of its range that {@code filter} accepts. */
  boolean isCompleteFor(EventFilter filter) {
    return omittedTables.stream().noneMatch(filter::acceptsRowsOf);
  }

  /**
   * Returns the transaction for which this batch is a placeholder, or null if it has its events.
   */
  public @Nullable LargeTransaction getLargeTransaction() {
    return largeTransaction;
  }

  /** Returns one batch with the events of {@code batches}, which are consecutive and mergeable. */
  public static EncodedBatch mergeBatches(List<EncodedBatch> batches) {
    var data = new byte[batches.stream().mapToInt(EncodedBatch::getArrayEndOffset).sum()];
    List<EventHeader> headers = new ArrayList<>();
    int offset = 0;
    for (EncodedBatch batch : batches) {
      System.arraycopy(batch.data, 0, data, offset, batch.getArrayEndOffset());
      for (EventHeader header : batch.headers) {
        headers.add(header.withEndOffset(offset + header.endOffset()));
      }
      offset += batch.getArrayEndOffset();
    }
    Token endToken = batches.get(batches.size() - 1).endToken;
    return new EncodedBatch(data, null, headers.toArray(EventHeader[]::new), endToken);
  }

  /** Returns whether all events are in the array, as {@link #mergeBatches} requires. */
  public boolean isMergeable() {
    return largeEvent == null && largeTransaction == null;
  }

  private int getArrayEndOffset() {
    return getOffset(getArrayEndIndex(headers.length));
  }

  /** Returns whether only a holder that the memory budget counts may keep this batch. */
  public boolean isLarge() {
    return getRetainedBytes() >= LARGE_BATCH_BYTES;
  }

  public int getEventCount() {
    return headers.length;
  }

  /** Returns the token after which the next batch starts. */
  public Token getEndToken() {
    return endToken;
  }

  /** Returns an estimate of the heap memory that this batch retains. */
  public long getRetainedBytes() {
    // A placeholder's transaction can share the payload of one log entry.
    return BATCH_OVERHEAD_BYTES
        + (largeTransaction == null ? 0 : LogWriter.TARGET_ENTRY_BYTES)
        + (long) EVENT_OVERHEAD_BYTES * headers.length
        + (long) RESTRICTION_OVERHEAD_BYTES * restrictionCount
        + data.length
        + (largeEvent == null ? 0 : largeEvent.getByteCount());
  }

  /**
   * Returns the same events in {@code format}. This batch must have whole rows, and not be JSON.
   */
  public EncodedBatch transcode(EventFormat format) {
    return headers.length == 0
        ? this
        : BatchEncoder.encode(decodeEvents(0, headers.length), endToken, format);
  }

  /** Returns the index of the first event after {@code token}, or the event count. */
  int findIndexAfter(Token token) {
    int low = 0;
    int high = headers.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      EventHeader header = headers[middle];
      if (header.position() > token.position()
          || (header.position() == token.position() && header.index() > token.index())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  List<ChangeEvent> decodeEvents(int fromIndex, int toIndex) {
    ByteBuf input = Unpooled.wrappedBuffer(data).readerIndex(getOffset(fromIndex));
    List<ChangeEvent> events = new ArrayList<>(toIndex - fromIndex);
    int arrayEndIndex = getArrayEndIndex(toIndex);
    CompactEventCodec decoder = null;
    for (int index = fromIndex; index < arrayEndIndex; index++) {
      if (decoder == null || getRunEndIndex(index - 1) == index) {
        TableSchema schema = getSchema(index);
        decoder =
            new CompactEventCodec(
                endToken.historyId(),
                endToken.shard(),
                fingerprint -> Objects.requireNonNull(schema));
      }
      ChangeEvent event = decoder.readEvent(input);
      TableName parentTable = getParentTable(index);
      events.add(parentTable == null ? event : event.withParentTable(parentTable));
    }
    if (arrayEndIndex < toIndex) {
      events.add(getLargeEvent().getEvent());
    }
    return events;
  }

  /** Returns {@code toIndex}, or one less if the events before it include a large event. */
  int getArrayEndIndex(int toIndex) {
    return largeEvent != null && toIndex == headers.length ? toIndex - 1 : toIndex;
  }

  LargeEvent getLargeEvent() {
    return Objects.requireNonNull(largeEvent, "the batch has no large event");
  }

  /** Returns every array that this batch retains. */
  public List<byte[]> getArrays() {
    List<byte[]> arrays = new ArrayList<>(3);
    arrays.add(data);
    if (largeEvent != null) {
      largeEvent.getRows().forEach(row -> arrays.add(row.getArray()));
    }
    return arrays;
  }

  /** Returns the exclusive end of the events from {@code index} on that filters treat alike. */
  int getRunEndIndex(int index) {
    return runEndIndexes[index];
  }

  /** Overwrites two fields of all events. This batch must be binary, and not shared yet. */
  void completeTransactionInfo(long commitTimeMs, int eventCount) {
    if (largeEvent != null) {
      throw new IllegalStateException("a large event cannot be changed");
    }
    ByteBuf buffer = Unpooled.wrappedBuffer(data);
    for (int index = 0; index < headers.length; index++) {
      EventCodec.setTransactionInfo(buffer.readerIndex(getOffset(index)), commitTimeMs, eventCount);
      EventHeader header = headers[index];
      if (header.restriction() != null) {
        headers[index] =
            new EventHeader(
                header.position(),
                header.index(),
                header.endOffset(),
                header.table(),
                header.schema(),
                header.scope(),
                Restriction.of(decodeEvents(index, index + 1).get(0), EventFormat.BINARY));
      }
    }
  }

  byte[] getData() {
    return data;
  }

  /** Returns the offset of event {@code index}; for the event count, the end of the last event. */
  int getOffset(int index) {
    return index == 0 ? 0 : headers[index - 1].endOffset();
  }

  /** Returns true for about one event per {@code blockBytes}, which is a power of two. */
  boolean endsBlock(int index, int blockBytes) {
    int eventBytes = getOffset(index + 1) - getOffset(index);
    int eventsPerBlock = blockBytes >>> (Integer.SIZE - Integer.numberOfLeadingZeros(eventBytes));
    EventHeader header = headers[index];
    return eventsPerBlock == 0
        || ((header.position() + header.index()) & (eventsPerBlock - 1)) == 0;
  }

  Token getToken(int index) {
    EventHeader header = headers[index];
    return new Token(endToken.historyId(), endToken.shard(), header.position(), header.index());
  }

  @Nullable Restriction getRestriction(int index) {
    return headers[index].restriction();
  }

  @Nullable TableName getParentTable(int index) {
    Restriction restriction = getRestriction(index);
    return restriction == null ? null : restriction.getParentTable();
  }

  EventScope getScope(int index) {
    return headers[index].scope();
  }

  TableName getTable(int index) {
    return headers[index].table();
  }

  @Nullable BatchIndex getIndex() {
    return batchIndex;
  }

  void setIndex(@Nullable BatchIndex index) {
    batchIndex = index;
  }

  /** Returns null unless event {@code index} of this binary batch concerns a single row. */
  @Nullable TableSchema getRowSchema(int index) {
    boolean isCascade =
        index < getArrayEndIndex(headers.length)
            ? EventCodec.isCascade(data, getOffset(index))
            : getLargeEvent().getEvent().operation() == Operation.CASCADE;
    return isCascade ? null : getSchema(index);
  }

  @Nullable TableSchema getSchema(int index) {
    return headers[index].schema();
  }
}
