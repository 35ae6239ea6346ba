package io.tidemark.it;

import static io.tidemark.it.support.TestSetup.runSetup;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.snapshot.ScanState;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A consumer applies a snapshot and the stream to tables of (id, v), and must equal SELECT. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SnapshotIT {
  private static final List<String> NODES = List.of("s0-a", "s0-b", "s0-c");
  private static final String VIRTUAL_COLUMNS =
      "id INT, t TIMESTAMP DEFAULT NOW() INVISIBLE, h INT AS (HOUR(t)) INVISIBLE";
  private static final String CHILD_KEY =
      "id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parents (id) ON UPDATE CASCADE";
  private static TestCluster cluster;

  // By table: the value of each id, or without a primary key the multiplicity of each "id/v".
  private final Map<String, Map<String, Long>> tables = new HashMap<>();
  private String resumePosition = "snapshot";
  private String tableParameters = "";
  private int connectionCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("snapshot.keyless_range_bytes", 100_000).start();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void resetDatabase() throws Exception {
    commitAndWait("DROP DATABASE IF EXISTS s", "CREATE DATABASE s");
  }

  @Test
  void matchesSelectUnderWritesAndReconnects() throws Exception {
    createTable("numbers", "id INT PRIMARY KEY", "n", 10_000);
    createTable(
        "names",
        "id VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, PRIMARY KEY (id DESC)",
        "CONCAT(ELT(n % 3 + 1, 'é', 'E', 'f'), n)",
        5000);
    createTable("empty_table", "id INT PRIMARY KEY", "n", 0);
    consumeUnderWrites(
        random -> {
          int id = random.nextInt(11_000);
          return switch (random.nextInt(5)) {
            case 0 -> "DELETE FROM s.numbers WHERE id = " + id;
            case 1 -> "INSERT IGNORE INTO s.numbers VALUES (" + id + ", 0)";
            case 2 -> "UPDATE s.names SET v = v + 1 WHERE id = 'e" + id / 2 + "'";
            case 3 -> "UPDATE IGNORE s.numbers SET id = -id WHERE id = " + id;
            default -> "UPDATE s.numbers SET v = v + 1 WHERE id >= " + id + " ORDER BY id LIMIT 5";
          };
        });
    assertMatchesSelect("numbers", "SELECT id, v FROM s.numbers");
    assertMatchesSelect("names", "SELECT id, v FROM s.names");
  }

  @Test
  void deliversEachRowOfATableWithoutAKeyOnce() throws Exception {
    createTable("accounts", "id INT PRIMARY KEY", "n", 2000);
    createTable("audit", "id INT, KEY (id)", "n % 2000", 5000);
    consumeUnderWrites(
        random -> {
          int id = random.nextInt(2000);
          return switch (random.nextInt(3)) {
            case 0 -> "DELETE FROM s.audit WHERE id = " + id + " LIMIT 1";
            case 1 -> "INSERT INTO s.audit VALUES (" + id + ", 0)";
            default -> "UPDATE s.audit SET v = v + 1 WHERE id = " + id;
          };
        });
    assertMatchesSelect("audit", "SELECT CONCAT(id, '/', v), COUNT(*) FROM s.audit GROUP BY 1");
  }

  @Test
  void resumesATableWithoutAKeyWhoseLogHasOtherVirtualValues() throws Exception {
    createTable("audit", VIRTUAL_COLUMNS, "n", 2000);
    var rowCount = new AtomicInteger();
    JsonNode row =
        consumeUntil(line -> isRowOf(line, "audit") && rowCount.incrementAndGet() == 1000);
    commitAndWait(
        "SET time_zone = '+05:00'",
        "DELETE FROM s.audit WHERE id <= 600",
        "INSERT s.audit VALUES (0, 0)");
    consumeUntil(line -> line.path("op").asText().equals("c"));
    assertMatchesSelect("audit", "SELECT CONCAT(id, '/', v), COUNT(*) FROM s.audit GROUP BY 1");

    useCursorOfEarlierRelease(row);
    assertThat(readLastLine()).contains("INVALID_REQUEST", "was changed by DELETE");
  }

  @Test
  @ExpectedToFail(
      value =
          "The log's row images do not give the hashes by which an earlier release ordered rows",
      withExceptions = AssertionError.class)
  void resumesACursorOfAnEarlierReleaseInAChangedTableWithVirtualValues() throws Exception {
    JsonNode line =
        runSetup(
            () -> {
              createTable("audit", VIRTUAL_COLUMNS, "n", 2000);
              useCursorOfEarlierRelease(consumeUntil(next -> isRowOf(next, "audit")));
              commitAndWait("DELETE FROM s.audit WHERE id <= 600");
              try (HttpEventStream stream = resumeStream()) {
                JsonNode next;
                do {
                  next = Json.MAPPER.readTree(stream.readLine());
                } while (next.has("cursor") && !isRowOf(next, "audit"));
                return next;
              }
            });

    assertThat(line.toString()).doesNotContain("was changed by DELETE");
  }

  /** A cursor of an earlier release counts rows in the order of their whole hashes. */
  private void useCursorOfEarlierRelease(JsonNode row) {
    SnapshotCursor cursor = SnapshotCursor.parse(row.get("cursor").asText());
    ScanState state = ScanState.fromCursor(cursor);
    state = state.withCurrent(state.current().moveToRange(null).moveByRows(1, null));
    resumePosition = state.toProgress(cursor.getLogToken()).cursor().toString();
  }

  @Test
  void deliversARowThatACascadeMovesBeforeARename() throws Exception {
    createTable("parents", "id INT PRIMARY KEY", "n", 100);
    createTable("children", CHILD_KEY, "n", 100);
    createTable("x", "id INT PRIMARY KEY", "n", 0);
    consumeUntil(line -> isRowOf(line, "children") && line.at("/key/id").asInt() == 50);
    commitAndWait("UPDATE s.parents SET id = -id WHERE id = 90", "RENAME TABLE s.x TO s.y");
    consumeUntil(line -> line.has("ddl"));
    consumeUntil(line -> isRowOf(line, "parents"));
    assertMatchesSelect("children", "SELECT id, v FROM s.children");
  }

  @Test
  void rescansATableThatIsSwappedOrReorderedDuringTheScan() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 10);
    createTable("m", "id INT PRIMARY KEY", "n", 100);
    createTable("z", "id INT PRIMARY KEY", "n", 30);
    consumeUntil(line -> isRowOf(line, "m") && line.at("/key/id").asInt() == 50);
    commitAndWait(
        "DROP TABLE s.a",
        "RENAME TABLE s.z TO s.a",
        "ALTER TABLE s.m DROP PRIMARY KEY, ADD PRIMARY KEY (id DESC)");
    consumeUntil(line -> !line.has("cursor"));
    assertMatchesSelect("a", "SELECT id, v FROM s.a");
    assertMatchesSelect("m", "SELECT id, v FROM s.m");
  }

  @Test
  void deliversARowThatACascadeMovesToTheScannedKeys() throws Exception {
    createTable("parents", "id INT PRIMARY KEY", "n", 100);
    createTable("children", CHILD_KEY, "n", 100);
    consumeUntil(line -> isRowOf(line, "children") && line.at("/key/id").asInt() == 50);
    commitAndWait("UPDATE s.parents SET id = -id WHERE id IN (10, 80, 90)");
    consumeUntil(line -> isRowOf(line, "children"));
    JsonNode lastLine = consumeUntil(line -> isRowOf(line, "parents"));
    assertMatchesSelect("children", "SELECT id, v FROM s.children");
    assertThat(lastLine.at("/progress/row_count").asInt()).isLessThan(110);
  }

  @Test
  void matchesSelectWhileCascadesChangeKeys() throws Exception {
    createTable("parents", "id INT PRIMARY KEY", "n", 3000);
    createTable("children", CHILD_KEY, "n", 3000);
    consumeUnderWrites(
        random ->
            (random.nextInt(10) == 0
                    ? "UPDATE s.parents SET id = -id"
                    : "UPDATE s.children SET v = v + 1")
                + " WHERE id = "
                + random.nextInt(-3000, 3000));
    assertMatchesSelect("children", "SELECT id, v FROM s.children");
  }

  @ParameterizedTest
  @CsvSource({
    "ON DELETE CASCADE, DELETE FROM s.parents",
    "ON DELETE SET NULL, DELETE FROM s.parents",
    "ON UPDATE CASCADE, UPDATE s.parents SET id = -id"
  })
  void deliversEachRowAsOfItsTokenBesideCascades(String action, String statement) throws Exception {
    int rowCount = 10_000;
    createTable("parents", "id INT PRIMARY KEY", "n", rowCount);
    commitAndWait(
        "CREATE TABLE s.children (id INT PRIMARY KEY, v INT, FOREIGN KEY (v) REFERENCES parents (id) %s)"
            .formatted(action),
        "INSERT INTO s.children SELECT id, id FROM s.parents");
    var writeCount = new AtomicInteger();
    int cascadeCount = 0;
    while (cascadeCount < 200 && writeCount.get() < rowCount) {
      List<JsonNode> lines =
          runUnderWrites(
              random ->
                  statement + " WHERE id = " + writeCount.incrementAndGet() * 7919L % rowCount,
              () -> readSnapshot("from=snapshot&table=s.children"));
      assertThat(lines.stream().map(line -> line.get("token").asText().substring(0, 54)))
          .isSorted();
      // Each child has its own id in v, until its only cascade.
      Map<Integer, Boolean> isCascadedById = new HashMap<>();
      for (JsonNode line : lines) {
        if (isRowOf(line, "children")) {
          int id = line.at("/key/id").asInt();
          boolean isCascaded = line.at("/after/v").asInt() != id;
          assertThat(isCascadedById.put(id, isCascaded)).as("%s", line).isIn(null, isCascaded);
        } else if (line.get("op").asText().equals("cascade")) {
          cascadeCount++;
          assertThat(isCascadedById.put(line.at("/before/v").asInt(), true))
              .as("whether an earlier row showed %s", line)
              .isIn(null, false);
        }
      }
    }
    assertThat(cascadeCount).as("cascades inside a snapshot").isPositive();
  }

  @Test
  void resumesInsideKeysThatExceedARequestLine() throws Exception {
    int rowCount = 40;
    createTable("pages", "id TEXT, PRIMARY KEY (id(100))", "RPAD(n + 100, 40000, 'a')", rowCount);
    List<JsonNode> rows =
        readSnapshot("from=snapshot&table=s.pages").stream()
            .filter(line -> isRowOf(line, "pages"))
            .toList();
    List<JsonNode> keys = rows.stream().map(row -> row.get("key")).toList();

    for (int index : List.of(0, rowCount - 3)) {
      assertThat(readSnapshot("table=s.pages&from=" + rows.get(index).get("token").asText()))
          .map(line -> line.get("key"))
          .containsAll(keys.subList(index + 1, rowCount));
    }
  }

  @Test
  void deliversATableThatIsAddedAtAnyCursor() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 3);
    createTable("b", "id INT PRIMARY KEY", "n", 2);
    // Only a change that commits after the last table's query has a cursor between tables.
    List<JsonNode> lines;
    do {
      lines =
          runUnderWrites(
              random -> "UPDATE s.b SET v = v + 1 WHERE id = 1",
              () -> readSnapshot("from=snapshot&table=s.b"));
    } while (!lines.get(lines.size() - 1).get("op").asText().equals("u"));

    for (JsonNode line : List.of(lines.get(0), lines.get(lines.size() - 1))) {
      assertThat(readSnapshot("table=s.a&table=s.b&from=" + line.get("token").asText()))
          .filteredOn(resumed -> isRowOf(resumed, "a"))
          .hasSize(3);
    }
  }

  @Test
  void rescansATableThatAnUnsubscribedOneReplaces() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 1);
    createTable("a_new", "id INT PRIMARY KEY", "n", 5);
    createTable("b", "id INT PRIMARY KEY", "n", 5);
    String query = "table=s.a&table=s.b&from=";
    JsonNode row =
        readSnapshot(query + "snapshot").stream()
            .filter(line -> isRowOf(line, "b"))
            .findFirst()
            .orElseThrow();
    commitAndWait("RENAME TABLE s.a TO s.a_old, s.a_new TO s.a");
    assertThat(readSnapshot(query + row.get("token").asText()))
        .filteredOn(line -> isRowOf(line, "a"))
        .hasSize(5);
  }

  @Test
  void deliversChangesOfAScannedTableWithoutAKeyBeforeItsRename() throws Exception {
    createTable("a", "id INT", "n", 1);
    createTable("b", "id INT PRIMARY KEY", "n", 5);
    tableParameters = "&table=s.a&table=s.b";
    consumeUntil(line -> isRowOf(line, "b"));
    commitAndWait("INSERT INTO s.a VALUES (2, 0), (3, 0)", "RENAME TABLE s.a TO s.a_old");
    // The second connection resumes within the transaction that precedes the rename.
    consumeUntil(line -> line.has("ddl") || line.get("op").asText().equals("c"));
    consumeUntil(line -> !line.has("cursor"));
    assertMatchesSelect("a", "SELECT CONCAT(id, '/', v), 1 FROM s.a_old");
    assertMatchesSelect("b", "SELECT id, v FROM s.b");
  }

  @Test
  void restartsATableWhoseKeyIsRedefinedBeforeAnotherTableIsRenamed() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 10);
    createTable("y", "id INT PRIMARY KEY", "n", 0);
    consumeUntil(line -> line.at("/key/id").asInt() == 5);
    commitAndWait("ALTER TABLE s.a MODIFY id INT", "RENAME TABLE s.y TO s.z");
    consumeUntil(line -> line.has("ddl"));
    assertThat(consumeUntil(line -> isRowOf(line, "a")).at("/key/id").asInt()).isEqualTo(1);
  }

  @Test
  void skipsARenamedView() throws Exception {
    createTable("m", "id INT PRIMARY KEY", "n", 10);
    commitAndWait("CREATE VIEW s.z AS SELECT * FROM s.m");
    consumeUntil(line -> isRowOf(line, "m"));
    commitAndWait("RENAME TABLE s.z TO s.a");
    consumeUntil(line -> !line.has("cursor"));
    assertMatchesSelect("m", "SELECT id, v FROM s.m");
    assertThat(tables.get("a")).isEmpty();
  }

  @Test
  void refusesATableThatLosesItsKeyAfterItsScanHasStartedAgain() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 10);
    consumeUntil(line -> isRowOf(line, "a"));
    commitAndWait("ALTER TABLE s.a MODIFY id BIGINT");
    consumeUntil(line -> line.has("ddl"));
    commitAndWait("ALTER TABLE s.a DROP PRIMARY KEY");
    assertThat(readLastLine()).contains("INVALID_REQUEST", "s.a has no primary key and had one");
  }

  @Test
  void continuesAfterAColumnIsAdded() throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 100);
    consumeUntil(line -> isRowOf(line, "a") && line.at("/key/id").asInt() == 50);
    commitAndWait("ALTER TABLE s.a ADD COLUMN w INT DEFAULT 7");
    JsonNode row = consumeUntil(line -> isRowOf(line, "a"));
    assertThat(row.get("after").toString()).isEqualTo("{\"id\":51,\"v\":0,\"w\":7}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void refusesToRepeatRowsOfATableThatLosesItsKey(String newName) throws Exception {
    createTable("a", "id INT PRIMARY KEY", "n", 10);
    createTable("b", "id INT PRIMARY KEY", "n", 10);
    consumeUntil(line -> isRowOf(line, "a"));
    commitAndWait(
        "INSERT INTO s.b VALUES (11, 0)",
        "ALTER TABLE s.b DROP PRIMARY KEY",
        "ALTER TABLE s.b RENAME TO s." + newName);
    assertThat(readLastLine())
        .contains("INVALID_REQUEST", "s." + newName + " has no primary key and had one");
  }

  @Test
  void refusesATableWithoutAKeyAboveTheSizeLimit() throws Exception {
    createTable("audit", "id INT", "n", 30_000);
    try (var stream = HttpEventStream.open(cluster, NODES.get(0), "from=snapshot")) {
      String line = stream.readLine();
      for (; !line.startsWith("{\"error\""); line = stream.readLine()) {
        assertThat(line).as("neither a row nor the snapshot's end").contains("heartbeat", "cursor");
      }
      assertThat(line)
          .contains(
              "INVALID_REQUEST",
              "s.audit has no primary key and exceeds the limit of 3200000 bytes",
              "snapshot.keyless_range_bytes");
    }
  }

  private static void createTable(
      String name, String idDefinition, String idExpression, int rowCount) throws Exception {
    commitAndWait(
        "CREATE TABLE s.%s (%s, v INT)".formatted(name, idDefinition),
        "SET cte_max_recursion_depth = 100000",
        "INSERT INTO s.%s WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < %d) SELECT %s, 0 FROM r WHERE n > 0"
            .formatted(name, rowCount, idExpression));
  }

  /** Runs {@code statements}, and waits until every copy shows and emits them. */
  private static void commitAndWait(String... statements) throws Exception {
    cluster.executeSql(0, statements);
    long position = cluster.waitForPrimary(0).durablePosition();
    cluster.waitUntil(
        "all copies show the rows",
        () ->
            cluster.getStatuses().stream()
                .allMatch(
                    node ->
                        Math.min(node.visiblePosition(), node.primaryVisiblePosition())
                            >= position));
  }

  /** Consumes the snapshot while four writers run, moving to the next copy at random lines. */
  private void consumeUnderWrites(Function<Random, String> statements) throws Exception {
    runUnderWrites(
        statements,
        () -> {
          Random random = new Random(1);
          JsonNode lastLine;
          do {
            lastLine = consumeUntil(line -> !line.has("cursor") || random.nextInt(500) == 0);
          } while (lastLine.has("cursor"));
          return lastLine;
        });
    commitAndWait("CREATE TABLE s.end_marker (id INT)");
    consumeUntil(line -> line.path("ddl").asText().startsWith("CREATE TABLE s.end_marker"));
  }

  private static <T> T runUnderWrites(Function<Random, String> statements, Callable<T> action)
      throws Exception {
    var isStopped = new AtomicBoolean();
    ExecutorService executor = Executors.newCachedThreadPool();
    Set<Random> startedWriters = ConcurrentHashMap.newKeySet();
    List<Future<Integer>> writers = new ArrayList<>();
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      Connection connection = cluster.openPrimaryConnection(0);
      Function<Random, String> recordedStatements =
          statements.compose(
              writerRandom -> {
                startedWriters.add(writerRandom);
                return writerRandom;
              });
      writers.add(
          executor.submit(() -> runWriter(connection, random, recordedStatements, isStopped)));
    }
    T result;
    try {
      cluster.waitUntil("each writer has started", () -> startedWriters.size() == writers.size());
      result = action.call();
    } finally {
      isStopped.set(true);
      executor.shutdown();
    }
    for (Future<Integer> writer : writers) {
      assertThat(writer.get()).isPositive();
    }
    return result;
  }

  /** Returns the lines of {@code query} that have a cursor. */
  private List<JsonNode> readSnapshot(String query) throws Exception {
    List<JsonNode> lines = new ArrayList<>();
    try (var stream =
        HttpEventStream.open(cluster, NODES.get(connectionCount++ % NODES.size()), query)) {
      for (JsonNode line = stream.readObject(); line.has("cursor"); line = stream.readObject()) {
        lines.add(line);
      }
    }
    return lines;
  }

  private static int runWriter(
      Connection connection,
      Random random,
      Function<Random, String> statements,
      AtomicBoolean isStopped)
      throws SQLException {
    int statementCount = 0;
    try (connection;
        Statement statement = connection.createStatement()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      for (; !isStopped.get(); statementCount++) {
        statement.execute(statements.apply(random));
      }
    }
    return statementCount;
  }

  private JsonNode consumeUntil(Predicate<JsonNode> isLastLine) throws Exception {
    try (HttpEventStream stream = resumeStream()) {
      while (true) {
        JsonNode line = stream.readObject();
        applyLine(line);
        resumePosition = line.path(line.has("cursor") ? "cursor" : "token").asText();
        if (isLastLine.test(line)) {
          return line;
        }
      }
    }
  }

  private String readLastLine() throws Exception {
    String lastLine = "";
    try (HttpEventStream stream = resumeStream()) {
      for (String line = stream.readLine(); line != null; line = stream.readLine()) {
        assertThat(line).containsAnyOf("\"cursor\"", "\"error\"");
        lastLine = line;
      }
    }
    return lastLine;
  }

  private HttpEventStream resumeStream() throws Exception {
    return HttpEventStream.open(
        cluster,
        NODES.get(connectionCount++ % NODES.size()),
        "from=" + resumePosition + tableParameters);
  }

  private void applyLine(JsonNode line) {
    Map<String, Long> rows =
        tables.computeIfAbsent(line.at("/source/table").asText(), name -> new HashMap<>());
    JsonNode before = line.path("before");
    JsonNode after = line.path("after");
    if (line.get("op").asText().equals("cascade")) {
      Long value = rows.remove(before.get("id").asText());
      rows.compute(after.get("id").asText(), (id, oldValue) -> value);
      return;
    }
    if (!line.path("key").isObject()) {
      addMultiplicity(rows, before, -1);
      addMultiplicity(rows, after, 1);
      return;
    }
    String id = line.at("/key/id").asText();
    Long knownValue = after.isObject() ? rows.put(id, after.get("v").asLong()) : rows.remove(id);
    if (before.isObject() && !line.has("cursor")) {
      assertThat(knownValue).as("the row before %s", line).isNotNull();
    }
    if (knownValue != null) {
      assertThat(line.get("op").asText()).as("%s", line).isNotEqualTo("c");
      assertThat((before.isObject() ? before : after).get("v").asLong())
          .as("%s", line)
          .isEqualTo(knownValue);
    }
  }

  private static void addMultiplicity(Map<String, Long> rows, JsonNode row, long delta) {
    if (row.isObject()) {
      Long count =
          rows.merge(
              row.get("id") + "/" + row.get("v"), delta, (a, b) -> a + b == 0 ? null : a + b);
      assertThat(count == null || count > 0).as("multiplicity of %s", row).isTrue();
    }
  }

  private static boolean isRowOf(JsonNode line, String table) {
    return line.get("op").asText().equals("r") && line.at("/source/table").asText().equals(table);
  }

  private void assertMatchesSelect(String table, String sql) throws Exception {
    Map<String, Long> expected = new HashMap<>();
    try (Connection connection = cluster.openPrimaryConnection(0);
        ResultSet rows = connection.createStatement().executeQuery(sql)) {
      while (rows.next()) {
        expected.put(rows.getString(1), rows.getLong(2));
      }
    }
    assertThat(tables.get(table)).isEqualTo(expected);
  }
}
