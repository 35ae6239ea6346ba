package io.tidemark.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WireCodecTest {
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          List.of(Column.of("id", ColumnType.BIGINT), Column.of("note", ColumnType.TEXT)),
          List.of(0));
  private static final SchemaLookup SCHEMAS =
      fingerprint -> fingerprint == SCHEMA.getFingerprint() ? SCHEMA : null;
  private static final Token TOKEN = Token.endOf(-5, 40_000, 9);

  private record ReadRequest(Token token, int timeoutMs, int tableId, List<Key> keys) {}

  @Property(seed = "1", tries = 300)
  void everyFrameTypeRoundTrips(@ForAll Random random) {
    for (Object value : createValues(random)) {
      assertThat(decodeFrame(encodeFrame(value))).isEqualTo(value);
    }
  }

  @Example
  void mutatedFramesDecodeOrFailWithProtocolError() {
    Random random = new Random(2);
    int rejectedCount = 0;
    for (int round = 0; round < Integer.getInteger("fuzz.rounds", 3000); round++) {
      for (Object value : createValues(random)) {
        try {
          assertThat(decodeFrame(RandomEvents.mutateFrame(encodeFrame(value), random))).isNotNull();
        } catch (TidemarkException e) {
          assertThat(e.getCode()).isIn(ErrorCode.INVALID_REQUEST, ErrorCode.INVALID_TOKEN);
          rejectedCount++;
        }
      }
    }
    assertThat(rejectedCount).isPositive();
  }

  @Example
  void rejectsFrameLengthsOutsideTheLimits() {
    for (int length : new int[] {-1, Frames.MAX_REQUEST_BYTES + 1}) {
      assertThatThrownBy(
              () -> Frames.getFrameBytes(Unpooled.copyInt(length), 0, Frames.MAX_REQUEST_BYTES))
          .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE);
    }
    assertThatThrownBy(() -> Frames.getFrameBytes(Unpooled.copyInt(8), 0, 100))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST);
    assertThatThrownBy(() -> ReadRequestCodec.checkKeys(List.of(Key.of("x".repeat(70_000)))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.REQUEST_TOO_LARGE);
  }

  private static List<Object> createValues(Random random) {
    SnapshotCursor cursor = new SnapshotCursor(TOKEN, new byte[random.nextInt(9)]);
    List<ChangeEvent> events =
        Stream.generate(() -> createEvent(random)).limit(random.nextInt(5)).toList();
    int id = random.nextInt();
    String text = createText(random);
    List<Object> values = new ArrayList<>();
    values.add(new Message.Hello(0, 1, text, "name"));
    values.add(new Message.Welcome(1, text, NodeRole.REPLICA));
    values.add(new Message.Ping());
    values.add(new Message.Probe(3, 47, 1L << 40, new Message.ClientReport(true, false, 1500)));
    values.add(
        new Message.ProbeResult(3, 1L << 40, 250_000, new Message.Load(300, 50, 7, 85, 900)));
    values.add(new Message.Announce(new Capabilities(Set.of(text, "FUTURE_EXTENSION"))));
    values.add(new Message.Pong(NodeRole.PRIMARY));
    values.add(new Message.Subscribe(id, 3, StartPosition.after(cursor), List.of(TABLE), true, 5));
    values.add(new Message.Subscribe(id, 65_535, StartPosition.latest(), List.of(), false, id));
    values.add(new Message.Credit(id, 77));
    values.add(new Message.Cancel(id));
    values.add(new Message.DefineTable(random.nextInt(1024), new TableName(text, "t")));
    values.add(new Message.DefineTable(0, new TableName(text, "t"), List.of("a", "b"), true));
    values.add(new Message.WaitForToken(id, TOKEN, 5));
    values.add(new Message.WaitForGtid(id, 2, text, 5));
    values.add(new Message.WaitResult(id, TOKEN, text));
    values.add(new Message.DescribeKey(id));
    values.add(new Message.CheckThrottle(id, 47));
    values.add(new Message.GetCurrentToken(id, 47, 5_000));
    values.add(new Message.ThrottleResult(id, text));
    values.add(new Message.KeyTables(id, List.of(text)));
    values.add(
        new Message.Group(id, GroupRequest.commit(1, text, "m", id, StartPosition.after(TOKEN))));
    var status =
        new GroupStatus(
            text,
            1,
            null,
            id,
            "snapshot",
            true,
            2,
            3L,
            null,
            List.of(text),
            4L,
            new GroupStatus.History(5, true, true),
            6L,
            7L,
            null,
            null,
            null,
            null);
    values.add(new Message.GroupResult(id, List.of(status)));
    values.add(new Message.Schema(SCHEMA));
    values.add(new Message.Failure(id, ErrorCode.OVERLOADED, text));
    values.add(new EventBatch(events, TOKEN, null));
    values.add(new EventBatch(events, TOKEN, new SnapshotProgress(cursor, 4, 5)));
    values.add(new ReadRequest(TOKEN, id, 3, List.of(Key.of(random.nextLong()), Key.of(text))));
    values.add(
        new ReadResult(
            Arrays.asList(createRow(random), createRow(random)), SCHEMA, TOKEN, "node", id > 0));
    return values;
  }

  private static ChangeEvent createEvent(Random random) {
    Token token = new Token(-5, 40_000, random.nextLong(Long.MAX_VALUE), random.nextInt(1000));
    var transaction = new TransactionInfo(createText(random), random.nextLong(), random.nextInt());
    Operation operation = Operation.values()[random.nextInt(Operation.values().length)];
    if (operation == Operation.DDL) {
      return new ChangeEvent(
          token, operation, TABLE, null, null, null, null, createText(random), transaction);
    }
    Key key = random.nextBoolean() ? null : Key.of(random.nextLong());
    Row before = createRow(random);
    Row after = createRow(random);
    return new ChangeEvent(token, operation, TABLE, SCHEMA, key, before, after, null, transaction);
  }

  private static Row createRow(Random random) {
    return random.nextInt(3) == 0 ? null : Row.of(SCHEMA, random.nextLong(), createText(random));
  }

  private static String createText(Random random) {
    return "a\0é😀".repeat(random.nextInt(5));
  }

  private static byte[] encodeFrame(Object value) {
    ByteBuf output = Unpooled.buffer();
    if (value instanceof EventBatch batch) {
      int frameIndex = EventCodec.beginBatch(output, 1, batch.resumeToken(), batch.snapshot());
      batch.events().forEach(event -> EventCodec.writeEvent(output, event));
      Frames.endFrame(output, frameIndex);
    } else if (value instanceof ReadResult result) {
      ReadResultCodec.writeHeader(
          output, 1, result.token().position(), SCHEMA.getFingerprint(), result.cacheable(), 0);
      result.rows().forEach(row -> ReadResultCodec.writeRow(output, row));
      Frames.endFrame(output, 0);
    } else if (value instanceof ReadRequest request) {
      ReadRequestCodec.writeRequest(
          output, 1, request.token(), request.timeoutMs(), request.tableId(), request.keys());
    } else {
      MessageCodec.writeMessage(output, (Message) value);
    }
    assertThat(output.getInt(0)).isEqualTo(output.readableBytes());
    return ByteBufUtil.getBytes(output);
  }

  private static Object decodeFrame(byte[] bytes) {
    ByteBuf frame = Unpooled.wrappedBuffer(bytes);
    return switch (Frames.getType(frame, 0)) {
      case FrameType.EVENTS -> EventCodec.readBatch(frame, SCHEMAS);
      case FrameType.READ_RESULT ->
          ReadResultCodec.readResult(frame, SCHEMAS, TOKEN, "node", List.of());
      case FrameType.READ -> {
        ReadRequestCodec.checkFrame(bytes, 0, bytes.length);
        yield new ReadRequest(
            Token.endOf(
                ReadRequestCodec.getHistoryId(bytes, 0),
                ReadRequestCodec.getShard(bytes, 0),
                ReadRequestCodec.getPosition(bytes, 0)),
            ReadRequestCodec.getTimeoutMs(bytes, 0),
            ReadRequestCodec.getTableId(bytes, 0),
            ReadRequestCodec.copyKeys(bytes, 0));
      }
      default -> MessageCodec.readMessage(frame);
    };
  }
}
