package io.tidemark.server.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.mysql.binlog.rewrite.TransactionAnalysis;
import io.tidemark.mysql.binlog.rewrite.TransactionRewriter;
import io.tidemark.mysql.control.AdminSession.ResultRow;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.apply.FeedMode;
import io.tidemark.server.log.LoggedTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds random statements on schemas with dense foreign keys, and compares the copies after each.
 * {@code -Dcascades.schemas=N} sets the length of the run.
 */
class RandomCascadesIT extends ReplicationFixture {
  private static final Logger LOGGER = LoggerFactory.getLogger(RandomCascadesIT.class);
  private static final int SCHEMA_COUNT = Integer.getInteger("cascades.schemas", 10);
  private static final int STATEMENTS_PER_SCHEMA = 150;
  private static final int TABLE_COUNT = 3;
  private static final Set<TableName> ALL_TABLES = Set.of(TransactionAnalysis.UNKNOWN_TABLE);

  private final Random random = new Random();
  private final Map<String, Integer> outcomeCounts = new TreeMap<>();

  @Test
  @Timeout(3600)
  void aCopyNeverDiffersSilently() throws Exception {
    for (int seed = 0; seed < SCHEMA_COUNT; seed++) {
      random.setSeed(seed);
      try (Connection connection = primary.mysql.openConnection();
          Statement statement = connection.createStatement()) {
        List<String> history = new ArrayList<>(createSchema(seed % 2 == 1));
        for (String sql : history) {
          statement.execute(sql);
        }
        runStatements(statement, history);
      }
    }
    LOGGER.warn("Outcomes of the logged statements: {}", outcomeCounts);
    assertThat(outcomeCounts).containsKeys("ordinary", "rewritten", "idempotent");
  }

  private void runStatements(Statement statement, List<String> history) throws Exception {
    for (int index = 0; index < STATEMENTS_PER_SCHEMA; index++) {
      long position = getLastPosition();
      String sql = createStatement();
      List<ResultRow> rowsBefore = readRows(primary);
      try {
        statement.execute(sql);
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("%s: %s", sql, e).isIn("23000", "HY000");
      }
      for (LoggedTransaction logged : readLogAfter(position)) {
        TransactionAnalysis analysis =
            new TransactionRewriter().analyzeTransaction(logged.openEvents(), logged.getCatalog());
        String description =
            String.join(";\n", history)
                + ";\n"
                + sql
                + " on "
                + rowsBefore.stream().map(row -> row.get("text")).toList();
        if (!awaitApplied()) {
          assertThat(analysis.suspectTables())
              .as("applier error after %s", description)
              .isNotEmpty();
          outcomeCounts.merge("applier error", 1, Integer::sum);
          skipFailedTransaction();
          return;
        }
        assertThat(readRows(replica)).as(description).isEqualTo(readRows(primary));
        String form = analysis.needsRewrite() ? "rewritten" : "ordinary";
        outcomeCounts.merge(analysis.needsIdempotent() ? "idempotent" : form, 1, Integer::sum);
      }
    }
  }

  private List<String> createSchema(boolean hasTriggers) {
    List<String> statements =
        new ArrayList<>(List.of("DROP DATABASE shop", "CREATE DATABASE shop", "USE shop"));
    for (int table = 0; table < TABLE_COUNT; table++) {
      StringBuilder sql =
          new StringBuilder(
              "CREATE TABLE t%d (id INT %s, a INT, b INT, n INT DEFAULT 0"
                  .formatted(table, choose("PRIMARY KEY", "PRIMARY KEY", "UNIQUE")));
      for (String column : List.of("a", "b")) {
        if (random.nextInt(3) > 0) {
          sql.append(
              ", FOREIGN KEY (%s) REFERENCES t%d (id) ON DELETE %s ON UPDATE %s"
                  .formatted(column, random.nextInt(table + 1), chooseAction(), chooseAction()));
        }
      }
      statements.add(sql + ")");
    }
    for (int index = 0; hasTriggers && index < 2; index++) {
      int table = random.nextInt(TABLE_COUNT);
      String target = "t" + (table + 1 + random.nextInt(TABLE_COUNT - 1)) % TABLE_COUNT;
      statements.add(
          "CREATE TRIGGER g%d %s %s ON t%d FOR EACH ROW %s"
              .formatted(
                  index,
                  choose("BEFORE", "AFTER"),
                  choose("INSERT", "UPDATE", "DELETE"),
                  table,
                  createSingleTableStatement(target)));
    }
    return statements;
  }

