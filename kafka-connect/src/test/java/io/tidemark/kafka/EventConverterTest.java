package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.debezium.transforms.outbox.EventRouter;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.TransactionInfo;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.math.BigInteger;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.apache.avro.SchemaBuilder;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class EventConverterTest {
  private static final Column ID = Column.of("id", ColumnType.INT);

  @Property(tries = 200, seed = "1")
  void producesValidTopicsAndAvroNames(
      @ForAll @StringLength(min = 1, max = 64) @Chars({'a', '2', '-', '_', '.', ' ', '$', 'я'})
          String name,
      @ForAll boolean usesUnicodeEscapes,
      @ForAll boolean isCascade) {
    String mode = usesUnicodeEscapes ? "avro_unicode" : "avro";
    var settings =
        Map.of(
            "topic.prefix",
            "eu-1",
            "schema.name.adjustment.mode",
            mode,
            "field.name.adjustment.mode",
            mode);
    Row row = createRow(name, Column.of(name, ColumnType.INT), 1);
    SourceRecord record =
        convertRow(settings, isCascade ? Operation.CASCADE : Operation.DELETE, row).get(0);

    assertThat(Topic.isValid(record.topic())).isTrue();
    validateAvroNames(record.keySchema());
    validateAvroNames(record.valueSchema());
  }

  @Test
  void givesCascadesValidAvroNamesWithoutAdjustment() {
    Schema schema =
        convertRow(Map.of(), Operation.CASCADE, createRow("items", ID, 1)).get(0).valueSchema();
    assertThat(schema.name()).isEqualTo("__tidemark_cascade.p.shop.items.Cascade");
    validateAvroNames(schema);
  }

  @Test
  void keepsTheWholeKeyWhenASelectionOmitsItsColumns() {
    var table =
        new TableSchema(
            new TableName("shop", "t"),
            List.of(ID, Column.of("status", ColumnType.TEXT), Column.of("region", ColumnType.TEXT)),
            List.of(2, 0));
    ChangeEvent event =
        ChangeEvent.forSnapshot(
            new Token(1, 0, 1, 0), Row.of(table, 7, "NEW", "eu"), TransactionInfo.forSnapshot(5));
    List<TopicMessage> messages = new ArrayList<>();
    var converter =
        new EventConverter(ShardConverterTest.createConfig(Map.of()), InstantSource.system());
    converter.convertEvent(event, messages);
    converter.convertEvent(
        TableSelection.of("shop.t").columns("status", "id").bindTo(table).projectEvent(event),
        messages);

    SourceRecord projected = messages.get(1).toRecord(Map.of(), Map.of());
    assertThat(projected.key())
        .isEqualTo(messages.get(0).key())
        .hasToString("Struct{region=eu,id=7}");
    assertThat(((Struct) projected.value()).get("after")).hasToString("Struct{id=7,status=NEW}");
  }

  @Test
  void keepsTruncatedTopicNamesDistinct() {
    String table = "история_изменений_адресов_доставки_покупателей";
    assertThat(List.of(table, table + "2"))
        .map(name -> convertRow(Map.of(), Operation.DELETE, createRow(name, ID, 1)).get(0).topic())
        .allMatch(Topic::isValid)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesColumnsWithTheSameAdjustedName() {
    var table =
        new TableSchema(
            new TableName("shop", "t"),
            List.of(Column.of("a-b", ColumnType.INT), Column.of("a_b", ColumnType.INT)),
            List.of());
    assertThatThrownBy(
            () ->
                convertRow(
                    Map.of("field.name.adjustment.mode", "avro"),
                    Operation.DELETE,
                    Row.of(table, 1, 2)))
        .hasMessageContainingAll("a-b and a_b", "avro_unicode");
  }

  @Test
  void passesTruncatesAndCascadesThroughTheOutboxRouter() {
    var settings =
        Map.of("transforms", "outbox", "transforms.outbox.type", EventRouter.class.getName());
    try (var router = new EventRouter<SourceRecord>()) {
      router.configure(Map.of());
      for (Operation operation : List.of(Operation.TRUNCATE, Operation.CASCADE)) {
        SourceRecord record = convertRow(settings, operation, createRow("outbox", ID, 1)).get(0);
        assertThat(router.apply(record)).isSameAs(record);
      }
    }
  }

  @Test
  void sendsTruncatesInAnEnvelopeUnlessSkipped() {
    Row row = createRow("t", ID, 1);
    assertThat(convertRow(Map.of(), Operation.TRUNCATE, row).get(0).valueSchema().name())
        .isEqualTo("p.shop.t.Envelope");
    assertThat(convertRow(Map.of("skipped.operations", "t"), Operation.TRUNCATE, row)).isEmpty();
  }

  @Test
  void keepsTheDefaultKeysOfUnsignedAndTimestampColumns() {
    Row unsigned = createRow("t", new Column("id", ColumnType.BIGINT, true, false, 0, 0), 5);
    assertThat(
            convertRow(Map.of(), Operation.DELETE, unsigned)
                .get(0)
                .keySchema()
                .field("id")
                .schema()
                .type())
        .isEqualTo(Schema.Type.BYTES);
    Row timestamp =
        createRow(
            "t",
            new Column("id", ColumnType.TIMESTAMP, false, false, 0, 2),
            "2018-06-20 13:37:03.50");
    assertThat(convertRow(Map.of(), Operation.DELETE, timestamp).get(0).key())
        .hasToString("Struct{id=2018-06-20T13:37:03.500Z}");
  }

  @Test
  void refusesValuesThatTheSelectedTypeCannotHold() {
    assertValueIsRefused(
        "bigint.unsigned.handling.mode", "long", ColumnType.BIGINT, BigInteger.TWO.pow(63));
    assertValueIsRefused("time.precision.mode", "connect", ColumnType.TIME, "24:00:00");
    assertValueIsRefused("time.precision.mode", "connect", ColumnType.TIME, "-00:00:01");
    assertValueIsRefused(
        "time.precision.mode",
        "adaptive_time_microseconds",
        ColumnType.TIMESTAMP,
        "0000-00-00 00:00:00");
  }

  private static void assertValueIsRefused(
      String setting, String mode, ColumnType type, Object value) {
    var column = new Column("sample", type, type == ColumnType.BIGINT, false, 0, 0);
    Row row =
        Row.of(new TableSchema(new TableName("shop", "t"), List.of(column), List.of()), value);
    assertThatThrownBy(() -> convertRow(Map.of(setting, mode), Operation.DELETE, row))
        .hasMessageContainingAll(value.toString(), "column sample of shop.t", setting);
  }

  /** Throws if Avro refuses a record or field name in {@code schema}. */
  private static void validateAvroNames(Schema schema) {
    if (schema.type() == Schema.Type.STRUCT) {
      var fields = SchemaBuilder.record(schema.name()).fields();
      for (Field field : schema.fields()) {
        fields.requiredInt(field.name());
        validateAvroNames(field.schema());
      }
      new org.apache.avro.Schema.Parser().parse(fields.endRecord().toString());
    }
  }

  private static Row createRow(String table, Column keyColumn, Object value) {
    return Row.of(
        new TableSchema(new TableName("shop", table), List.of(keyColumn), List.of(0)), value);
  }

  private static List<SourceRecord> convertRow(
      Map<String, String> settings, Operation operation, Row before) {
    boolean hasRow = operation != Operation.TRUNCATE;
    var event =
        new ChangeEvent(
            new Token(1, 0, 1, 0),
            operation,
            before.getSchema().getTable(),
            hasRow ? before.getSchema() : null,
            hasRow ? before.getKey() : null,
            hasRow ? before : null,
            null,
            null,
            new TransactionInfo("gtid", 5, 1));
    List<TopicMessage> messages = new ArrayList<>();
    new EventConverter(ShardConverterTest.createConfig(settings), InstantSource.system())
        .convertEvent(event, messages);
    return messages.stream().map(message -> message.toRecord(Map.of(), Map.of())).toList();
  }
}
