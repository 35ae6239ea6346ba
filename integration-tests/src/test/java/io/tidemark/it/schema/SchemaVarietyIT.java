package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.MysqlPrograms;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.RandomTable;
import io.tidemark.mysql.testing.RandomValues;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.TableName;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a consumer that applies events ends up equal to SELECT on all three copies. */
@Timeout(600)
class SchemaVarietyIT {
  private static final int STEPS_PER_BATCH = 3;
  private static final int MIN_BATCH_COUNT = 20;
  private static final int RESTART_INTERVAL_BATCHES = 7;
  private static final int FAILOVER_ROW_COUNT = 1000;

  private static TestCluster cluster;
  private static TidemarkClient client;
  private static ExecutorService writerThreads;

  private final ShardMirror mirror = new ShardMirror(client);
  private final Set<Operation> seenOperations = EnumSet.noneOf(Operation.class);

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().mysqlOption("local_infile", "1").start();
    client = cluster.connectClient();
    writerThreads = Executors.newCachedThreadPool();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    writerThreads.shutdownNow();
    client.close();
    cluster.close();
  }

  @BeforeEach
  void dropDatabases() throws Exception {
    for (String database : List.of("sales", "ledger", "mixed", "finished")) {
      cluster.executeSql(0, "DROP DATABASE IF EXISTS " + database);
    }
  }

  @Test
  void eventsCachedReadsAndSqlReadsEqualSelect() throws Exception {
    RandomValues random = new RandomValues(1);
    List<String> definitions = new ArrayList<>(List.of("CREATE DATABASE mixed"));
    List<String> writes = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      RandomTable table = new RandomTable(new TableName("mixed", "t" + index), index % 4, random);
      definitions.addAll(List.of(RandomTable.SESSION_SQL, table.getCreateSql()));
      writes.addAll(
          List.of(table.nextInsert(10), table.nextWrite(), table.nextWrite(), table.nextWrite()));
    }
    definitions.addAll(writes);
    // MySQL logs the last statement in UTF-8, but marks it as latin1.
    definitions.addAll(
        List.of(
            "CREATE TABLE mixed.labels (id INT, label ENUM('payé'))",
            "INSERT INTO mixed.labels VALUES (1, 1)",
            "SET NAMES latin1",
            "CREATE TABLE mixed.copy SELECT * FROM mixed.labels"));
    try (Subscription subscription = subscribeAfterLastCommit()) {
      createEndMarkerTable();
      cluster.executeSql(0, definitions.toArray(String[]::new));
      assertCopiesEqualMirror(consumeToEnd(subscription));
      cluster.executeSql(0, "CREATE TABLE mixed.clears_the_cache (id INT)");
      assertCopiesEqualMirror(consumeToEnd(subscription));
    }
  }

  @Test
  void restoredDumpLoadedFileAndOnlineMigrationEqualSelect(@TempDir Path directory)
      throws Exception {
    RandomValues random = new RandomValues(2);
    Path dataFile = Files.writeString(directory.resolve("rows.tsv"), "1\ta\n2\t\\N\n3\tc\n");
    Path dumpFile = directory.resolve("dump.sql");
    try (Subscription subscription = subscribeAfterLastCommit()) {
      createEndMarkerTable();
      cluster.executeSql(0, "CREATE DATABASE mixed", "CREATE DATABASE sales");
      for (int index = 0; index < 8; index++) {
        RandomTable table = new RandomTable(new TableName("mixed", "t" + index), index % 4, random);
        cluster.executeSql(0, RandomTable.SESSION_SQL, table.getCreateSql(), table.nextInsert(10));
      }
      runMysqlProgram(
          "mysqldump",
          "--set-gtid-purged=OFF",
          "--no-tablespaces",
          "--hex-blob",
          "--result-file=" + dumpFile,
          "mixed");
      runMysqlProgram("mysql", "--execute=source " + dumpFile, "sales");
      runMysqlProgram(
          "mysql",
          "--local-infile",
          "sales",
          "--execute",
          """
          CREATE TABLE live (id INT PRIMARY KEY, v TEXT);
          LOAD DATA LOCAL INFILE '%s' INTO TABLE live;
          CREATE TABLE shadow (id INT PRIMARY KEY, v TEXT, added INT DEFAULT 7);
          CREATE TRIGGER copy AFTER UPDATE ON live FOR EACH ROW REPLACE INTO shadow (id, v) VALUES (NEW.id, NEW.v);
          UPDATE live SET v = 'b' WHERE id = 1;
          INSERT IGNORE INTO shadow (id, v) SELECT * FROM live FOR SHARE;
          LOCK TABLES live WRITE, shadow WRITE;
          RENAME TABLE sales.live TO sales.old, sales.shadow TO sales.live;
          UNLOCK TABLES;
          UPDATE live SET added = 8 WHERE id = 3
          """
              .formatted(dataFile));
      assertCopiesEqualMirror(consumeToEnd(subscription));
    }
    assertThat(mirror.getTable(TableName.parse("sales.live")).getRows()).hasSize(3);
    assertThat(mirror.getTable(TableName.parse("sales.t7")).getRows()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {" ADD id INT AUTO_INCREMENT UNIQUE", " MODIFY n BIGINT AUTO_INCREMENT UNIQUE"})
  void allCopiesGetTheRowNumbersOfThePrimary(String alterClause) throws Exception {
    createEndMarkerTable();
    cluster.executeSql(
        0,
        "CREATE DATABASE mixed",
        "CREATE TABLE mixed.keyless (v INT, n INT DEFAULT 0)",
        "CREATE TABLE mixed.numbered (v INT, n INT AUTO_INCREMENT, KEY (n))",
        "CREATE TABLE mixed.keyed (v INT PRIMARY KEY, n INT)",
        "CREATE TABLE mixed.sequential (v INT, n INT)",
        "INSERT INTO mixed.sequential (v) VALUES (2)",
        "INSERT INTO mixed.sequential (v) VALUES (1)");
    try (Connection connection = cluster.openPrimaryConnection(0);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      for (String table : List.of("mixed.keyless", "mixed.keyed", "mixed.numbered")) {
        statement.execute("INSERT INTO " + table + " (v) VALUES (1)");
        cluster.executeSql(0, "INSERT INTO " + table + " (v) VALUES (2)");
      }
      connection.commit();
    }
    cluster.executeSql(
        0,
        "ALTER TABLE mixed.keyed" + alterClause,
        "ALTER TABLE mixed.sequential" + alterClause,
        "ALTER TABLE mixed.numbered CHANGE n id BIGINT AUTO_INCREMENT");
    List<String> nodes = cluster.describeNodes();
    cluster.executeSql(0, "ALTER TABLE mixed.keyless" + alterClause);
    cluster.assertAllCopiesReturn("SELECT 1", "1");
    cluster.waitUntil(
        "no table is quarantined",
        () -> cluster.getStatuses().stream().allMatch(node -> node.quarantinedTables().isEmpty()));
    assertThat(cluster.describeNodes()).as("no failover, restart or clone").isEqualTo(nodes);
    try (Subscription subscription = subscribeFrom(StartPosition.snapshot())) {
      EventBatch batch;
      do {
        batch = consumeBatch(subscription);
      } while (batch.snapshot() != null);
      assertCopiesEqualMirror(consumeToEnd(subscription));
    }
    String column = alterClause.contains("ADD") ? "id" : "n";
    cluster.assertAllCopiesReturn(
        "SELECT v, " + column + " FROM mixed.keyless ORDER BY v", "1 1", "2 2");
  }

  @Test
  void snapshotAndStreamEqualSelectAfterDdlAndFailover() throws Exception {
    checkSnapshotUnderLoad(0);
  }

  @Tag("long")
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void checkSnapshotUnderLoad(long seed) throws Exception {
    createEndMarkerTable();
    List<WorkloadWriter> writers = new ArrayList<>();
    try {
      for (SchemaWorkload workload : SchemaWorkload.createWorkloads(seed)) {
        cluster.executeSql(0, workload.setupStatements().toArray(String[]::new));
        writers.add(new WorkloadWriter(cluster, workload));
      }
      try (Subscription subscription = subscribeFrom(consumeSnapshot(writers))) {
        assertCopiesEqualMirror(consumeToEnd(subscription));
      }
    } finally {
      for (WorkloadWriter writer : writers) {
        writer.close();
      }
    }
    assertThat(seenOperations).containsExactly(Operation.values());
  }

  /** Consumes a snapshot beside the writers, through consumer restarts and one failover. */
  private StartPosition consumeSnapshot(List<WorkloadWriter> writers) throws Exception {
    StartPosition position = StartPosition.snapshot();
    boolean hasFailedOver = false;
    boolean isInSnapshot = true;
    for (int batchCount = 0; isInSnapshot || batchCount < MIN_BATCH_COUNT; ) {
      try (Subscription subscription = subscribeFrom(position)) {
        do {
          List<Future<Void>> writes =
              writers.stream()
                  .map(writer -> writerThreads.submit(() -> writer.runSteps(STEPS_PER_BATCH)))
                  .toList();
          EventBatch batch = consumeThroughChunk(subscription);
          isInSnapshot = batch.snapshot() != null;
          if (!hasFailedOver && isInSnapshot && batch.snapshot().rowCount() >= FAILOVER_ROW_COUNT) {
            String primaryId = cluster.waitForPrimary(0).id();
            cluster.killNode(primaryId);
            cluster.startNode(primaryId);
            hasFailedOver = true;
          }
          for (Future<Void> write : writes) {
            write.get();
          }
        } while (++batchCount % RESTART_INTERVAL_BATCHES != 0);
        position = subscription.getResumePositions().get(0);
      }
    }
    assertThat(hasFailedOver).as("a failover happened during the snapshot").isTrue();
    return position;
  }

  /** Returns the first batch that has snapshot rows or follows the snapshot. */
  private EventBatch consumeThroughChunk(Subscription subscription) throws InterruptedException {
    EventBatch batch;
    do {
      batch = consumeBatch(subscription);
    } while (batch.snapshot() != null
        && batch.events().stream().noneMatch(event -> event.operation() == Operation.READ));
    return batch;
  }

  /** Writes a marker row, and returns its token once everything before it has been applied. */
  private Token consumeToEnd(Subscription subscription) throws Exception {
    cluster.executeSql(0, "INSERT INTO finished.markers VALUES ()");
    while (true) {
      for (ChangeEvent event : consumeBatch(subscription).events()) {
        if (event.operation() == Operation.CREATE && event.table().database().equals("finished")) {
          return event.token();
        }
      }
    }
  }

  private EventBatch consumeBatch(Subscription subscription) throws InterruptedException {
    EventBatch batch = subscription.pollBatch(TestCluster.TIMEOUT);
    assertThat(batch).as("a batch or heartbeat").isNotNull();
    for (ChangeEvent event : batch.events()) {
      seenOperations.add(event.operation());
      mirror.applyEvent(event);
    }
    return batch;
  }

  private void assertCopiesEqualMirror(Token token) throws Exception {
    cluster.waitUntilHealthy();
    for (NodeStatus node : cluster.getStatuses()) {
      new CopyVerifier(cluster, node, token).assertEqualTo(mirror);
    }
  }

  private static void runMysqlProgram(String name, String... arguments) throws Exception {
    Launcher.runProcess(MysqlPrograms.createProcessBuilder(cluster, name, arguments))
        .assertSuccess();
  }

  private static void createEndMarkerTable() throws Exception {
    cluster.executeSql(0, "CREATE DATABASE finished", "CREATE TABLE finished.markers (id SERIAL)");
  }

  /** A copy's event gate trails the acknowledgments, so {@code latest} can precede a commit. */
  private static Subscription subscribeAfterLastCommit() throws Exception {
    return subscribeFrom(StartPosition.after(cluster.getCommitToken(client, 0)));
  }

  /** The minimal buffer keeps the server's scan from running ahead of the consumer. */
  private static Subscription subscribeFrom(StartPosition start) throws Exception {
    Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().from(start).bufferBytes(1).build());
    subscription.whenStarted().get();
    return subscription;
  }
}
