package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Token;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads with a token that precedes EXCHANGE PARTITION. In SQL, {@code $t} is the table's name. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PartitionExchangeIT {
  private static final String MISMATCH = "KEY_MISMATCH";
  private static final String CREATE_STAGING = "CREATE TABLE $t_a (id INT KEY, n INT);";
  private static final String CREATE_OTHER = "CREATE TABLE $t_b LIKE $t;";
  private static final String RECREATE_STAGING = "DROP TABLE $t_a;" + CREATE_STAGING;
  private static final String EXCHANGE = "ALTER TABLE $t EXCHANGE PARTITION p0 WITH TABLE $t_a;";
  private static final String EXCHANGE_OTHER =
      "ALTER TABLE $t_b EXCHANGE PARTITION p0 WITH TABLE $t_a;";
  private static final String PARTITIONING =
      " PARTITION BY RANGE (id)"
          + " (PARTITION p0 VALUES LESS THAN (150), PARTITION p1 VALUES LESS THAN MAXVALUE);";
  private static final String REPLACE_KEY =
      "ALTER TABLE $t_a DROP id, CHANGE n id INT KEY, ADD n INT;";
  private static final String REPLACE_PARTITIONED_KEY =
      "ALTER TABLE $t REMOVE PARTITIONING;"
          + REPLACE_KEY.replace("$t_a", "$t")
          + "ALTER TABLE $t"
          + PARTITIONING;
  private static final String INSERT_ROWS = "INSERT $t VALUES (2, 1), (3, 2), (200, 3);";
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
  void createTables() throws Exception {
    table = "shop.t" + ++tableCount;
    executeScript(CREATE_STAGING + "CREATE TABLE $t (id INT KEY, n INT)" + PARTITIONING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXCHANGE + REPLACE_KEY + EXCHANGE + "DROP TABLE $t_a",
        EXCHANGE
            + REPLACE_KEY
            + "RENAME TABLE $t_a TO $t_c;"
            + "ALTER TABLE $t WITH VALIDATION, EXCHANGE PARTITION p0 WITH TABLE $t_c",
        CREATE_OTHER
            + (EXCHANGE + EXCHANGE_OTHER + RECREATE_STAGING)
            + ("ALTER TABLE $t_b REMOVE PARTITIONING;"
                + "ALTER TABLE $t_b DROP id, CHANGE n id INT KEY, ADD n INT"
                + PARTITIONING
                + EXCHANGE_OTHER
                + EXCHANGE),
        CREATE_OTHER
            + (EXCHANGE + REPLACE_KEY + EXCHANGE_OTHER)
            + "RENAME TABLE $t TO $t_c, $t_b TO $t"
      })
  void refusesAKeyThatDdlReplacedInAnExchangedPartition(String statements) throws Exception {
    Token token = executeScript(INSERT_ROWS + statements);

    assertThat(interfaces.readBack(table, 0)).containsOnly(MISMATCH);
    assertThat(readKey(token, table, 3)).isEqualTo("null");
  }

  @Test
  void refusesAKeyThatDdlTruncatedInAnExchangedPartition() throws Exception {
    executeScript(
        "INSERT $t VALUES (140, 1);"
            + EXCHANGE
            + "SET sql_mode = '';ALTER TABLE $t_a MODIFY id TINYINT;ALTER TABLE $t_a MODIFY id INT;"
            + EXCHANGE);

    assertThat(interfaces.readBack(table, 0)).containsOnly(MISMATCH);
  }

  @Test
  void refusesAKeyOfTheOtherTableThatDdlReplacedInThePartitionedOne() throws Exception {
    executeScript(
        "INSERT $t_a VALUES (2, 1), (3, 2);" + (EXCHANGE + REPLACE_PARTITIONED_KEY + EXCHANGE));

    assertThat(interfaces.readBack(table + "_a", 0)).containsOnly(MISMATCH);
  }

  @Test
  void refusesAKeyThatDdlReplacedInACopyBeforeTheToken() throws Exception {
    Token token = executeScript(INSERT_ROWS + "INSERT $t_a TABLE $t;" + REPLACE_KEY);
    executeScript(EXCHANGE);

    assertThat(readKey(token, table, 2)).isEqualTo(MISMATCH);
  }

  @Test
  @ExpectedToFail(
      value = "DDL before the token counts only at the first exchange of the table with the copies",
      withExceptions = AssertionError.class)
  void refusesAKeyThatDdlReplacedInAReusedCopyBeforeTheToken() throws Exception {
    executeScript(EXCHANGE);

    refusesAKeyThatDdlReplacedInACopyBeforeTheToken();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EXCHANGE + "TRUNCATE $t_a;" + EXCHANGE,
        "ALTER TABLE $t MODIFY id BIGINT;ALTER TABLE $t_a MODIFY id BIGINT;" + EXCHANGE,
        EXCHANGE + REPLACE_KEY + "RENAME TABLE $t_a TO $t_c;" + CREATE_STAGING + EXCHANGE,
        RECREATE_STAGING + CREATE_OTHER + EXCHANGE + EXCHANGE_OTHER
      })
  void givesTheRowOrNullAfterAnExchangeForArchiving(String statements) throws Exception {
    executeScript(EXCHANGE + REPLACE_KEY + REPLACE_PARTITIONED_KEY + INSERT_ROWS);
    executeScript(statements);

    assertThat(interfaces.readBack(table, 0)).containsOnly("null");
    assertThat(interfaces.readBack(table, 2)).containsOnly("3");
  }

  @Test
  void readsAnArchiveAfterAKeyReplacementBeforeTheToken() throws Exception {
    Token token = executeScript(REPLACE_PARTITIONED_KEY + CREATE_OTHER + INSERT_ROWS);
    executeScript(EXCHANGE + EXCHANGE_OTHER);

    assertThat(readKey(token, table + "_a", 2)).isEqualTo("null");
    assertThat(readKey(token, table + "_b", 2)).isEqualTo("1");
  }

  @Test
  void givesTheRowOfAPartitionThatReturnsWithItsKeys() throws Exception {
    executeScript(
        INSERT_ROWS + EXCHANGE + "ALTER TABLE $t_a MODIFY id INT, MODIFY n INT;" + EXCHANGE);

    assertThat(interfaces.readBack(table, 0)).containsOnly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE $t_a;", "RENAME TABLE $t_a TO $t_c;"})
  void ignoresAFormerTableWithTheStagingName(String removal) throws Exception {
    executeScript("DROP TABLE $t_a;CREATE TABLE $t_a (id BINARY(16) KEY);" + INSERT_ROWS);
    executeScript(removal + CREATE_STAGING + EXCHANGE);

    assertThat(interfaces.readBack(table, 0)).containsOnly("null");
    assertThat(interfaces.readBack(table, 2)).containsOnly("3");
  }

  @Test
  void refusesAKeyOfARenumberedCopyAfterARollback() throws Exception {
    Token token = executeScript(INSERT_ROWS + "INSERT $t_a TABLE $t;" + REPLACE_KEY + EXCHANGE);
    executeScript(EXCHANGE);

    assertThat(readKey(token, table, 2)).isEqualTo(MISMATCH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUNCATE $t_a;", RECREATE_STAGING, EXCHANGE})
  void ignoresAReplacementThatAnExchangeCanNoLongerRevert(String statements) throws Exception {
    executeScript(REPLACE_KEY + REPLACE_PARTITIONED_KEY + EXCHANGE + statements + INSERT_ROWS);
    executeScript(EXCHANGE);

    assertThat(interfaces.readBack(table, 0)).containsOnly("null");
    assertThat(interfaces.readBack(table, 2)).containsOnly("3");
  }

  @Test
  @ExpectedToFail(
      value = "DDL on the partitioned table before the token does not count for the other table",
      withExceptions = AssertionError.class)
  void refusesAKeyThatDdlReplacedInAPartitionedCopyBeforeTheToken() throws Exception {
    Token token =
        executeScript("INSERT $t_a VALUES (2, 1), (3, 2);" + INSERT_ROWS + REPLACE_PARTITIONED_KEY);
    executeScript(EXCHANGE);

    assertThat(readKey(token, table + "_a", 2)).isEqualTo(MISMATCH);
  }

  @Test
  void refusesAnEnumKeyThatTheTwoTablesConvertedDifferently() throws Exception {
    Token token =
        executeScript(
            "DROP TABLE $t, $t_a;CREATE TABLE $t (id ENUM('2', '3') KEY, n INT);"
                + "CREATE TABLE $t_a LIKE $t;ALTER TABLE $t PARTITION BY KEY (id) PARTITIONS 1;"
                + "INSERT $t VALUES ('2', 1), ('3', 2)");
    executeScript(
        EXCHANGE
            + "ALTER TABLE $t_a MODIFY id INT;"
            + "ALTER TABLE $t MODIFY id VARCHAR(9);ALTER TABLE $t MODIFY id INT;"
            + EXCHANGE);

    assertThat(readKey(token, table, 2)).isEqualTo(MISMATCH);
  }

  private Token executeScript(String statements) throws Exception {
    return interfaces.executeSql(statements.replace("$t", table).split(";", 0));
  }

  private static String readKey(Token token, String tableName, int id) throws Exception {
    return interfaces.readOutcome("s0-b", token.toString(), tableName, "{\"id\": " + id + "}");
  }
}
