package io.tidemark.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowTest {
  private static final BigInteger MAX_UNSIGNED = new BigInteger("18446744073709551615");
  private static final Instant CREATED_AT = Instant.parse("2026-01-02T03:04:00.500Z");
  private static final TableSchema SCHEMA =
      new TableSchema(
          new TableName("shop", "orders"),
          List.of(
              new Column("total", ColumnType.DECIMAL, false, false, 6, 2),
              new Column("created_at", ColumnType.TIMESTAMP, false, false, 0, 3),
              new Column("id", ColumnType.BIGINT, true, false, 0, 0),
              new Column("delay", ColumnType.TIME, false, false, 0, 1),
              Column.of("quantity", ColumnType.INT)),
          List.of(2, 1, 0));
  private static final Row ROW = Row.of(SCHEMA, 5, CREATED_AT, MAX_UNSIGNED, "-100:00:01.5", null);

  @Test
  void convertsValuesToJavaTypes() {
    assertThat(ROW.getBigDecimal("TOTAL")).isEqualTo(new BigDecimal("5.00"));
    assertThat(ROW.getString("created_at")).isEqualTo("2026-01-02 03:04:00.500");
    assertThat(ROW.getInstant("created_at")).isEqualTo(CREATED_AT);
    assertThat(ROW.getObject("id")).isEqualTo(MAX_UNSIGNED);
    assertThat(ROW.getDuration("delay")).isEqualTo(Duration.ofHours(-100).minusMillis(1500));
    assertThat(ROW.getString("quantity")).isNull();
  }

  @Test
  void largeRowIsUnchangedWhenItsWriterIsReused() {
    TableSchema schema =
        new TableSchema(SCHEMA.getTable(), List.of(Column.of("data", ColumnType.BLOB)), List.of());
    byte[] value = new byte[2 << 20];
    RowWriter writer = new RowWriter();
    writer.writeBytes(value);
    Row row = writer.toRow(schema);
    writer.reset();
    writer.writeString("next row");
    assertThat(row.getBytes("data")).isEqualTo(value);
  }

  @Test
  void rejectsConversionsThatLoseInformation() {
    assertThatIllegalArgumentException().isThrownBy(() -> ROW.getLong("id"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ROW.getInt("quantity"))
        .withMessage("column 'quantity' of shop.orders is NULL");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ROW.getInt("price"))
        .withMessage("table shop.orders has no column 'price'");
  }

  @Test
  void normalizesClientKeyToTheKeyOfTheRow() {
    assertThat(SCHEMA.normalizeKey(Key.of(MAX_UNSIGNED.toString(), CREATED_AT, 5.0)))
        .isEqualTo(ROW.getKey())
        .hasSameHashCodeAs(ROW.getKey());
    assertThat(SCHEMA.normalizeKey(Key.of(MAX_UNSIGNED, CREATED_AT, "5.001")))
        .isNotEqualTo(ROW.getKey());
  }

  @Test
  void rejectsKeysThatDoNotFitThePrimaryKey() {
    assertRejected(Key.of(1), "one value for each of the columns [id, created_at, total]");
    assertRejected(Key.of(1, CREATED_AT, 1, 1), "one value for each");
    assertRejected(Key.of(1, CREATED_AT, null), "contains NULL");
    assertRejected(Key.of("1 OR 1", CREATED_AT, 1), "column 'id': expected a number");
    assertRejected(Key.of(1.5, CREATED_AT, 1), "expected an integer");
    assertRejected(Key.of(1, "yesterday", 1), "expected the format YYYY-MM-DD hh:mm:ss");
    assertRejected(Key.of(1, CREATED_AT, "1e999999999"), "more than 65");
    assertRejected(Key.of(1, CREATED_AT, "1".repeat(1_000_000)), "at most 400 characters");
  }

  private static void assertRejected(Key key, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SCHEMA.normalizeKey(key))
        .withMessageContaining(expectedMessage);
  }
}
