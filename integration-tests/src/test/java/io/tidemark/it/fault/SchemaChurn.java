package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.testkit.load.Tasks;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs random DDL and large transactions in databases of its own, so that faults interrupt them.
 * Many statements fail because of earlier ones; only the copies' final equality is checked.
 */
final class SchemaChurn implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchemaChurn.class);
  private static final long INTERVAL_MS = 100;
  private static final String CREATE_TABLE =
      "CREATE TABLE IF NOT EXISTS %s (id INT AUTO_INCREMENT PRIMARY KEY, data MEDIUMBLOB)";
  private static final List<String> TEMPLATES =
      List.of(
          "CREATE DATABASE IF NOT EXISTS churn_0",
          "CREATE DATABASE IF NOT EXISTS churn_1",
          "DROP DATABASE IF EXISTS churn_1",
          CREATE_TABLE,
          CREATE_TABLE,
          CREATE_TABLE,
          "DROP TABLE IF EXISTS %s",
          "RENAME TABLE %s TO %s",
          "TRUNCATE TABLE %s",
          "ALTER TABLE %s ADD COLUMN extra INT DEFAULT 7",
          "ALTER TABLE %s DROP COLUMN extra, ALGORITHM=COPY",
          "INSERT INTO %s (data) VALUES (RANDOM_BYTES(8)), (RANDOM_BYTES(8))",
          "INSERT INTO %s (data) VALUES (REPEAT(RANDOM_BYTES(8), IF(RAND() < 0.1, 200000, 1)))",
          "UPDATE %s SET data = RANDOM_BYTES(8) ORDER BY id LIMIT 1");

  private final TestCluster cluster;
  private final int shard;
  private final JdbcClient jdbc;
  private final Future<Integer> task;
  private volatile boolean isStopped;

  SchemaChurn(TestCluster cluster, int shard, long seed) {
    this.cluster = cluster;
    this.shard = shard;
    jdbc = JdbcClient.connect(cluster.getClientConfig());
    task = Tasks.startTask("schema-churn", () -> runStatements(new Random(seed)));
  }

  /** Stops the statements, and checks that all copies have the same tables and rows. */
  void verifyCopies() throws Exception {
    isStopped = true;
    assertThat(task.get()).as("successful statements").isPositive();
    try (Connection primary = jdbc.getPrimaryDataSource(shard).getConnection()) {
      long position = jdbc.getCommitToken(shard, primary).position();
      for (ClientConfig.Node node : cluster.getClientConfig().getNodes(shard)) {
        cluster.waitUntil(
            node.id() + " shows position " + position,
            () ->
                Objects.requireNonNullElse(cluster.getStatus(node.id()).visiblePosition(), 0L)
                    >= position);
        try (Connection copy = jdbc.getNodeDataSource(node).getConnection()) {
          assertThat(describeDatabases(copy)).as(node.id()).isEqualTo(describeDatabases(primary));
        }
      }
    }
  }

  @Override
  public void close() {
    isStopped = true;
    jdbc.close();
  }

  private int runStatements(Random random) throws InterruptedException {
    int successCount = 0;
    while (!isStopped) {
      String sql =
          TEMPLATES
              .get(random.nextInt(TEMPLATES.size()))
              .formatted(drawTable(random), drawTable(random));
      try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
          Statement statement = connection.createStatement()) {
        statement.execute(sql);
        successCount++;
      } catch (SQLException e) {
        LOGGER.debug("{} failed", sql, e);
      }
      Thread.sleep(INTERVAL_MS);
    }
    return successCount;
  }

  private static String drawTable(Random random) {
    return "churn_" + random.nextInt(2) + ".table_" + random.nextInt(2);
  }

  private static List<String> describeDatabases(Connection connection) throws SQLException {
    List<String> lines = new ArrayList<>();
    for (String database : queryColumn(connection, "SHOW DATABASES LIKE 'churn%'", 1)) {
      lines.add(database);
      for (String table : queryColumn(connection, "SHOW TABLES FROM " + database, 1)) {
        // A rolled-back insert advances the counter only on the primary.
        lines.add(
            queryColumn(connection, "SHOW CREATE TABLE " + database + "." + table, 2)
                .get(0)
                .replaceAll(" AUTO_INCREMENT=\\d+", ""));
        lines.addAll(
            queryColumn(
                connection,
                "SELECT CONCAT(id, ' ', CRC32(data)) FROM "
                    + database
                    + "."
                    + table
                    + " ORDER BY id",
                1));
      }
    }
    return lines;
  }

  static List<String> queryColumn(Connection connection, String sql, int columnIndex)
      throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        values.add(result.getString(columnIndex));
      }
    }
    return values;
  }
}
