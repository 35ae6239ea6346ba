package io.tidemark.server.binary;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.CompressedEventsCodec;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.FrameType;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Zstandard;
import io.tidemark.server.delivery.BatchEncoder;
import io.tidemark.server.delivery.BlockCompressor;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventFormat;
import io.tidemark.server.limit.RateLimiter;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CompressedFramesTest {
  private static final int BYTES_PER_SECOND = 10 << 20;
  private static final Token TOKEN = Token.endOf(1, 0, 1 << 20);
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TableName("shop", "orders"),
          List.of(Column.of("id", ColumnType.BIGINT), Column.of("note", ColumnType.BLOB)),
          List.of(0));

  private final Random random = new Random(1);
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private long nowNs;
  private boolean hasLargeFanOut;
  private final CompressedFrames frames =
      new CompressedFrames(
          new BlockCompressor(
              "zstd",
              Zstandard::compressBytes,
              new RateLimiter(BYTES_PER_SECOND, () -> nowNs),
              registry),
          () -> hasLargeFanOut);

  @Test
  void smallFramesAreCompressedOnlyForManySubscribers() {
    assertThat(frames.shouldCompress(40, 2_000)).isFalse();
    assertThat(frames.shouldCompress(40, 10_000)).isTrue();
    hasLargeFanOut = true;
    assertThat(frames.shouldCompress(40, 2_000)).isTrue();
    assertThat(frames.shouldCompress(40, 500)).isFalse();
  }

  @Test
  void equalDeliveriesAreCompressedOnce() {
    List<ChangeEvent> events = createEvents(10, 300, 16);
    assertThat(sendEvents(events)).isLessThan(2_500);
    double inputBytes = getInputBytes();

    assertThat(sendEvents(events)).isLessThan(2_500);

    assertThat(getInputBytes()).isEqualTo(inputBytes);
  }

  @Test
  void subscribersAtDifferentPositionsShareMostBlocks() {
    List<ChangeEvent> events = createEvents(320, 300, 16);
    long sentBytes = 0;
    for (int start = 0; start < 20; start++) {
      sentBytes += sendEvents(events.subList(start, start + 300));
    }

    assertThat(sentBytes).isLessThan(20 * 300 * 250);
    assertThat(getInputBytes()).isLessThan(3 * 320 * 320);
  }

  @Test
  void rowLargerThanABlockIsCompressed() {
    assertThat(sendEvents(createEvents(2, 200_000, 16))).isLessThan(250_000);
  }

  @Test
  void incompressibleEventsStayInTheirFrame() {
    assertThat(Frames.getType(encodeFrame(createEvents(5, 5_000, 256)), 0))
        .isEqualTo(FrameType.EVENTS);
  }

  @Test
  void onlyNewBlocksAreUncompressedBeyondTheRateLimit() {
    List<ChangeEvent> firstEvents = createEvents(1, 10_000, 16);
    sendEvents(firstEvents);
    for (int count = 0; count < 8; count++) {
      sendEvents(createEvents(1, 200_000, 16));
    }
    List<ChangeEvent> events = createEvents(1, 10_000, 16);

    assertThat(sendEvents(events)).isGreaterThan(10_000);
    assertThat(sendEvents(firstEvents)).isLessThan(6_000);
    nowNs += TimeUnit.SECONDS.toNanos(1);
    assertThat(sendEvents(events)).isLessThan(6_000);
  }

  /** Checks that the client receives {@code events}, and returns the size of their frame. */
  private int sendEvents(List<ChangeEvent> events) {
    ByteBuf frame = encodeFrame(events);
    int frameBytes = frame.readableBytes();
    assertThat(frame.getInt(0)).isEqualTo(frameBytes);
    if (Frames.getType(frame, 0) == FrameType.COMPRESSED_EVENTS) {
      frame = CompressedEventsCodec.expandFrame(frame);
    }
    assertThat(Frames.getId(frame, 0)).isEqualTo(7);
    assertThat(EventCodec.readBatch(frame, fingerprint -> SCHEMA).events()).isEqualTo(events);
    return frameBytes;
  }

  private ByteBuf encodeFrame(List<ChangeEvent> events) {
    Delivery delivery = new Delivery(TOKEN);
    delivery.addRange(
        BatchEncoder.encode(events, TOKEN, EventFormat.forCompact(false)), 0, events.size());
    ByteBuf output = Unpooled.buffer().writeZero(3);
    int frameIndex = EventCodec.beginBatch(output, 7, TOKEN, null);
    Frames.endFrame(output, frameIndex, delivery.getByteCount());
    ByteBuf frame = frames.compressFrame(output, frameIndex, delivery);
    assertThat(output.writerIndex()).isEqualTo(frameIndex);
    return frame;
  }

  private List<ChangeEvent> createEvents(int eventCount, int noteBytes, int alphabetSize) {
    List<ChangeEvent> events = new ArrayList<>();
    for (int position = 1; position <= eventCount; position++) {
      byte[] note = new byte[noteBytes];
      for (int index = 0; index < noteBytes; index++) {
        note[index] = (byte) random.nextInt(alphabetSize);
      }
      Row row = Row.of(SCHEMA, position, note);
      events.add(
          new ChangeEvent(
              new Token(1, 0, position, 0),
              Operation.CREATE,
              SCHEMA.getTable(),
              SCHEMA,
              row.getKey(),
              null,
              row,
              null,
              new TransactionInfo("", 0, 1)));
    }
    return events;
  }

  private double getInputBytes() {
    return registry.get("tidemark.compression.input.bytes").counter().count();
  }
}
