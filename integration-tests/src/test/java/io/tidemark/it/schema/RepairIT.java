package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.compare.ComparisonConnection;
import io.tidemark.mysql.compare.RawRow;
import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.mysql.compare.TableQueries;
import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.repair.CheckReport;
import io.tidemark.server.repair.RepairRoutes;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Damages copies outside the log, and runs {@code check} and {@code repair}. The background
 * comparison is off, so that only those commands find a difference. {@code -Dtidemark.firstSeed}
 * and {@code -Dtidemark.seedCount} select other random tables.
 */
@Timeout(600)
class RepairIT {
  private static final String NUMBERS =
      "WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 20000)"
          + " SELECT /*+ SET_VAR(cte_max_recursion_depth = 1M) */ ";

  private static TestCluster cluster;
  private static RepairCluster shard;
  private Token start;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.builder()
            .nodeJavaOptions("-Xmx256m")
            .setting("repair.background_percent", 0)
            .start();
    shard = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createDatabase() throws Exception {
    cluster.start();
    cluster.executeSql(0, "DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop");
    shard.waitUntilEqual();
    shard.takeSavedRows();
    start = shard.getToken();
  }

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("tidemark.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("tidemark.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repairsRandomTablesAndSavesTheirRows(long seed) throws Exception {
    RandomValues random = new RandomValues(seed);
    RandomTable table = new RandomTable(new TableName("shop", "t `'%s"), (int) (seed % 4), random);
    // A keyless row whose JSON document no literal reproduces needs a clone, which has its own
    // test.
    String createSql =
        seed % 4 == 0 ? table.getCreateSql().replace(" JSON", " LONGTEXT") : table.getCreateSql();
    cluster.executeSql(
        0, RandomTable.SESSION_SQL, createSql, table.nextInsert(seed % 3 == 0 ? 1200 : 40));
    List<RawRow> oldRows = selectRows(table.getName());
    shard.damagePrimary(
        Stream.concat(
                Stream.of(RandomTable.SESSION_SQL), Stream.generate(table::nextWrite).limit(30))
            .toArray(String[]::new));
    List<RawRow> newRows = selectRows(table.getName());
    List<String> nodes = cluster.describeNodes();
    try {
      assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
      shard.repairTable(table.getName().toString(), shard.getPrimaryId());

      assertThat(cluster.describeNodes()).as("no node is cloned").isEqualTo(nodes);
      assertThat(shard.runCommand("check").assertSuccess().stdout())
          .contains(" " + newRows.size() + " rows");
      shard.assertEventsMatchCopies(start);
      shard.restoreSavedRows();
      assertThat(Set.copyOf(selectRows(table.getName()))).containsAll(oldRows);
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + table.getCreateSql(), e);
    }
  }

  @Test
  void replacesACopyWithOtherTimeZones() throws Exception {

    shard.damageCopy(
        cluster.getReplicas(0).get(0).id(),
        "DELETE FROM mysql.time_zone_name WHERE Name = 'Asia/Tokyo'");

    assertThat(shard.runCommand("check").stdout()).contains("time zones");

    shard.waitUntilEqual();
    cluster.assertAllCopiesReturn(
        "SELECT HOUR(CONVERT_TZ('2027-01-10', 'UTC', 'Asia/Tokyo'))", "9");
  }

  @Test
  void findsEqualCopiesEqualUnderWritesAndDdl() throws Exception {
    createOrders("id INT PRIMARY KEY, total INT", "PARTITION BY HASH (id) PARTITIONS 3");
    cluster.executeSql(
        0,
        "CREATE TABLE shop.first (id INT, CHECK (id > 0)) SELECT 1 id",
        "CREATE TABLE shop.second (id INT) SELECT 2 id",
        "CREATE VIEW shop.totals AS SELECT SUM(total) FROM shop.orders");
    IntFunction<String> statements =
        index ->
            switch (index % 200) {
              case 50 ->
                  "RENAME TABLE shop.first TO shop.t, shop.second TO shop.first, shop.t TO shop.second";
              case 100 -> "ALTER TABLE shop.orders ADD note TEXT";
              case 150 -> "ALTER TABLE shop.orders DROP note";
              default -> formatUpdate(index);
            };
    try (Writers writers =
        new Writers(RepairIT::formatUpdate, RepairIT::formatUpdate, statements)) {
      for (int index = 0; index < 15; index++) {
        assertThat(shard.runCommand("check").assertSuccess().stdout())
            .contains("3 tables, 20002 rows");
      }
      assertThat(writers.commitCount).hasPositiveValue();
    }
    cluster.runCommand("check", "--shard", 0).assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id INT PRIMARY KEY, total INT", "id INT, total INT"})
  void repairsOneReplicaFromTheOtherTwoCopies(String columns) throws Exception {
    createOrders(columns, "");
    List<NodeStatus> replicas = cluster.getReplicas(0);
    shard.damageCopy(
        replicas.get(0).id(),
        "UPDATE shop.orders SET total = 15 - total WHERE id IN (7, 8)",
        "DELETE FROM shop.orders WHERE id = 19999",
        "REPLACE INTO shop.orders VALUES (30000, 1), (9, 9)");
    cluster.waitUntilHealthy();

    CommandResult result = shard.runCommand("check");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stdout())
        .contains("rows of shop.orders", "node " + replicas.get(0).id())
        .doesNotContain(replicas.get(1).id());
    shard.waitUntilEqual();
    shard.assertEventsMatchCopies(start);
    assertThat(shard.takeSavedRows()).contains("(7, 8)", "(8, 7)", "(30000, 1)");
  }

