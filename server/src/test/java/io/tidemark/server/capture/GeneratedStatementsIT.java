package io.tidemark.server.capture;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.decode.ChangeReader;
import io.tidemark.mysql.decode.TransactionDecoder;
import io.tidemark.server.log.LoggedTransaction;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks that DDL whose text MySQL generates gives equal definitions and rightly named events. */
class GeneratedStatementsIT extends ReplicationFixture {
  private static final List<String> DICTIONARY_QUERIES =
      List.of(
          "TABLE_NAME, TABLE_COLLATION, CREATE_OPTIONS, TABLE_COMMENT FROM %s.TABLES WHERE TABLE_SCHEMA",
          "TABLE_NAME, COLUMN_NAME, COLUMN_TYPE, COLUMN_DEFAULT, COLLATION_NAME, EXTRA, GENERATION_EXPRESSION FROM %s.COLUMNS WHERE TABLE_SCHEMA",
          "TABLE_NAME, VIEW_DEFINITION, CHARACTER_SET_CLIENT FROM %s.VIEWS WHERE TABLE_SCHEMA",
          "ROUTINE_NAME, DTD_IDENTIFIER, ROUTINE_DEFINITION, ROUTINE_COMMENT FROM %s.ROUTINES WHERE ROUTINE_SCHEMA",
          "TRIGGER_NAME, DEFINER, ACTION_STATEMENT FROM %s.TRIGGERS WHERE TRIGGER_SCHEMA",
          "GRANTEE, TABLE_NAME FROM %s.TABLE_PRIVILEGES WHERE TABLE_SCHEMA");

