package io.tidemark.it.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs consumers with selections on one shard, directly and through a gateway with TLS. */
@Timeout(300)
class SelectionIT extends SelectionFixture {
  @Test
  void everySelectedStreamEqualsTheFilteredFullStreamAcrossDdlAndAFailover() throws Exception {
    List<String> tables = List.of("shop.first", "shop.second");
    cluster.executeSql(
        0,
        "CREATE TABLE shop.tenants (id INT PRIMARY KEY)",
        "INSERT shop.tenants VALUES (0), (1), (2), (3)",
        "CREATE TABLE shop.first " + COLUMNS,
        "CREATE TABLE shop.second " + COLUMNS,
        "ALTER TABLE shop.second ADD FOREIGN KEY (tenant) REFERENCES shop.tenants (id) ON DELETE SET NULL");
    Token start = cluster.getCommitToken(client, 0);
    var random = new Random(38);
    Map<Subscription, JsonNode> selectionsByStream = new HashMap<>();
    for (int index = 0; index < 40; index++) {
      JsonNode selection = ReferenceSelection.createRandom(random, tables);
      selectionsByStream.put(
          subscribe(index, selection.toString(), StartPosition.after(start)), selection);
    }

    writeRandomRows(random, tables);
    cluster.executeSql(
        0,
        "ALTER TABLE shop.first ADD extra INT DEFAULT 5 FIRST, MODIFY tenant BIGINT AFTER note",
        "DELETE FROM shop.tenants WHERE id = 2",
        "INSERT shop.tenants VALUES (2)",
        // A transaction that is too large for the decoded tail.
        "INSERT shop.second "
            + SERIES
            + " SELECT 1000 + n, n % 4, 'PAID', 1.5, REPEAT('x', 600) FROM series WHERE n < 3000");
    writeRandomRows(random, tables);
    String primaryId = cluster.waitForPrimary(0).id();
    cluster.killNode(primaryId);
    cluster.waitForPrimary(0);
    cluster.executeSql(0, "TRUNCATE shop.second", "ALTER TABLE shop.first DROP extra");
    writeRandomRows(random, tables);
    cluster.startNode(primaryId);
    cluster.waitUntilHealthy();
    Token end = cluster.getCommitToken(client, 0);

    var fullRequest = SubscriptionRequest.builder().from(start);
    tables.forEach(fullRequest::table);
    List<JsonNode> allEvents = readJsonUntil(client.subscribe(fullRequest.build()), end);
    assertThat(allEvents.stream().map(event -> event.get("op").asText()).distinct())
        .containsExactlyInAnyOrder("c", "u", "d", "t", "ddl", "cascade");
    int index = 0;
    for (Map.Entry<Subscription, JsonNode> entry : selectionsByStream.entrySet()) {
      String selection = entry.getValue().toString();
      List<JsonNode> expected = ReferenceSelection.filterEvents(allEvents, entry.getValue());
      assertThat(readJsonUntil(entry.getKey(), end)).as("live %s", selection).isEqualTo(expected);
      Subscription replay = subscribe(index++, selection, StartPosition.after(start));
      assertThat(readJsonUntil(replay, end)).as("replayed %s", selection).isEqualTo(expected);
      // The restarted node decodes its log again.
      try (var lines = openHttpStream(primaryId, selection, start.toString())) {
        for (JsonNode event : expected) {
          assertThat(lines.readEvent()).as("HTTP %s", selection).isEqualTo(event);
        }
      }
    }
  }

