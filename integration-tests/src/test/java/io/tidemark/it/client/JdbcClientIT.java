package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JdbcClientIT {
  private static TestCluster cluster;
  private static JdbcClient jdbc;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().clientTls().start();
    jdbc =
        JdbcClient.connect(
            cluster.getClientConfig(),
            JdbcOptions.DEFAULTS
                .withClientOptions(ClientOptions.DEFAULTS.withRequestTimeout(TestCluster.TIMEOUT))
                .withDriverProperty("dbname", "shop")
                .withReplicaPoolFactory(JdbcClientIT::createPool));
    cluster.executeSql(0, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    jdbc.close();
    cluster.close();
  }

  @Test
  void writerReadsItsOwnCommitFromAReplica() throws Exception {
    try (Connection primary = jdbc.getPrimaryDataSource(0).getConnection();
        TidemarkClient client = cluster.connectClient()) {
      int replicaConnectionCount = 0;
      for (int id = 1; id <= 50; id++) {
        insertOrder(primary, id);
        Token token = jdbc.getCommitToken(0, primary);
        assertThat(client.readRow(token, "shop.orders", Key.of(id))).isNotNull();
        try (Connection replica = jdbc.openReplicaConnection(token)) {
          assertThat(queryInt(replica, "SELECT COUNT(*) FROM orders WHERE id <= 50")).isEqualTo(id);
          replicaConnectionCount += queryInt(replica, "SELECT @@read_only");
        }
      }
      assertThat(replicaConnectionCount).isPositive();
    }
  }

  @Test
  void pooledWriterLeavesAFrozenPrimary() throws Exception {
    String frozenId = cluster.waitForPrimary(0).id();
    try (HikariDataSource pool = createPool(jdbc.getPrimaryDataSource(0));
        Connection blocked = pool.getConnection()) {
      insertOrder(blocked, 101);
      cluster.signalMysql(frozenId, "STOP");
      cluster.signalNode(frozenId, "STOP");

      assertThatThrownBy(() -> insertOrder(blocked, 102))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).startsWith("08"));
      try (Connection connection = pool.getConnection()) {
        insertOrder(connection, 103);
        assertThat(queryInt(connection, "SELECT SUM(id) FROM orders WHERE id > 100"))
            .isEqualTo(204);
      }
    } finally {
      cluster.signalMysql(frozenId, "CONT");
      cluster.signalNode(frozenId, "CONT");
      cluster.waitUntilHealthy();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryFailsRetryablyOnlyIfItsReplicaIsFrozen(boolean isPooled) throws Exception {
    try (JdbcClient unpooled = JdbcClient.connect(cluster.getClientConfig());
        TidemarkClient client = cluster.connectClient();
        Connection connection =
            (isPooled ? jdbc : unpooled).openReplicaConnection(cluster.getCommitToken(client, 0))) {
      String nodeId = findNodeId(queryInt(connection, "SELECT @@port + SLEEP(2)"));
      cluster.signalNode(nodeId, "STOP");
      cluster.signalMysql(nodeId, "STOP");
      try {
        assertThatThrownBy(() -> queryInt(connection, "SELECT 1"))
            .isInstanceOfSatisfying(
                SQLException.class, error -> assertThat(error.getSQLState()).startsWith("08"));
      } finally {
        cluster.signalMysql(nodeId, "CONT");
        cluster.signalNode(nodeId, "CONT");
        cluster.waitUntilHealthy();
      }
    }
  }

  @Test
  void monitorFailsTheFirstConnectionToAFrozenReplica() throws Exception {
    List<String> frozenIds = new ArrayList<>();
    var freeze =
        new FutureTask<>(
            () -> {
              for (NodeStatus node : cluster.getReplicas(0)) {
                frozenIds.add(node.id());
                cluster.signalMysql(node.id(), "STOP");
              }
              return true;
            });
    // The factory runs after the wait has chosen a replica, and before the first connection.
    JdbcOptions options =
        JdbcOptions.DEFAULTS.withReplicaPoolFactory(
            source -> {
              freeze.run();
              return source;
            });
    try (JdbcClient newClient = JdbcClient.connect(cluster.getClientConfig(), options);
        TidemarkClient client = cluster.connectClient()) {
      Token token = cluster.getCommitToken(client, 0);

      assertThatThrownBy(() -> newClient.openReplicaConnection(token))
          .isInstanceOf(SQLException.class)
          .hasMessageContaining("has not answered for");
    } finally {
      for (String nodeId : frozenIds) {
        cluster.signalMysql(nodeId, "CONT");
      }
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void waitForThePoolFailsRetryablyIfItsReplicaIsKilled() throws Exception {
    var poolHolder = new CompletableFuture<HikariDataSource>();
    JdbcOptions options =
        JdbcOptions.DEFAULTS.withReplicaPoolFactory(
            source -> {
              HikariDataSource pool = createPool(source);
              pool.setMaximumPoolSize(1);
              pool.setConnectionTimeout(Duration.ofHours(1).toMillis());
              poolHolder.complete(pool);
              return pool;
            });
    try (JdbcClient pooled = JdbcClient.connect(cluster.getClientConfig(), options);
        TidemarkClient client = cluster.connectClient()) {
      Token token = cluster.getCommitToken(client, 0);
      String nodeId = findNodeId(queryInt(pooled.openReplicaConnection(token), "SELECT @@port"));
      var acquisition =
          new FutureTask<Void>(
              () -> {
                // A call that gets the other replica's pool returns at once.
                while (true) {
                  pooled.openReplicaConnection(token).close();
                }
              });
      new Thread(acquisition).start();
      cluster.waitUntil(
          "a call waits for the pool",
          () -> poolHolder.join().getHikariPoolMXBean().getThreadsAwaitingConnection() > 0);
      cluster.killNode(nodeId);

      assertThatThrownBy(() -> acquisition.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).startsWith("08"));
    } finally {
      cluster.start();
    }
  }

  @Test
  void waitNamesAReplicaFromEveryNode() throws Exception {
    try (TidemarkClient client = cluster.connectClient()) {
      String body = "{\"token\": \"" + cluster.getCommitToken(client, 0) + "\"}";
      for (NodeStatus node : cluster.getStatuses()) {
        // A replica that is slow for a moment is skipped.
        cluster.waitUntil(
            node.id() + " names a replica",
            () -> {
              String response = cluster.postJson(node.id(), "/v1/wait", body).body();
              return cluster.getReplicas(0).stream()
                  .map(NodeStatus::mysqlAddress)
                  .anyMatch(response::contains);
            });
      }
    }
  }

  @Test
  void invalidCredentialsAreNotRetried() {
    // For an unknown user, MySQL reports the error of a randomly chosen authentication plugin.
    String user = cluster.getClientConfig().mysql().user();
    assertThatThrownBy(() -> jdbc.getPrimaryDataSource(0).getConnection(user, "invalid"))
        .hasMessageContaining("Access denied");
    try (JdbcClient rejected =
        JdbcClient.connect(cluster.getClientConfig().withApiKey("invalid"))) {
      assertThatThrownBy(() -> rejected.getPrimaryDataSource(0).getConnection())
          .isInstanceOf(SQLNonTransientConnectionException.class)
          .hasMessageContaining("API key");
    }
  }

  @Test
  void bothProtocolsVerifyTheAuthorityAndTheHostName() throws Exception {
    String json = cluster.getClientConfig().toJson();
    // The nodes listen on 127.0.0.2 too, but their certificates do not name it.
    for (String invalidJson :
        List.of(json.replace("ca_certificate", "unused"), json.replace("127.0.0.1", "127.0.0.2"))) {
      ClientConfig config = Json.MAPPER.readValue(invalidJson, ClientConfig.class);
      try (JdbcClient untrusted = JdbcClient.connect(config);
          TidemarkClient client = TidemarkClient.connect(config)) {
        assertThatThrownBy(
                () -> untrusted.getNodeDataSource(config.getNodes(0).get(0)).getConnection())
            .hasStackTraceContaining("java.security.cert.Cert");
        cluster.waitUntil(
            "a request reports the failed handshake",
            () ->
                client
                    .waitForGtidAsync(0, "", Duration.ofMillis(200))
                    .handle((result, error) -> error.getMessage().contains("SSLHandshakeException"))
                    .join());
      }
    }
  }

  private static String findNodeId(int mysqlPort) throws Exception {
    return cluster.getStatuses().stream()
        .filter(node -> node.mysqlAddress().endsWith(":" + mysqlPort))
        .findFirst()
        .orElseThrow()
        .id();
  }

  private static HikariDataSource createPool(DataSource dataSource) {
    HikariDataSource pool = new HikariDataSource();
    pool.setDataSource(dataSource);
    pool.setMaximumPoolSize(3);
    return pool;
  }

  private static void insertOrder(Connection connection, int id) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("INSERT INTO orders VALUES (" + id + ")");
    }
  }

  private static int queryInt(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      return result.getInt(1);
    }
  }
}
