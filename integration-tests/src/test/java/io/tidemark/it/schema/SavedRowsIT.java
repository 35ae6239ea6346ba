package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair saves each row that it removes from a replica, exactly. */
@Timeout(400)
class SavedRowsIT {
  private static TestCluster cluster;
  private static RepairCluster shard;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().setting("repair.background_percent", 0).start();
    shard = new RepairCluster(cluster);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createDatabase() throws Exception {
    cluster.executeSql(0, "DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop");
    shard.waitUntilEqual();
    shard.takeSavedRows();
  }

  @ParameterizedTest
  @CsvSource({"PRIMARY KEY, 1", "'', 1", "PRIMARY KEY, 2000000"})
  void keepsTheTypesInsideJson(String key, int paddingLength) throws Exception {
    List<String> values =
        List.of(
            "DATE '2027-01-02'",
            "'2027-01-02'",
            "invalid_date",
            "zero_date",
            "TIME '-03:04:05.6'",
            "TIMESTAMP '2027-01-02 03:04:05'",
            "1.5",
            "1.5e0",
            "1.2345678901234567e-30",
            "5",
            "CAST(5 AS UNSIGNED)",
            "CAST(5 AS DECIMAL)",
            "5000000000",
            "-9223372036854775808",
            "x''",
            "REPEAT(x'ff', 100)",
            "tiny_data",
            "data",
            "medium_data",
            "long_data",
            "flags",
            "'base64:type15:QQ=='");
    cluster.executeSql(
        0,
        "SET sql_mode = 'ALLOW_INVALID_DATES'",
        "CREATE TABLE shop.sources (invalid_date DATE, zero_date DATE, tiny_data TINYBLOB, data BLOB, medium_data MEDIUMBLOB, long_data LONGBLOB, flags BIT(12))",
        "INSERT INTO shop.sources VALUES ('2027-02-31', 0, 'a', 'b', 'c', 'd', 261)",
        "CREATE TABLE shop.invoices (id INT " + key + ", details JSON, padding LONGTEXT)",
        "INSERT INTO shop.invoices SELECT 1, JSON_OBJECT('', 'é', 'a \"é', JSON_ARRAY(%s)), REPEAT('a', %d) FROM shop.sources"
            .formatted(String.join(", ", values), paddingLength),
        "INSERT INTO shop.invoices (id, details) VALUES (2, CAST(DATE '2027-01-02' AS JSON)), (3, NULL)");
    String query =
        IntStream.range(0, values.size())
            .mapToObj(index -> "JSON_TYPE(JSON_EXTRACT(details->'$.*', '$[1][" + index + "]'))")
            .collect(
                Collectors.joining(
                    ", ",
                    "SELECT MD5(details), JSON_EXTRACT(details->'$.*', '$[1]'), JSON_TYPE(details), ",
                    " FROM shop.invoices ORDER BY id"));
    NodeStatus primary = cluster.waitForPrimary(0);
    List<String> expectedRows = cluster.queryRows(primary, query);
    List<String> nodes = cluster.describeNodes();
    shard.damagePrimary("DELETE FROM shop.invoices");

    shard.repairTable("shop.invoices", primary.id());
    shard.restoreSavedRows();

    assertThat(cluster.queryRows(primary, query)).isEqualTo(expectedRows);
    assertThat(cluster.describeNodes()).as("no node is cloned").isEqualTo(nodes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CAST(codes AS UNSIGNED ARRAY)", "CAST(CONCAT(codes, 'é') AS CHAR(20))"})
  void keepsRowsThatAnUnsearchableIndexDisplaces(String expression) throws Exception {
    Token start = shard.getToken();
    cluster.executeSql(
        0,
        "CREATE TABLE shop.users (id INT PRIMARY KEY, codes JSON, UNIQUE ((" + expression + ")))",
        "INSERT INTO shop.users WITH RECURSIVE s (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < 600) SELECT n, JSON_ARRAY(n) FROM s");
    shard.damagePrimary("UPDATE shop.users SET id = -id");

    assertThat(shard.runCommand("check").exitStatus()).isOne();
    cluster.waitUntil(
        "the repair ends or needs an operator",
        () ->
            !shard.getComparisonStatus().undecidedTables().isEmpty()
                || cluster.getStatuses().stream()
                    .allMatch(node -> node.quarantinedTables().isEmpty()));
    for (NodeStatus replica : cluster.getReplicas(0)) {
      assertThat(cluster.queryRows(replica, "SELECT COUNT(*) FROM shop.users WHERE id > 0"))
          .containsExactly("600");
    }
    shard.repairTable("shop.users", shard.getPrimaryId());

    assertThat(shard.takeSavedRows().lines().filter(line -> line.startsWith("REPLACE")))
        .hasSize(600);
    shard.assertEventsMatchCopies(start);
  }
}
