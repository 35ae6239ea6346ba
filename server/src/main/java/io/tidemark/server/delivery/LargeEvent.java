package io.tidemark.server.delivery;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.EventCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** An event whose binary encoding references the arrays of its rows. Immutable. */
final class LargeEvent {
  private final ChangeEvent event;
  private final byte[] envelope;
  private final List<Row> rows;

  LargeEvent(ChangeEvent event) {
    this.event = event;
    ByteBuf buffer = Unpooled.buffer();
    EventCodec.writeEnvelope(buffer, event);
    envelope = ByteBufUtil.getBytes(buffer);
    rows = Stream.of(event.before(), event.after()).filter(Objects::nonNull).toList();
  }

  ChangeEvent getEvent() {
    return event;
  }

  List<Row> getRows() {
    return rows;
  }

  /** Returns the size of the binary encoding. */
  int getByteCount() {
    return Math.toIntExact(
        envelope.length
            + rows.stream().mapToLong(row -> (long) Integer.BYTES + row.getLength()).sum());
  }

  /** Passes the binary encoding in consecutive ranges. */
  void forEachRange(Delivery.BytesConsumer consumer) {
    consumer.accept(envelope, 0, envelope.length);
    for (Row row : rows) {
      consumer.accept(
          ByteBuffer.allocate(Integer.BYTES).putInt(row.getLength()).array(), 0, Integer.BYTES);
      consumer.accept(row.getArray(), row.getOffset(), row.getLength());
    }
  }
}
