package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.RowOrigin;
import io.tidemark.protocol.wire.ReadRequest;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests which read-backs nodes and gateways answer with "unchanged", and that each is right. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnchangedRowsIT {
  private static final String UNCHANGED = "unchanged";
  private static final String ABSENT = "absent";

  private static ReadInterfaces interfaces;

  @BeforeAll
  static void startCluster() throws Exception {
    interfaces = new ReadInterfaces();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    interfaces.close();
  }

  @Test
  void onlyTheLastChangeOfEachKeyIsUnchanged() throws Exception {
    Token start = interfaces.executeSql("CREATE TABLE changes (id INT PRIMARY KEY, n INT)");
    Token token =
        interfaces.executeSql(
            "BEGIN",
            "INSERT INTO changes VALUES (1, 10), (2, 20), (3, 30)",
            "UPDATE changes SET n = 11 WHERE id = 1",
            "UPDATE changes SET id = 4 WHERE id = 2",
            "COMMIT");

    assertAnswers("changes", start, token, "[1, 11]", ABSENT, UNCHANGED, UNCHANGED, UNCHANGED);
  }

  @Test
  void rowIsSentAfterDdlOrTruncate() throws Exception {
    Token start = interfaces.executeSql("CREATE TABLE altered (id INT PRIMARY KEY, n INT)");
    Token token = interfaces.executeSql("INSERT INTO altered VALUES (1, 10)");
    assertAnswers("altered", start, token, UNCHANGED);

    token = interfaces.executeSql("ALTER TABLE altered ADD m INT DEFAULT 5");
    assertAnswers("altered", start, token, "[1, 10, 5]");

    // The table has the event's schema again, and another value.
    token = interfaces.executeSql("ALTER TABLE altered DROP n, RENAME COLUMN m TO n");
    assertAnswers("altered", start, token, "[1, 5]");

    token = interfaces.executeSql("TRUNCATE altered");
    assertAnswers("altered", start, token, ABSENT);
  }

  @Test
  void rowIsSentAfterACascade() throws Exception {
    Token start =
        interfaces.executeSql(
            "CREATE TABLE parents (id INT PRIMARY KEY)",
            """
            CREATE TABLE children (id INT PRIMARY KEY, a INT, b INT,
              FOREIGN KEY (a) REFERENCES parents (id) ON DELETE CASCADE ON UPDATE CASCADE,
              FOREIGN KEY (b) REFERENCES parents (id) ON DELETE SET NULL)""",
            "INSERT INTO parents VALUES (1), (2), (3)");
    Token token =
        interfaces.executeSql("INSERT INTO children VALUES (1, 1, 2), (2, 2, 1), (3, 3, NULL)");
    assertAnswers("children", start, token, UNCHANGED, UNCHANGED, UNCHANGED);

    token = interfaces.executeSql("DELETE FROM parents WHERE id = 1");
    assertAnswers("children", start, token, ABSENT, "[2, 2, null]");

    token = interfaces.executeSql("UPDATE parents SET id = 9 WHERE id = 3");
    assertAnswers("children", start, token, ABSENT, "[2, 2, null]", "[3, 9, null]");
  }

  @Test
  void rowIsSentIfItsLoggedImageCanDifferFromARead() throws Exception {
    Token start =
        interfaces.executeSql(
            "CREATE TABLE generated_values (id INT PRIMARY KEY, n INT, v VARCHAR(20) AS (n / 3))");
    Token token =
        interfaces.executeSql(
            "SET div_precision_increment = 1",
            "INSERT INTO generated_values (id, n) VALUES (1, 1)");
    String expected =
        interfaces
            .cluster
            .queryRows(interfaces.cluster.waitForPrimary(0), "SELECT v FROM shop.generated_values")
            .get(0);

    assertAnswers("generated_values", start, token, "[1, 1, " + expected + "]");
  }

  @Test
  void snapshotRowIsNotHeld() throws Exception {
    interfaces.executeSql(
        "CREATE TABLE scanned (id INT PRIMARY KEY, n INT)", "INSERT INTO scanned VALUES (1, 10)");

    for (TidemarkClient client : interfaces.clients) {
      ChangeEvent event =
          ReadInterfaces.takeEvents(
                  client, "shop.scanned", StartPosition.snapshot(), Operation.READ, 1)
              .get(0);
      assertThat(RowOrigin.findOrigin(event.key(), event.token().historyId(), 0)).isNull();
      assertThat(client.readRow(event)).isEqualTo(event.after());
    }
  }

  @Test
  void eventsFromBeforeAFailoverAreReadBackRight() throws Exception {
    TestCluster cluster = interfaces.cluster;
    Token start = interfaces.executeSql("CREATE TABLE failover (id INT PRIMARY KEY, n INT)");
    interfaces.executeSql("INSERT INTO failover VALUES (1, 10), (2, 20)");
    List<ChangeEvent> events = takeEvents(interfaces.clients.get(0), "failover", start, 2);
    String oldPrimary = cluster.waitForPrimary(0).id();

    cluster.killNode(oldPrimary);
    cluster.waitForPrimary(0);
    cluster.startNode(oldPrimary);
    cluster.waitUntilHealthy();
    Token restart = interfaces.executeSql();
    Token token = interfaces.executeSql("UPDATE failover SET n = 11 WHERE id = 1");

    assertAnswers("failover", restart, token, UNCHANGED);
    for (TidemarkClient client : interfaces.clients) {
      assertThat(readAnswer(client, token, events.get(0))).isEqualTo("[1, 11]");
      // The restarted node has to load the row.
      assertThat(readAnswer(client, token, events.get(1))).isIn(UNCHANGED, "[2, 20]");
    }
  }

  /** Reads back the table's first events that have a new row, at {@code token}. */
  private static void assertAnswers(String table, Token start, Token token, String... expected)
      throws Exception {
    for (TidemarkClient client : interfaces.clients) {
      List<String> answers = new ArrayList<>();
      for (ChangeEvent event : takeEvents(client, table, start, expected.length)) {
        answers.add(readAnswer(client, token, event));
      }
      assertThat(answers).containsExactly(expected);
    }
  }

  /** Also checks that the event's own key gives the row that a key without an origin gives. */
  private static String readAnswer(TidemarkClient client, Token token, ChangeEvent event)
      throws Exception {
    String table = event.table().toString();
    Row expected = client.readRow(token, table, Key.wrap(event.key().toByteArray()));
    assertThat(client.readRow(token, table, event.key())).isEqualTo(expected);
    assertThat(readRelated(client, token, table, event.key())).isEqualTo(expected);

    // A key with the event's origin and a marker for its row shows whether the row is sent.
    RowOrigin origin = RowOrigin.findOrigin(event.key(), token.historyId(), token.shard());
    Key markedKey = Key.wrap(event.key().toByteArray());
    Row marker = Row.wrap(event.schema(), new byte[0]);
    RowOrigin.attachOrigin(
        markedKey, marker, token.historyId(), 0, origin.getPosition(), origin.getEventIndex());
    Row row = client.readRow(token, table, markedKey);
    Reference.reachabilityFence(marker);
    if (marker.equals(row)) {
      assertThat(event.after()).isEqualTo(expected);
      return UNCHANGED;
    }
    return row == null ? ABSENT : row.getValues().toString();
  }

  private static Row readRelated(TidemarkClient client, Token token, String table, Key key)
      throws InterruptedException {
    return client
        .read(token, List.of(ReadRequest.of(table), ReadRequest.of(table, key)))
        .getFirstRow(1);
  }

  private static List<ChangeEvent> takeEvents(
      TidemarkClient client, String table, Token start, int count) throws InterruptedException {
    var request =
        SubscriptionRequest.builder()
            .shard(0)
            .table("shop." + table)
            .from(StartPosition.after(start));
    List<ChangeEvent> events = new ArrayList<>();
    try (Subscription subscription = client.subscribe(request.build())) {
      while (events.size() < count) {
        subscription.poll(TestCluster.TIMEOUT).stream()
            .filter(event -> event.key() != null && event.after() != null)
            .forEach(events::add);
      }
    }
    return events.subList(0, count);
  }
}
