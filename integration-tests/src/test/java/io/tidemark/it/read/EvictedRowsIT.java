package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.testkit.load.Tasks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the read-backs of a replay with MySQL, on nodes and through a gateway, after the rows
 * have left every cache.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EvictedRowsIT {
  private static final List<String> NODES = List.of("s0-a", "s0-b", "s0-c");

  /** Each gets the same random changes, and then its own later one. */
  private static final List<String> TABLES =
      List.of(
          "plain",
          "texts",
          "deleted",
          "nulled",
          "renumbered",
          "altered",
          "swapped",
          "bulk",
          "xa",
          "computed");

  private static final int KEY_COUNT = 200;
  private static final int WRITER_COUNT = 8;

  private static ReadInterfaces interfaces;
  private static Token start;
  private static List<ChangeEvent> events;

  @BeforeAll
  static void writeAndEvictRows() throws Exception {
    interfaces =
        new ReadInterfaces(
            TestCluster.builder()
                .setting("read.cache_bytes", "4MiB")
                .setting("consensus.segment_bytes", "256KiB"),
            "-Xmx128m");
    createTables();
    Random random = new Random(20270110);
    for (String table : TABLES) {
      interfaces.executeSql(createChanges(table, random).toArray(String[]::new));
    }
    events = takeEvents(interfaces.clients.get(0), interfaces.executeSql());
    // More transactions than a live consumer can lag, with more bytes than the gateway caches.
    Tasks.runInParallel(
        IntStream.range(0, WRITER_COUNT).boxed().toList(),
        writer ->
            interfaces.cluster.executeSql(
                0,
                IntStream.range(0, 4_200 / WRITER_COUNT)
                    .mapToObj(
                        step ->
                            "REPLACE INTO shop.filler VALUES (%d, REPEAT('%04d', 1250))"
                                .formatted(writer, step))
                    .toArray(String[]::new)));
    interfaces.executeSql();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    interfaces.close();
  }

  /** Runs before any later DDL, after which the first reads of a table must verify its keys. */
  @Test
  @Order(1)
  void replayNeedsNoQuery() throws Exception {
    double queryCount = sumMetric("tidemark_read_queries_total");
    double loadCount = sumMetric("tidemark_read_replay_loads_total");
    Map<String, ChangeEvent> lastEvents = new HashMap<>();
    listEvents("plain").forEach(event -> lastEvents.put(getId(event), event));
    List<ChangeEvent> writes =
        lastEvents.values().stream().filter(event -> event.after() != null).toList();

    // Only the 128th and later events of a transaction need the log although the client has them.
    assertReadBacks(writes.stream().filter(event -> event.token().index() < 127).toList(), true);
    assertThat(sumMetric("tidemark_read_replay_loads_total")).isEqualTo(loadCount);

    assertReadBacks(List.copyOf(lastEvents.values()), false);
    assertThat(sumMetric("tidemark_read_replay_loads_total"))
        .isGreaterThanOrEqualTo(loadCount + 2 * lastEvents.size());
    assertThat(sumMetric("tidemark_read_queries_total")).isEqualTo(queryCount);
  }

  @Test
  @Order(2)
  void heldRowIsProjected() throws Exception {
    for (TidemarkClient client : interfaces.clients) {
      for (ChangeEvent event : listEvents("xa").subList(0, 20)) {
        var request = ReadRequest.of(event.table(), List.of(event.key()));
        Row row =
            client
                .read(event.token(), List.of(request.withColumns("id", "parent", "n")))
                .results()
                .get(0)
                .getFirstRow();
        assertThat(String.valueOf(row)).isEqualTo(String.valueOf(client.readRow(event)));
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          texts      | REPLACE INTO texts (id, n) SELECT CONCAT('K', n), -n FROM numbers WHERE n % 3 = 0
          deleted    | DELETE FROM deleted_parents WHERE id < 5
          nulled     | DELETE FROM nulled_parents WHERE id < 5
          renumbered | UPDATE renumbered_parents SET id = id + 100 WHERE id < 5
          altered    | ALTER TABLE altered DROP n, ADD n INT DEFAULT 7
          swapped    | RENAME TABLE swapped TO swapped_old, swapped_new TO swapped
          bulk       | INSERT INTO bulk (id, n) SELECT a.n * 200 + b.n, 1 FROM numbers a, numbers b ON DUPLICATE KEY UPDATE n = -1
          xa         | DO 0
          computed   | DO 0
          """)
  void replayEqualsMysqlAfterAChangeWithoutRowImages(String table, String sql) throws Exception {
    Token token = interfaces.executeSql(sql);
    for (TidemarkClient client : interfaces.clients) {
      client.read(token, listEvents(table).get(0).table(), List.of());
    }

    assertReadBacks(listEvents(table), true);
    assertReadBacks(listEvents(table), false);
  }

  private static void createTables() throws Exception {
    List<String> statements = new ArrayList<>();
    statements.add("CREATE TABLE filler (id INT PRIMARY KEY, content TEXT)");
    statements.add("CREATE TABLE numbers (n INT PRIMARY KEY)");
    statements.add(
        "INSERT INTO numbers WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < %d) TABLE s"
            .formatted(KEY_COUNT - 1));
    for (String table : TABLES) {
      String action =
          Map.of(
                  "deleted", "ON DELETE CASCADE",
                  "nulled", "ON DELETE SET NULL",
                  "renumbered", "ON UPDATE CASCADE")
              .get(table);
      String suffix = table.equals("computed") ? ", v VARCHAR(20) AS (n / 3)" : "";
      if (action != null) {
        statements.add("CREATE TABLE " + table + "_parents (id INT PRIMARY KEY)");
        statements.add("INSERT INTO " + table + "_parents SELECT n FROM numbers WHERE n < 10");
        suffix = ", FOREIGN KEY (parent) REFERENCES " + table + "_parents (id) " + action;
      }
      statements.add(
          "CREATE TABLE %s (id %s PRIMARY KEY, parent INT, n INT%s)"
              .formatted(table, table.equals("texts") ? "VARCHAR(9)" : "INT", suffix));
    }
    statements.add("CREATE TABLE swapped_new LIKE swapped");
    statements.add("INSERT INTO swapped_new SELECT n, 0, -1 FROM numbers");
    // The first change of a table only tells the caches its definition.
    TABLES.forEach(table -> statements.add("INSERT INTO " + table + " (id) VALUES (9999)"));
    start = interfaces.executeSql(statements.toArray(String[]::new));
  }

  private static List<String> createChanges(String table, Random random) {
    String idFormat = table.equals("texts") ? "CONCAT('k', %s)" : "%s";
    List<String> statements = new ArrayList<>(List.of("SET div_precision_increment = 1"));
    statements.add(
        "INSERT INTO %s (id, parent, n) SELECT %s, n %% 10, n FROM numbers"
            .formatted(table, idFormat.formatted("n")));
    for (int transaction = 0; transaction < 30; transaction++) {
      String xid = "'" + transaction + "'";
      statements.add(table.equals("xa") ? "XA START " + xid : "BEGIN");
      int firstId = random.nextInt(KEY_COUNT - 3);
      for (int count = 1 + random.nextInt(5); count > 0; count--) {
        String id = idFormat.formatted(firstId + random.nextInt(3));
        String newId = idFormat.formatted(1_000 + statements.size());
        statements.add(
            switch (random.nextInt(5)) {
              case 0 -> "DELETE FROM %s WHERE id = %s".formatted(table, id);
              case 1 -> "UPDATE %s SET id = %s WHERE id = %s".formatted(table, newId, id);
              default ->
                  "REPLACE INTO %s (id, parent, n) VALUES (%s, %d, %d)"
                      .formatted(table, id, random.nextInt(10), random.nextInt(1_000_000));
            });
      }
      statements.addAll(
          table.equals("xa")
              ? List.of("XA END " + xid, "XA PREPARE " + xid, "XA COMMIT " + xid)
              : List.of("COMMIT"));
    }
    return statements;
  }

  private static List<ChangeEvent> takeEvents(TidemarkClient client, Token end) throws Exception {
    List<ChangeEvent> taken = new ArrayList<>();
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().shard(0).from(start).build())) {
      while (taken.isEmpty() || !isLastEvent(taken.get(taken.size() - 1), end)) {
        taken.addAll(subscription.poll(TestCluster.TIMEOUT));
      }
    }
    return taken;
  }

  private static boolean isLastEvent(ChangeEvent event, Token end) {
    return event.token().position() == end.position()
        && event.token().index() == event.transaction().eventCount() - 1;
  }

  private static List<ChangeEvent> listEvents(String table) {
    return events.stream().filter(event -> event.table().table().equals(table)).toList();
  }

  /** Reads with each event's token. Only the event's own key tells the server that it is held. */
  private static void assertReadBacks(List<ChangeEvent> tableEvents, boolean isHeld)
      throws Exception {
    Map<String, String> expectedRows = queryRows(tableEvents.get(0).table().toSql());
    for (TidemarkClient client : interfaces.clients) {
      List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
      for (ChangeEvent event : tableEvents) {
        Key key = isHeld ? event.key() : Key.wrap(event.key().toByteArray());
        reads.add(client.readAsync(event.token(), event.table(), List.of(key)));
      }
      for (int index = 0; index < reads.size(); index++) {
        Row row = reads.get(index).join().getFirstRow();
        assertThat(row == null ? null : row.getValues().toString())
            .as("the row of %s", tableEvents.get(index))
            .isEqualTo(expectedRows.get(getId(tableEvents.get(index))));
      }
    }
  }

  private static Map<String, String> queryRows(String table) throws Exception {
    Map<String, String> rows = new HashMap<>();
    // MySQL evaluates a virtual column with the settings of the session that opened the table,
    // which on the primary can be the writer's. The column has no decimals for zero.
    String columns =
        table.contains("computed") ? "id, parent, n, IF(n = 0, '0', CAST(n / 3 AS CHAR))" : "*";
    try (Connection connection = interfaces.cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT " + columns + " FROM " + table)) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.put(values.get(0).toLowerCase(Locale.ROOT), values.toString());
      }
    }
    return rows;
  }

  private static String getId(ChangeEvent event) {
    return event.key().getValues().get(0).toString();
  }

  private static double sumMetric(String name) throws Exception {
    double sum = 0;
    for (String node : NODES) {
      sum += interfaces.cluster.readMetric(node, name);
    }
    return sum;
  }
}
