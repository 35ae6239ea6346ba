package io.tidemark.it.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which reads the caches of a node and of a gateway answer, and that they are right. */
@Timeout(300)
class RowCacheIT {
  private static final int GATEWAY_HTTP_PORT = TestPorts.reservePort();
  private static TestCluster cluster;
  private static RepairCluster shard;
  private static Process gateway;
  private static List<TidemarkClient> clients;

  private Token token;

  @BeforeAll
  static void startClusterAndGateway() throws Exception {
    cluster = TestCluster.builder().setting("repair.table_interval", "1h").start();
    shard = new RepairCluster(cluster);
    cluster.executeSql(0, "CREATE DATABASE shop");
    String address = "127.0.0.1:" + TestPorts.reservePort();
    gateway =
        ChildProcesses.start(
            Gateways.createProcessBuilder(
                cluster,
                address,
                cluster.getLogFile("s0-a").resolveSibling("gateway"),
                "--http-port=" + GATEWAY_HTTP_PORT));
    ClientConfig config =
        cluster.getClientConfig().withGateways(List.of(new ClientConfig.Gateway(address, false)));
    cluster.waitUntil("the gateway answers", () -> Gateways.isAuthenticated(config));
    clients = List.of(cluster.connectClient(), TidemarkClient.connect(config));
  }

  @AfterAll
  static void stopClusterAndGateway() throws Exception {
    gateway.destroyForcibly();
    cluster.close();
    clients.forEach(TidemarkClient::close);
  }

  @ParameterizedTest
  @CsvSource({"INT, 1, 1, 2", "VARCHAR(9), a, A, b"})
  void cascadeRemovesOnlyItsOwnChildren(String type, String deleted, String spelling, String kept)
      throws Exception {
    executeSql(
        "DROP TABLE IF EXISTS items, orders",
        "CREATE TABLE orders (id %s PRIMARY KEY)".formatted(type),
        "CREATE TABLE items (id INT PRIMARY KEY, order_id %s, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)"
            .formatted(type),
        "INSERT INTO orders VALUES ('%s'), ('%s')".formatted(deleted, kept),
        "INSERT INTO items VALUES (1, '%s'), (2, '%s')".formatted(spelling, kept));
    assertHit(selectKey("items", 1), "[[1, " + spelling + "]]");

    executeSql("DELETE FROM orders WHERE id = '%s'".formatted(deleted));
    assertHit(selectKey("items", 2), "[[2, " + kept + "]]");
    assertHitAfterLoad(selectKey("items", 1), "[]");
  }

  @Test
  void readsNoRowOfAPrefixKeyThatARollbackChanged() throws Exception {
    executeSql(
        "CREATE TABLE pages (path VARCHAR(100), title VARCHAR(9), PRIMARY KEY (path(5)))",
        "INSERT INTO pages VALUES ('/docs/index.html', 'old')",
        "ALTER TABLE pages ADD view_count INT, ALGORITHM = INSTANT");
    assertResult(selectKey("pages", "/docs/index.html"), "[[/docs/index.html, old, null]]");

    executeSql(
        "BEGIN",
        "UPDATE pages SET path = UPPER(path)",
        "ROLLBACK",
        "UPDATE pages SET title = 'new'");

    assertResult(selectKey("pages", "/docs"), "[[/docs, new, null]]");
    assertResult(selectKey("pages", "/docs/index.html"), "[]");
  }

  @Test
  void cachesTheAbsenceOfATextKeyUntilAnEqualKeyIsInserted() throws Exception {
    executeSql(
        "CREATE TABLE tags (name VARCHAR(9) PRIMARY KEY)",
        "INSERT INTO tags VALUES ('cafe'), ('tea')",
        "DELETE FROM tags",
        "INSERT INTO tags VALUES ('TEA')");
    assertHit(selectKey("tags", "cafe"), "[]");
    assertResult(selectKey("tags", "tea"), "[[TEA]]");

    executeSql("INSERT INTO tags VALUES ('café')");
    assertResult(selectKey("tags", "cafe"), "[[café]]");
  }

  @Test
  void cachesVirtualColumnsWithTheValuesThatAReadComputes() throws Exception {
    executeSql(
        "CREATE TABLE doubled (id INT PRIMARY KEY, v INT AS (2 * id))",
        "CREATE TABLE zoned (id INT PRIMARY KEY, t TIMESTAMP, v INT AS (HOUR(t)))",
        "SET time_zone = '+05:00'",
        "INSERT INTO doubled (id) VALUES (1)",
        "INSERT INTO zoned (id, t) VALUES (1, '2027-01-08 12:00:00')");
    assertHit(selectKey("doubled", 1), "[[1, 2]]");
    assertHitAfterLoad(selectKey("zoned", 1), "[[1, 2027-01-08 07:00:00, 7]]");

    executeSql("SET time_zone = '+05:00'", "UPDATE zoned SET t = t + INTERVAL 1 HOUR");
    assertHitAfterLoad(selectKey("zoned", 1), "[[1, 2027-01-08 08:00:00, 8]]");
  }