  @BeforeEach
  void createDatabase() throws SQLException {
    log.losesCorrections = false;
    write("DROP DATABASE shop", "CREATE DATABASE shop");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMPORARY TABLE x (s TEXT) CHARSET latin1 COMMENT 'é'; CREATE TABLE t LIKE x; INSERT INTO t VALUES ('crème')",
        "SET sql_mode = ANSI; CREATE TABLE t (s VARCHAR(9)) CHARSET latin1 SELECT 'crème' s",
        "SET sql_mode = ANSI, binlog_transaction_compression = 1; CREATE TABLE u (s TEXT) CHARSET latin1 SELECT 'é' s; ALTER TABLE u ADD n INT, RENAME t",
        "SET sql_mode = ANSI; CREATE TABLE t (s LONGTEXT) CHARSET latin1 SELECT REPEAT('é', 600000) s",
        "SET sql_quote_show_create = 0; CREATE TABLE t SELECT 1 `select`, 2 `1e5`, 3 `_utf8`",
        "SET sql_mode = ANSI, sql_generate_invisible_primary_key = 1; CREATE TABLE t (s TEXT) CHARSET latin1; INSERT INTO t VALUES ('é')",
        "CREATE TABLE u (e ENUM('大阪', 'a'), s CHAR(9) DEFAULT 'Wrocław'); INSERT INTO u SET e = 1; SET NAMES latin1; USE mysql; CREATE TABLE shop.t SELECT * FROM shop.u",
        "CREATE TABLE t (e ENUM('😀', '😎', '?', 'a''b') NOT NULL DEFAULT '😎', s SET('🍵', 'x')) SELECT '😀' e, '🍵,x' s",
        "CREATE TABLE t (n INT COMMENT '`\\\\', `'\n)` INT AS (LENGTH('\\'`'))) PARTITION BY KEY (n) (PARTITION p COMMENT 'a\n) b') SELECT 1 n",
        "SET sql_mode = NO_BACKSLASH_ESCAPES; CREATE TABLE IF NOT EXISTS t (s CHAR(9) DEFAULT 'a\\b', e ENUM('a\\b'), g TEXT AS (CONCAT(s, 'é'))) PARTITION BY KEY (s) SELECT 'x' s"
      })
  void correctsAGeneratedCreateTable(String script) throws Exception {
    write(("USE shop;" + script).split(";"));

    assertDefinitionsEqual();
    assertThat(replica.query("TABLE shop.t")).hasSize(1).isEqualTo(primary.query("TABLE shop.t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (s TEXT, \"'\n)\" INT) CHARSET latin1 COMMENT 'é''\\\\' COMPRESSION 'zlib' SELECT 'é' s",
        "CREATE TABLE t (s LONGTEXT) COLLATE latin1_bin ROW_FORMAT COMPACT MAX_ROWS 9 PARTITION BY KEY (n) SELECT REPEAT('é', 600000) s, 1 n",
        "SET sql_generate_invisible_primary_key = 1; CREATE TABLE t (s TEXT) CHARSET latin1; INSERT INTO t VALUES ('é')",
        "CREATE TEMPORARY TABLE x (s TEXT) CHARSET latin1; CREATE TABLE t LIKE x; INSERT INTO t VALUES ('é')",
        "SET sql_mode = ''; CREATE TABLE t (s TEXT) COLLATE latin1_bin MAX_ROWS 9 SELECT 'é' s",
        "SET sql_mode = ''; CREATE TEMPORARY TABLE x (s TEXT) CHARSET latin1 COMMENT 'é'; CREATE TABLE t LIKE x; INSERT INTO t VALUES ('é')"
      })
  void keepsTheTableOptionsWithoutACorrection(String script) throws Exception {
    log.losesCorrections = true;

    correctsAGeneratedCreateTable("SET sql_mode = ANSI;" + script);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "ANSI, false", "ANSI, true"})
  void keepsTheBackslashesOfExpressions(String otherModes, boolean losesCorrections)
      throws Exception {
    log.losesCorrections = losesCorrections;
    String elements =
        """
        (id INT PRIMARY KEY, name VARCHAR(9) DEFAULT 'a\\\\b' COMMENT '(\\\\', label ENUM('a\\\\b', ')'),
        path VARCHAR(40) AS (CONCAT('C:\\', name, '\\\\', '\n')) STORED,
        share VARCHAR(40) DEFAULT (CONCAT('\\\\', name)),
        KEY ((LENGTH(REPLACE(name, '\\', '')))), CHECK (name <> '\\\\'))
        """;

    write(
        "SET sql_mode = 'NO_BACKSLASH_ESCAPES," + otherModes + "'",
        "CREATE TABLE shop.selected " + elements + " SELECT 1 AS id",
        "SET sql_generate_invisible_primary_key = 1",
        "CREATE TABLE shop.generated_key " + elements.replace("PRIMARY KEY", ""));

    assertDefinitionsEqual();
    for (String sql :
        List.of(
            "SELECT EXPRESSION FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = 'shop' ORDER BY 1",
            "SELECT CHECK_CLAUSE FROM information_schema.CHECK_CONSTRAINTS WHERE CONSTRAINT_SCHEMA = 'shop'",
            "TABLE shop.selected")) {
      assertThat(replica.query(sql)).isNotEmpty().isEqualTo(primary.query(sql));
    }
  }

  /** In the named zone, 01:30 UTC is the second 02:30 of 2030-10-27. */
  @ParameterizedTest
  @ValueSource(strings = {"+00:00", "+08:00", "Test/Daylight"})
  void keepsTimestampDefaultsInAnyTimeZone(String timeZone) throws Exception {
    write(
        "INSERT IGNORE INTO mysql.time_zone VALUES (9001, 'N')",
        "INSERT IGNORE INTO mysql.time_zone_name VALUES ('Test/Daylight', 9001)",
        "INSERT IGNORE INTO mysql.time_zone_transition_type VALUES (9001, 0, 3600, 0, 'CET'), (9001, 1, 7200, 1, 'CEST')",
        "INSERT IGNORE INTO mysql.time_zone_transition VALUES (9001, 1901149200, 1), (9001, 1919293200, 0)");
    String columns =
        """
        (earliest TIMESTAMP NOT NULL STORAGE DISK DEFAULT '1970-01-01 00:00:01+00:00',
        `due``at` TIMESTAMP(3) NULL DEFAULT '2030-10-27 01:30:00.250+00:00' ON UPDATE NOW(3),
        zero TIMESTAMP DEFAULT 0, local_time DATETIME DEFAULT '2030-01-01',
        `\n  ``a`` timestamp NULL DEFAULT '2030-01-01 00:00:00'` TIMESTAMP DEFAULT NOW())
        """;

    write(
        "SET sql_mode = '', time_zone = '" + timeZone + "'",
        "CREATE TEMPORARY TABLE shop.staging " + columns,
        "CREATE TABLE shop.copied LIKE shop.staging",
        "CREATE TABLE shop.selected SELECT * FROM shop.copied",
        "SET sql_generate_invisible_primary_key = 1",
        "CREATE TABLE shop.generated_key " + columns);

    assertDefinitionsEqual();
    for (String table : List.of("copied", "selected", "generated_key")) {
      String sql = "SHOW CREATE TABLE shop." + table;
      assertThat(replica.query(sql)).isEqualTo(primary.query(sql));
    }
  }

  @Test
  @ExpectedToFail(
      value = "MySQL prints a FLOAT default with six digits",
      withExceptions = AssertionError.class)
  void keepsTheSeventhDigitOfAFloatDefault() throws Exception {
    write("CREATE TABLE shop.limits (amount FLOAT DEFAULT 9999.999) SELECT 1 AS id");

    assertDefinitionsEqual();
    String sql = "SELECT ROUND(DEFAULT(amount), 3) FROM shop.limits";
    assertThat(replica.query(sql)).isEqualTo(primary.query(sql));
  }

  @Test
  @ExpectedToFail(
      value = "Under ANSI, only the correction has the options of indexes",
      withExceptions = AssertionError.class)
  void keepsTheIndexOptionsWithoutACorrection() throws Exception {
    log.losesCorrections = true;

    write("SET sql_mode = ANSI", "CREATE TABLE shop.t (KEY (n) INVISIBLE) SELECT 1 n");

    replica.awaitCaughtUp();
    String sql = "SHOW CREATE TABLE shop.t";
    assertThat(replica.query(sql)).isEqualTo(primary.query(sql));
  }

  @Test
  @ExpectedToFail(
      value =
          "MySQL logs the character set of EXECUTE, but has parsed the text with that of PREPARE",
      withExceptions = AssertionError.class)
  void keepsTheCharacterSetOfPreparedDdl() throws Exception {
    write(
        "CREATE TABLE shop.t (id INT PRIMARY KEY)",
        "PREPARE alteration FROM 'ALTER TABLE shop.t ADD s CHAR(9) DEFAULT ''é'''",
        "SET NAMES latin1",
        "EXECUTE alteration");

    assertDefinitionsEqual();
  }

  @ParameterizedTest
  @CsvSource({"latin1, résumé", "cp1251, заказ", "gbk, 乣乗名", "sjis, 表ｱ", "ujis, 丂表", "gb18030, ñ名"})
  void convertsGeneratedNamesToTheClientCharacterSet(String characterSet, String name)
      throws Exception {
    long position = getLastPosition();

    writeEncoded(
        characterSet,
        """
        CREATE TABLE `%1$s` (id INT KEY);
        CREATE USER '%1$s' IDENTIFIED BY 'password';
        GRANT SELECT ON `%1$s` TO '%1$s';
        CREATE VIEW `v%1$s` (`%1$s`, b) AS SELECT '%1$s', id FROM `%1$s`;
        CREATE PROCEDURE shop.`%1$s`(`%1$s` INT) COMMENT '%1$s' SELECT '%1$s';
        CREATE FUNCTION `f%1$s`() RETURNS ENUM('%1$s') RETURN '%1$s';
        CREATE DEFINER = '%1$s' TRIGGER `%1$s` BEFORE INSERT ON `%1$s` FOR EACH ROW SET @a = '%1$s';
        SET sql_mode = ANSI_QUOTES;
        ALTER VIEW `v%1$s` (`%1$s`) AS SELECT 1
        """
            .formatted(name));

    assertDefinitionsEqual();
    assertThat(listEventTables(position))
        .containsExactly(name, "v" + name, "", "", name, "v" + name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"latin1", "cp866"})
  void readsANoBreakSpaceAsWhitespace(String characterSet) throws Exception {
    long position = getLastPosition();

    writeEncoded(
        characterSet,
        "CREATE TABLE t (id INT);ALTER TABLE t ADD n INT;TRUNCATE TABLE t"
            .replace(' ', (char) 0xA0));

    assertDefinitionsEqual();
    assertThat(listEventTables(position)).containsExactly("t", "t", "t");
  }

  /** Runs {@code script} in the {@code mysql} client, which sends its bytes unchanged. */
  private void writeEncoded(String characterSet, String script) throws Exception {
    String utf8Hex = HexFormat.of().formatHex(("USE shop;" + script).getBytes(UTF_8));
    String hex =
        primary.queryValue("HEX(CONVERT(_utf8mb4 x'" + utf8Hex + "' USING " + characterSet + "))");
    MysqlEndpoint endpoint = primary.mysql.getEndpoint();
    Process client =
        new ProcessBuilder(
                MysqlInstallation.locate().getHomeDirectory().resolve("bin/mysql").toString(),
                "--no-defaults",
                "--default-character-set=" + characterSet,
                "--host=" + endpoint.host(),
                "--port=" + endpoint.port(),
                "--user=" + endpoint.user(),
                "--password=" + endpoint.password())
            .redirectErrorStream(true)
            .start();
    try (OutputStream input = client.getOutputStream()) {
      input.write(HexFormat.of().parseHex(hex));
    }
    String output = new String(client.getInputStream().readAllBytes(), UTF_8);
    assertThat(client.waitFor()).as(output).isZero();
  }

  private List<String> listEventTables(long afterPosition) {
    List<String> tables = new ArrayList<>();
    for (LoggedTransaction transaction : readLogAfter(afterPosition)) {
      try (ChangeReader changes =
          new TransactionDecoder()
              .openChanges(transaction.openEvents(), transaction.getCatalog())) {
        changes.readAll().forEach(change -> tables.add(change.table().table()));
      }
    }
    return tables;
  }

  private void assertDefinitionsEqual() throws SQLException {
    replica.awaitCaughtUp();
    for (String query : DICTIONARY_QUERIES) {
      String sql = "SELECT " + query.formatted("information_schema") + " = 'shop' ORDER BY 1, 2";
      assertThat(replica.query(sql)).isEqualTo(primary.query(sql));
    }
  }
}
