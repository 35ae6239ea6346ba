package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CopyReader;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.testkit.cluster.SingleServerClients;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A table whose rows one transaction raises from version 0 to 1 without MySQL logging them. Every
 * read, wait and snapshot with that transaction's token must show version 1. Not thread-safe.
 */
final class UnloggedTable implements AutoCloseable {
  static final String DATABASE_PREFIX = "unlogged_";

  /** A repair takes eight transactions for these rows. */
  private static final int ROW_COUNT = 2000;

  /** A failed statement discards only the pending row event, which has at most 8 KiB. */
  private static final int ROWS_PER_STATEMENT = 200;

  private static final long READ_INTERVAL_MS = 20;
  private static final long SNAPSHOT_INTERVAL_MS = 300;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final TestCluster cluster;
  private final int shard;
  private final String database;
  private final TableSchema schema;
  private final List<NodeStatus> nodes;
  private final JdbcClient jdbc;
  private final List<TidemarkClient> clients;
  private final List<TidemarkClient> singleServerClients;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final RequestLoops loops = new RequestLoops("unlogged-table");
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final NavigableMap<Instant, String> staleAnswers = new ConcurrentSkipListMap<>();
  private volatile LowerBound newestBound;

  UnloggedTable(FaultCluster faultCluster, int shard, int index) throws Exception {
    this.shard = shard;
    cluster = faultCluster.getCluster();
    database = DATABASE_PREFIX + index;
    nodes = cluster.getLocalCluster().getAdminClient().fetchStatuses(shard);
    jdbc = JdbcClient.connect(cluster.getClientConfig());
    clients =
        List.of(cluster.connectClient(), TidemarkClient.connect(faultCluster.getGatewayConfig()));
    singleServerClients = SingleServerClients.connectAll(faultCluster.getGatewayConfig(), shard);
    Token startToken = getCommitToken();
    createTables();
    try (CopyReader copy = new CopyReader(cluster, cluster.waitForPrimary(shard))) {
      schema = copy.readSchema(getName());
    }
    newestBound = new LowerBound(getCommitToken(), 0);
    for (TidemarkClient client : clients) {
      subscriptions.add(client.subscribe(createRequest().from(startToken).build()));
      loops.startLoop(client, SNAPSHOT_INTERVAL_MS, this::readSnapshot);
      loops.startLoop(client, READ_INTERVAL_MS, this::readWithClient);
    }
    for (TidemarkClient client : singleServerClients) {
      loops.startLoop(client, READ_INTERVAL_MS, this::readWithClient);
    }
    nodes.forEach(node -> loops.startLoop(node, READ_INTERVAL_MS, this::readWithHttp));
    loops.startLoop(jdbc, READ_INTERVAL_MS, this::readWithSql);
  }

  TableName getName() {
    return new TableName(database, "parent");
  }

  /** Commits version 1, and leaves {@code writer} in a transaction that blocks the repair. */
  void updateAndLockMiddleRow(Connection writer) throws Exception {
    writer.setCatalog(database);
    writer.setAutoCommit(false);
    try (Statement statement = writer.createStatement()) {
      statement.execute("LOCK TABLES parent WRITE");
      for (int batch = 0; batch < ROW_COUNT / ROWS_PER_STATEMENT; batch++) {
        statement.execute(
            "UPDATE parent SET version = 1 WHERE id DIV " + ROWS_PER_STATEMENT + " = " + batch);
        statement.execute("CALL insert_duplicate()");
      }
      statement.execute("INSERT INTO parent VALUES (" + ROW_COUNT + ", 1)");
      writer.commit();
      statement.execute("UNLOCK TABLES");
      statement.execute("SELECT * FROM parent WHERE id = " + ROW_COUNT / 2 + " FOR UPDATE");
    }
    newestBound = new LowerBound(getCommitToken(), 1);
  }

  boolean isFirstRowUpdated(NodeStatus node) throws IOException {
    return node.visiblePosition() != null
        && node.visiblePosition() >= newestBound.token().position()
        && selectVersions(node).get(0) == 1;
  }

  /**
   * Stops the requests, throws if an answer before {@code acceptanceTime} was stale, and returns
   * the counts for the report. At that time an operator accepted the loss of the only exact copy.
   */
  Map<String, Long> verifyAnswers(Instant acceptanceTime) throws Exception {
    loops.awaitEnd();
    assertThat(staleAnswers.headMap(acceptanceTime))
        .as("stale answers for %s", getName())
        .isEmpty();
    counts.put("stale_answers_after_accepted_loss", (long) staleAnswers.size());
    return counts;
  }

  /** Compares the copies, each node's and one gateway's reads, and the sum of the events. */
  void verifyFinalState(boolean isLossAccepted) throws Exception {
    cluster.runCommand("check", "--shard=" + shard).assertSuccess();
    Token token = getCommitToken();
    List<Long> expected = selectVersions(cluster.waitForPrimary(shard));
    assertThat(expected).as("the primary's versions").hasSize(ROW_COUNT + 1);
    if (!isLossAccepted) {
      assertThat(expected).as("the primary's versions").containsOnly(1L);
    }
    List<Key> keys = IntStream.rangeClosed(0, ROW_COUNT).mapToObj(id -> Key.of(id)).toList();
    for (NodeStatus node : nodes) {
      assertThat(selectVersions(node)).as("the copy on %s", node.id()).isEqualTo(expected);
      assertThat(getVersions(CopyReader.readRows(cluster, node, token, schema, keys)))
          .as("a read from %s", node.id())
          .isEqualTo(expected);
    }
    for (TidemarkClient client : clients) {
      ReadResult result = client.read(token, getName(), keys);
      assertThat(getVersions(result.rows())).as(result.nodeId()).isEqualTo(expected);
    }
    for (Subscription subscription : subscriptions) {
      assertThat(applyEvents(subscription, token)).as("the sum of the events").isEqualTo(expected);
    }
  }

