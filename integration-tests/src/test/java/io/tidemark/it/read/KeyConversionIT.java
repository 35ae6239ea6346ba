package io.tidemark.it.read;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads keys that are converted to their columns' types, or by DDL, on every interface. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeyConversionIT {
  private static final String MISMATCH = "KEY_MISMATCH";
  private static final String CREATE_SHADOW = "CREATE TABLE %1$s_new LIKE %1$s;";
  private static final String REPLACE_KEY =
      "ALTER TABLE %1$s_new DROP id, CHANGE new_id id INT PRIMARY KEY;";
  private static final String SWAP_TABLES =
      "RENAME TABLE %1$s TO %1$s_old, %1$s_new TO %1$s;DROP TABLE %1$s_old";
  private static final String CREATE_ORDERS =
      "CREATE TABLE %1$s (id INT PRIMARY KEY, n INT, new_id INT NOT NULL DEFAULT 0);";
  private static final String COPY_WITHOUT_KEY =
      "CREATE TABLE %1$s_new SELECT n, new_id FROM %1$s;";
  private static final String ADD_KEY = "ALTER TABLE %1$s_new CHANGE new_id id INT PRIMARY KEY;";
  private static final String EXCHANGE_TABLES =
      "RENAME TABLE %1$s TO %1$s_old, %1$s_new TO %1$s, %1$s_old TO %1$s_new;";
  private static ReadInterfaces interfaces;
  private static int tableCount;
  private String table;

  @BeforeAll
  static void startCluster() throws Exception {
    interfaces = new ReadInterfaces();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    interfaces.close();
  }

  @BeforeEach
  void chooseTable() {
    table = "shop.t" + ++tableCount;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT                        | 7                       | 8                     | MODIFY id BIGINT UNSIGNED
          INT                        | 7                       | 8                     | MODIFY id BIGINT COMMENT 'as'
          INT                        | 7                       | 8                     | MODIFY id DECIMAL(9,2)
          DECIMAL(4,1)               | 1.5                     | 2.5                   | CHANGE id id DECIMAL(9,3)
          VARCHAR(9)                 | 'ORD10001'              | 'ORD10002'            | MODIFY id VARCHAR(40)
          VARCHAR(9) CHARSET latin1  | 'José'                  | 'Zoë'                 | CONVERT TO CHARACTER SET utf8mb4
          VARCHAR(9)                 | 'a'                     | 'b'                   | MODIFY id CHAR(9) COLLATE utf8mb4_bin
          BINARY(2)                  | 'ab'                    | 'cd'                  | CONVERT TO CHARACTER SET latin1
          BINARY(2)                  | 'a'                     | 'b'                   | MODIFY id VARBINARY(9)
          ENUM('a','b')              | 'a'                     | 'b'                   | MODIFY id ENUM('c','b','a')
          ENUM('a','b')              | 'a'                     | 'b'                   | MODIFY id VARCHAR(9)
          DATETIME                   | '2026-01-02 03:04:05'   | '2026-01-03'          | MODIFY id DATETIME(3)
          VARCHAR(9) CHARSET cp932   | _cp932 x'8790'          | _cp932 x'81E0'        | MODIFY n BIGINT
          FLOAT                      | 1.1                     | 2.5                   | MODIFY n BIGINT, ADD c INT
          """)
  void givesTheRowOrNullAfterAChangeThatKeepsValues(
      String type, String value, String deletedValue, String clause) throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id %s PRIMARY KEY, n INT)".formatted(table, type),
        "INSERT INTO %s VALUES (%s, 1), (%s, 2)".formatted(table, value, deletedValue),
        "DELETE FROM %s WHERE n = 2".formatted(table),
        "ALTER TABLE %s %s".formatted(table, clause));

    assertThat(readBack(0)).containsOnly("1");
    assertThat(readBack(1)).containsOnly("null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          VARCHAR(9)      | 'ORD10001'                | ALTER TABLE %s MODIFY id VARBINARY(9)
          VARCHAR(9)      | 'a-b'                     | ALTER TABLE %s MODIFY id VARBINARY(9)
          VARCHAR(9)      | 'ORD10001'                | ALTER TABLE %s CONVERT TO CHARACTER SET binary
          VARCHAR(9)      | 'abc'                     | ALTER TABLE %s MODIFY id BINARY(9)
          VARCHAR(9)      | 'abc '                    | ALTER TABLE %s MODIFY id CHAR(9)
          VARCHAR(9)      | '007'                     | ALTER TABLE %s MODIFY id INT
          VARCHAR(9)      | '1.25'                    | ALTER TABLE %s MODIFY id DECIMAL(4,1)
          VARCHAR(9)      | '2026-1-2'                | ALTER TABLE %s MODIFY id DATE
          VARCHAR(9)      | '2'                       | ALTER TABLE %s MODIFY id ENUM('a','b')
          VARCHAR(9)      | 'abcdef'                  | SET sql_mode = '';ALTER TABLE %s MODIFY id VARCHAR(3)
          VARCHAR(9)      | 'a€я'                     | SET sql_mode = '';ALTER TABLE %s CONVERT TO CHARACTER SET ascii
          VARBINARY(9)    | 'abc'                     | ALTER TABLE %s MODIFY id VARCHAR(9)
          VARBINARY(9)    | 'abc'                     | ALTER TABLE %s MODIFY id BINARY(9)
          VARBINARY(9)    | '12'                      | ALTER TABLE %s MODIFY id INT
          BINARY(3)       | 'abc'                     | ALTER TABLE %s MODIFY id BINARY(9)
          INT             | 7                         | ALTER TABLE %s MODIFY id VARCHAR(9)
          INT             | 7                         | ALTER TABLE %s MODIFY id VARBINARY(9)
          INT             | 7                         | ALTER TABLE %s MODIFY id YEAR
          INT             | 2                         | ALTER TABLE %s MODIFY id ENUM('a','b')
          INT             | 20260102                  | ALTER TABLE %s MODIFY id DATE
          INT             | 16777217                  | ALTER TABLE %s MODIFY id FLOAT
          INT             | 300                       | SET sql_mode = '';ALTER TABLE %s MODIFY id TINYINT
          INT             | 7                         | ALTER TABLE %s DROP PRIMARY KEY, DROP id, ADD id INT NOT NULL DEFAULT 8 PRIMARY KEY
          INT             | 7                         | ALTER TABLE %s RENAME COLUMN id TO x, ADD id INT NOT NULL DEFAULT 8, DROP PRIMARY KEY, ADD PRIMARY KEY (id)
          DECIMAL(4,2)    | 1.25                      | ALTER TABLE %s MODIFY id DECIMAL(4,1)
          DECIMAL(4,2)    | 1.25                      | ALTER TABLE %s MODIFY id INT
          DECIMAL(4,2)    | 1.25                      | ALTER TABLE %s MODIFY id DECIMAL(4,1);ALTER TABLE %<s MODIFY id DECIMAL(4,2)
          FLOAT           | 1.1                       | ALTER TABLE %s MODIFY id DOUBLE
          DOUBLE          | 1.123456789               | ALTER TABLE %s MODIFY id FLOAT
          DATETIME(3)     | '2026-01-02 03:04:05.600' | ALTER TABLE %s MODIFY id DATETIME
          DATETIME        | '2026-01-02 03:04:05'     | SET time_zone = '+02:00';ALTER TABLE %s MODIFY id TIMESTAMP
          DATE            | '2026-01-02'              | ALTER TABLE %s MODIFY id DATETIME
          DATE            | '2026-01-02'              | ALTER TABLE %s MODIFY id INT
          TIME(1)         | '03:04:05.6'              | ALTER TABLE %s MODIFY id TIME
          ENUM('5','7')   | '7'                       | ALTER TABLE %s MODIFY id INT
          SET('a','b')    | 'a,b'                     | ALTER TABLE %s MODIFY id SET('b','a')
          ENUM('post')    | 'post'                    | ALTER TABLE %s MODIFY id ENUM('POST');ALTER TABLE %<s MODIFY id VARCHAR(8) COLLATE utf8mb4_bin
          ENUM('express') | 'express'                 | CREATE TABLE %s_new (id VARCHAR(4) PRIMARY KEY, n INT);INSERT IGNORE %<s_new TABLE %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          CHAR(8)         | 'post'                    | SET sql_mode = 'STRICT_ALL_TABLES,PAD_CHAR_TO_FULL_LENGTH';ALTER TABLE %s MODIFY id VARCHAR(12)
          DECIMAL(4,2)    | 1.25                      | RENAME TABLE %s TO %<s_new;ALTER TABLE %<s_new MODIFY id DECIMAL(4,1);ALTER TABLE %<s_new MODIFY id DECIMAL(4,2);RENAME TABLE %<s_new TO %<s
          ENUM('1','2')   | '2'                       | ALTER TABLE %s MODIFY id ENUM('low','high')
          VARCHAR(9)      | CONCAT('abc', CHAR(9))    | ALTER TABLE %s MODIFY id CHAR(3)
          BINARY(4)       | 'abcd'                    | CREATE TABLE %s_new (id BINARY(8) PRIMARY KEY, n INT) SELECT * FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          VARCHAR(9)      | 'ab '                     | CREATE TABLE %s_new (id CHAR(9) PRIMARY KEY, n INT) SELECT * FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          VARCHAR(9)      | 'ORD10001'                | CREATE TABLE %s_new (id VARBINARY(9) PRIMARY KEY, n INT) SELECT * FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          """)
  void givesTheRowOrKeyMismatchAfterAConversion(String type, String value, String statements)
      throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id %s PRIMARY KEY, n INT)".formatted(table, type),
        "INSERT INTO %s VALUES (%s, 1)".formatted(table, value));
    interfaces.executeSql(statements.formatted(table).split(";", -1));

    assertThat(readBack(0)).isSubsetOf("1", MISMATCH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          VARBINARY(9) | 'abc'                     | ALTER TABLE %s MODIFY id VARCHAR(9)
          ENUM('5','7') | '7'                      | ALTER TABLE %s MODIFY id INT
          DECIMAL(4,2) | 1.5                       | ALTER TABLE %s MODIFY id DOUBLE;ALTER TABLE %<s MODIFY id VARCHAR(9)
          VARCHAR(9)   | 'abcde'                   | CREATE TABLE %s_new (id VARCHAR(3) PRIMARY KEY, n INT);INSERT IGNORE INTO %<s_new SELECT * FROM %<s;DROP TABLE %<s;RENAME TABLE %<s_new TO %<s
          TIMESTAMP    | '2026-01-02 03:04:05'     | SET time_zone = '+05:00';ALTER TABLE %s MODIFY id VARCHAR(30)
          VARCHAR(9)   | 'abcd'                    | CREATE TABLE %s_new (id VARBINARY(9) PRIMARY KEY, n INT) SELECT * FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          DATETIME(3)  | '2026-01-02 03:04:05.123' | CREATE TABLE %s_new (id DATETIME PRIMARY KEY, n INT) SELECT * FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          """)
  void refusesASnapshotKeyOfATableWithoutEvents(String type, String value, String statements)
      throws Exception {
    assertThat(readSnapshotKey(type, value, statements)).isEqualTo(MISMATCH);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          VARCHAR(9) | 'k500'                | RENAME TABLE %s TO %<s_old, %<s_old TO %<s
          VARCHAR(9) | 'k500'                | ALTER TABLE %s RENAME %<s_old;RENAME TABLE %<s_old TO %<s
          VARCHAR(9) | 'k500'                | ALTER TABLE %s MODIFY id VARCHAR(20)
          CHAR(30)   | '2026-01-02 03:04:05' | ALTER TABLE %s MODIFY id VARCHAR(40)
          SMALLINT   | 7                     | ALTER TABLE %s MODIFY id INT;ALTER TABLE %<s MODIFY id BIGINT
          BINARY(4)  | 'abcd'                | CREATE TABLE %s_new LIKE %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          BINARY(4)  | 'abcd'                | DROP TABLE %s;CREATE TABLE %<s (id BINARY(4) PRIMARY KEY)
          INT        | 7                     | CREATE TABLE %s_new (id BIGINT UNSIGNED PRIMARY KEY);RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          """)
  void givesNullForADeletedSnapshotRowIfValuesWereKept(String type, String value, String statements)
      throws Exception {
    assertThat(readSnapshotKey(type, value, "TRUNCATE %1$s;" + statements)).isEqualTo("null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CONCAT('p-', price) | ALTER TABLE %s MODIFY price DECIMAL(8,3)
          CONCAT('p-', label) | ALTER TABLE %s MODIFY price DECIMAL(8,3)
          CONCAT('t-', paid)  | SET time_zone = '+05:00';ALTER TABLE %s FORCE, ALGORITHM = COPY
          CONCAT('p-', price) | CREATE TABLE %s_new LIKE %<s;ALTER TABLE %<s_new MODIFY price DECIMAL(8,3);INSERT INTO %<s_new (price, n) SELECT price, n FROM %<s;RENAME TABLE %<s TO %<s_old, %<s_new TO %<s
          """)
  void refusesAGeneratedKeyThatWasRecomputed(String expression, String statements)
      throws Exception {
    createGeneratedKey(expression);
    interfaces.executeSql(statements.formatted(table).split(";", -1));

    assertThat(readBack(0)).containsOnly(MISMATCH);
  }

  @Test
  void givesNullForADeletedGeneratedKeyWhoseInputsAreUnchanged() throws Exception {
    createGeneratedKey("CONCAT('p-', price)");
    interfaces.executeSql(
        "DELETE FROM " + table, "ALTER TABLE %s MODIFY n BIGINT".formatted(table));

    assertThat(readBack(0)).containsOnly("null");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT           | 2                  | 1                  | ALTER TABLE %s DROP PRIMARY KEY, ADD PRIMARY KEY (n);ALTER TABLE %<s RENAME COLUMN id TO n, RENAME COLUMN n TO id
          INT           | 2                  | 1                  | ALTER TABLE %s DROP PRIMARY KEY
          INT           | 2                  | 1                  | RENAME TABLE %s TO %<s_v2;CREATE VIEW %<s AS TABLE %<s_v2
          ENUM('2','1') | '2'                | '1'                | ALTER TABLE %s MODIFY id INT
          DATETIME      | '2026-01-02 01:00' | '2026-01-02 03:00' | SET time_zone = '+02:00';ALTER TABLE %s MODIFY id TIMESTAMP
          """)
  void refusesAKeyThatIsDroppedOrNamesAnotherRow(
      String type, String value, String otherValue, String statements) throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id %s PRIMARY KEY, n INT)".formatted(table, type),
        "INSERT INTO %s VALUES (%s, 1), (%s, 2)".formatted(table, value, otherValue),
        "ALTER TABLE %s MODIFY n BIGINT".formatted(table));
    assertThat(readBack(0)).containsOnly("1");

    interfaces.executeSql(statements.formatted(table).split(";", -1));

    assertThat(readBack(0)).containsOnly(MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        CREATE_SHADOW + REPLACE_KEY + "INSERT %1$s_new SELECT n, new_id FROM %1$s;" + SWAP_TABLES,
        "RENAME TABLE %1$s TO %1$s_new;" + REPLACE_KEY + "RENAME TABLE %1$s_new TO %1$s",
        "ALTER TABLE %1$s RENAME %1$s_new;"
            + REPLACE_KEY
            + "RENAME TABLE %1$s_new TO %1$s_next;ALTER TABLE %1$s_next RENAME %1$s"
      })
  void refusesAKeyThatWasReplacedUnderAnotherTableName(String statements) throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id INT PRIMARY KEY, n INT, new_id INT NOT NULL)".formatted(table),
        "INSERT INTO %s VALUES (1, 1, 2), (2, 2, 3)".formatted(table));
    Token token = executeScript(statements);

    assertThat(readBack(0)).containsOnly(MISMATCH);
    assertThat(readBack(1)).containsOnly(MISMATCH);
    assertThat(readEverywhere(token, Key.of(2), "{\"id\": 2}")).containsOnly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ADD_KEY + SWAP_TABLES,
        "ALTER TABLE %1$s_new RENAME COLUMN new_id TO id, ADD PRIMARY KEY (id);" + SWAP_TABLES,
        "ALTER TABLE %1$s_new ADD `ID` INT AUTO_INCREMENT KEY;" + SWAP_TABLES,
        "ALTER TABLE %1$s_new ADD COLUMN (c DECIMAL(4, 2), id INT DEFAULT (new_id) KEY);"
            + SWAP_TABLES,
        ADD_KEY + "RENAME TABLE %1$s_new TO %1$s_b;DROP TABLE %1$s;RENAME TABLE %1$s_b TO %1$s",
        "DROP TABLE %1$s;ALTER TABLE %1$s_new RENAME %1$s, CHANGE new_id id INT KEY",
        "DROP TABLE %1$s;CREATE TABLE %1$s TABLE %1$s_new;ALTER TABLE %1$s CHANGE new_id id INT KEY",
        ADD_KEY + "DROP TABLE %1$s;CREATE TABLE %1$s (c INT);" + SWAP_TABLES
      })
  void refusesAKeyThatDdlAddedToACopy(String statements) throws Exception {
    Token token =
        executeScript(
            CREATE_ORDERS
                + "INSERT %1$s VALUES (2, 1, 1), (3, 2, 2);"
                + COPY_WITHOUT_KEY
                + statements);

    // AUTO_INCREMENT numbers quarantine the table until its repair.
    List<String> outcomes;
    do {
      outcomes = readEverywhere(token, Key.of(2), "{\"id\": 2}");
    } while (outcomes.contains("retryable"));
    assertThat(outcomes).containsOnly("2");
    assertThat(readBack(0)).containsOnly(MISMATCH);
  }

  @Test
  void refusesAKeyAtEveryExchangeOfTablesWhoseKeysDiffer() throws Exception {
    Token token =
        executeScript(
            CREATE_ORDERS
                + "INSERT %1$s VALUES (2, 1, 1), (3, 2, 2);"
                + COPY_WITHOUT_KEY
                + ADD_KEY);

    for (int count = 0; count < 5; count++) {
      Token nextToken = executeScript(EXCHANGE_TABLES);
      assertThat(readOverHttp("s0-b", token.toString(), "{\"id\": 2}")).isEqualTo(MISMATCH);
      token = nextToken;
    }
  }

  /** Without TRUNCATE, the same DDL can have left other keys in each of the two tables. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM|KEY_MISMATCH|KEY_MISMATCH|" + REPLACE_KEY + EXCHANGE_TABLES + REPLACE_KEY,
        "TRUNCATE|1|null|" + REPLACE_KEY + EXCHANGE_TABLES + REPLACE_KEY,
        "TRUNCATE|1|null|ALTER TABLE %1$s_new DROP PRIMARY KEY, DROP id, ADD id INT KEY FIRST;"
      })
  void givesTheRowAtLaterExchangesOnlyAfterATruncation(
      String deletion, String expected, String expectedIfDeleted, String statements)
      throws Exception {
    String refresh = deletion + " %1$s_new;INSERT %1$s_new TABLE %1$s;" + EXCHANGE_TABLES;
    executeScript(CREATE_ORDERS + CREATE_SHADOW + statements + refresh.repeat(2));
    executeScript(
        "INSERT %1$s (id, n) VALUES (1, 1), (2, 2);DELETE FROM %1$s WHERE n = 2;"
            + refresh.repeat(3));

    assertThat(readBack(0)).containsOnly(expected);
    assertThat(readBack(1)).containsOnly(expectedIfDeleted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE %1$s ADD id INT DEFAULT 7 KEY",
        CREATE_SHADOW
            + "ALTER TABLE %1$s_new ADD id INT DEFAULT 7 KEY;INSERT %1$s_new (n) TABLE %1$s;"
            + SWAP_TABLES,
        "RENAME TABLE %1$s TO %1$s_b;ALTER TABLE %1$s_b ADD id INT DEFAULT 7 KEY;RENAME TABLE %1$s_b TO %1$s"
      })
  void readsANewKeyColumnWithAnEarlierToken(String statements) throws Exception {
    Token token = executeScript("CREATE TABLE %1$s (n INT);INSERT %1$s VALUES (1)");
    executeScript(statements);

    assertThat(readOverHttp("s0-b", token.toString(), "{\"id\": 7}")).isEqualTo("1");
    assertThat(readOverHttp("s0-b", token.toString(), "{\"id\": 8}")).isEqualTo("null");
  }

  @ParameterizedTest
  @CsvSource({"CHAR(1), 1, null", "INT, KEY_MISMATCH, KEY_MISMATCH"})
  void judgesASwapAmongManyRenames(String type, String expected, String expectedIfDeleted)
      throws Exception {
    // 68 names, whose columns have more conversions than one statement can log.
    String columns = IntStream.range(0, 70).mapToObj("c%d INT"::formatted).collect(joining(","));
    var rename = new StringBuilder("RENAME TABLE ");
    var creation = new StringBuilder();
    for (int index = 0; index < 34; index++) {
      creation.append("CREATE TABLE %s_a%d (%s);".formatted(table, index, columns));
      rename.append("%1$s_a%2$d TO %1$s_b%2$d, ".formatted(table, index));
    }
    executeScript(
        creation
            + "CREATE TABLE %1$s (id ENUM('2', '1', 'x') PRIMARY KEY, n INT);"
            + "INSERT %1$s VALUES ('2', 1), ('1', 2), ('x', 3);DELETE FROM %1$s WHERE n = 3;"
            + "CREATE TABLE %s_new (id %s PRIMARY KEY, n INT);".formatted(table, type)
            + "INSERT %1$s_new TABLE %1$s;"
            + rename
            + "%1$s TO %1$s_old, %1$s_new TO %1$s");

    assertThat(readBack(0)).containsOnly(expected);
    assertThat(readBack(2)).containsOnly(expectedIfDeleted);
  }

  @Test
  void refusesAKeyThatWasWrittenWhileAShadowTableWithAnotherKeyWasFilled() throws Exception {
    executeScript(
        "CREATE TABLE %1$s (id INT PRIMARY KEY, n INT, new_id INT NOT NULL);"
            + CREATE_SHADOW
            + REPLACE_KEY
            + "INSERT %1$s VALUES (1, 1, 2), (2, 2, 3);INSERT %1$s_new SELECT n, new_id FROM %1$s;"
            + SWAP_TABLES);
    assertThat(readBack(1)).containsOnly(MISMATCH);

    // The next migration reuses the shadow table's name, and keeps the key.
    executeScript(
        "INSERT %1$s VALUES (3, 4);" + CREATE_SHADOW + "INSERT %1$s_new TABLE %1$s;" + SWAP_TABLES);
    assertThat(readBack(1)).containsOnly(MISMATCH);
    assertThat(readBack(2)).containsOnly("3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          INT           | 7   | 8   | ALTER TABLE %1$s_new ADD c INT
          INT           | 7   | 8   | SET sql_mode = '';ALTER TABLE %1$s_new MODIFY id BIGINT
          INT           | 7   | 8   | ALTER TABLE %1$s_new DROP id;DROP TABLE %1$s_new;CREATE TABLE %1$s_new LIKE %1$s
          BINARY(1)     | 'a' | 'b' | ALTER TABLE %1$s_new MODIFY id BINARY(1) COMMENT 'code'
          ENUM('a','b') | 'a' | 'b' | ALTER TABLE %1$s_new MODIFY id VARCHAR(1)
          ENUM('a','b') | 'a' | 'b' | ALTER TABLE %1$s_new MODIFY id ENUM('a','b','c')
          """)
  void givesTheRowOrNullAfterATableSwapThatKeepsValues(
      String type, String value, String deletedValue, String statements) throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id %s PRIMARY KEY, n INT)".formatted(table, type),
        "INSERT INTO %s VALUES (%s, 1), (%s, 2)".formatted(table, value, deletedValue),
        "DELETE FROM %s WHERE n = 2".formatted(table));
    executeScript(
        CREATE_SHADOW + statements + ";INSERT %1$s_new (id, n) TABLE %1$s;" + SWAP_TABLES);

    assertThat(readBack(0)).containsOnly("1");
    assertThat(readBack(1)).containsOnly("null");
  }

  @Test
  void refusesAConvertedKeyOfATableThatIsMovedIntoARecreatedDatabase() throws Exception {
    table = "archive.orders";
    executeScript(
        """
        CREATE DATABASE archive;CREATE TABLE %1$s (id CHAR(8) PRIMARY KEY, n INT);
        INSERT %1$s VALUES ('post', 1);
        CREATE TABLE staging (id VARBINARY(8) PRIMARY KEY, n INT);INSERT staging TABLE %1$s;
        DROP DATABASE archive;CREATE DATABASE archive;RENAME TABLE staging TO %1$s
        """);

    assertThat(readBack(0)).isSubsetOf("1", MISMATCH);
  }

  @Test
  void doesNotRoundAFloatKey() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE %s (id FLOAT PRIMARY KEY, n INT)".formatted(table),
            "INSERT INTO %s VALUES (1.1, 1), (16777216, 1)".formatted(table));

    for (Number value : List.of(1.1f, 1.1, (double) 1.1f, 16777216, 1.10000001, 16777217)) {
      String expected = List.of(1.10000001, 16777217).contains(value) ? "null" : "1";
      assertThat(readEverywhere(token, Key.of(value), "{\"id\": " + value + "}"))
          .as("key %s", value)
          .containsOnly(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0.000000000000000000000000000001", "27, 1e60"})
  void findsARowBesideADecimalThatItsColumnCannotHold(int scale, BigDecimal otherValue)
      throws Exception {
    var value = new BigDecimal("9".repeat(38) + "." + "9".repeat(scale));
    Token token =
        interfaces.executeSql(
            "CREATE TABLE %s (id DECIMAL(%d,%d), code VARCHAR(9), PRIMARY KEY (id, code))"
                .formatted(table, 38 + scale, scale),
            "INSERT INTO %s VALUES (%s, 'a')".formatted(table, value),
            "ALTER TABLE %s COMMENT 'uncached'".formatted(table));

    for (TidemarkClient client : interfaces.clients) {
      assertThat(
              client
                  .read(
                      token,
                      TableName.parse(table),
                      List.of(Key.of(value, "a"), Key.of(otherValue, "a")))
                  .rows())
          .map(row -> row == null ? null : row.getBigDecimal("id"))
          .containsExactly(value, null);
    }
  }

  @Test
  void returnsStoredKeysWhileTheCharacterSetChanges() throws Exception {
    int rowCount = 5000;
    Token token = createRows("CONCAT('José', n)", rowCount, "latin1");
    FutureTask<Token> alteration =
        startSql(
            Stream.of("utf8mb4", "latin1", "utf8mb4", "latin1", "utf8mb4", "latin1")
                .map(
                    name ->
                        "ALTER TABLE %s CONVERT TO CHARSET %s COLLATE %<s_bin"
                            .formatted(table, name))
                .toArray(String[]::new));

    int answerCount = 0;
    for (int count = 0; !alteration.isDone() || answerCount == 0; count++) {
      int number = count % rowCount + 1;
      String body =
          "{\"token\": \"%s\", \"table\": \"%s\", \"where\": {\"n\": %d}}"
              .formatted(token, table, number);
      JsonNode reply =
          Json.MAPPER.readTree(interfaces.cluster.postJson("s0-b", "/v1/read", body).body());
      if (!reply.at("/error/retryable").asBoolean()) {
        assertThat(reply.at("/rows/0/id").asText()).as("%s", reply).isEqualTo("José" + number);
        answerCount++;
      }
    }
    alteration.get();
  }

  @Test
  void answersAValidKeyWhileAReplicaAppliesATypeChange() throws Exception {
    Token token = createRows("n", 100_000, "utf8mb4");
    FutureTask<Token> alteration =
        startSql(
            "ALTER TABLE %s MODIFY id BIGINT".formatted(table),
            "INSERT INTO %s VALUES (0, 0)".formatted(table));

    int answerCount = 0;
    for (int number = 1; !alteration.isDone() || answerCount == 0; number++) {
      List<String> outcomes =
          readEverywhere(token, Key.of("" + number), "{\"id\": \"" + number + "\"}");
      assertThat(outcomes).isSubsetOf("" + number, "retryable");
      answerCount += Collections.frequency(outcomes, "" + number);
    }
    alteration.get();
  }

  /** Reads a snapshot's row after {@code statements}, with a token that no row event has. */
  private String readSnapshotKey(String type, String value, String statements) throws Exception {
    interfaces.executeSql(
        "CREATE TABLE %s (id %s PRIMARY KEY, n INT)".formatted(table, type),
        "INSERT INTO %s VALUES (%s, 1)".formatted(table, value),
        "CREATE TABLE %s_other (id INT)".formatted(table));
    JsonNode event = interfaces.takeJsonEvents("s0-b", table, "snapshot", Operation.READ, 1).get(0);
    interfaces.executeSql(statements.formatted(table).split(";", -1));

    return readOverHttp("s0-b", event.get("token").asText(), event.get("key").toString());
  }

  /** Executes statements that semicolons separate, and in which {@code %1$s} is the table name. */
  private Token executeScript(String statements) throws Exception {
    return interfaces.executeSql(statements.replace("%1$s", table).split(";", 0));
  }

  private void createGeneratedKey(String expression) throws Exception {
    interfaces.executeSql(
        """
        CREATE TABLE %s (price DECIMAL(6,2), paid TIMESTAMP, label CHAR(9) AS (CONCAT(price)) STORED,
          id VARCHAR(30) AS (%s) STORED PRIMARY KEY, n INT)
        """
            .formatted(table, expression),
        "INSERT INTO %s (price, paid, n) VALUES (1.5, '2026-01-02', 1)".formatted(table));
  }

  private Token createRows(String idExpression, int rowCount, String charset) throws Exception {
    return interfaces.executeSql(
        "CREATE TABLE %s (id VARCHAR(20) COLLATE %s_bin PRIMARY KEY, n INT, KEY (n))"
            .formatted(table, charset),
        "SET cte_max_recursion_depth = " + rowCount,
        "INSERT INTO %s WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < %d) SELECT %s, n FROM r"
            .formatted(table, rowCount, idExpression));
  }

  private static FutureTask<Token> startSql(String... statements) {
    var task = new FutureTask<>(() -> interfaces.executeSql(statements));
    new Thread(task).start();
    return task;
  }

  private List<String> readBack(int index) throws Exception {
    return interfaces.readBack(table, index);
  }

  private List<String> readEverywhere(Token token, Key key, String keyJson) throws Exception {
    return interfaces.readEverywhere(token, table, key, keyJson);
  }

  private String readOverHttp(String node, String token, String keyJson) throws Exception {
    return interfaces.readOutcome(node, token, table, keyJson);
  }
}
