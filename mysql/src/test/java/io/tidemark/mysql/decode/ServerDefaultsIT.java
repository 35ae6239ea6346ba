package io.tidemark.mysql.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.RowKey;
import io.tidemark.mysql.compare.ScratchTables;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.mysql.control.TimeZoneTables;
import io.tidemark.mysql.ddl.CreateTableReader;
import io.tidemark.mysql.ddl.DdlStatement;
import io.tidemark.mysql.query.ResultLimit;
import io.tidemark.mysql.query.TableDescription;
import io.tidemark.mysql.query.TableReader;
import io.tidemark.mysql.testing.TestMysqlServer;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * On a server whose default zone has daylight saving time, the node's sessions give the values that
 * an application's session gives, and change none.
 */
@Timeout(120)
class ServerDefaultsIT {
  private static final TableName TABLE = new TableName(RecordingSession.DATABASE, "t");

  /** The zone repeats the local hour from 05:00 to 06:00 UTC, and skips one on March 14. */
  private static final String TIMESTAMPS =
      "(0), ('1970-01-01 00:00:01'), ('2027-03-14 06:59:59'), ('2027-03-14 07:00:00'),"
          + " ('2027-11-07 03:00:00'), ('2027-11-07 05:10:00'), ('2027-11-07 05:30:00.25'),"
          + " ('2027-11-07 06:00:00'), ('2027-11-07 06:10:00'), ('2027-11-07 06:30:00.25'),"
          + " ('2027-11-07 07:00:00'), ('2038-01-19 03:14:07.5')";

  private static final String DATES =
      "('0000-00-00'), ('0000-00-01'), ('0000-01-01'), ('2026-12-31 23:00:00'), ('2027-00-00'),"
          + " ('2027-00-05 01:00:00.4'), ('2027-01-01'), ('2027-02-28 23:00:00'), ('2027-02-30'),"
          + " ('2027-02-31 01:00:00'), ('2027-03-00'), ('2027-03-01'), ('9999-12-31')";

  private static TestMysqlServer server;
  private RecordingSession session;

  @BeforeAll
  static void startServer() throws Exception {
    server = TestMysqlServer.start(Map.of("default_time_zone", "America/New_York"));
  }

  @AfterAll
  static void stopServer() throws Exception {
    server.close();
  }

  @BeforeEach
  void openSession() throws SQLException {
    session = new RecordingSession(server);
  }

  @AfterEach
  void closeSession() throws SQLException {
    session.close();
  }

  @Test
  void knowsTheOffsetsOfAllZonesAfterAnUpdate() throws SQLException {
    server.execute(
        "SET @tokyo = (SELECT Time_zone_id FROM mysql.time_zone_name WHERE Name = 'Asia/Tokyo')",
        "SET @paris = (SELECT Time_zone_id FROM mysql.time_zone_name WHERE Name = 'Europe/Paris')",
        "INSERT INTO mysql.time_zone_name VALUES ('Own/Zone', @tokyo)",
        "UPDATE mysql.time_zone_transition_type SET `Offset` = 0 WHERE Time_zone_id = @paris");
    TimeZoneTables.updateTables(server.getEndpoint());

    assertThat(queryValues("SELECT CONVERT_TZ('2027-01-10 12:00:00', 'EST', 'Own/Zone')"))
        .containsExactly("2027-01-11 02:00:00");
    for (String time :
        List.of("1970-01-02T00:00:00", "2011-07-01T12:00:00", "2037-12-01T12:00:00")) {
      String sql =
          "SELECT CONCAT(Name, ' ', TIMESTAMPDIFF(SECOND, '%1$s', CONVERT_TZ('%1$s', 'UTC', Name))) FROM mysql.time_zone_name";
      Instant instant = Instant.parse(time + "Z");
      assertThat(queryValues(sql.formatted(time)))
          .containsAll(
              ZoneId.getAvailableZoneIds().stream()
                  .map(
                      name ->
                          name
                              + " "
                              + ZoneId.of(name).getRules().getOffset(instant).getTotalSeconds())
                  .toList());
    }
  }

