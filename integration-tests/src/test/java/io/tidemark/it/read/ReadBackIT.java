package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that events, tokens and keys identify the right rows on every interface. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadBackIT {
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
  @ValueSource(
      strings = {
        "ADD PRIMARY KEY (tenant_id, id)",
        "ADD PRIMARY KEY (id, tenant_id, name)",
        "ADD PRIMARY KEY (name, tenant_id, id)",
        "ADD PRIMARY KEY (tenant_id)"
      })
  void readsAnEarlierKeyAfterThePrimaryKeyChanges(String clause) throws Exception {
    ChangeEvent event = insertTenantRows();
    Token token =
        interfaces.executeSql(
            "ALTER TABLE " + table + " DROP PRIMARY KEY, " + clause,
            "UPDATE " + table + " SET name = UPPER(name)");
    String keyJson = "{\"id\": 1, \"tenant_id\": 2}";

    for (TidemarkClient client : interfaces.clients) {
      assertThat(client.readRow(token, table, event.key()).getString("name")).isEqualTo("FIRST");
      assertThat(client.readRow(event).getString("name")).isEqualToIgnoringCase("first");
      assertThat(
              client.readRow(
                  token, table, Key.of(9, 2).withColumnNames(List.of("id", "tenant_id"))))
          .isNull();
    }
    for (String node : ReadInterfaces.HTTP_NODES) {
      assertThat(
              interfaces
                  .readOverHttp(node, token.toString(), table, keyJson)
                  .at("/rows/0/name")
                  .asText())
          .isEqualTo("FIRST");
    }
    assertThat(
            interfaces
                .cluster
                .runCommand("read", "--token", token, "--table", table, "--key", keyJson)
                .parseJson()
                .at("/rows/0/name")
                .asText())
        .isEqualTo("FIRST");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "KEY_MISMATCH | ALTER TABLE %s DROP PRIMARY KEY, ADD PRIMARY KEY (name)",
        "KEY_MISMATCH | ALTER TABLE %s DROP PRIMARY KEY",
        "KEY_MISMATCH | ALTER TABLE %s RENAME COLUMN id TO number",
        "KEY_MISMATCH | ALTER TABLE %s MODIFY id VARCHAR(9)",
        "KEY_MISMATCH | ALTER TABLE %s DROP PRIMARY KEY, ADD PRIMARY KEY (id, tenant_id, name);INSERT INTO %<s VALUES (1, 2, 3)",
        "UNKNOWN_TABLE | RENAME TABLE %s TO %<s_old"
      })
  void reportsARemovedTableOrKey(ErrorCode expectedCode, String statements) throws Exception {
    ChangeEvent event = insertTenantRows();
    Token token = interfaces.executeSql(statements.formatted(table).split(";", -1));
    var laterEvent =
        new ChangeEvent(
            token,
            event.operation(),
            event.table(),
            event.schema(),
            event.key(),
            null,
            event.after(),
            null,
            event.transaction());

    for (TidemarkClient client : interfaces.clients) {
      assertThatThrownBy(() -> client.readRow(laterEvent.withoutRows()))
          .isInstanceOfSatisfying(
              TidemarkException.class,
              error -> assertThat(error.getCode()).isEqualTo(expectedCode));
      assertThat(client.readRow(laterEvent)).isEqualTo(event.after());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "VARCHAR(4) CHARSET cp1250 COLLATE cp1250_bin | 0x3F 0x81 0x83 0xE881 0xE8",
        "CHAR(4) CHARSET cp932 COLLATE cp932_bin | 0xFBFC 0xEEE0 0x81E0 0x8790",
        "VARCHAR(4) CHARSET sjis COLLATE sjis_bin | 0x5C 0x815F",
        "CHAR(4) CHARSET ucs2 COLLATE ucs2_bin | 0xD800 0xD801 0xFFFD 0xD83DDE00 0x0041",
        "VARCHAR(4) COLLATE utf8mb4_bin | 0xEDA080 0xEFBFBD 0xF48FBBAD 0xF09F9880",
        "VARCHAR(4) CHARSET ascii COLLATE ascii_bin | 0x41 0x4281",
        "ENUM('a', '') | 0 1 2",
        "ENUM('a', 'b') | 0 1 2",
        "SET('', 'a') | 0 1 2 3"
      })
  void readsBackKeysThatHaveNoDistinctText(String type, String values) throws Exception {
    interfaces.executeSql("CREATE TABLE " + table + " (code " + type + " PRIMARY KEY, n INT)");
    String[] literals = values.split(" ", -1);
    for (int index = 0; index < literals.length; index++) {
      interfaces.executeSql(
          "SET sql_mode = ''",
          "INSERT INTO %s VALUES (%s, %d)".formatted(table, literals[index], index));
    }
    // DDL empties the row cache, so MySQL answers.
    Token token = interfaces.executeSql("ALTER TABLE " + table + " COMMENT 'uncached'");

    for (TidemarkClient client : interfaces.clients) {
      for (ChangeEvent event :
          ReadInterfaces.takeEvents(
              client, table, StartPosition.earliest(), Operation.CREATE, literals.length)) {
        assertThat(client.readRow(token, table, event.key())).isEqualTo(event.after());
      }
    }
    for (String node : ReadInterfaces.HTTP_NODES) {
      for (JsonNode event :
          interfaces.takeJsonEvents(node, table, "earliest", Operation.CREATE, literals.length)) {
        assertThat(
                interfaces
                    .readOverHttp(node, token.toString(), table, event.get("key").toString())
                    .at("/rows/0"))
            .isEqualTo(event.get("after"));
      }
    }
  }

  /** Inserts the keys (1, 2) and (2, 1), and returns the event of the first. */
  private ChangeEvent insertTenantRows() throws Exception {
    Token start =
        interfaces.executeSql(
            "CREATE TABLE "
                + table
                + " (id INT, tenant_id INT, name VARCHAR(9), PRIMARY KEY (id, tenant_id))");
    interfaces.executeSql("INSERT INTO " + table + " VALUES (1, 2, 'first'), (2, 1, 'second')");
    return ReadInterfaces.takeEvents(
            interfaces.clients.get(0), table, StartPosition.after(start), Operation.CREATE, 1)
        .get(0);
  }
}
