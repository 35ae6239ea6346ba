package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.yaml.snakeyaml.Yaml;

/** Tests run against a node of shard 0, and against a node that forwards to shard 0. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpApiIT {
  private static final String LOCAL_NODE = "s0-b";
  private static final String FORWARDING_NODE = "s1-b";
  private static TestCluster cluster;
  private static long nextId = 1;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard,
          "CREATE DATABASE shop",
          "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, status VARCHAR(50))",
          "CREATE TABLE shop.prices (amount DECIMAL(30,10) PRIMARY KEY, n BIGINT UNSIGNED)",
          "INSERT INTO shop.prices VALUES (12345678901234567890.0123456789, 18446744073709551615)");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void streamsEventsResumesInsideATransactionAndReadsBack(String node) throws Exception {
    long id = nextId;
    nextId += 2;
    String query = "shard=0&table=shop.orders&from=";
    JsonNode first;
    JsonNode second;
    try (var stream =
        HttpEventStream.open(cluster, node, query + insertOrder(0).get("token").asText())) {
      assertThat(stream.readObject().get("op").asText()).isEqualTo("heartbeat");
      cluster.executeSql(
          0, "INSERT INTO shop.orders VALUES (%d, 'a\\n\"é😀'), (%d, NULL)".formatted(id, id + 1));
      first = stream.readEvent();
      second = stream.readEvent();
    }
    assertThat(first.get("op").asText()).isEqualTo("c");
    assertThat(first.at("/after/status").asText()).isEqualTo("a\n\"é😀");
    assertThat(second.at("/transaction/total_order").asInt()).isEqualTo(2);
    assertThat(first.get("token").asText()).isLessThan(second.get("token").asText());
    for (String otherNode : List.of("s0-a", "s0-c", node)) {
      try (var stream =
          HttpEventStream.open(cluster, otherNode, query + first.get("token").asText())) {
        assertThat(stream.readEvent()).isEqualTo(second);
      }
    }

    JsonNode result =
        getBody(sendRead(node, first, "shop.orders", "{'id': -1}, {'id': " + id + "}"));
    assertThat(result.get("rows")).containsExactly(Json.MAPPER.nullNode(), first.get("after"));
    assertThat(result.get("node").asText()).startsWith("s0-");
    assertThat(result.get("token").asText()).isGreaterThanOrEqualTo(first.get("token").asText());
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void omitsRowsFromEventsAndSnapshotsWithKeysOnly(String node) throws Exception {
    String start = insertOrder(0).get("token").asText();
    JsonNode expected = insertOrder(0);

    for (String from : List.of(start, "snapshot")) {
      String query = "shard=0&table=shop.orders&keys_only=true&from=" + from;
      try (var stream = HttpEventStream.open(cluster, node, query)) {
        JsonNode event;
        do {
          event = stream.readEvent();
          assertThat(event.get("after").isNull()).isTrue();
        } while (!event.get("key").equals(expected.get("key")));
      }
    }
    var request = cluster.newHttpRequest(node, "/v1/events?keys_only=yes");
    assertThat(cluster.sendHttpRequest(request).body())
        .contains("'keys_only' must be true or false");
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void compressesEventsForAClientThatAcceptsGzip(String node) throws Exception {
    String query = "shard=0&table=shop.orders&from=" + insertOrder(0).get("token").asText();
    var request =
        cluster.newHttpRequest(node, "/v1/events?" + query).header("Accept-Encoding", "gzip");
    String metric = "tidemark_compression_saved_bytes_total{codec=\"gzip\"";
    double savedBytes = cluster.readMetric(node, metric);

    try (var plain = HttpEventStream.open(cluster, node, query);
        var compressed = new HttpEventStream(cluster, request)) {
      StringJoiner rows = new StringJoiner(", ");
      for (int count = 0; count < 100; count++) {
        rows.add("(" + nextId++ + ", 'NEW')");
      }
      cluster.executeSql(0, "INSERT INTO shop.orders VALUES " + rows);
      for (int count = 0; count < 100; count++) {
        assertThat(compressed.readEvent()).isEqualTo(plain.readEvent());
      }
    }

    assertThat(cluster.readMetric(node, metric) - savedBytes).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void keepsEveryDigitOfKeysAndValues(String node) throws Exception {
    String body =
        "{'keys': [{'amount': 12345678901234567890.0123456789}], 'token': %s, 'table': 'shop.prices'}"
            .formatted(insertOrder(0).get("token"));
    assertThat(sendPost(node, "/v1/read?int64=number", body).body())
        .contains("\"n\":18446744073709551615");
    assertThat(sendPost(node, "/v1/read?int64=string", body).body())
        .contains("\"n\":\"18446744073709551615\"");
    try (var stream =
        HttpEventStream.open(
            cluster, node, "shard=0&from=earliest&table=shop.prices&int64=string")) {
      assertThat(stream.readEvent().get("ddl").asText()).isEqualTo("CREATE DATABASE shop");
      assertThat(stream.readEvent().get("ddl").asText()).startsWith("CREATE TABLE shop.prices");
      assertThat(stream.readEvent().at("/after/n").textValue()).isEqualTo("18446744073709551615");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void resumesASnapshotFromTheCursorOfEachLine(String node) throws Exception {
    insertOrder(0);
    insertOrder(0);
    JsonNode lastOrder = insertOrder(0);
    for (String copy : List.of("s0-a", "s0-b", "s0-c")) {
      getBody(sendPost(copy, "/v1/wait", "{'token': " + lastOrder.get("token") + "}"));
    }
    List<Long> ids = new ArrayList<>();
    for (String from = "snapshot"; from != null; ) {
      try (var stream =
          HttpEventStream.open(cluster, node, "shard=0&table=shop.orders&from=" + from)) {
        JsonNode line = stream.readObject();
        while (line.has("cursor") && !line.get("op").asText().equals("r")) {
          line = stream.readObject();
        }
        from = line.path("cursor").textValue();
        if (from != null) {
          ids.add(line.at("/key/id").asLong());
          assertThat(line.at("/progress/row_count").asInt()).isEqualTo(ids.size());
        }
      }
    }
    assertThat(ids).isSorted().doesNotHaveDuplicates().endsWith(nextId - 3, nextId - 2, nextId - 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void waitsUntilAMysqlServerShowsATokenOrGtid(String node) throws Exception {
    JsonNode event = insertOrder(0);
    for (String body :
        List.of(
            "{'token': " + event.get("token") + "}",
            "{'shard': 0, 'gtid': " + event.at("/source/gtid") + "}")) {
      JsonNode result = getBody(sendPost(node, "/v1/wait", body));
      assertThat(result.get("token").asText()).isGreaterThanOrEqualTo(event.get("token").asText());
      try (Connection connection = cluster.openConnection(result.get("mysql_address").asText());
          ResultSet rows =
              connection
                  .createStatement()
                  .executeQuery("SELECT 1 FROM shop.orders WHERE id = " + event.at("/key/id"))) {
        assertThat(rows.next()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void reportsEachErrorWithItsStatusAndCode(String node) throws Exception {
    JsonNode event = insertOrder(0);
    Token token = Token.parse(event.get("token").asText());
    Token foreignToken = Token.endOf(token.historyId() + 1, 0, 1);
    Token futureToken = Token.endOf(token.historyId(), 0, 1_000_000);

    assertError(sendGet(node, "/v1/events?shard=9"), 404, "UNKNOWN_SHARD");
    Token addedShardToken = Token.endOf(token.historyId(), 9, 0);
    assertError(sendGet(node, "/v1/events?shard=9&from=" + addedShardToken), 503, "UNAVAILABLE");
    assertError(sendGet(node, "/v1/events?shard=x"), 400, "INVALID_REQUEST");
    assertError(sendGet(node, "/v1/events?tables=shop.orders"), 400, "INVALID_REQUEST");
    assertError(sendGet(node, "/v1/events?table=orders"), 400, "INVALID_REQUEST");
    assertError(sendGet(node, "/v1/events?from=" + token), 400, "INVALID_REQUEST");
    assertError(sendGet(node, "/v1/events?shard=0&from=first"), 400, "INVALID_TOKEN");
    assertError(sendGet(node, "/v1/events?shard=0&from=" + foreignToken), 400, "INVALID_TOKEN");
    assertError(sendRead(node, event, "shop.absent", "{'id': 1}"), 404, "UNKNOWN_TABLE");
    assertError(
        sendRead(node, event, "mysql.user", "{'Host': '%', 'User': 'x'}"), 404, "UNKNOWN_TABLE");
    assertError(sendRead(node, event, "shop.orders", "{'status': 1}"), 400, "KEY_MISMATCH");
    assertError(sendRead(node, event, "shop.orders", "{'id': '1 OR 1'}"), 400, "INVALID_REQUEST");
    assertError(sendRead(node, event, "shop.orders", "7"), 400, "INVALID_REQUEST");
    assertError(
        sendRead(node, event, "shop.orders", "{'id':1},".repeat(100_000) + "{'id':1}"),
        413,
        "REQUEST_TOO_LARGE");
    assertError(sendPost(node, "/v1/read", " ".repeat(3 << 20)), 413, "REQUEST_TOO_LARGE");
    for (String body : List.of("", "{", "[]", "{}", "{'token': 1}", "{'shard': 0, 'gtid': 'x'}")) {
      assertError(sendPost(node, "/v1/wait", body), 400, "INVALID_REQUEST");
    }
    assertError(
        sendPost(node, "/v1/wait", "{'token': '" + foreignToken + "'}"), 400, "INVALID_TOKEN");
    assertError(
        sendPost(node, "/v1/wait", "{'shard': 9, 'gtid': " + event.at("/source/gtid") + "}"),
        404,
        "UNKNOWN_SHARD");
    assertError(
        sendPost(node, "/v1/wait", "{'timeout_ms': 50, 'token': '" + futureToken + "'}"),
        503,
        "NOT_VISIBLE_YET");
    assertError(sendPost(node, "/v1/admin/switchover", "{}"), 403, "PERMISSION_DENIED");
  }

  /** A route lists its fields or parameters when it refuses an unknown one. */
  @Test
  void openApiFileHasExactlyTheFieldsAndParametersOfEachRoute() throws Exception {
    String text = Files.readString(Path.of(Launcher.PROJECT_DIRECTORY + "/docs/openapi.yaml"));
    JsonNode paths = Json.MAPPER.valueToTree(new Yaml().<Object>load(text)).get("paths");
    assertThat(paths.size()).isGreaterThan(15);
    for (Map.Entry<String, JsonNode> route : paths.properties()) {
      String path = route.getKey().replace("{table}", "shop.orders");
      List<String> expectedNames = new ArrayList<>();
      String response;
      if (route.getValue().has("post")) {
        JsonNode schema = route.getValue().at("/post/requestBody").findPath("schema");
        schema.get("properties").fieldNames().forEachRemaining(expectedNames::add);
        response = cluster.postJson("s0-b", path, "{\"other\": 1}").body();
      } else {
        for (JsonNode parameter : route.getValue().at("/get/parameters")) {
          if (parameter.get("in").asText().equals("query")) {
            expectedNames.add(parameter.get("name").asText());
          }
        }
        response =
            cluster.sendHttpRequest(cluster.newHttpRequest("s0-b", path + "?other=1")).body();
      }
      assertThat(response.replaceFirst("(?s).*known: \\[(.*?)].*", "$1").split(", "))
          .as(path)
          .containsExactlyInAnyOrderElementsOf(expectedNames);
    }
  }

  @Test
  void shardThatTheLastEventIdLacksStartsAtEarliest() throws Exception {
    insertOrder(1);
    HttpRequest.Builder request =
        cluster
            .newHttpRequest(LOCAL_NODE, "/v1/events?from=earliest")
            .header("Last-Event-ID", insertOrder(0).get("token").asText());
    try (var stream = new HttpEventStream(cluster, request)) {
      assertThat(stream.readEvent().at("/source/shard").asInt()).isOne();
    }
  }

  @Test
  void resumesAllShardsFromSnapshotCursorsWithLongKeys() throws Exception {
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard,
          "CREATE TABLE shop.pages (url TEXT, PRIMARY KEY (url(10)))",
          "INSERT INTO shop.pages VALUES (REPEAT('a', 20000)), (REPEAT('b', 20000))");
    }
    String query = "table=shop.pages&table=shop.prices&from=snapshot";
    Map<Integer, String> cursorsByShard = new TreeMap<>();
    try (var stream = HttpEventStream.open(cluster, LOCAL_NODE, query)) {
      while (cursorsByShard.size() < 2) {
        JsonNode event = stream.readEvent();
        cursorsByShard.putIfAbsent(event.at("/source/shard").asInt(), event.get("token").asText());
      }
    }
    HttpRequest.Builder request =
        cluster
            .newHttpRequest(LOCAL_NODE, "/v1/events?" + query)
            .header("Last-Event-ID", String.join(",", cursorsByShard.values()));
    try (var stream = new HttpEventStream(cluster, request)) {
      assertThat(stream.readEvent().at("/source/table").asText()).isEqualTo("pages");
    }
  }

  @Test
  void resumesAllShardsWithOneTokenEach() throws Exception {
    String from =
        "from=%s&from=%s"
            .formatted(insertOrder(0).get("token").asText(), insertOrder(1).get("token").asText());
    List<JsonNode> expected = List.of(insertOrder(1), insertOrder(0));
    try (var stream = HttpEventStream.open(cluster, LOCAL_NODE, from)) {
      assertThat(List.of(stream.readEvent(), stream.readEvent()))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {LOCAL_NODE, FORWARDING_NODE})
  void resumesServerSentEventsFromTheLastEventId(String node) throws Exception {
    String lastEventId = insertOrder(0).get("token").asText();
    JsonNode expected = insertOrder(0);
    HttpRequest.Builder request =
        cluster
            .newHttpRequest(node, "/v1/events?shard=0&from=earliest")
            .header("Accept", "text/event-stream")
            .header("Last-Event-ID", lastEventId);
    try (var stream = new HttpEventStream(cluster, request)) {
      List<String> lines;
      do {
        lines = List.of(stream.readLine(), stream.readLine(), stream.readLine());
      } while (lines.get(1).contains("heartbeat"));
      assertThat(lines)
          .containsExactly("id: " + expected.get("token").asText(), "data: " + expected, "");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "snapshot"})
  void eventIdHasTheStartOfEachShardFromItsFirstLine(String start) throws Exception {
    HttpRequest.Builder request =
        cluster
            .newHttpRequest(LOCAL_NODE, "/v1/events?table=shop.orders&from=" + start)
            .header("Accept", "text/event-stream");
    try (var stream = new HttpEventStream(cluster, request)) {
      List<String> idPositions = List.of();
      Set<Integer> startedShards = new HashSet<>();
      while (startedShards.size() < 2) {
        String line = stream.readLine();
        if (line.startsWith("id: ")) {
          idPositions = List.of(line.substring("id: ".length()).split(","));
        } else if (line.startsWith("data: ")) {
          JsonNode event = Json.MAPPER.readTree(line.substring("data: ".length()));
          if (startedShards.add(Token.parse(event.get("token").asText()).shard())) {
            assertThat(idPositions)
                .contains(event.get(event.has("cursor") ? "cursor" : "token").asText());
          }
        }
      }
    }
  }

  @Test
  void reportsRolesAndMetrics() throws Exception {
    for (NodeStatus node : cluster.getStatuses()) {
      for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA)) {
        var request =
            cluster.newHttpRequest(node.id(), "/health/" + role).setHeader("Authorization", "");
        assertThat(cluster.sendHttpRequest(request).statusCode())
            .isEqualTo(node.role() == role ? 200 : 503);
      }
    }
    assertThat(sendGet(LOCAL_NODE, "/metrics").body()).contains("tidemark_stream_subscriptions");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void keepsOtherShardsFlowingWhenOneShardIsDown() throws Exception {
    Map<Integer, String> tokens = new TreeMap<>();
    for (int shard = 0; shard < 2; shard++) {
      tokens.put(shard, "from=" + insertOrder(shard).get("token").asText());
    }
    try (var allShards =
            HttpEventStream.open(cluster, FORWARDING_NODE, String.join("&", tokens.values()));
        var local = HttpEventStream.open(cluster, FORWARDING_NODE, "shard=1");
        var forwarded = HttpEventStream.open(cluster, LOCAL_NODE, "shard=1")) {
      cluster.killNode("s1-c");
      cluster.killNode("s1-a");
      for (HttpEventStream stream : List.of(local, forwarded)) {
        String lastLine = "";
        for (String line = stream.readLine(); line != null; line = stream.readLine()) {
          lastLine = line;
        }
        assertThat(lastLine).contains("\"code\":\"UNAVAILABLE\"", "\"retryable\":true");
      }
      JsonNode expected = insertOrder(0);
      assertThat(allShards.readEvent()).isEqualTo(expected);
    }
  }

  /** Inserts an order and returns its event. */
  private static JsonNode insertOrder(int shard) throws Exception {
    long id = nextId++;
    try (var stream = HttpEventStream.open(cluster, "s" + shard + "-c", "shard=" + shard)) {
      cluster.executeSql(shard, "INSERT INTO shop.orders VALUES (" + id + ", 'NEW')");
      JsonNode event = stream.readEvent();
      while (event.at("/key/id").asLong() != id) {
        event = stream.readEvent();
      }
      return event;
    }
  }

  private static HttpResponse<String> sendGet(String node, String path) throws Exception {
    return cluster.sendHttpRequest(cluster.newHttpRequest(node, path));
  }

  private static HttpResponse<String> sendRead(
      String node, JsonNode event, String table, String keys) throws Exception {
    return sendPost(
        node,
        "/v1/read",
        "{'token': %s, 'table': '%s', 'keys': [%s]}".formatted(event.get("token"), table, keys));
  }

  /** Posts {@code body} with its single quotes replaced by double quotes. */
  private static HttpResponse<String> sendPost(String node, String path, String body)
      throws Exception {
    return cluster.postJson(node, path, body.replace('\'', '"'));
  }

  private static JsonNode getBody(HttpResponse<String> response) throws Exception {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.MAPPER.readTree(response.body());
  }

  private static void assertError(HttpResponse<String> response, int status, String code)
      throws Exception {
    JsonNode error = Json.MAPPER.readTree(response.body()).path("error");
    assertThat(error.path("code").asText()).as(response.body()).isEqualTo(code);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(error.get("retryable").asBoolean()).isEqualTo(status == 503);
  }
}