  private String createStatement() {
    int first = random.nextInt(TABLE_COUNT);
    String join =
        "t%d x STRAIGHT_JOIN t%d y ON %s"
            .formatted(
                first,
                (first + 1 + random.nextInt(TABLE_COUNT - 1)) % TABLE_COUNT,
                choose("y.a = x.id", "y.b = x.id", "x.a = y.id"));
    return switch (random.nextInt(8)) {
      case 0 -> "DELETE x, y FROM %s WHERE x.id <= %d".formatted(join, chooseId());
      case 1 -> "UPDATE %s SET x.id = %d, y.n = y.n + 1".formatted(join, chooseId());
      case 2, 3, 4 -> "INSERT IGNORE INTO t%d (id, a, b) VALUES %s".formatted(first, createRows(5));
      default -> createSingleTableStatement("t" + first);
    };
  }

  private String createSingleTableStatement(String table) {
    return switch (random.nextInt(5)) {
      case 0 -> "REPLACE INTO %s (id, a, b) VALUES %s".formatted(table, createRows(2));
      case 1 ->
          "INSERT INTO %s (id, a, b) VALUES %s ON DUPLICATE KEY UPDATE n = n + 1"
              .formatted(table, createRows(3));
      case 2 ->
          "UPDATE %s SET id = id + 1 WHERE id >= %d ORDER BY id DESC".formatted(table, chooseId());
      case 3 ->
          "UPDATE %s SET %s = %s WHERE id <= %d"
              .formatted(table, choose("a", "b"), chooseReference(), chooseId());
      default -> "DELETE FROM %s WHERE id IN (%d, %d)".formatted(table, chooseId(), chooseId());
    };
  }

  private String createRows(int rowCount) {
    return Stream.generate(
            () -> "(%d, %s, %s)".formatted(chooseId(), chooseReference(), chooseReference()))
        .limit(rowCount)
        .collect(Collectors.joining(", "));
  }

  private int chooseId() {
    return 1 + random.nextInt(5);
  }

  private String chooseReference() {
    return random.nextInt(3) == 0 ? "NULL" : Integer.toString(chooseId());
  }

  private String chooseAction() {
    return choose("CASCADE", "CASCADE", "SET NULL", "RESTRICT");
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }

  /** Returns false if the applier has stopped with an error. */
  private boolean awaitApplied() throws Exception {
    replica.watermarks.requestApply();
    while (!replica.watermarks.visible().await(getLastPosition(), Duration.ofMillis(100))) {
      if (!replica.query("SHOW REPLICA STATUS").get(0).get("Last_SQL_Error").isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private void skipFailedTransaction() throws SQLException {
    replica.policy.mode = new FeedMode(Set.of(), ALL_TABLES);
    replica.mysql.getAdmin().stopReplica();
    replica.mysql.getAdmin().startReplica(replica.feedEndpoint);
    replica.awaitCaughtUp();
    replica.policy.mode = FeedMode.STRICT;
  }

  private static List<ResultRow> readRows(ReplicatedServer server) throws SQLException {
    return server.query(
        IntStream.range(0, TABLE_COUNT)
            .mapToObj(
                table ->
                    "SELECT CONCAT('t%d', JSON_ARRAY(id, a, b, n)) AS text FROM shop.t%d"
                        .formatted(table, table))
            .collect(Collectors.joining(" UNION ALL ", "", " ORDER BY 1")));
  }
}
