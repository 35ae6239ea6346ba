package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.json.RowJson;
import io.tidemark.protocol.row.Row;
import java.io.StringWriter;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks boundary values of each column type against literals and against SELECT. */
class ColumnValueIT extends RecordingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          DECIMAL(38,0) | REPEAT('9', 38) | "99999999999999999999999999999999999999"
          DECIMAL(20,10) | -1000000000.0000000001 | "-1000000000.0000000001"
          DECIMAL(4,4) | -0.05 | "-0.0500"
          DECIMAL(4,2) | -0.001 | "0.00"
          DECIMAL(8,2) ZEROFILL | 1.5 | "1.50"
          INT UNSIGNED | 4294967295 | 4294967295
          MEDIUMINT | -8388608 | -8388608
          BIGINT UNSIGNED | 18446744073709551615 | 18446744073709551615
          BOOLEAN | 7 | 7
          YEAR | 0 | 0
          YEAR | 2155 | 2155
          BIT(64) | 9223372036854775809 | 9223372036854775809
          BIT(1) | 1 | 1
          FLOAT | 1.2345678 | 1.2345678
          DOUBLE | 2e23 | 2.0E23
          DATE | '0000-00-00' | "0000-00-00"
          DATETIME(3) | '2026-00-00 01:02:03.4' | "2026-00-00 01:02:03.400"
          TIMESTAMP(2) | 0 | "0000-00-00 00:00:00.00"
          TIMESTAMP | '2026-01-01 05:30:00' | "2026-01-01 00:00:00"
          TIME | '-838:59:59' | "-838:59:59"
          TIME(1) | '-00:00:00.1' | "-00:00:00.1"
          TIME(4) | '-01:59:59.9999' | "-01:59:59.9999"
          TIME(6) | '-00:00:01.000001' | "-00:00:01.000001"
          ENUM('new', 'payé') CHARSET latin1 | 2 | "payé"
          ENUM('new') | 'invalid' | ""
          SET('a', 'b', 'ç') CHARSET utf16 | 5 | "a,ç"
          CHAR(4) CHARSET ucs2 | 'é中  ' | "é中"
          VARCHAR(4) CHARSET ucs2 | x'D800' | "\uFFFD"
          VARCHAR(4) CHARSET latin1 | x'80E9' | "€é"
          TEXT | '😀 ' | "😀 "
          BINARY(16) | x'01020000' | "AQIAAAAAAAAAAAAAAAAAAA=="
          POINT | POINT(1, 2) | "AAAAAAEBAAAAAAAAAAAA8D8AAAAAAAAAQA=="
          JSON | NULL | null
          JSON | 'null' | "null"
          JSON NOT NULL | NULL | "null"
          JSON | JSON_ARRAY(1.50, 1e15, DATE '2026-01-02') | "[1.50, 1e15, \\"2026-01-02\\"]"
          """)
  void decodesValue(String type, String expression, String expectedJson) throws Exception {
    session.recordChanges(
        "SET sql_mode = '', time_zone = '+05:30'", "CREATE TABLE t (v " + type + ")");
    Row row = recordOnlyRow("INSERT IGNORE INTO t VALUES (" + expression + ")");

    StringWriter json = new StringWriter();
    try (JsonGenerator generator = new JsonFactory().createGenerator(json)) {
      RowJson.writeRow(generator, row, Int64Format.NUMBER);
    }
    assertThat(json).hasToString("{\"v\":" + expectedJson + "}");
  }

  @Test
  void countsYearColumnsInTheSignednessBitmap() throws Exception {
    session.recordChanges("CREATE TABLE t (y YEAR, b BIT(3), s TINYINT, u TINYINT UNSIGNED)");
    assertThat(recordOnlyRow("INSERT INTO t VALUES (2026, 5, -1, 255)").getValues())
        .containsExactly(2026L, 5L, -1L, 255L);
  }

  @Test
  void includesGeneratedAndInvisibleColumnsButNotIndexExpressions() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (a INT, j JSON, INDEX ((a + 1)), INDEX ((CAST(j AS CHAR(9) ARRAY))), INDEX ((CAST(j->'$.n' AS UNSIGNED ARRAY))))",
        "ALTER TABLE t ADD s INT UNSIGNED AS (a * 2) STORED, ADD v CHAR(9) CHARSET latin1 AS (CONCAT(a, 'é')) VIRTUAL,"
            + " ADD i INT INVISIBLE DEFAULT 7, ADD f TEXT, ADD FULLTEXT (f)");
    assertThat(recordOnlyRow("INSERT INTO t (a, j) VALUES (3, '[\"x\"]')").getValues())
        .containsExactly(3L, "[\"x\"]", 6L, "3é", 7L, null);
    assertThat(recordOnlyRow("UPDATE t SET a = 4").getString("v")).isEqualTo("4é");
  }

  @Test
  void ignoresPaddingModeOfTheWriter() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (c CHAR(4), w CHAR(4) CHARSET utf32)",
        "SET sql_mode = PAD_CHAR_TO_FULL_LENGTH");
    assertThat(recordOnlyRow("INSERT INTO t VALUES ('a', 'b')").getValues())
        .containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JSON_SET(j, '$.text', 'short')",
        "JSON_SET(j, '$.b', 1, '$.\"a \\\\\"é\"', JSON_OBJECT('k', 1.50), '$.\"a \\\\\"é\".z', NULL)",
        "JSON_SET(j, '$.list[9]', 4, '$.list[last-9]', 0, '$.list[last]', 5)",
        "JSON_SET(j, '$.text[0]', 1, '$[0].list[0][0]', 2)",
        "JSON_SET(j, '$[0].added', 1, '$.list[2][0].added', 2)",
        "JSON_REMOVE(j, '$.list[0]', '$.list[last].a', '$.text')",
        "JSON_REMOVE(j, '$[0].list[2][last].a')",
        "JSON_REPLACE(j, '$.list[2].a', REPEAT('y', 300))"
      })
  void appliesPartialAndInPlaceJsonUpdates(String expression) throws Exception {
    String reset =
        "REPLACE INTO t VALUES (1, '[]', JSON_OBJECT('padding', REPEAT('x', 999),"
            + " 'text', 'a longer string', 'list', CAST('[1, 2, {\"a\": 3}]' AS JSON)))";
    String update = "UPDATE t SET j = " + expression;
    session.recordChanges("CREATE TABLE t (id INT PRIMARY KEY, unchanged JSON, j JSON)", reset);
    Row expectedRow = recordOnlyRow(update);

    session.recordChanges(reset, "SET binlog_row_value_options = PARTIAL_JSON");
    byte[] events = session.recordEvents(update);
    assertThat(Stream.generate(BinlogEventReader.of(events)::next).takeWhile(Objects::nonNull))
        .map(BinlogEvent::getType)
        .contains(EventType.PARTIAL_UPDATE_ROWS);
    assertThat(session.decodeChanges(events)).map(Change::after).containsExactly(expectedRow);
  }

  @Test
  void decodesLargeValues() throws Exception {
    session.recordChanges("CREATE TABLE t (b LONGBLOB, t LONGTEXT CHARSET latin1, j JSON)");
    Row row =
        recordOnlyRow(
            "INSERT INTO t VALUES (REPEAT('b', 17000000), REPEAT('é', 2000000), JSON_ARRAY(REPEAT('\"', 3000000)))");
    assertThat(row.getLength()).isGreaterThan(27_000_000);
  }

  /** Returns the row that {@code sql} logs, after checking that SELECT returns exactly that row. */
  private Row recordOnlyRow(String sql) throws Exception {
    Row row = session.recordChanges(sql).get(0).after();
    assertThat(session.selectRows("t")).containsExactly(row);
    return row;
  }
}
