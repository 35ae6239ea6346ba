package io.tidemark.it.selection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.EventHandler;
import io.tidemark.client.GroupAdmin;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TableSelection;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.snapshot.ScanState;
import io.tidemark.protocol.wire.ReadRequest;
import java.net.URI;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Uses API keys with column lists on nodes and a gateway. Every hidden name and value has "secret".
 */
@Timeout(300)
class ColumnListIT extends SelectionFixture {
  private static final String DEFINITION =
      " (id INT PRIMARY KEY, status VARCHAR(20), secret_mail VARCHAR(20), KEY (status), KEY (secret_mail))";
  private static final String COMPUTED_DEFINITION =
      " (id INT PRIMARY KEY, secret_mail VARCHAR(20), status VARCHAR(20) AS (secret_mail) STORED)";

  private final List<TidemarkClient> readers = new ArrayList<>();
  private String apiKey;

  @AfterEach
  void closeReaders() {
    readers.forEach(TidemarkClient::close);
  }

  @Test
  void eventsAndSnapshotsHaveOnlyTheListedColumns() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.mails (address VARCHAR(20) PRIMARY KEY)",
        "INSERT shop.mails VALUES ('secret1')");
    Token start = client.getCurrentToken(0);
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders" + DEFINITION,
        "ALTER TABLE shop.orders ADD FOREIGN KEY (secret_mail) REFERENCES shop.mails (address) ON UPDATE CASCADE",
        "INSERT shop.orders VALUES (1, 'NEW', 'secret1')");
    createKey("events", "shop.orders(id, STATUS)", "shop.mails");
    cluster.executeSql(
        0,
        "UPDATE shop.mails SET address = 'secret2'",
        "ALTER TABLE shop.orders ADD secret_note VARCHAR(20) DEFAULT 'secret3' FIRST",
        "UPDATE shop.orders SET status = 'PAID'");
    Token end = client.getCurrentToken(0);

    for (TidemarkClient reader : readers) {
      var request = SubscriptionRequest.builder().table("shop.orders");
      List<JsonNode> events =
          readJsonUntil(reader.subscribe(request.from(StartPosition.after(start)).build()), end);
      assertThat(events)
          .extracting(event -> event.path("op").asText())
          .containsExactly("ddl", "ddl", "c", "cascade", "ddl", "u");
      assertThat(events.toString())
          .doesNotContain("secret")
          .contains("{\"id\":1,\"status\":\"PAID\"}");
      try (Subscription snapshot =
          reader.subscribe(
              SubscriptionRequest.builder()
                  .table("shop.orders")
                  .from(StartPosition.snapshot())
                  .build())) {
        assertThat(readSnapshotRows(snapshot, 10))
            .extracting(event -> event.after().getValues())
            .containsExactly(List.of(1L, "PAID"));
      }
      for (String field :
          List.of(
              "\"where\":{\"secret_mail\":\"x\"}",
              "\"changed\":[\"secret_mail\"]",
              "\"columns\":[\"secret_mail\"]")) {
        Selection selection = Selection.parse("[{\"table\":\"shop.orders\"," + field + "}]");
        var selective =
            SubscriptionRequest.builder()
                .select(selection)
                .from(StartPosition.after(start))
                .build();
        assertThatThrownBy(() -> readJsonUntil(reader.subscribe(selective), end))
            .hasMessageContaining("has no column 'secret_mail'");
      }
    }
    for (String url : listUrls()) {
      for (String from : List.of(start.toString(), "snapshot")) {
        try (var stream =
            new HttpEventStream(
                cluster, createRequest(url, "/v1/events?table=shop.orders&from=" + from))) {
          String line;
          do {
            line = stream.readLine();
            assertThat(line).doesNotContain("secret");
          } while (!line.contains("PAID"));
        }
      }
    }
  }

  @Test
  void readsHaveOnlyTheListedColumns() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.users" + DEFINITION,
        "INSERT shop.users VALUES (1, 'NEW', 'secret1')");
    createKey("reads", "shop.users(id,status)");
    Token token = client.getCurrentToken(0);
    List<ReadRequest> related =
        List.of(
            ReadRequest.of("shop.users", Key.of(1)),
            ReadRequest.ofWhere("shop.users", "status", "NEW"));

    for (int index = 0; index < 2; index++) {
      TidemarkClient reader = readers.get(index);
      // The whole rows are then in the cache, and among the shared results.
      for (int round = 0; round < 3; round++) {
        selectClient(index).read(token, related);
      }
      assertThat(reader.readRow(token, "shop.users", Key.of(1)).getValues())
          .containsExactly(1L, "NEW");
      assertThat(reader.read(token, related).results())
          .allSatisfy(
              result -> assertThat(result.getFirstRow().getValues()).containsExactly(1L, "NEW"));
      assertThat(
              reader
                  .read(token, List.of(related.get(0).withColumns("status")))
                  .getFirstRow(0)
                  .getValues())
          .containsExactly("NEW");
      for (ReadRequest hidden :
          List.of(
              related.get(0).withColumns("secret_mail"),
              ReadRequest.ofWhere("shop.users", "secret_mail", "secret1"),
              ReadRequest.of(
                  "shop.users",
                  Key.of(1, "secret1").withColumnNames(List.of("id", "secret_mail"))))) {
        assertThatThrownBy(() -> reader.read(token, List.of(hidden)))
            .hasMessageContaining("has no column 'secret_mail'");
      }
    }
    String body = "{\"token\":\"" + token + "\",\"table\":\"shop.users\",";
    for (String url : listUrls()) {
      assertThat(postRead(url, body + "\"keys\":[{\"id\":1}]}"))
          .contains("NEW")
          .doesNotContain("secret");
      assertThat(postRead(url, body + "\"where\":{\"secret_mail\":\"secret1\"}}"))
          .contains("INVALID_REQUEST")
          .doesNotContain("NEW");
      assertThat(cluster.sendHttpRequest(createRequest(url, "/v1/tables/shop.users")).body())
          .contains("status")
          .doesNotContain("secret");
    }

    cluster.executeSql(0, "ALTER TABLE shop.users DROP PRIMARY KEY, ADD PRIMARY KEY (secret_mail)");
    Token later = client.getCurrentToken(0);
    for (TidemarkClient reader : readers) {
      assertDenied(
          () -> reader.readRow(later, "shop.users", Key.of(1).withColumnNames(List.of("id"))));
      assertDenied(() -> reader.readRow(later, "shop.users", Key.of("a")));
      assertDenied(
          () ->
              readSnapshotRows(
                  reader.subscribe(
                      SubscriptionRequest.builder().from(StartPosition.snapshot()).build()),
                  10));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "swap|a|ALTER TABLE $.a RENAME COLUMN status TO secret_mail, RENAME COLUMN secret_mail TO status",
        "computed|a|ALTER TABLE $.a MODIFY status VARCHAR(20) AS (secret_mail) STORED",
        "replaced|a|RENAME TABLE $.a TO $.old, $.other TO $.a",
        "recreated|a|DROP TABLE $.a;CREATE TABLE $.a" + COMPUTED_DEFINITION,
        "vacated|a|RENAME TABLE $.a TO $.old;CREATE TABLE $.a" + COMPUTED_DEFINITION,
        "dropped|a|DROP DATABASE $;CREATE DATABASE $;CREATE TABLE $.a" + COMPUTED_DEFINITION,
        "moved|b|RENAME TABLE $.b TO $.old, $.a TO $.middle;RENAME TABLE $.middle TO $.b"
      })
  void reassignedNameIsRefused(String database, String table, String ddl) throws Exception {
    cluster.executeSql(0, "CREATE DATABASE " + database);
    for (String name : List.of(".a", ".b", ".other")) {
      cluster.executeSql(0, "CREATE TABLE " + database + name + DEFINITION);
    }
    createKey(database, database + ".a(id,status)", database + ".b");
    StartPosition start = StartPosition.after(client.getCurrentToken(0));
    String name = database + "." + table;
    cluster.executeSql(0, "INSERT " + name + " VALUES (1, 'NEW', 'visible')");
    cluster.executeSql(0, ddl.replace("$", database).split(";", -1));
    cluster.executeSql(0, "INSERT " + name + " (id, secret_mail) VALUES (2, 'secret')");
    Token end = client.getCurrentToken(0);

    for (TidemarkClient reader : readers) {
      assertDenied(() -> reader.readRow(end, name, Key.of(2)));
      assertDenied(
          () ->
              readSnapshotRows(
                  reader.subscribe(
                      SubscriptionRequest.builder()
                          .table(name)
                          .from(StartPosition.snapshot())
                          .build()),
                  10));
      // The second row does not match, and must end the stream all the same.
      var request =
          SubscriptionRequest.builder()
              .select(TableSelection.of(name).where("status", "NEW"))
              .from(start)
              .build();
      List<ChangeEvent> events = new ArrayList<>();
      try (Subscription stream = reader.subscribe(request)) {
        assertDenied(
            () -> {
              EventBatch batch;
              do {
                batch = stream.pollBatch(TestCluster.TIMEOUT);
                events.addAll(batch.events());
              } while (end.isAfter(batch.resumeToken()));
            });
      }
      assertThat(events)
          .filteredOn(event -> event.key() != null)
          .extracting(ChangeEvent::key)
          .containsExactly(Key.of(1));
    }
  }

  @Test
  void keyDoesNotReplayWhatItsNamesMeantBeforeItsCreation() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.history" + DEFINITION);
    StartPosition start = StartPosition.after(client.getCurrentToken(0));
    cluster.executeSql(
        0,
        "INSERT shop.history VALUES (1, 'secret', 'NEW')",
        "ALTER TABLE shop.history RENAME COLUMN status TO secret_mail, RENAME COLUMN secret_mail TO status");
    createKey("history", "shop.history(id,status)");
    Token end = client.getCurrentToken(0);

    for (TidemarkClient reader : readers) {
      assertDenied(
          () ->
              readJsonUntil(
                  reader.subscribe(SubscriptionRequest.builder().from(start).build()), end));
      assertThat(reader.readRow(end, "shop.history", Key.of(1)).getValues())
          .containsExactly(1L, "NEW");
    }
  }

  @Test
  void groupOfARevokedKeyShowsNoFilterOnAHiddenColumn() throws Exception {
    cluster.executeSql(
        0, "CREATE TABLE shop.jobs" + DEFINITION, "INSERT shop.jobs VALUES (1, 'NEW', 'secret')");
    createKey("former", "shop.jobs");
    receiveInGroup("filtered", TableSelection.of("shop.jobs").where("secret_mail", "secret"));
    cluster.runCommand("keys", "revoke", "former").assertSuccess();
    createKey("jobs", "shop.jobs(id,status)");

    assertThat(receiveInGroup("listed", TableSelection.of("shop.jobs")).getValues())
        .containsExactly(1L, "NEW");
    assertThat(
            cluster.sendHttpRequest(createRequest(listUrls().get(0), "/v1/groups?shard=0")).body())
        .contains("filtered")
        .doesNotContain("secret");
  }

  @Test
  void groupShowsOnlyTheCursorsOfTheKeysOwnSnapshot() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.keyed (id INT UNIQUE, secret_mail VARCHAR(20) PRIMARY KEY)",
        "INSERT shop.keyed " + SERIES + " SELECT n, CONCAT('secret', n) FROM series");
    createKey("cursors", "shop.keyed");
    assertThat(commitPartOfSnapshot().toString()).contains("secret");
    cluster.runCommand("keys", "revoke", "cursors").assertSuccess();
    cluster.executeSql(0, "ALTER TABLE shop.keyed DROP PRIMARY KEY, ADD PRIMARY KEY (id)");
    createKey("cursors", "shop.keyed(id)");

    assertThat(getGroupScan().toString()).doesNotContain("secret");
    assertThat(commitPartOfSnapshot().toString()).doesNotContain("secret");
  }

  /** Returns the group's scan once it has committed a cursor with a key. */
  private ScanState commitPartOfSnapshot() throws Exception {
    var request =
        SubscriptionRequest.builder().table("shop.keyed").from(StartPosition.snapshot()).build();
    EventHandler handler =
        event -> {
          if (event.after() != null && event.after().getInt("id") == 5_000) {
            throw new IllegalStateException("row 5000 keeps the snapshot unfinished");
          }
        };
    try (GroupConsumer unused =
        readers.get(0).joinGroup(GroupOptions.of("cursors"), request, handler)) {
      cluster.waitUntil("a cursor is committed", () -> getGroupScan().rowCount() > 0);
    }
    return getGroupScan();
  }

  private ScanState getGroupScan() {
    return new GroupAdmin(readers.get(0), TestCluster.TIMEOUT)
        .listGroups(0).join().groups().stream()
            .filter(status -> status.group().equals("cursors") && status.snapshot() != null)
            .map(status -> (StartPosition.AfterCursor) StartPosition.parse(status.offset()))
            .map(offset -> ScanState.fromCursor(offset.cursor()))
            .findFirst()
            .orElse(ScanState.createInitial(0));
  }

  @Test
  void listThatDoesNotFitIsRefusedAtCreation() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.checked" + DEFINITION);
    Map<String, String> errorsByPattern =
        Map.of(
            "shop.checked(status)",
            "primary key",
            "shop.checked(id,statsu)",
            "no column 'statsu'",
            "shop.absent(id)",
            "no shard has table");
    for (var entry : errorsByPattern.entrySet()) {
      CommandResult result =
          cluster.runCommand("keys", "create", "unfit", "--table", entry.getKey());
      assertThat(result.exitStatus()).isNotZero();
      assertThat(result.stderr()).contains(entry.getValue());
    }
  }

  private Row receiveInGroup(String group, TableSelection table) throws Exception {
    var row = new CompletableFuture<Row>();
    var request =
        SubscriptionRequest.builder().select(table).from(StartPosition.snapshot()).build();
    try (GroupConsumer unused =
        readers
            .get(0)
            .joinGroup(GroupOptions.of(group), request, event -> row.complete(event.after()))) {
      return row.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  /** Creates a key, and its clients of the nodes and of the gateway. */
  private void createKey(String name, String... patterns) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("keys", "create", name));
    Stream.of(patterns).forEach(pattern -> arguments.add("--table=" + pattern));
    apiKey = cluster.runCommand(arguments.toArray()).assertSuccess().stdout().strip();
    cluster.waitUntil(
        "the gateway accepts the key",
        () ->
            cluster
                    .sendHttpRequest(createRequest(gatewayUrl, "/v1/tables/shop.unknown"))
                    .statusCode()
                == 403);
    closeReaders();
    readers.clear();
    readers.add(
        TidemarkClient.connect(cluster.getClientConfig().withoutGateways().withApiKey(apiKey)));
    readers.add(TidemarkClient.connect(gatewayConfig.withApiKey(apiKey)));
  }

  private static List<String> listUrls() {
    return List.of(cluster.getClientConfig().getNodes(0).get(1).httpUrl(), gatewayUrl);
  }

  private HttpRequest.Builder createRequest(String url, String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .timeout(TestCluster.TIMEOUT)
        .header("Authorization", "Bearer " + apiKey);
  }

  private String postRead(String url, String body) throws Exception {
    return cluster
        .sendHttpRequest(
            createRequest(url, "/v1/read").POST(HttpRequest.BodyPublishers.ofString(body)))
        .body();
  }

  private static void assertDenied(ThrowingCallable action) {
    assertThatThrownBy(action)
        .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED)
        .hasMessageNotContaining("secret");
  }
}