  @Override
  public void close() {
    loops.close();
    subscriptions.forEach(Subscription::close);
    jdbc.close();
    clients.forEach(TidemarkClient::close);
    singleServerClients.forEach(TidemarkClient::close);
  }

  /** The foreign key makes MySQL keep a statement's row event pending under LOCK TABLES. */
  private void createTables() throws Exception {
    cluster.executeSql(
        shard,
        "CREATE DATABASE " + database,
        "USE " + database,
        "CREATE TABLE parent (id INT PRIMARY KEY, version INT NOT NULL)",
        "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id))",
        "CREATE PROCEDURE insert_duplicate() BEGIN DECLARE CONTINUE HANDLER FOR 1062 BEGIN END;"
            + " INSERT INTO parent VALUES (0, 0); END",
        "SET cte_max_recursion_depth = " + ROW_COUNT,
        "INSERT INTO parent WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n"
            + " WHERE id + 1 < %d) SELECT id, 0 FROM n".formatted(ROW_COUNT));
  }

  private Token getCommitToken() throws Exception {
    return cluster.getCommitToken(clients.get(0), shard);
  }

  private SubscriptionRequest.Builder createRequest() {
    return SubscriptionRequest.builder().shard(shard).table(getName()).requireTables(false);
  }

  private List<Long> selectVersions(NodeStatus node) throws IOException {
    return cluster.queryRows(node, database, "SELECT version FROM parent ORDER BY id").stream()
        .map(Long::valueOf)
        .toList();
  }

  private List<Long> applyEvents(Subscription subscription, Token end) throws InterruptedException {
    Map<Long, Row> rowsById = new TreeMap<>();
    EventBatch batch;
    do {
      batch = subscription.pollBatch(TestCluster.TIMEOUT);
      assertThat(batch).as("a batch before %s", end).isNotNull();
      batch.events().stream()
          .filter(event -> event.key() != null)
          .forEach(event -> rowsById.put(event.key().getLong(0), event.after()));
    } while (end.isAfter(batch.resumeToken()));
    return getVersions(new ArrayList<>(rowsById.values()));
  }

  private void readWithClient(TidemarkClient client) throws InterruptedException {
    LowerBound bound = newestBound;
    ReadResult result = client.read(bound.token(), getName(), drawKeys());
    recordAnswer("unlogged_reads", result.nodeId(), bound, getVersions(result.rows()));
  }

  private void readWithHttp(NodeStatus node) throws Exception {
    LowerBound bound = newestBound;
    List<Row> rows = CopyReader.readRows(cluster, node, bound.token(), schema, drawKeys());
    recordAnswer("unlogged_http_reads", node.id(), bound, getVersions(rows));
  }

  private void readWithSql(JdbcClient client) throws SQLException, InterruptedException {
    LowerBound bound = newestBound;
    try (Connection connection = client.openReplicaConnection(bound.token());
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT MIN(version), @@port FROM " + getName())) {
      result.next();
      recordAnswer("unlogged_sql_reads", result.getString(2), bound, List.of(result.getLong(1)));
    }
  }

  private void readSnapshot(TidemarkClient client) throws InterruptedException {
    LowerBound bound = newestBound;
    try (Subscription snapshot =
        client.subscribe(createRequest().from(StartPosition.snapshot()).build())) {
      EventBatch batch;
      do {
        batch = snapshot.pollBatch(POLL_TIMEOUT);
        List<Row> rows =
            (batch == null ? List.<ChangeEvent>of() : batch.events())
                .stream()
                    .filter(event -> event.operation() == Operation.READ)
                    .filter(event -> event.token().position() >= bound.token().position())
                    .map(ChangeEvent::after)
                    .toList();
        if (!rows.isEmpty()) {
          recordAnswer("unlogged_snapshot_batches", "any server", bound, getVersions(rows));
        }
      } while (!loops.isStopped() && (batch == null || batch.snapshot() != null));
    }
  }

  private void recordAnswer(String kind, String server, LowerBound bound, List<Long> versions) {
    counts.merge(kind, bound.counter(), Long::sum);
    assertThat(versions).as("%s from %s for %s", kind, server, bound).doesNotContainNull();
    if (versions.stream().anyMatch(version -> version < bound.counter())) {
      staleAnswers.put(Instant.now(), "%s from %s for %s".formatted(kind, server, bound));
    }
  }

  private static List<Key> drawKeys() {
    return List.of(Key.of(ThreadLocalRandom.current().nextInt(ROW_COUNT)));
  }

  private static List<Long> getVersions(List<Row> rows) {
    return rows.stream().map(row -> row == null ? null : row.getLong("version")).toList();
  }
}
