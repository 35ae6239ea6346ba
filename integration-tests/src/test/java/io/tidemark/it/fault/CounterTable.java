package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.cluster.NodeHttp;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Checks reads of a table that DDL, XA and large transactions change. Each change increments the
 * equal counters of two rows. An answer must have two equal counters, at least as high as any that
 * was returned with the request's token. A successful {@code XA PREPARE} must not be lost.
 */
final class CounterTable implements AutoCloseable {
  private static final TableName TABLE = TableName.parse("counters.pair");
  private static final String INCREMENT = "UPDATE pair SET counter = counter + 1";
  private static final long WRITE_INTERVAL_MS = 150;
  private static final long READ_INTERVAL_MS = 20;
  private static final long PREPARED_TIME_MS = 400;

  private final int shard;
  private final JdbcClient jdbc;
  private final NodeHttp http;
  private final TidemarkClient gatewayClient;
  private final LowerBound.Maximum newestBound;
  private final Map<String, Long> counts = new ConcurrentHashMap<>();
  private final RequestLoops loops = new RequestLoops("counter-table");
  private volatile boolean isXaEnabled;

  /** Includes the increment of a prepared transaction. Confined to the writer's thread. */
  private long acknowledgedCounter;

  CounterTable(FaultCluster faultCluster, int shard, long seed) throws Exception {
    this.shard = shard;
    TestCluster cluster = faultCluster.getCluster();
    cluster.executeSql(
        shard,
        "CREATE DATABASE counters",
        "CREATE TABLE counters.pair (id INT PRIMARY KEY, counter INT NOT NULL)",
        "CREATE TABLE counters.padding (id INT PRIMARY KEY, data MEDIUMBLOB)",
        "INSERT INTO counters.pair VALUES (1, 0), (2, 0)");
    jdbc = JdbcClient.connect(cluster.getClientConfig());
    http = new NodeHttp(cluster.getClientConfig());
    gatewayClient = TidemarkClient.connect(faultCluster.getGatewayConfig());
    newestBound = new LowerBound.Maximum(cluster.getCommitToken(gatewayClient, shard));
    loops.startLoop(new Random(seed), WRITE_INTERVAL_MS, this::incrementCounters);
    loops.startLoop(gatewayClient, READ_INTERVAL_MS, this::readWithClient);
    for (ClientConfig.Node node : cluster.getClientConfig().getNodes(shard)) {
      loops.startLoop(node, READ_INTERVAL_MS, this::readWithHttp);
    }
  }

  void setXaEnabled(boolean isEnabled) {
    isXaEnabled = isEnabled;
  }

