package io.tidemark.server.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.CompactEventCodec;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.server.delivery.EncodedBatch.EventHeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link EncodedBatch}. Large rows are copied only if another event follows them. Not
 * thread-safe.
 */
public final class BatchEncoder {
  /**
   * From this size, the buffer grows once and exactly, because growing in steps copies too much.
   */
  private static final int LARGE_EVENT_BYTES = 1 << 20;

  /** The size from which G1 may give an array regions of its own, which Java 17 never moves. */
  static final int HUMONGOUS_BYTES = 512 << 10;

  /** An upper bound of what the binary encoding adds to the values of a row event. */
  private static final int BINARY_ENVELOPE_BYTES = 160;

  private static final ThreadLocal<ByteBuf> THREAD_BUFFER =
      ThreadLocal.withInitial(Unpooled::buffer);

  private final EventFormat format;
  private final ByteBuf buffer;
  private final boolean usesThreadBuffer;
  private final List<EventHeader> headers = new ArrayList<>();
  private @Nullable EventJsonWriter jsonWriter;
  private @Nullable LargeEvent largeEvent;

  private BatchEncoder(EventFormat format, ByteBuf buffer, boolean usesThreadBuffer) {
    this.format = format;
    this.buffer = buffer;
    this.usesThreadBuffer = usesThreadBuffer;
  }

  /** Creates an encoder for a batch of unknown size. A thread can use one at a time. */
  static BatchEncoder createWithThreadBuffer(EventFormat format) {
    ByteBuf buffer = THREAD_BUFFER.get();
    // Only build returns the buffer, so that a thread never keeps one that has grown large.
    THREAD_BUFFER.remove();
    return new BatchEncoder(format, buffer.clear(), true);
  }

  /** Encodes {@code events} as a batch that ends at {@code endToken}. */
  public static EncodedBatch encode(List<ChangeEvent> events, Token endToken, EventFormat format) {
    long capacityBytes = 0;
    for (ChangeEvent event : events) {
      capacityBytes += BINARY_ENVELOPE_BYTES + countValueBytes(event);
    }
    var encoder =
        new BatchEncoder(
            format, Unpooled.buffer((int) Math.min(capacityBytes, LARGE_EVENT_BYTES)), false);
    events.forEach(encoder::addEvent);
    return encoder.build(endToken);
  }

  void addEvent(ChangeEvent event) {
    if (largeEvent != null) {
      copyEvent(largeEvent.getEvent());
      largeEvent = null;
    }
    if (!format.isKeysOnly() && hasLargeRows(event)) {
      largeEvent = new LargeEvent(event);
    } else {
      copyEvent(event);
    }
  }

  /** Returns whether the rows of {@code event} are too large for a copy of their encoding. */
  public static boolean hasLargeRows(ChangeEvent event) {
    return (long) getLength(event.before()) + getLength(event.after())
        >= HeapLimit.LARGE_BUFFER_BYTES;
  }

  private void copyEvent(ChangeEvent event) {
    ChangeEvent selected = format.isKeysOnly() ? event.withoutRows() : event;
    if (format.codec() instanceof EventFormat.Codec.Json json) {
      try {
        addJson(selected, json.int64Format());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    } else {
      addBinary(selected);
    }
    addHeader(event, buffer.writerIndex());
  }

  private void addHeader(ChangeEvent event, int endOffset) {
    Token token = event.token();

    headers.add(
        new EventHeader(
            token.position(),
            token.index(),
            endOffset,
            event.table(),
            event.schema(),
            EventScope.of(event),
            Restriction.of(event, format)));
  }

  int getByteCount() {
    return Math.addExact(buffer.writerIndex(), largeEvent == null ? 0 : largeEvent.getByteCount());
  }

  EncodedBatch build(Token endToken) {
    if (jsonWriter != null) {
      try {
        jsonWriter.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    byte[] data = buffer.array();
    boolean isOversized = data.length >= HUMONGOUS_BYTES && buffer.writerIndex() < HUMONGOUS_BYTES;
    boolean isBufferReused = usesThreadBuffer && data.length <= LARGE_EVENT_BYTES;
    if (isBufferReused) {
      THREAD_BUFFER.set(buffer);
    }
    if (isBufferReused || isOversized || buffer.writableBytes() > data.length / 3) {
      data = Arrays.copyOf(data, buffer.writerIndex());
    }
    if (largeEvent != null) {
      addHeader(largeEvent.getEvent(), getByteCount());
    }
    return new EncodedBatch(data, largeEvent, headers.toArray(EventHeader[]::new), endToken);
  }

  static int getLength(@Nullable EncodedValues values) {
    return values == null ? 0 : values.getLength();
  }

  private void addBinary(ChangeEvent event) {
    long valueBytes = countValueBytes(event);
    if (valueBytes >= LARGE_EVENT_BYTES) {
      reserveBytes(BINARY_ENVELOPE_BYTES + valueBytes);
    }
    if (format.codec() instanceof EventFormat.Codec.Compact) {
      CompactEventCodec.writeEvent(buffer, event);
    } else {
      EventCodec.writeEvent(buffer, event);
    }
  }

  private void addJson(ChangeEvent event, Int64Format int64Format) throws IOException {

    if (countValueBytes(event) >= LARGE_EVENT_BYTES) {
      var counter = new CountingOutputStream();
      try (var countingWriter = new EventJsonWriter(counter, int64Format)) {
        countingWriter.writeEvent(event, null);
      }
      reserveBytes(counter.getByteCount());
    }
    if (jsonWriter == null) {
      jsonWriter = new EventJsonWriter(new ByteBufOutputStream(buffer), int64Format);
    }
    jsonWriter.writeEvent(event, null);
  }

  private void reserveBytes(long byteCount) {
    HeapLimit.MESSAGE.checkSize(byteCount);
    buffer.capacity(Math.toIntExact(buffer.writerIndex() + byteCount));
  }

  /** Returns the size of the key, the rows and the statement of {@code event}. */
  public static long countValueBytes(ChangeEvent event) {
    long ddlLength = event.ddl() == null ? 0 : event.ddl().length();
    return ddlLength
        + getLength(event.key())
        + getLength(event.before())
        + getLength(event.after());
  }

  /** Returns the arrays that hold the rows of {@code event}. */
  public static List<byte[]> getRowArrays(ChangeEvent event) {
    return Stream.of(event.before(), event.after())
        .filter(Objects::nonNull)
        .map(Row::getArray)
        .toList();
  }
}