  @Test
  void computesVirtualColumnsInTheServersZone() throws Exception {
    session.recordChanges(
        "CREATE TABLE t (id INT PRIMARY KEY, created_at TIMESTAMP, day DATE AS (DATE(created_at)), KEY (day))");
    Row row =
        session
            .recordChanges("INSERT INTO t (id, created_at) VALUES (1, '2027-01-01 22:00:00')")
            .get(0)
            .after();

    assertThat(row.toString()).contains("2027-01-02 03:00:00", "2027-01-01");
    assertThat(readRows(List.of(row.getKey()))).containsExactly(row);
    assertThat(readWhere("day", "2027-01-01")).containsExactly(row);
    assertThat(readWhere("day", "2027-01-02")).isEmpty();
    assertThat(session.scanRows("t", 1)).containsExactly(row);
    assertThat(session.selectRows("t")).containsExactly(row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP(2)", "DATETIME(1)", "DATE"})
  void findsComparesAndRepairsEveryStoredTime(String type) throws Exception {
    session.recordChanges(
        "SET sql_mode = 'ALLOW_INVALID_DATES', time_zone = '+00:00'",
        "CREATE TABLE t (k "
            + type
            + ", n INT, v INT AS (n + 1), other DATE DEFAULT '2027-02-30', PRIMARY KEY (k, n))");
    String values = (type.startsWith("TIMESTAMP") ? TIMESTAMPS : DATES).replace("(", "ROW(");
    List<Row> rows =
        session
            .recordChanges(
                "INSERT INTO t (k, n) SELECT * FROM (VALUES "
                    + values
                    + ") a, (VALUES ROW(1), ROW(2)) b (n) ORDER BY 1, 2")
            .stream()
            .map(Change::after)
            .toList();

    assertThat(session.scanRows("t", 1)).isEqualTo(rows);
    assertThat(readRows(rows.stream().map(Row::getKey).toList())).isEqualTo(rows);
    for (Row row : rows) {
      assertThat(readRows(List.of(row.getKey()))).containsExactly(row);
      assertThat(readWhere("k", row.getObject(0))).hasSize(2).contains(row);
      assertThat(
              TableReader.readMatchingRows(
                  session.getReaderConnection(), session.describeTable("t"), List.of(row), 9, 999))
          .containsExactly(row);
    }
    try (ComparisonConnection connection = openComparison()) {
      TableQueries queries = new TableQueries(connection.readLayout(TABLE));
      RowKey previous = null;
      for (RawRow row : connection.queryRows(queries.formatKeyQuery("TRUE"))) {
        RowKey key = queries.readKey(row);
        for (String condition :
            List.of(
                queries.formatKeyCondition(List.of(key)),
                queries.formatRangeCondition(previous, key))) {
          assertThat(connection.queryRows(queries.formatKeyQuery(condition)))
              .as(condition)
              .containsExactly(row);
        }
        previous = key;
      }
    }
    assertThat(selectRepairedValues("CONCAT_WS(' ', k + 0, n, v, other)"))
        .isEqualTo(
            queryValues(
                "SELECT /*+ SET_VAR(time_zone = '+00:00') */ CONCAT_WS(' ', k + 0, n, v, other) FROM shop.t"));
  }

  @Test
  void repairsWithTheValuesOfTheServersDefaults() throws Exception {
    createInvoices();
    session.recordChanges(
        "ALTER TABLE t ADD created_at TIMESTAMP DEFAULT '2027-01-01 22:00:00' AFTER id, ALGORITHM = INSTANT",
        "ALTER TABLE t ADD day DATE AS (DATE(created_at)), ALGORITHM = INSTANT");

    assertThat(selectRepairedValues("CONCAT_WS(' ', due_on, day)"))
        .containsExactly("2027-01-01", "2027-01-01");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "comparison", "repair", "definition"})
  void leavesNoSqlModeInAnOpenTable(String use) throws Exception {
    createInvoices();
    server.execute("FLUSH LOCAL TABLES shop.t");
    switch (use) {
      case "read" ->
          assertThat(session.selectRows("t"))
              .extracting(row -> row.getObject(2))
              .containsOnlyNulls();
      case "comparison" -> {
        try (ComparisonConnection connection = openComparison()) {
          connection.readLayout(TABLE);
        }
      }
      case "repair" -> selectRepairedValues("id");
      default -> {
        try (Connection connection = server.openConnection()) {
          byte[] events = session.recordEvents("CREATE TABLE IF NOT EXISTS shop.t (id INT)");
          server.execute("FLUSH LOCAL TABLES shop.t");
          CreateTableReader.readStatement(
              connection, DdlStatement.parse(events, session.refreshCatalog()));
        }
      }
    }

    // Consecutive connections use each of MySQL's table caches.
    for (int index = 0; index < 32; index++) {
      assertThat(queryValues("SELECT due_on FROM shop.t")).containsOnlyNulls();
    }
  }

  private void createInvoices() throws Exception {
    session.recordEvents(
        "CREATE TABLE t (id INT PRIMARY KEY, due_text VARCHAR(10))",
        "INSERT INTO t VALUES (1, ''), (2, '2027-02-30')",
        "ALTER TABLE t ADD due_on DATE AS (STR_TO_DATE(due_text, '%Y-%m-%d')), ALGORITHM = INSTANT");
  }

  /** Returns {@code expression} for each row that a repair of the whole table logs. */
  private static List<String> selectRepairedValues(String expression) throws SQLException {
    try (ComparisonConnection connection = openComparison()) {
      TableQueries queries = new TableQueries(connection.readLayout(TABLE));
      try (ScratchTables scratch = new ScratchTables(openComparison(), queries)) {
        scratch.writeRepair(connection, "TRUE", Map.of());
        return connection
            .queryRows("SELECT " + expression + " FROM mysql.tidemark_repair_events")
            .stream()
            .map(row -> row.getString(0))
            .toList();
      }
    }
  }

  private static ComparisonConnection openComparison() throws SQLException {
    return new ComparisonConnection(server.getEndpoint(), Duration.ofMinutes(1));
  }

  private List<Row> readRows(List<Key> keys) throws SQLException {
    return TableReader.readRows(
        session.getReaderConnection(), session.describeTable("t"), keys, 1 << 20);
  }

  private List<Row> readWhere(String column, Object value) throws SQLException {
    TableDescription description = session.describeTable("t");
    List<Key> values = List.of(Key.of(value).withColumnNames(List.of(column)));
    return TableReader.readWhere(
            session.getReaderConnection(), description, values, new ResultLimit(1 << 20))
        .get(0);
  }

  private static List<String> queryValues(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = server.openConnection();
        ResultSet result = connection.createStatement().executeQuery(sql)) {
      while (result.next()) {
        byte[] value = result.getBytes(1);
        values.add(value == null ? null : new String(value, StandardCharsets.UTF_8));
      }
    }
    return values;
  }
}
