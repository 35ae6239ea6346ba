package io.tidemark.server.capture;

import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.FeedMode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times a replica's catch-up for each form of the rewriter. Run it with {@code
 * -Dit.test=RewrittenApplyBenchmark}.
 */
class RewrittenApplyBenchmark extends ReplicationFixture {
  private static final Logger LOGGER = LoggerFactory.getLogger(RewrittenApplyBenchmark.class);
  private static final int RUN_COUNT = 3;

  @BeforeEach
  void createDatabase() throws SQLException {
    write("DROP DATABASE shop", "CREATE DATABASE shop");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      false | id INT PRIMARY KEY
      true  | id INT PRIMARY KEY
      false | id INT PRIMARY KEY, doubled INT AS (amount * 2) STORED
      false | id INT UNIQUE
      false | id INT, KEY (id)
      false | id INT, code INT UNIQUE
      false | id INT
      """)
  void updateRows(boolean isQuarantined, String columns) throws SQLException {
    write(
        "CREATE TABLE shop.t (amount INT, note CHAR(100), " + columns + ")",
        "SET cte_max_recursion_depth = 20000",
        "INSERT INTO shop.t (id, amount, note) WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 20000) SELECT n, n, REPEAT('x', 100) FROM s");
    replica.policy.mode =
        isQuarantined
            ? new FeedMode(Set.of(new TableName("shop", "t")), Set.of())
            : FeedMode.STRICT;
    timeCatchUp(
        "20,000 rows of " + columns + ", quarantined: " + isQuarantined,
        "UPDATE t SET amount = amount + 1");
    replica.policy.mode = FeedMode.STRICT;
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM tree WHERE id = 1", "DELETE FROM tree ORDER BY id DESC"})
  void alternateInsertsAndDeletes(String delete) throws SQLException {
    write(
        "CREATE TABLE shop.tree (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES shop.tree (id) ON DELETE CASCADE)");
    timeCatchUp(
        "4,000 transactions with " + delete,
        ("INSERT INTO tree VALUES (1, NULL), (2, 1);" + delete + ";").repeat(2000));
  }

  private void timeCatchUp(String name, String script) throws SQLException {
    List<Long> durationsMs = new ArrayList<>();
    for (int run = 0; run < RUN_COUNT; run++) {
      replica.awaitCaughtUp();
      replica.mysql.getAdmin().stopReplica();
      write(("USE shop;" + script).split(";"));
      long startNs = System.nanoTime();
      replica.mysql.getAdmin().startReplica(replica.feedEndpoint);
      replica.awaitCaughtUp();
      durationsMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
      assertCopiesEqual();
    }
    LOGGER.warn("{}: {} ms", name, durationsMs);
  }
}
