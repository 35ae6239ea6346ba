package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
    ChangeEvent laterEvent = event.withToken(token);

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

  @Test
  void quotesTheIntegersThatJavaScriptWouldRound() throws Exception {
    interfaces.executeSql(
        "CREATE TABLE " + table + " (id BIGINT PRIMARY KEY, n BIGINT)",
        "INSERT INTO " + table + " VALUES (-9007199254740993, 9007199254740991)");
    String expectedRow = "{\"id\":\"-9007199254740993\",\"n\":9007199254740991}";
    for (String node : ReadInterfaces.HTTP_NODES) {
      JsonNode event =
          interfaces.takeJsonEvents(node, table, "earliest", Operation.CREATE, 1).get(0);
      assertThat(event.get("after")).hasToString(expectedRow);
      assertThat(
              interfaces
                  .readOverHttp(
                      node, event.get("token").asText(), table, event.get("key").toString())
                  .at("/rows/0"))
          .hasToString(expectedRow);
      assertThat(
              interfaces
                  .takeJsonEvents(node, table, "earliest&int64=number", Operation.CREATE, 1)
                  .get(0)
                  .get("key"))
          .hasToString("{\"id\":-9007199254740993}");
    }
    assertThat(
            interfaces
                .cluster
                .runCommand("tail", "--table", table, "--from=snapshot", "-n1")
                .stdout())
        .contains(expectedRow);
    assertThat(
            interfaces
                .cluster
                .runCommand("tail", "--table", table, "--from=snapshot", "-n1", "--int64-as-number")
                .stdout())
        .contains(":-9007199254740993");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "true | INT | INT | %1$s_parent (id) ON DELETE CASCADE",
        "false | INT | INT | %1$s_middle (id) ON DELETE CASCADE",
        "false | INT | INT | %1$s_parent (id) ON DELETE CASCADE, FOREIGN KEY (id) REFERENCES %1$s_middle (id) ON DELETE SET NULL",
        "false | ENUM('a', 'b') | ENUM('b', 'a') | %1$s_parent (id) ON DELETE CASCADE",
        "true | CHAR(1) | CHAR(1) | %1$s_parent (id) ON DELETE CASCADE"
      })
  void givesValuesOnlyForAnExactCascade(
      boolean isExact, String parentType, String childType, String reference) throws Exception {
    StartPosition start = deleteParent(parentType, childType, reference);
    for (TidemarkClient client : interfaces.clients) {
      assertThat(
              ReadInterfaces.takeEvents(client, table, start, Operation.CASCADE, 1)
                  .get(0)
                  .isDeterminedCascade())
          .isEqualTo(isExact);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void givesCascadeValuesOnlyToAKeyForTheParent(boolean canReadParent) throws Exception {
    StartPosition start = deleteParent("INT", "INT", "%1$s_parent (id) ON DELETE CASCADE");
    Path file = interfaces.cluster.getDirectory().resolve(table + ".json");
    interfaces
        .cluster
        .runCommand(
            "keys",
            "create",
            "key" + tableCount,
            "--table",
            table,
            "--table",
            table + (canReadParent ? "_parent" : "_other"),
            "--output",
            file)
        .assertSuccess();
    String apiKey = ClientConfig.load(file).apiKey();

    for (ClientConfig config : interfaces.configs) {
      interfaces.cluster.waitUntil(
          "the key is known", () -> Gateways.isAuthenticated(config.withApiKey(apiKey)));
      try (TidemarkClient client = TidemarkClient.connect(config.withApiKey(apiKey))) {
        for (StartPosition from : List.of(start, StartPosition.earliest())) {
          assertThat(
                  ReadInterfaces.takeEvents(client, table, from, Operation.CASCADE, 1)
                      .get(0)
                      .isDeterminedCascade())
              .isEqualTo(canReadParent);
        }
      }
    }
    for (String node : ReadInterfaces.HTTP_NODES) {
      var request =
          interfaces
              .cluster
              .newHttpRequest(node, "/v1/events?shard=0&table=" + table + "&from=" + start)
              .setHeader("Authorization", "Bearer " + apiKey);
      try (var stream = new HttpEventStream(interfaces.cluster, request)) {
        assertThat(stream.readEvent().get("before"))
            .hasToString(canReadParent ? "{\"id\":1}" : "null");
      }
    }
  }

  @Test
  void resumesASnapshotFromAnyOfItsTokens() throws Exception {
    createNumberedRows();
    for (TidemarkClient client : interfaces.clients) {
      StartPosition start = takeSnapshotPrefix(client);
      assertThat(finishSnapshot(client, start, table))
          .isEqualTo(LongStream.rangeClosed(11, 100).boxed().toList());
    }
    for (String node : ReadInterfaces.HTTP_NODES) {
      String token =
          interfaces
              .takeJsonEvents(node, table, "snapshot", Operation.READ, 10)
              .get(9)
              .get("token")
              .asText();
      assertThat(
              interfaces
                  .takeJsonEvents(node, table, token, Operation.READ, 90)
                  .get(89)
                  .at("/after/n")
                  .asInt())
          .isEqualTo(100);
      assertThat(interfaces.readOverHttp(node, token, table, "{\"id\": 7}").at("/rows/0/n").asInt())
          .isEqualTo(7);
    }
  }

  @Test
  void restartsATableWhoseKeyColumnIsReplaced() throws Exception {
    createNumberedRows();
    TidemarkClient client = interfaces.clients.get(0);
    StartPosition start =
        StartPosition.after(
            ReadInterfaces.takeEvents(client, table, StartPosition.snapshot(), Operation.READ, 40)
                .get(39)
                .token());
    interfaces.executeSql(
        "ALTER TABLE " + table + " ADD other INT NOT NULL",
        "UPDATE " + table + " SET other = 101 - id",
        "ALTER TABLE " + table + " DROP id, RENAME COLUMN other TO id, ADD PRIMARY KEY (id)");

    assertThat(finishSnapshot(client, start, table)).hasSize(100).doesNotHaveDuplicates();
  }

  @Test
  void scansATableThatIsAddedToAResumedSnapshot() throws Exception {
    createNumberedRows();
    interfaces.executeSql(
        "CREATE TABLE added (n INT PRIMARY KEY)", "INSERT INTO added VALUES (-1)");

    TidemarkClient client = interfaces.clients.get(0);
    assertThat(finishSnapshot(client, takeSnapshotPrefix(client), table, "shop.added"))
        .contains(-1L, 11L, 100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void groupSkipsNoEventOfARenamedTable(boolean isKeysOnly) throws Exception {
    interfaces.executeSql("CREATE TABLE " + table + "_new (id INT PRIMARY KEY)");
    interfaces.executeSql(
        "INSERT INTO " + table + "_new VALUES (1)",
        "RENAME TABLE " + table + "_new TO " + table,
        "INSERT INTO " + table + " VALUES (2)");

    var request =
        SubscriptionRequest.builder()
            .table(table)
            .table(table + "_new")
            .keysOnly(isKeysOnly)
            .from(StartPosition.earliest())
            .build();
    List<Long> ids = new CopyOnWriteArrayList<>();
    List<Long> deadLetterIds = new CopyOnWriteArrayList<>();
    TidemarkClient client = interfaces.clients.get(0);
    GroupConsumer member =
        client.joinGroup(
            GroupOptions.of("group" + tableCount)
                .withDeadLetterHandler(
                    1, (event, cause) -> deadLetterIds.add(event.key().getLong(0))),
            request,
            event -> {
              if (event.key() != null) {
                ids.add(client.readRow(event).getLong("id"));
              }
            });
    try (member) {
      interfaces.cluster.waitUntil("the last event is handled", () -> ids.contains(2L));
    }
    assertThat(ids).isEqualTo(isKeysOnly ? List.of(2L) : List.of(1L, 2L));
    assertThat(deadLetterIds).isEqualTo(isKeysOnly ? List.of(1L) : List.of());
  }

  private StartPosition takeSnapshotPrefix(TidemarkClient client) throws InterruptedException {
    return StartPosition.parse(
        ReadInterfaces.takeEvents(client, table, StartPosition.snapshot(), Operation.READ, 10)
            .get(9)
            .token()
            .toString());
  }

  /** Returns the column {@code n} of the remaining snapshot rows. */
  private static List<Long> finishSnapshot(
      TidemarkClient client, StartPosition start, String... tables) throws InterruptedException {
    var request = SubscriptionRequest.builder().shard(0).from(start);
    Stream.of(tables).forEach(request::table);
    List<Long> numbers = new ArrayList<>();
    try (Subscription subscription = client.subscribe(request.build())) {
      EventBatch batch;
      do {
        batch = subscription.pollBatch(TestCluster.TIMEOUT);
        batch.events().stream()
            .filter(event -> event.operation() == Operation.READ)
            .forEach(event -> numbers.add(event.after().getLong("n")));
      } while (batch.snapshot() != null);
    }
    return numbers;
  }

  private void createNumberedRows() throws Exception {
    interfaces.executeSql(
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, n INT)",
        "INSERT INTO "
            + table
            + " WITH RECURSIVE s (n) AS (SELECT 1 UNION SELECT n + 1 FROM s WHERE n < 100) SELECT n, n FROM s");
  }

  /** Deletes a row from which a cascade can reach the table, and returns the position before. */
  private StartPosition deleteParent(String parentType, String childType, String reference)
      throws Exception {
    Token start =
        interfaces.executeSql(
            "CREATE TABLE %s_parent (id %s PRIMARY KEY)".formatted(table, parentType),
            "CREATE TABLE %s_middle (id %s PRIMARY KEY, FOREIGN KEY (id) REFERENCES %1$s_parent (id) ON DELETE CASCADE)"
                .formatted(table, parentType),
            "CREATE TABLE %s (n INT PRIMARY KEY, id %s, FOREIGN KEY (id) REFERENCES %s)"
                .formatted(table, childType, reference.formatted(table)),
            "INSERT INTO " + table + "_parent VALUES (1)");
    interfaces.executeSql("DELETE FROM " + table + "_parent");
    return StartPosition.after(start);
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
