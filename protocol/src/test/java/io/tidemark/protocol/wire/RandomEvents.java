package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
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
import java.util.UUID;
import java.util.stream.Stream;

/** Random events and frames for the tests of the compact codecs. */
final class RandomEvents {
  static final TableName TABLE = new TableName("shop", "orders");
  static final Token TOKEN = Token.endOf(-5, 40_000, 9);

  /** Their keys are first, in the middle, adjacent, reordered, apart and missing. */
  static final List<TableSchema> SCHEMAS =
      Stream.of(
              List.of(0),
              List.of(2),
              List.of(0, 1),
              List.of(1, 0),
              List.of(0, 2),
              List.<Integer>of())
          .map(
              keyIndexes ->
                  new TableSchema(
                      TABLE,
                      List.of(
                          Column.of("id", ColumnType.BIGINT),
                          Column.of("note", ColumnType.TEXT),
                          Column.of("version", ColumnType.BIGINT),
                          Column.of("document", ColumnType.TEXT)),
                      keyIndexes))
          .toList();

  static final SchemaLookup SCHEMA_LOOKUP =
      fingerprint ->
          SCHEMAS.stream()
              .filter(schema -> schema.getFingerprint() == fingerprint)
              .findAny()
              .orElse(null);

  private RandomEvents() {}

  static List<ChangeEvent> createEvents(Random random) {
    List<ChangeEvent> events = new ArrayList<>();
    TransactionInfo transaction = createTransaction(random);
    for (int count = random.nextInt(8); count > 0; count--) {
      transaction = random.nextBoolean() ? transaction : createTransaction(random);
      events.add(createEvent(random, transaction));
    }
    return events;
  }

  static Row createRow(Random random, TableSchema schema) {
    return Row.of(
        schema,
        createNumber(random),
        createText(random, random.nextInt(20)),
        createNumber(random),
        random.nextInt(5) == 0 ? null : createText(random, random.nextInt(1500)));
  }

  /** Returns text of a small or a large alphabet, so that some has misleading repetitions. */
  static String createText(Random random, int length) {
    int alphabetSize = random.nextBoolean() ? 2 : 26;
    StringBuilder text = new StringBuilder();
    random.ints(length, 'a', 'a' + alphabetSize).forEach(text::appendCodePoint);
    return text.toString();
  }

  static long createNumber(Random random) {
    return random.nextLong() >>> random.nextInt(1, Long.SIZE);
  }

  static byte[] encodeFrame(List<ChangeEvent> events) {
    ByteBuf output = Unpooled.buffer();
    EventCodec.beginBatch(output, 1, TOKEN, null);
    events.forEach(event -> CompactEventCodec.writeEvent(output, event));
    Frames.endFrame(output, 0);
    return ByteBufUtil.getBytes(output);
  }

  static List<ChangeEvent> decodeFrame(byte[] frame) {
    return EventCodec.readBatch(Unpooled.wrappedBuffer(frame), SCHEMA_LOOKUP).events();
  }

  /** Returns a copy with another length, other bytes, or both. It keeps at least the header. */
  static byte[] mutateFrame(byte[] frame, Random random) {
    int length =
        random.nextInt(4) == 0
            ? random.nextInt(Frames.HEADER_BYTES, frame.length + 8)
            : frame.length;
    byte[] mutated = Arrays.copyOf(frame, length);
    for (int count = random.nextInt(4); count > 0; count--) {
      int[] values = {0, 0x7f, 0x80, 0xff, random.nextInt()};
      mutated[random.nextInt(length)] = (byte) values[random.nextInt(values.length)];
    }
    return mutated;
  }

  private static ChangeEvent createEvent(Random random, TransactionInfo transaction) {
    int index = (int) createNumber(random) & Token.END_INDEX;
    Token token = new Token(TOKEN.historyId(), TOKEN.shard(), createNumber(random), index);
    Operation operation = Operation.values()[random.nextInt(Operation.values().length)];
    if (operation == Operation.DDL) {
      return new ChangeEvent(token, operation, TABLE, null, null, null, null, "DDL", transaction);
    }
    TableSchema schema = SCHEMAS.get(random.nextInt(SCHEMAS.size()));
    Row row = createRow(random, schema);
    Key key = random.nextInt(10) == 0 ? Key.of(random.nextLong()) : row.getKey();
    Row after = random.nextInt(4) == 0 ? null : row;
    Row before = random.nextInt(4) == 0 ? null : changeRow(random, row);
    return new ChangeEvent(token, operation, TABLE, schema, key, before, after, null, transaction);
  }

  private static Row changeRow(Random random, Row row) {
    Object[] values = row.getValues().toArray();
    List<Object> otherValues = createRow(random, row.getSchema()).getValues();
    for (int count = random.nextInt(6); count > 0; count--) {
      int column = random.nextInt(values.length);
      if (values[column] instanceof String text && random.nextInt(4) > 0) {
        int start = random.nextInt(text.length() + 1);
        int end = Math.min(text.length(), start + random.nextInt(100));
        values[column] =
            text.substring(0, start)
                + createText(random, random.nextInt(100))
                + text.substring(end);
      } else {
        values[column] = otherValues.get(column);
      }
    }
    return Row.of(row.getSchema(), values);
  }

  private static TransactionInfo createTransaction(Random random) {
    String uuid = new UUID(random.nextInt(2), -random.nextInt(2) * 0x5a5aL).toString();
    List<String> gtids =
        List.of(
            uuid + ":" + createNumber(random),
            uuid + ":" + random.nextInt(3),
            uuid + ":07",
            uuid + ":tag:7",
            uuid + ":",
            uuid.replace('0', 'F') + ":7",
            uuid.replace('-', '0') + ":7",
            "",
            "é😀");
    return new TransactionInfo(
        gtids.get(random.nextInt(gtids.size())), random.nextLong(), random.nextInt());
  }
}