  @Test
  void keepsALargeRowThroughDdlAndALargeTransactionOfAnotherTable() throws Exception {
    int length = 3 << 20;
    executeSql(
        "CREATE TABLE documents (id INT PRIMARY KEY, body LONGTEXT)",
        "INSERT INTO documents VALUES (1, REPEAT('x', %d))".formatted(length),
        "CREATE TABLE bulk (id INT PRIMARY KEY, v INT)",
        "INSERT INTO bulk VALUES (1, 0)",
        "SET cte_max_recursion_depth = 30000",
        "REPLACE INTO bulk WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 30000) SELECT id, 1 FROM n");
    assertHit(selectKey("documents", 1), "[[1, " + "x".repeat(length) + "]]");
    assertHitAfterLoad(selectKey("bulk", 1), "[[1, 1]]");

    executeSql("RENAME TABLE bulk TO old_bulk", "CREATE TABLE bulk LIKE old_bulk");
    assertHitAfterLoad(selectKey("bulk", 1), "[]");
  }

  @Test
  void keepsAWhereResultCurrentFromTheLog() throws Exception {
    executeSql(
        "CREATE TABLE carts (id INT PRIMARY KEY)",
        "CREATE TABLE parts (id CHAR(9) PRIMARY KEY, cart INT, FOREIGN KEY (cart) REFERENCES carts (id) ON DELETE CASCADE)",
        "INSERT INTO carts VALUES (1), (2)",
        "INSERT INTO parts VALUES ('B', 1), ('c', 1), ('d', 2)");
    ReadRequest request = ReadRequest.ofWhere("shop.parts", "cart", 1);
    assertHitAfterLoad(request, "[[B, 1], [c, 1]]");

    executeSql(
        "INSERT INTO parts VALUES ('a', 1)", "UPDATE parts SET cart = 3 - cart WHERE id > 'b'");
    assertHit(request, "[[a, 1], [B, 1], [d, 1]]");
    executeSql("DELETE FROM carts WHERE id = 1");
    assertHit(request, "[]");
  }

  @Test
  void differenceClearsTheCachesOfAllNodesAndGateways() throws Exception {
    executeSql(
        "CREATE TABLE prices (id INT PRIMARY KEY, v INT)", "INSERT INTO prices VALUES (1, 1)");
    assertHit(selectKey("prices", 1), "[[1, 1]]");
    List<Double> clearCounts = readMetrics("tidemark_cache_clears_total");

    shard.damagePrimary("UPDATE shop.prices SET v = 2");
    assertThat(shard.runCommand("check").stdout()).contains("shop.prices");
    shard.waitUntilUndecided("shop.prices");
    cluster.waitUntil(
        "each cache is cleared",
        () -> {
          List<Double> counts = readMetrics("tidemark_cache_clears_total");
          return IntStream.range(0, counts.size())
              .allMatch(index -> counts.get(index) > clearCounts.get(index));
        });

    shard.repairTable("shop.prices", shard.getPrimaryId());
    token = shard.getToken();
    assertResult(selectKey("prices", 1), "[[1, 2]]");
    shard.waitUntilEqual();
  }

  private static ReadRequest selectKey(String table, Object value) {
    return ReadRequest.of("shop." + table, Key.of(value));
  }

  private void executeSql(String... statements) throws Exception {
    cluster.executeSql(
        0, Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
    token = shard.getToken();
  }

  private void assertResult(ReadRequest request, String expectedRows) throws InterruptedException {
    for (TidemarkClient client : clients) {
      List<Row> rows = client.read(token, List.of(request)).results().get(0).rows();
      assertThat(rows.stream().filter(Objects::nonNull).map(Row::getValues).toList())
          .hasToString(expectedRows);
    }
  }

  private void assertHit(ReadRequest request, String expectedRows) throws Exception {
    assertThat(isHit(request, expectedRows)).as("hit of %s", request).isTrue();
  }

  private void assertHitAfterLoad(ReadRequest request, String expectedRows) throws Exception {
    assertResult(request, expectedRows);
    cluster.waitUntil(request + " hits", () -> isHit(request, expectedRows));
  }

  private boolean isHit(ReadRequest request, String expectedRows)
      throws IOException, InterruptedException {
    String name = "tidemark_reads_total{result=\"miss\"}";
    List<Double> missCounts = readMetrics(name);
    assertResult(request, expectedRows);
    return readMetrics(name).equals(missCounts);
  }

  /** Returns the value on each node and on the gateway. */
  private static List<Double> readMetrics(String name) throws IOException, InterruptedException {
    List<Double> values = new ArrayList<>();
    for (String nodeId : List.of("s0-a", "s0-b", "s0-c")) {
      values.add(shard.readMetric(nodeId, name));
    }
    URI uri = URI.create("http://127.0.0.1:" + GATEWAY_HTTP_PORT + "/metrics");
    values.add(shard.readMetric(cluster.newHttpRequest("s0-a", "/").uri(uri), name));
    return values;
  }
}
