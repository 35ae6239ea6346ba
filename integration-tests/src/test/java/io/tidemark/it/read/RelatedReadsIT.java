package io.tidemark.it.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestJson;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads related rows with the Java client, a gateway, HTTP and the CLI. */
@Timeout(300)
class RelatedReadsIT {
  private static ReadInterfaces interfaces;

  @BeforeAll
  static void startCluster() throws Exception {
    interfaces = new ReadInterfaces();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    interfaces.close();
  }

  @Test
  @ExpectedToFail(
      value = "MySQL searches only the partition of the given spelling",
      withExceptions = AssertionError.class)
  void findsEqualKeysInAllPartitions() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE spellings (k CHAR(20) PRIMARY KEY) PARTITION BY KEY () PARTITIONS 7",
            "INSERT spellings VALUES ('Jose'), ('José')");
    String body =
        "{\"token\": \"%s\", \"table\": \"shop.spellings\", \"where\": {\"k\": \"Jose\"}}";

    assertThat(interfaces.cluster.postJson("s0-b", "/v1/read", body.formatted(token)).body())
        .contains("Jose", "José");
  }

  @Test
  void resultsFollowEveryKindOfChange() throws Exception {
    interfaces.executeSql(
        "CREATE TABLE orders (id INT PRIMARY KEY)",
        "CREATE TABLE items (id INT PRIMARY KEY, order_id INT,"
            + " FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE ON UPDATE CASCADE)");
    assertOrderAfter("INSERT orders VALUES (7), (8)", "[[7], []]");
    assertOrderAfter("INSERT items VALUES (72, 7), (70, 7), (80, 8), (1, NULL)", "[[7], [70, 72]]");
    assertOrderAfter("INSERT items VALUES (71, 7)", "[[7], [70, 71, 72]]");
    assertOrderAfter(
        "UPDATE items SET order_id = 15 - order_id WHERE id IN (70, 80)", "[[7], [71, 72, 80]]");
    assertOrderAfter("UPDATE items SET id = -5 WHERE id = 72", "[[7], [-5, 71, 80]]");
    assertOrderAfter("DELETE FROM orders WHERE id = 7", "[[null], []]");
    assertOrderAfter("UPDATE orders SET id = 7", "[[7], [70]]");
    assertOrderAfter("ALTER TABLE items ADD note TEXT", "[[7], [70]]");
    assertOrderAfter("TRUNCATE items", "[[7], []]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INT | INT | (v, w) | (3,1,1),(1,1,2),(2,2,1) | "v": 1 | [1, 3]
          INT | INT | (w, v) | (3,1,2),(1,1,2),(2,2,1) | "w": "2", "V": 1 | [1, 3]
          INT | INT | (v DESC) INVISIBLE | (3,1,1),(1,1,2) | "v": 1 | [1, 3]
          INT | INT | (v, (w + 1)) | (3,1,1),(1,1,2) | "v": 1 | [1, 3]
          INT | INT | (v) | (3,1,1),(1,1,2) | "id": 3 | [3]
          INT | TINYINT | (v) | (1,127,1) | "v": 300 | []
          INT | TEXT | (v(2)) | (3,'Abc',1),(1,'ábc',2),(2,'abd',1) | "v": "abc" | [1, 3]
          INT | CHAR(4) CHARSET latin1 | (v) | (2,'é',1),(1,'É',1) | "v": "é " | [1, 2]
          INT | CHAR(4) CHARSET latin1 | (v) | (2,'?',1) | "v": "漢" | []
          INT | VARCHAR(20) | (v) | (1,'a',1) | "v": "' OR 1 -- " | []
          INT | VARBINARY(4) | (v) | (2,x'ff',1),(1,x'ff00',1) | "v": "/w==" | [2]
          INT | DECIMAL(6,2) | (v) | (2,1.5,1),(1,1.51,1) | "v": 1.5 | [2]
          INT | DECIMAL(6,2) | (v) | (2,1.5,1) | "v": 1.501 | []
          INT | FLOAT | (v) | (2,0.1,1),(1,0.2,1) | "v": 0.1 | [2]
          INT | DATE | (v) | (2,'2020-01-31',1) | "v": "2020-01-31" | [2]
          INT | ENUM('x','y') | (v) | (2,'y',1),(1,'x',1) | "v": "y" | [2]
          CHAR(4) | INT | (v, w) | ('b',1,1),('C',1,0),('A',1,2) | "v": 1 | [A, b, C]
          CHAR(4) | CHAR(1) | (v, w) | ('z','é',1),('é','E',2) | "v": "e" | [é, z]
          ENUM('y','x') | INT | (v, w) | ('x',1,1),('y',1,2) | "v": 1 | [y, x]
          DOUBLE | INT | (v, w) | (10,1,1),(9,1,2) | "v": 1 | [9.0, 10.0]
          """)
  void comparesAndOrdersAsMysqlDoes(
      String keyType, String valueType, String index, String rows, String where, String expectedIds)
      throws Exception {
    Token token =
        interfaces.executeSql(
            "DROP TABLE IF EXISTS typed",
            "CREATE TABLE typed (id %s PRIMARY KEY, v %s, w INT, INDEX %s)"
                .formatted(keyType, valueType, index),
            "INSERT typed VALUES " + rows);

    assertIds(token, formatWhere("typed", where), "[" + expectedIds + "]");
  }

  @Test
  void rejectsInvalidRequests() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE notes (id INT PRIMARY KEY, a INT, b INT, body TEXT, INDEX i (a, b), FULLTEXT (body))",
            "CREATE TABLE keyless (a INT, INDEX (a))");
    for (String where :
        List.of(
            "\"b\": 1",
            "\"a\": 1, \"id\": 1",
            "\"body\": \"x\"",
            "\"c\": 1",
            "\"a\": null",
            "\"a\": [1]",
            "\"a\": \"x\"",
            "\"a\": 1, \"A\": 1",
            "")) {
      assertHttpError(token, formatWhere("notes", where), ErrorCode.INVALID_REQUEST);
    }
    String valid = formatWhere("notes", "\"a\": 1");
    for (String reads :
        List.of(
            "",
            "7",
            "{\"table\": \"shop.notes\"}",
            valid.replace("}}", "}, \"keys\": []}"),
            valid.replace("}}", "}, \"limit\": 1}"),
            formatWhere("keyless", "\"a\": 1"))) {
      assertHttpError(token, reads, ErrorCode.INVALID_REQUEST);
    }
    assertHttpError(
        token, valid + "," + formatWhere("missing", "\"a\": 1"), ErrorCode.UNKNOWN_TABLE);
    assertHttpError(token, (valid + ",").repeat(1000) + valid, ErrorCode.REQUEST_TOO_LARGE);
    assertJavaError(token, ErrorCode.INVALID_REQUEST, ReadRequest.ofWhere("shop.notes", "a", null));
    assertJavaError(token, ErrorCode.INVALID_REQUEST, ReadRequest.ofWhere("shop.keyless", "a", 1));

    assertIds(token, valid, "[[]]");
    assertJavaError(
        interfaces.executeSql("DROP INDEX i ON notes"),
        ErrorCode.INVALID_REQUEST,
        ReadRequest.ofWhere("shop.notes", "a", 1));
  }

  @Test
  void refusesAnOversizedResultInsteadOfTruncatingIt() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE large (id INT PRIMARY KEY, v INT, body LONGTEXT, INDEX (v))",
            "SET cte_max_recursion_depth = 200000",
            "INSERT large WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100060)"
                + " SELECT i, INTERVAL(i, 11, 21, 61), REPEAT('x', (i <= 60) << 20) FROM n");
    List<ReadRequest> reads =
        IntStream.range(0, 4)
            .mapToObj(value -> ReadRequest.ofWhere("shop.large", "v", value))
            .toList();
    assertJavaError(token, ErrorCode.REQUEST_TOO_LARGE, reads.get(2));
    assertJavaError(token, ErrorCode.REQUEST_TOO_LARGE, reads.get(0), reads.get(1));
    for (TidemarkClient client : interfaces.clients) {
      assertThat(client.read(token, reads.subList(0, 1)).getRows(0).size()).isEqualTo(10);
      assertThat(client.read(token, reads.subList(3, 4)).getRows(0).size()).isEqualTo(100_000);
    }

    token = interfaces.executeSql("INSERT large VALUES (0, 3, '')");
    assertJavaError(token, ErrorCode.REQUEST_TOO_LARGE, reads.get(3));
    assertHttpError(token, formatWhere("large", "\"v\": 3"), ErrorCode.REQUEST_TOO_LARGE);
  }

  @Test
  void resultsShareOneStateDuringWrites() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE carts (id INT PRIMARY KEY, entry_count INT)",
            "CREATE TABLE entries (id INT PRIMARY KEY, cart_id INT, INDEX (cart_id))");
    FutureTask<Token> writer =
        new FutureTask<>(
            () ->
                interfaces.executeSql(
                    IntStream.range(0, 1500)
                        .boxed()
                        .flatMap(
                            id ->
                                Stream.of(
                                    "BEGIN",
                                    "REPLACE carts VALUES (%d, %d)".formatted(id / 3, id % 3 + 1),
                                    "INSERT entries VALUES (%d, %d)".formatted(id, id / 3),
                                    "COMMIT"))
                        .toArray(String[]::new)));
    new Thread(writer).start();
    for (int cartId = 0; cartId < 500; ) {
      MultiReadResult result =
          interfaces
              .clients
              .get(cartId % 2)
              .read(
                  token,
                  List.of(
                      ReadRequest.of("shop.carts", Key.of(cartId)),
                      ReadRequest.ofWhere("shop.entries", "cart_id", cartId)));
      Row cart = result.getFirstRow(0);
      assertThat(result.getRows(1)).hasSize(cart == null ? 0 : cart.getInt("entry_count"));
      token = result.token();
      cartId += result.getRows(1).size() / 3;
    }
    writer.get();
  }

  @Test
  void commandPrintsTheHttpResponse() throws Exception {
    Token token =
        interfaces.executeSql(
            "CREATE TABLE tags (id INT PRIMARY KEY, v INT, INDEX (v))",
            "INSERT tags VALUES (1, 5)");
    String rows = "{\"rows\":[{\"id\":1,\"v\":5}]";
    String reads = "[" + formatWhere("tags", "\"v\": 5") + "]";
    TestCluster cluster = interfaces.cluster;

    assertThat(
            cluster.runCommand("read", "--token", token, "--reads", reads).assertSuccess().stdout())
        .startsWith("{\"results\":[" + rows + "}],\"token\":");
    assertThat(
            cluster
                .runCommand("read", "--token", token, "--table=shop.tags", "--where={\"v\":5}")
                .assertSuccess()
                .stdout())
        .startsWith(rows + ",\"token\":");
    String bodyWithByteOrderMark =
        Character.toString(0xFEFF) + "{\"reads\":\r\n" + reads + ", \"token\": \"" + token + "\"}";
    assertThat(cluster.postJson("s0-b", "/v1/read", bodyWithByteOrderMark).body())
        .startsWith("{\"results\":[" + rows + "}],\"token\":")
        .contains("\"node\":\"s0-b\"");
  }

  private static void assertOrderAfter(String sql, String expectedIds) throws Exception {
    assertIds(
        interfaces.executeSql(sql),
        "{\"table\": \"shop.orders\", \"keys\": [{\"id\": 7}]},"
            + formatWhere("items", "\"order_id\": 7"),
        expectedIds);
  }

  /** Reads twice through each interface, so that the caches answer too. */
  private static void assertIds(Token token, String reads, String expectedIds) throws Exception {
    ReadRequestJson json = ReadRequestJson.parseArray(("[" + reads + "]").getBytes(UTF_8));
    for (int attempt = 0; attempt < 2; attempt++) {
      for (TidemarkClient client : interfaces.clients) {
        MultiReadResult result =
            client.read(token, json.toRequests(client.read(token, json.getSchemaRequests())));
        assertThat(
                result.results().stream()
                    .map(
                        part ->
                            part.rows().stream()
                                .map(row -> row == null ? null : row.getObject("id"))
                                .toList())
                    .toList())
            .as(result.nodeId())
            .hasToString(expectedIds);
      }
      for (String node : ReadInterfaces.HTTP_NODES) {
        JsonNode response = postReads(node, token, reads);
        assertThat(
                response
                    .path("results")
                    .valueStream()
                    .map(
                        part ->
                            part.get("rows")
                                .valueStream()
                                .map(row -> row.path("id").asText("null"))
                                .toList())
                    .toList())
            .as("%s", response)
            .hasToString(expectedIds);
      }
    }
  }

  private static void assertHttpError(Token token, String reads, ErrorCode code) throws Exception {
    for (String node : ReadInterfaces.HTTP_NODES) {
      assertThat(postReads(node, token, reads).at("/error/code").asText())
          .as("%.200s", reads)
          .isEqualTo(code.name());
    }
  }

  private static void assertJavaError(Token token, ErrorCode code, ReadRequest... reads) {
    for (TidemarkClient client : interfaces.clients) {
      assertThatThrownBy(() -> client.read(token, List.of(reads)))
          .isInstanceOfSatisfying(
              TidemarkException.class,
              error -> assertThat(error.getCode()).as("%s", error).isEqualTo(code));
    }
  }

  private static JsonNode postReads(String node, Token token, String reads) throws Exception {
    String body = "{\"token\": \"%s\", \"reads\": [%s]}".formatted(token, reads);
    return Json.MAPPER.readTree(interfaces.cluster.postJson(node, "/v1/read", body).body());
  }

  private static String formatWhere(String table, String fields) {
    return "{\"table\": \"shop.%s\", \"where\": {%s}}".formatted(table, fields);
  }
}
