package io.tidemark.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowWriter;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EventJsonWriterTest {
  private static final TableName TABLE = new TableName("shop", "orders");
  private static final Row ROW =
      Row.of(new TableSchema(TABLE, List.of(Column.of("id", ColumnType.BIGINT)), List.of(0)), 7);
  private static final Token TOKEN = new Token(1, 3, 9, 0);
  private static final TransactionInfo TRANSACTION = new TransactionInfo("uuid:9", 1000, 2);

  @Example
  void writesTheDebeziumEnvelope() throws IOException {
    assertThat(formatEvent(createInsert(ROW), null, Int64Format.NUMBER))
        .isEqualTo(
            """
            {"token":"%s","op":"c","key":{"id":7},"before":null,"after":{"id":7},\
            "source":{"shard":3,"db":"shop","table":"orders","gtid":"uuid:9","ts_ms":1000},\
            "transaction":{"id":"uuid:9","total_order":1,"event_count":2}}
            """,
            TOKEN);
  }

  @Example
  void writesDdlWithoutATable() throws IOException {
    var database = new TableName("é", "");
    String sql = "DROP\nDATABASE \"é\"";
    var event =
        new ChangeEvent(TOKEN, Operation.DDL, database, null, null, null, null, sql, TRANSACTION);

    assertThat(formatEvent(event, null, Int64Format.NUMBER))
        .isEqualTo(
            """
            {"token":"%s","op":"ddl","key":null,"before":null,"after":null,\
            "ddl":"DROP\\nDATABASE \\"é\\"",\
            "source":{"shard":3,"db":"é","table":null,"gtid":"uuid:9","ts_ms":1000},\
            "transaction":{"id":"uuid:9","total_order":1,"event_count":2}}
            """,
            TOKEN);
  }

  @Example
  void writesASnapshotRowWithItsCursor() throws IOException {
    var progress = new SnapshotProgress(new SnapshotCursor(TOKEN, new byte[] {1}), 5, 8);
    var event = ChangeEvent.forSnapshot(TOKEN, ROW, TransactionInfo.forSnapshot(1000));

    assertThat(formatEvent(event, progress, Int64Format.STRING))
        .isEqualTo(
            """
            {"token":"%s","op":"r","cursor":"%s","progress":{"row_count":5,"estimated_row_count":8},\
            "key":{"id":"7"},"before":null,"after":{"id":"7"},\
            "source":{"shard":3,"db":"shop","table":"orders","gtid":null,"ts_ms":1000},\
            "transaction":null}
            """,
            TOKEN.withCursor(progress.cursor()), progress.cursor());
  }

  @Example
  void writesAHeartbeat() throws IOException {
    var output = new ByteArrayOutputStream();
    try (var writer = new EventJsonWriter(output, Int64Format.NUMBER)) {
      writer.writeHeartbeat(TOKEN, null);

      assertThat(output.toString(UTF_8))
          .isEqualTo("{\"token\":\"%s\",\"op\":\"heartbeat\",\"source\":{\"shard\":3}}\n", TOKEN);
    }
  }

  @Property(seed = "1", tries = 5000)
  void writesRowsExactlyAsJacksonDoes(@ForAll long seed, @ForAll Int64Format int64Format)
      throws IOException {
    Row row = createRow(new Random(seed));
    var expected = new ByteArrayOutputStream();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(expected)) {
      generator.writeRaw("\"after\":");
      RowJson.writeRow(generator, row, int64Format);
      generator.writeRaw(",\"source\":");
    }

    assertThat(formatEvent(createInsert(row), null, int64Format))
        .contains(expected.toString(UTF_8));
  }

  private static Row createRow(Random random) {
    List<Column> columns = new ArrayList<>();
    RowWriter values = new RowWriter();
    for (int remainingCount = random.nextInt(20); remainingCount > 0; remainingCount--) {
      ColumnType type = ColumnType.values()[random.nextInt(ColumnType.values().length)];
      columns.add(Column.of("c" + (char) random.nextInt(400), type));
      byte[] text = createText(random);
      switch (type.getValueKind()) {
        case INTEGER -> values.writeObject(random.nextBoolean() ? null : random.nextLong());
        case FLOAT, DOUBLE -> values.writeDouble(random.nextGaussian());
        case DECIMAL -> values.writeObject(BigDecimal.valueOf(random.nextLong(), 2));
        case TEXT -> values.writeUtf8(text, 0, text.length);
        default -> values.writeBytes(text);
      }
    }
    return values.toRow(new TableSchema(TABLE, columns, List.of()));
  }

  /** Returns up to twice the writer's buffer size, with at most one byte that is not a letter. */
  private static byte[] createText(Random random) {
    byte[] text = "a".repeat(random.nextInt(1 << random.nextInt(12))).getBytes(UTF_8);
    if (text.length > 0) {
      text[random.nextInt(text.length)] = (byte) random.nextInt();
    }
    return text;
  }

  private static ChangeEvent createInsert(Row row) {
    return new ChangeEvent(
        TOKEN,
        Operation.CREATE,
        TABLE,
        row.getSchema(),
        row.getKey(),
        null,
        row,
        null,
        TRANSACTION);
  }

  /** Returns what the target has received before the writer is closed, which must be UTF-8. */
  private static String formatEvent(
      ChangeEvent event, SnapshotProgress snapshot, Int64Format int64Format) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var writer = new EventJsonWriter(output, int64Format)) {
      writer.writeEvent(event, snapshot);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(output.toByteArray())).toString();
    }
  }
}