  @Test
  void leavesKeysThatOnlyThePrimaryChangedToTheOperator() throws Exception {
    createOrders("id INT PRIMARY KEY, total INT", "");
    String replicaId = cluster.getReplicas(0).get(0).id();
    shard.damagePrimary(
        "DELETE FROM shop.orders WHERE id = 1",
        "UPDATE shop.orders SET total = -2 WHERE id = 2",
        "INSERT INTO shop.orders VALUES (0, 5)");

    assertThat(shard.runCommand("check").stdout()).contains("(0)", "(1)", "(2)");
    shard.waitUntilUndecided("shop.orders");

    cluster.waitUntil(
        "the replica answers the other keys", () -> readOrder(replicaId, 3).contains(replicaId));
    assertThat(readOrder(replicaId, 1)).doesNotContain("\"total\"");
    assertThat(readOrder(replicaId, 2)).doesNotContain("\"total\":2");
    assertThat(
            cluster.queryRows(
                cluster.getStatus(replicaId), "SELECT * FROM shop.orders WHERE id < 3"))
        .containsExactly("0 5", "1 1", "2 2");

    cluster
        .runCommand("repair", "--shard", 0, "--table", "shop.orders", "--from", replicaId)
        .assertSuccess();

    assertThat(shard.getPrimaryId()).isEqualTo(replicaId);
    cluster.assertAllCopiesReturn("SELECT * FROM shop.orders WHERE id < 3", "0 5", "1 1", "2 2");
    shard.assertEventsMatchCopies(start);
    assertThat(shard.takeSavedRows()).contains("(2, -2)");
  }