  /** Stops the load, throws if a check has failed, and returns the counts for the report. */
  Map<String, Long> verifyReads() throws Exception {
    loops.awaitEnd();
    try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      recoverCounter(statement);
    }
    assertThat(acknowledgedCounter).isPositive();
    counts.put("counter_increments", acknowledgedCounter);
    return counts;
  }

  @Override
  public void close() {
    loops.close();
    jdbc.close();
    gatewayClient.close();
  }

  private void incrementCounters(Random random) throws SQLException, InterruptedException {
    try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      recoverCounter(statement);
      long counter = acknowledgedCounter + 1;
      if (random.nextInt(3) == 0 && isXaEnabled) {
        String xid = "'" + random.nextLong() + "'";
        executeAll(
            statement, List.of("XA START " + xid, INCREMENT, "XA END " + xid, "XA PREPARE " + xid));
        acknowledgedCounter = counter;
        Thread.sleep(PREPARED_TIME_MS);
        statement.execute("XA COMMIT " + xid);
      } else {
        executeAll(statement, drawStatements(random, counter));
        acknowledgedCounter = counter;
      }
      newestBound.raiseBound(jdbc.getCommitToken(shard, connection), counter);
    }
  }

  /** The two DDL variants change the rows without a row event of the table. */
  private static List<String> drawStatements(Random random, long counter) {
    if (random.nextInt(100) == 0) {
      return List.of(
          "BEGIN",
          INCREMENT,
          "INSERT INTO padding VALUES (1, REPEAT('x', 600000))",
          "DELETE FROM padding",
          "COMMIT");
    }
    return switch (random.nextInt(6)) {
      case 0 ->
          List.of(
              "ALTER TABLE pair DROP COLUMN counter, ADD COLUMN counter %s NOT NULL DEFAULT %d, ALGORITHM=COPY"
                  .formatted(random.nextBoolean() ? "INT" : "BIGINT", counter));
      case 1 ->
          List.of(
              "DROP TABLE IF EXISTS next_pair, old_pair",
              "CREATE TABLE next_pair LIKE pair",
              "INSERT INTO next_pair VALUES (1, %d), (2, %d)".formatted(counter, counter),
              "RENAME TABLE pair TO old_pair, next_pair TO pair");
      default -> List.of(INCREMENT);
    };
  }

  /** Commits what an earlier session has prepared, and checks that no increment is lost. */
  private void recoverCounter(Statement statement) throws SQLException {
    executeAll(
        statement,
        List.of("USE counters", "SET lock_wait_timeout = 5, innodb_lock_wait_timeout = 5"));
    // A session whose client has timed out holds this lock until its last statement has ended.
    if (!SchemaChurn.queryColumn(statement.getConnection(), "SELECT GET_LOCK('counters', 5)", 1)
        .contains("1")) {
      throw new SQLException("an earlier session holds the lock 'counters'");
    }
    for (String xid : SchemaChurn.queryColumn(statement.getConnection(), "XA RECOVER", 4)) {
      statement.execute("XA COMMIT '" + xid + "'");
      counts.merge("recovered_xa_transactions", 1L, Long::sum);
    }
    // Only the current primary can commit; a deposed one could return an old counter.
    statement.execute("REPLACE INTO padding VALUES (0, RANDOM_BYTES(8))");
    try (ResultSet result = statement.executeQuery("SELECT MIN(counter) FROM pair FOR UPDATE")) {
      result.next();
      assertThat(result.getLong(1))
          .as("the primary's counter")
          .isBetween(acknowledgedCounter, acknowledgedCounter + 1);
      acknowledgedCounter = result.getLong(1);
    }
  }

  private static void executeAll(Statement statement, List<String> statements) throws SQLException {
    for (String sql : statements) {
      statement.execute(sql);
    }
  }

  private void readWithClient(TidemarkClient client) throws InterruptedException {
    LowerBound bound = newestBound.getBound();
    ReadResult result =
        client.read(bound.token(), TABLE, drawIds().stream().map(id -> Key.of(id)).toList());
    checkAnswer(
        bound,
        result,
        result.token(),
        result.rows().get(0).getLong("counter"),
        result.rows().get(1).getLong("counter"));
  }

  private void readWithHttp(ClientConfig.Node node) throws IOException, InterruptedException {
    LowerBound bound = newestBound.getBound();
    JsonNode response =
        http.postJson(
            node,
            "/v1/read",
            Duration.ofSeconds(20),
            Map.of(
                "token",
                bound.token().toString(),
                "table",
                TABLE.toString(),
                "keys",
                drawIds().stream().map(id -> Map.of("id", id)).toList(),
                "timeout_ms",
                300));
    String answer = node.id() + ": " + response;
    if (response.has("error")) {
      assertThat(response.at("/error/retryable").asBoolean()).as(answer).isTrue();
    } else {
      checkAnswer(
          bound,
          answer,
          Token.parse(response.path("token").asText()),
          response.at("/rows/0/counter").asLong(-1),
          response.at("/rows/1/counter").asLong(-1));
    }
  }

  /** Half of the reads include an absent row, so that MySQL answers them. */
  private static List<Integer> drawIds() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return random.nextBoolean()
        ? List.of(1, 2)
        : List.of(1, 2, random.nextInt(Integer.MIN_VALUE, 0));
  }

  private void checkAnswer(
      LowerBound bound, Object answer, Token resultToken, long firstCounter, long secondCounter) {
    assertThat(firstCounter)
        .as("%s for %s", answer, bound)
        .isGreaterThanOrEqualTo(bound.counter())
        .isEqualTo(secondCounter);
    newestBound.raiseBound(resultToken, firstCounter);
    counts.merge("counter_reads", 1L, Long::sum);
  }
}