  @Test
  void snapshotResumesAtEveryKindOfCursorWithoutMissingOrRepeatingKeylessRows() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.keyed " + COLUMNS,
        "CREATE TABLE shop.keyless (id INT, tenant INT)",
        "INSERT shop.keyed " + SERIES + " SELECT n, n % 7, 'NEW', 0, '' FROM series",
        "INSERT shop.keyless " + SERIES + " SELECT n, n % 7 FROM series WHERE n < 2000");
    String selection =
        """
        [{"table": "shop.keyed", "where": {"tenant": [1, 2]}, "columns": ["status"]},
         {"table": "shop.keyless", "where": {"tenant": [1, 2]}, "columns": ["id"]}]""";

    List<Long> keyedIds = new ArrayList<>();
    List<Long> keylessIds = new ArrayList<>();
    StartPosition position = StartPosition.snapshotAfter(cluster.getCommitToken(client, 0));
    for (int round = 0; position != null; round++) {
      try (Subscription subscription = subscribe(round, selection, position)) {
        List<ChangeEvent> rows = readSnapshotRows(subscription, 211);
        for (ChangeEvent row : rows) {
          assertThat(row.after().getValues()).hasSize(1);
          if (row.key() == null) {
            keylessIds.add(row.after().getLong("id"));
          } else {
            keyedIds.add(row.key().getLong(0));
          }
        }
        position = rows.size() < 211 ? null : StartPosition.after(rows.get(210).token());
      }
    }
    assertThat(keyedIds).isEqualTo(listSelectedIds(10_000));
    assertThat(keylessIds.stream().sorted().toList()).isEqualTo(listSelectedIds(2000));
  }

  @Test
  void changedOmitsNoRowOfASnapshotUnderUpdatesOfOtherColumns() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.busy " + COLUMNS,
        "INSERT shop.busy " + SERIES + " SELECT n, n % 7, 'NEW', 0, '' FROM series");

    String selection =
        "[{\"table\":\"shop.busy\",\"where\":{\"tenant\":[1,2]},\"changed\":[\"status\"]}]";
    try (Subscription subscription =
        client.subscribe(
            SubscriptionRequest.builder()
                .select(Selection.parse(selection))
                .from(StartPosition.snapshotAfter(cluster.getCommitToken(client, 0)))
                .bufferBytes(1)
                .build())) {
      List<ChangeEvent> events = new ArrayList<>();
      // Without credit the snapshot cannot end before these updates.
      for (EventBatch batch;
          (batch = subscription.pollBatch(TestCluster.TIMEOUT)).snapshot() != null; ) {
        events.addAll(batch.events());
        if (batch.events().stream().anyMatch(event -> event.operation() == Operation.READ)) {
          cluster.executeSql(0, "UPDATE shop.busy SET total = total + 1 WHERE id % 2000 = 1");
        }
      }
      assertThat(events).anyMatch(event -> event.operation() == Operation.UPDATE);
      assertThat(events.stream().map(event -> event.key().getLong(0)).distinct().sorted().toList())
          .isEqualTo(listSelectedIds(10_000));

      cluster.executeSql(
          0,
          "UPDATE shop.busy SET note = 'a' WHERE id = 1",
          "UPDATE shop.busy SET status = 'PAID' WHERE id = 2");
      assertThat(readJsonUntil(subscription, cluster.getCommitToken(client, 0)))
          .extracting(event -> event.at("/key/id").asInt())
          .containsExactly(2);
    }
  }

  @Test
  void refusesAnInvalidSelectionAtTheStartByName() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.quiet " + COLUMNS, "CREATE TABLE shop.heap (id INT)");
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.heap", "0");
    Token token = cluster.getCommitToken(client, 0);
    Map<String, String> namesBySelection =
        Map.of(
            "[{\"table\":\"shop.quiet\",\"where\":{\"tenat\":1}}]", "tenat",
            "[{\"table\":\"shop.quiet\",\"where\":{\"tenant\":\"one\"}}]", "'tenant'",
            "[{\"table\":\"shop.quiet\",\"changed\":[\"stats\"]}]", "stats",
            "[{\"table\":\"shop.heap\",\"columns\":[\"email\"]}]", "email");
    List<Runnable> checks = new ArrayList<>();
    for (Map.Entry<String, String> entry : namesBySelection.entrySet()) {
      for (String from : List.of("latest", "earliest", "snapshot", token.toString())) {
        Subscription subscription =
            subscribe(checks.size(), entry.getKey(), StartPosition.parse(from));
        CompletableFuture<HttpResponse<String>> response =
            cluster
                .getHttpClient()
                .sendAsync(
                    cluster
                        .newHttpRequest("s0-a", "/v1/events?" + formatQuery(entry.getKey(), from))
                        .build(),
                    HttpResponse.BodyHandlers.ofString());
        checks.add(
            () -> {
              assertThatThrownBy(
                      () -> subscription.pollBatch(TestCluster.TIMEOUT), "%s from %s", entry, from)
                  .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
                  .hasMessageContaining(entry.getValue());
              assertThat(response.join().statusCode()).isEqualTo(400);
              assertThat(response.join().body()).contains(entry.getValue());
            });
      }
    }
    checks.forEach(Runnable::run);

    String values =
        IntStream.range(0, 4000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    String oversized = "[{\"table\":\"shop.quiet\",\"where\":{\"id\":[" + values + "]}}]";
    HttpResponse<String> response = sendGet("/v1/events?" + formatQuery(oversized, "latest"));
    assertThat(response.statusCode()).isEqualTo(413);
    assertThat(response.body()).contains("'select'", "16384");
  }

  @Test
  void streamFailsAfterDdlThatItsSelectionDoesNotFitAndSkipsNothing() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.altered " + COLUMNS);
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    String selection = "[{\"table\":\"shop.altered\",\"where\":{\"tenant\":1}}]";
    List<Subscription> streams =
        new ArrayList<>(List.of(subscribe(0, selection, start), subscribe(1, selection, start)));
    streams.forEach(stream -> stream.whenStarted().join());
    cluster.executeSql(
        0,
        "INSERT shop.altered (id, tenant) VALUES (1, 1), (2, 2)",
        "ALTER TABLE shop.altered MODIFY tenant VARCHAR(5)",
        "INSERT shop.altered (id, tenant) VALUES (3, '1')");
    Token end = cluster.getCommitToken(client, 0);
    streams.addAll(List.of(subscribe(0, selection, start), subscribe(1, selection, start)));

    for (Subscription stream : streams) {
      List<Operation> operations = new ArrayList<>();
      assertThatThrownBy(
              () -> {
                while (operations.size() < 3) {
                  stream
                      .poll(TestCluster.TIMEOUT)
                      .forEach(event -> operations.add(event.operation()));
                }
              })
          .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
          .hasMessageContaining("VARCHAR column 'tenant'");
      assertThat(operations).containsExactly(Operation.CREATE, Operation.DDL);
      Subscription corrected =
          subscribe(0, selection.replace(":1}", ":\"1\"}"), stream.getResumePositions().get(0));
      assertThat(readJsonUntil(corrected, end))
          .extracting(event -> event.at("/key/id").asInt())
          .containsExactly(3);
    }
  }

  /** The column's type, the SQL of a matching and of another value, and the JSON of the filter. */
  private static List<String[]> listTypeCases() {
    return """
        BOOLEAN                      | TRUE                  | FALSE                 | true
        TINYINT                      | -128                  | 127                   | -128
        MEDIUMINT UNSIGNED ZEROFILL  | 16777215              | 1                     | "16777215"
        BIGINT                       | -9223372036854775808  | 0                     | -9223372036854775808
        BIGINT UNSIGNED              | 18446744073709551615  | 18446744073709551614  | 18446744073709551615
        BIGINT UNSIGNED              | 9223372036854775808   | 9223372036854775807   | "9223372036854775808"
        BIGINT UNSIGNED              | 1000                  | 1                     | 1e3
        BIT(1)                       | 1                     | 0                     | true
        BIT(64)                      | 0xFFFFFFFFFFFFFFFF    | 1                     | "18446744073709551615"
        YEAR                         | 2027                  | 2026                  | 2027
        DECIMAL(10,2)                | 100                   | 10                    | 100
        DECIMAL(10,2)                | 0                     | 0.01                  | "-0.0"
        DECIMAL(10,4)                | -0.05                 | 0.05                  | -0.050000
        DECIMAL(30,0)                | 1e20                  | 1                     | 100000000000000000000
        DECIMAL(65,30)               | 1.5                   | 1.05                  | 1.5
        FLOAT                        | 0.1                   | 0.2                   | 0.1
        FLOAT(7,2)                   | 19.99                 | 19.98                 | 19.99
        DOUBLE(10,2)                 | 1.14                  | 1.15                  | 1.1400000000000001
        DOUBLE                       | 1e-300                | 0                     | 1e-300
        DOUBLE                       | -0e0                  | 1                     | 0
        FLOAT                        | ROUND(-0.2e0)         | 1                     | -0.0
        CHAR(8)                      | 'a  '                 | 'A'                   | "a"
        CHAR(8) CHARSET utf32        | 'é'                   | 'e'                   | "é"
        VARCHAR(8)                   | 'a '                  | 'a'                   | "a "
        VARCHAR(8)                   | ''                    | NULL                  | ""
        VARCHAR(8)                   | NULL                  | 'null'                | null
        VARCHAR(8) CHARSET latin1    | 'Zürich€'             | 'Zurich€'             | "Zürich€"
        VARCHAR(8) CHARSET sjis      | '東京'                | '京都'                | "東京"
        TEXT                         | '😀"'                 | '😁"'                 | "😀\\""
        ENUM('new', 'Payé')          | 'payé'                | 'new'                 | "Payé"
        ENUM('1', '0')               | '0'                   | '1'                   | "0"
        SET('a', 'b')                | 'b,a'                 | 'a'                   | "a,b"
        JSON                         | '[1,  2.5]'           | '[1]'                 | "[1, 2.5]"
        DATE                         | '2027-01-31'          | '2027-01-30'          | "2027-01-31"
        TIME(2)                      | '-100:00:00.5'        | '100:00:00.5'         | "-100:00:00.5"
        TIME                         | '9:00'                | '9:01'                | "09:00:00"
        DATETIME(6)                  | '2027-01-31'          | '2027-01-30'          | "2027-01-31T00:00:00"
        TIMESTAMP(3)                 | '2027-01-31 09:00:00+02:00' | NULL            | "2027-01-31 07:00:00"
        BINARY(4)                    | 'ab'                  | 'abc'                 | {"base64": "YWIAAA=="}
        BLOB                         | ''                    | NULL                  | {"base64": ""}
        """
        .lines()
        .map(line -> line.split(" *\\| ", -1))
        .toList();
  }

  @Test
  void whereMatchesTheStoredValueOfEveryTypeInEventsAndSnapshots() throws Exception {
    List<String[]> cases = listTypeCases();
    var definitions = new StringJoiner(", ");
    var matchingValues = new StringJoiner(", ");
    var otherValues = new StringJoiner(", ");
    for (int index = 0; index < cases.size(); index++) {
      definitions.add("größe" + index + " " + cases.get(index)[0]);
      matchingValues.add(cases.get(index)[1]);
      otherValues.add(cases.get(index)[2]);
    }
    cluster.executeSql(0, "CREATE TABLE shop.types (id INT PRIMARY KEY, " + definitions + ")");
    Token start = cluster.getCommitToken(client, 0);
    cluster.executeSql(
        0, "INSERT shop.types VALUES (1, %s), (2, %s)".formatted(matchingValues, otherValues));
    Token end = cluster.getCommitToken(client, 0);

    var softly = new SoftAssertions();
    for (int index = 0; index < cases.size(); index++) {
      String selection =
          "[{\"table\":\"shop.types\",\"where\":{\"GRÖßE%d\":%s}}]"
              .formatted(index, cases.get(index)[3]);
      try (Subscription snapshot = subscribe(index, selection, StartPosition.snapshotAfter(end))) {
        softly
            .assertThat(readSnapshotRows(snapshot, 2))
            .extracting(row -> row.key().getLong(0))
            .as("snapshot of %s", List.of(cases.get(index)))
            .containsExactly(1L);
      }
      softly
          .assertThat(readJsonUntil(subscribe(index, selection, StartPosition.after(start)), end))
          .extracting(event -> event.at("/key/id").asInt())
          .as("events of %s", List.of(cases.get(index)))
          .containsExactly(1);
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          to_binary | VARCHAR(8)   | VARBINARY(8) | "PAID"                 | {"base64": "UEFJRA=="}
          to_text   | VARBINARY(8) | VARCHAR(8)   | {"base64": "UEFJRA=="} | "PAID"
          """)
  void streamFailsAfterDdlBetweenTextAndBinary(
      String name, String formerType, String newType, String formerValue, String newValue)
      throws Exception {
    String table = "shop." + name;
    cluster.executeSql(
        0, "CREATE TABLE %s (id INT PRIMARY KEY, status %s)".formatted(table, formerType));
    StartPosition start = StartPosition.after(cluster.getCommitToken(client, 0));
    cluster.executeSql(
        0,
        "INSERT " + table + " VALUES (1, 'PAID')",
        "ALTER TABLE " + table + " MODIFY status " + newType,
        "INSERT " + table + " VALUES (2, 'PAID')");
    Token end = cluster.getCommitToken(client, 0);

    String format = "[{\"table\":\"%s\",\"where\":{\"status\":%s}}]";
    for (int index = 0; index < 2; index++) {
      Subscription stream = subscribe(index, format.formatted(table, formerValue), start);
      assertThatThrownBy(() -> readJsonUntil(stream, end)).hasMessageContaining("column 'status'");
      StartPosition position = stream.getResumePositions().get(0);
      Subscription resumed = subscribe(index, format.formatted(table, formerValue), position);
      assertThatThrownBy(() -> readJsonUntil(resumed, end)).hasMessageContaining("column 'status'");
      assertThat(readJsonUntil(subscribe(index, format.formatted(table, newValue), position), end))
          .extracting(event -> event.at("/key/id").asInt())
          .containsExactly(2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dropped | ALTER TABLE shop.dropped DROP tenant
          renamed | ALTER TABLE shop.renamed RENAME COLUMN tenant TO owner
          retyped | ALTER TABLE shop.retyped MODIFY tenant TEXT
          swapped | RENAME TABLE shop.swapped TO shop.swapped_old, shop.swapped_new TO shop.swapped
          """)
  void streamFailsAfterDdlWithoutAFurtherRow(String name, String ddl) throws Exception {
    String table = "shop." + name;
    cluster.executeSql(
        0,
        "CREATE TABLE " + table + COLUMNS,
        "CREATE TABLE " + table + "_new (id INT PRIMARY KEY)");
    Token start = cluster.getCommitToken(client, 0);
    String selection = "[{\"table\":\"%s\",\"where\":{\"tenant\":1}}]".formatted(table);
    // This statement fits, also for a replay that finds the later definition when it checks it.
    cluster.executeSql(
        0,
        "ALTER TABLE " + table + " ADD extra INT",
        "INSERT "
            + table
            + " (id, tenant, note) "
            + SERIES
            + " SELECT n, 1, REPEAT('x', 500) FROM series WHERE n < 2000");
    List<Subscription> streams = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      streams.add(subscribe(index, selection, StartPosition.after(start)));
      streams.get(index).whenStarted().join();
      if (index == 1) {
        cluster.executeSql(0, ddl);
      }
    }

    for (Subscription stream : streams) {
      List<ChangeEvent> events = new ArrayList<>();
      assertThatThrownBy(
              () ->
                  cluster.waitUntil(
                      "the stream fails",
                      () -> {
                        events.addAll(stream.poll(Duration.ofMillis(100)));
                        return false;
                      }))
          .hasMessageContaining("column 'tenant'");
      assertThat(events).hasSize(2002);
      assertThat(events.get(2001).ddl()).isEqualTo(ddl);
    }
    try (var lines = openHttpStream("s0-a", selection, start.toString())) {
      for (int count = 0; count < 2002; count++) {
        lines.readEvent();
      }
      assertThatThrownBy(lines::readEvent).hasMessageContaining("column 'tenant'");
    }
  }

  @Test
  void readsReturnExactlyTheirColumnsWhateverRowTheClientHolds() throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.items " + COLUMNS, "CREATE INDEX tenant ON shop.items (tenant)");
    String selection = "[{\"table\":\"shop.items\",\"columns\":[\"status\"]}]";
    for (int id = 0; id < 2; id++) {
      TidemarkClient reader = selectClient(id);
      Token before = cluster.getCommitToken(client, 0);
      reader.readRow(before, "shop.items", Key.of(id)); // Makes the server cache the table.
      try (Subscription subscription = subscribe(id, selection, StartPosition.after(before))) {
        cluster.executeSql(
            0, "INSERT shop.items VALUES (" + id + ", " + id + ", 'NEW', 2, 'secret')");
        ChangeEvent event = subscription.poll(TestCluster.TIMEOUT).get(0);
        // The second round is answered from the cache.
        for (int round = 0; round < 2; round++) {
          assertThat(reader.readColumns(event, "status")).isEqualTo(event.after());
          assertThat(reader.readColumns(event, "note", "TENANT").getValues())
              .containsExactly((long) id, "secret");
          assertThat(reader.readRow(event).getValues()).hasSize(5);
          ReadRequest where = ReadRequest.ofWhere("shop.items", "tenant", id);
          ReadRequest byKey = ReadRequest.of("shop.items", event.key(), Key.of(9));
          var result =
              reader.read(
                  event.token(),
                  List.of(where.withColumns("note"), byKey.withColumns("status"), where));
          assertThat(result.getRows(0))
              .extracting(Row::getValues)
              .containsExactly(List.of("secret"));
          assertThat(result.results().get(1).rows()).containsExactly(event.after(), null);
          assertThat(result.getFirstRow(2).getValues()).hasSize(5);
        }
        assertThatThrownBy(() -> reader.readColumns(event, "email"))
            .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_REQUEST)
            .hasMessageContaining("email");
      }
    }
    String token = cluster.getCommitToken(client, 0).toString();
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.items", "2");
    String body =
        "{\"token\":\"%s\",\"table\":\"shop.items\",\"keys\":[{\"id\":1}],\"columns\":%s}";
    assertThat(cluster.postJson("s0-a", "/v1/read", body.formatted(token, "[\"note\"]")).body())
        .contains("\"rows\":[{\"note\":\"secret\"}]");
    for (String columns : List.of("[\"email\"]", "[]", "\"note\"", "[1]")) {
      assertThat(cluster.postJson("s0-a", "/v1/read", body.formatted(token, columns)).statusCode())
          .isEqualTo(400);
    }
    assertThat(
            cluster
                .runCommand(
                    "read", "--token", token, "--table=shop.items", "--key=1", "--column=status")
                .assertSuccess()
                .stdout())
        .contains("\"rows\":[{\"status\":\"NEW\"}]");
    assertThat(
            cluster
                .runCommand("tail", "--from=snapshot", "-n", 1, "--select", selection)
                .assertSuccess()
                .stdout())
        .contains("\"key\":{\"id\":0}", "\"after\":{\"status\":\"NEW\"}");
  }

  @Test
  void groupKeepsItsSelectionAcrossASwitchoverAndRefusesOtherMembers() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.jobs " + COLUMNS);
    TableSelection jobs = TableSelection.of("shop.jobs");
    TableSelection firstTenant = jobs.where("tenant", 1);
    List<Long> ids = new CopyOnWriteArrayList<>();
    assertRefused(jobs.where("tenat", 1), "tenat");
    try (GroupConsumer unused = joinGroup(firstTenant, ids)) {
      cluster.executeSql(0, "INSERT shop.jobs (id, tenant) VALUES (1, 1), (2, 2), (3, 1)");
      cluster.waitUntil("the member has two events", () -> ids.size() >= 2);
    }
    cluster.switchOver(cluster.getReplicas(0).get(0).id());
    cluster.waitUntilHealthy();
    assertRefused(jobs, "another 'select'");
    assertRefused(jobs.where("tenant", 2), "another 'select'");
    JsonNode status = Json.MAPPER.readTree(sendGet("/v1/groups").body()).at("/groups/0");
    assertThat(status.get("select").toString()).isEqualTo(Selection.of(firstTenant).toString());

    Selection secondTenant = Selection.of(jobs.where("tenant", 2));
    String body = "{\"select\":" + secondTenant + ",\"group\":\"jobs\"}";
    assertThat(cluster.postJson("s0-a", "/v1/groups/set-tables", body).statusCode()).isEqualTo(200);
    var admin = new GroupAdmin(client, TestCluster.TIMEOUT);
    assertThatThrownBy(() -> admin.setSelection("jobs", Selection.of(jobs.columns("email"))).join())
        .hasMessageContaining("email");
    try (GroupConsumer unused = joinGroup(jobs.where("tenant", 2), ids)) {
      cluster.executeSql(0, "INSERT shop.jobs (id, tenant) VALUES (4, 1), (5, 2)");
      cluster.waitUntil("the member has the new event", () -> ids.contains(5L));
    }
    assertThat(ids).containsExactlyInAnyOrder(1L, 3L, 5L);
  }

  @Test
  void describesTables() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.`a b` (total DECIMAL(6,2), id INT UNSIGNED, PRIMARY KEY (id, total))",
        "CREATE TABLE shop.unkeyed (note TEXT)");
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.unkeyed", "0");
    for (var replica : cluster.getReplicas(0)) {
      HttpResponse<String> response =
          cluster.sendHttpRequest(cluster.newHttpRequest(replica.id(), "/v1/tables/shop.a%20b"));
      assertThat(Json.MAPPER.readTree(response.body()))
          .isEqualTo(
              Json.MAPPER.readTree(
                  """
                  {"table": "shop.a b", "shard": 0, "key": ["id", "total"], "columns": [
                    {"name": "total", "type": "DECIMAL", "unsigned": false, "nullable": false, "precision": 6, "scale": 2},
                    {"name": "id", "type": "INT", "unsigned": true, "nullable": false, "precision": 0, "scale": 0}]}
                  """));
    }
    assertThat(sendGet("/v1/tables/shop.unkeyed?shard=0").body()).contains("\"key\":[]");
    assertThat(sendGet("/v1/tables/shop.missing").statusCode()).isEqualTo(404);
    assertThat(sendGet("/v1/tables/shop.unkeyed?shard=7").statusCode()).isEqualTo(404);
    assertThat(sendGet("/v1/tables/shop").statusCode()).isEqualTo(400);
    assertThat(sendGet("/v1/tables/mysql.user").statusCode()).isBetween(403, 404);
  }
}