  @Test
  void choiceOfOneTableDoesNotDecideAnother() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.first (id INT PRIMARY KEY) SELECT 1 id",
        "CREATE TABLE shop.second (id INT PRIMARY KEY) SELECT 1 id");
    String primaryId = shard.getPrimaryId();
    String replicaId = cluster.getReplicas(0).get(0).id();
    shard.damagePrimary("DELETE FROM shop.first", "DELETE FROM shop.second");
    assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
    shard.waitUntilUndecided("shop.first", "shop.second");

    assertThat(
            shard
                .runCommand(
                    "repair",
                    "--shard=0",
                    "--table=shop.first",
                    "--from=" + replicaId,
                    "--timeout=5s")
                .stderr())
        .contains("has also quarantined [shop.second]");
    assertThat(shard.getPrimaryId()).isEqualTo(primaryId);

    shard
        .runCommand(
            "repair",
            "--shard=0",
            "--table=shop.first",
            "--table=shop.second",
            "--from=" + replicaId)
        .assertSuccess();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.first, shop.second", "1 1");
  }

  @Test
  void savesAKeylessRowThatAUniqueIndexDisplaces() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.seats (owner INT, seat INT UNIQUE)",
        "INSERT INTO shop.seats VALUES (1, 7), (2, NULL)");
    shard.damagePrimary("REPLACE INTO shop.seats VALUES (3, 7), (4, NULL)");

    assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);

    shard.waitUntilUndecided("shop.seats");
    assertThat(shard.takeSavedRows()).isEmpty();
    shard.repairTable("shop.seats", shard.getPrimaryId());
    assertThat(shard.takeSavedRows()).contains("(1, 7)").doesNotContain("(2, NULL)");
    shard.assertEventsMatchCopies(start);
  }

  @ParameterizedTest
  @ValueSource(strings = {"email", "(UPPER(SUBSTRING_INDEX(email, '@', 1))), (LENGTH(email))"})
  void savesRowsThatAUniqueIndexDisplaces(String parts) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.users (name VARCHAR(9) PRIMARY KEY, email VARCHAR(20), UNIQUE ("
            + parts
            + "))",
        "INSERT INTO shop.users VALUES ('ann', 'a@example.com'), ('bob', 'b@example.com')");
    shard.damagePrimary("UPDATE shop.users SET name = IF(name = 'ann', 'anne', 'BOB')");

    assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
    shard.waitUntilUndecided("shop.users");
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.queryRows(replica, "SELECT name FROM shop.users ORDER BY name"))
          .as("no repair displaces an undecided row")
          .containsExactly("ann", "bob");
    }

    shard.repairTable("shop.users", shard.getPrimaryId());
    assertThat(shard.takeSavedRows()).contains("('ann', 'a@example.com')");
    shard.assertEventsMatchCopies(start);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", ""})
  void repairsLargeRowsAndGeneratedColumns(String key) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.files (id INT "
            + key
            + ", data LONGTEXT, details JSON,"
            + " size INT AS (LENGTH(data)) STORED, next_id INT AS (id + 1), INDEX ((id * 2)))",
        "INSERT INTO shop.files (id, data, details) VALUES (1, REPEAT('€', 1e6), JSON_ARRAY(REPEAT('é', 1e6)))");
    List<String> nodes = cluster.describeNodes();
    shard.damagePrimary("UPDATE shop.files SET data = REPEAT('b', 2e6)");

    shard.repairTable("shop.files", shard.getPrimaryId());

    assertThat(cluster.describeNodes()).as("no node is cloned").isEqualTo(nodes);
    shard.assertEventsMatchCopies(start);
    shard.restoreSavedRows();
    cluster.assertAllCopiesReturn(
        "SELECT size FROM shop.files WHERE data = REPEAT('€', 1e6) AND details->>'$[0]' = REPEAT('é', 1e6)",
        "3000000");
  }

  @Test
  void repairsAParentWithoutCascadesOrTriggers() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
        "CREATE TABLE shop.items (my_row_id BIGINT UNSIGNED AUTO_INCREMENT INVISIBLE PRIMARY KEY,"
            + " order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
        "CREATE TRIGGER shop.add_item AFTER INSERT ON shop.orders FOR EACH ROW INSERT INTO items VALUES (NEW.id)",
        "INSERT INTO shop.orders VALUES (1, 1)");
    shard.damagePrimary(
        "UPDATE shop.orders SET total = 5", "INSERT INTO shop.orders VALUES (2, 2)");

    shard.repairTable("shop.items", shard.getPrimaryId());
    shard.repairTable("shop.orders", shard.getPrimaryId());

    cluster.assertAllCopiesReturn(
        "SELECT id, total FROM shop.orders JOIN shop.items ON order_id = id", "1 5", "2 2");
    shard.assertEventsMatchCopies(start);
  }

  @Test
  void clonesAReplicaWhoseRowNoKeyCanAddress() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.audit (entry JSON)");
    String primaryId = "s0-a";
    cluster.switchOver(primaryId);
    double cloneCount = shard.readMetric(primaryId, "tidemark_repair_clones_total");
    shard.damageCopy(
        "s0-c", "INSERT INTO shop.audit VALUES (JSON_ARRAY(DATE '2020-01-02', REPEAT('a', 2e6)))");

    shard.repairTable("shop.audit", primaryId);

    assertThat(shard.readMetric(primaryId, "tidemark_repair_clones_total"))
        .isEqualTo(cloneCount + 1);
    assertThat(shard.takeSavedRows())
        .contains(HexFormat.of().formatHex("2020-01-02".getBytes(StandardCharsets.UTF_8)));
    shard.assertEventsMatchCopies(start);
  }

  @Test
  void keepsATableThatOnlyThePrimaryLacks() throws Exception {
    createOrders("id INT PRIMARY KEY, total INT", "");
    cluster.switchOver("s0-a"); // No other test clones this node, so it waits for no backoff.
    shard.damagePrimary("DROP TABLE shop.orders");

    assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
    shard.waitUntilUndecided("shop.orders");
    shard.repairTable("shop.orders", cluster.getReplicas(0).get(0).id());

    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.orders", "20000");
  }

  @Test
  void keepsUnloggedRowsOfAPrimaryThatFailedBeforeTheirRepair() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "CREATE TABLE shop.items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id))");
    String primaryId = shard.getPrimaryId();
    try (Connection connection = shard.openNodeConnection(primaryId);
        Statement statement = connection.createStatement()) {
      // The table lock delays the repair until the node is killed.
      statement.execute(
          "SET autocommit = 0; LOCK TABLES shop.orders WRITE; INSERT INTO shop.orders VALUES (1)");
      assertThatThrownBy(() -> statement.execute("INSERT INTO shop.orders VALUES (1)"))
          .hasMessageContaining("Duplicate");
      statement.execute("INSERT INTO shop.orders VALUES (2); COMMIT; SET autocommit = 1");
      shard.damagePrimary(); // Only flushes the redo log.
      cluster.killNode(primaryId);
      connection.abort(Runnable::run);
    }
    cluster.start();

    assertThat(shard.getPrimaryId()).isEqualTo(primaryId);
    shard.waitUntilEqual();
    cluster.assertAllCopiesReturn("SELECT id FROM shop.orders", "1", "2");
    shard.assertEventsMatchCopies(start);
  }

  @Test
  void repairEndsOnceAPreparedXaTransactionReleasesItsKey() throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders (id INT PRIMARY KEY, total INT)",
        "INSERT INTO shop.orders VALUES (1, 1)");
    String replicaId = cluster.getReplicas(0).get(0).id();
    shard.damageCopy(replicaId, "UPDATE shop.orders SET total = 2");
    cluster.waitUntilHealthy();
    cluster.executeSql(
        0, "XA START 'x'", "UPDATE shop.orders SET total = 3", "XA END 'x'", "XA PREPARE 'x'");
    try {
      assertThat(shard.runCommand("check").exitStatus()).isEqualTo(1);
      assertThat(readOrder(replicaId, 1)).contains("\"total\":1");
    } finally {
      cluster.executeSql(0, "XA ROLLBACK 'x'");
    }

    shard.waitUntilEqual();
    cluster.assertAllCopiesReturn("SELECT * FROM shop.orders", "1 1");
  }

  @Test
  void repairsWhileANodeIsDown() throws Exception {
    createOrders("id INT PRIMARY KEY, total INT", "");
    List<NodeStatus> replicas = cluster.getReplicas(0);
    cluster.killNode(replicas.get(0).id());
    shard.damagePrimary("INSERT INTO shop.orders VALUES (0, 0)");

    CommandResult result = shard.runCommand("check");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stdout())
        .contains("node " + replicas.get(0).id() + " was not compared", "rows of shop.orders");
    cluster.waitUntil(
        "the quarantine is lifted",
        () -> cluster.getStatus(replicas.get(1).id()).quarantinedTables().isEmpty());
    cluster.start();
    shard.waitUntilEqual();
    shard.assertEventsMatchCopies(start);
  }

  @Test
  void survivesWritersDdlAndKillsDuringARepair() throws Exception {
    createOrders("id INT PRIMARY KEY, total INT", "");
    String primaryId = shard.getPrimaryId();
    String replicaId = cluster.getReplicas(0).get(0).id();
    shard.damagePrimary(
        "INSERT INTO shop.orders " + NUMBERS + "-n, n FROM s",
        "UPDATE shop.orders SET total = 0 WHERE id % 2 = 1");

    try (Writers writers = new Writers(RepairIT::formatUpdate, RepairIT::formatUpdate)) {
      CompletableFuture<Void> repair =
          CompletableFuture.runAsync(() -> shard.repairTable("shop.orders", primaryId));
      waitUntilRepairProgresses(primaryId);
      cluster.executeSql(0, "ALTER TABLE shop.orders ADD INDEX (total)");
      waitUntilRepairProgresses(primaryId);
      cluster.killNode(replicaId);
      waitUntilRepairProgresses(primaryId);
      cluster.killNode(primaryId);
      cluster.start();
      repair.join();
      assertThat(writers.commitCount).hasPositiveValue();
    }

    shard.waitUntilEqual();
    cluster.assertAllCopiesReturn("SELECT COUNT(*) FROM shop.orders WHERE id > 0", "20000");
    shard.assertEventsMatchCopies(start);
  }

  @Test
  void waitsForALaggingReplicaAndSkipsATableThatIsDropped() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.dropped (id INT)", "CREATE TABLE shop.kept (id INT)");
    cluster.assertAllCopiesReturn("SELECT id FROM shop.kept");
    String primaryId = shard.getPrimaryId();
    AdminClient client = cluster.getLocalCluster().getAdminClient();
    Map<String, String> request = Map.of("request_id", "lagging");
    try (Connection primary = shard.openNodeConnection(primaryId);
        Connection replica = shard.openNodeConnection(cluster.getReplicas(0).get(0).id())) {
      replica.createStatement().execute("LOCK TABLES shop.kept READ");
      primary
          .createStatement()
          .execute("INSERT INTO shop.kept VALUES (1); LOCK TABLES shop.dropped WRITE");
      for (var step :
          List.of(Map.entry("to catch up", replica), Map.entry("compared 1 rows", primary))) {
        cluster.waitUntil(
            "the check reports " + step.getKey(),
            () ->
                client
                    .sendAdminRequest(primaryId, RepairRoutes.CHECK_PATH, request)
                    .path("detail")
                    .asText()
                    .endsWith(step.getKey()));
        step.getValue()
            .createStatement()
            .execute(step.getValue().equals(replica) ? "UNLOCK TABLES" : "DROP TABLE shop.dropped");
      }
    }

    JsonNode status;
    do {
      status = client.sendAdminRequest(primaryId, RepairRoutes.CHECK_PATH, request);
    } while (!status.hasNonNull("result"));
    CheckReport report = Json.MAPPER.treeToValue(status.path("result"), CheckReport.class);
    assertThat(report.warnings()).singleElement().asString().contains("may run LOCK TABLES");
    assertThat(report)
        .isEqualTo(new CheckReport(primaryId, 2, 1, List.of(), List.of(), report.warnings()));
  }

  @Test
  void rejectsUnknownNames() throws Exception {
    List<String> nodes = cluster.describeNodes();
    String replicaId = cluster.getReplicas(0).get(0).id();

    assertThat(shard.runCommand("check", "--shard=1").exitStatus()).isEqualTo(2);
    assertThat(shard.runCommand("repair", "--shard=0", "--table=shop.a", "--from=x").stderr())
        .contains("no node 'x'");
    for (String table : List.of("shop.missing", "mysql.user", "shop.'😀`")) {
      CommandResult result =
          shard.runCommand("repair", "--shard=0", "--table=" + table, "--from=" + replicaId);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.stderr()).contains("no copy has a table " + table);
    }
    assertThat(
            cluster.postJson(replicaId, "/v1/admin/check", "{\"request_id\": \"a\"}").statusCode())
        .isEqualTo(403);
    assertThat(cluster.describeNodes()).isEqualTo(nodes);
  }

  private static void createOrders(String columns, String options) throws Exception {
    cluster.executeSql(
        0,
        "CREATE TABLE shop.orders (" + columns + ") " + options,
        "INSERT INTO shop.orders " + NUMBERS + "n, n FROM s");
  }

  private static void waitUntilRepairProgresses(String primaryId) throws Exception {
    double keyCount = shard.readMetric(primaryId, "tidemark_repair_keys_total");
    cluster.waitUntil(
        "more keys are repaired",
        () -> shard.readMetric(primaryId, "tidemark_repair_keys_total") > keyCount);
  }

  private static String formatUpdate(int index) {
    return "UPDATE shop.orders SET total = total + 1 WHERE id = " + (index * 7919L % 20_000 + 1);
  }

  private static String readOrder(String nodeId, int id) throws IOException, InterruptedException {
    try {
      String body = "{\"token\": \"%s\", \"table\": \"shop.orders\", \"keys\": [{\"id\": %d}]}";
      return cluster.postJson(nodeId, "/v1/read", body.formatted(shard.getToken(), id)).body();
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  private static List<RawRow> selectRows(TableName table) throws Exception {
    try (var connection =
        new ComparisonConnection(
            shard.getNodeEndpoint(shard.getPrimaryId()), TestCluster.TIMEOUT)) {
      TableLayout layout = connection.readLayout(table);
      return connection.queryRows(
          new TableQueries(layout).formatSelectionQuery(layout.columns(), "TRUE"));
    }
  }

  /** Threads that each run the statements of one function, and reconnect after an error. */
  private static final class Writers implements AutoCloseable {
    final AtomicInteger commitCount = new AtomicInteger();
    private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
    private volatile boolean isRunning = true;

    @SafeVarargs
    Writers(IntFunction<String>... generators) {
      for (IntFunction<String> generator : generators) {
        tasks.add(
            CompletableFuture.runAsync(
                () -> runStatements(generator), task -> new Thread(task).start()));
      }
    }

    private void runStatements(IntFunction<String> generator) {
      for (int index = 0; isRunning; ) {
        try (Connection connection = cluster.openPrimaryConnection(0);
            Statement statement = connection.createStatement()) {
          while (isRunning) {
            statement.execute(generator.apply(index++));
            commitCount.incrementAndGet();
            Thread.sleep(2);
          }
        } catch (SQLException | IOException | InterruptedException e) {
          LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
      }
    }

    @Override
    public void close() {
      isRunning = false;
      tasks.forEach(CompletableFuture::join);
    }
  }
}
