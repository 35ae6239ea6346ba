package io.tidemark.it.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.kafka.TidemarkSourceTask;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import java.lang.reflect.Proxy;
import java.net.http.HttpResponse;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Only shard 1 has {@code shop.orders}. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnknownTableIT {
  private static final String NODE = "s0-b";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
    cluster.executeSql(0, "CREATE DATABASE shop");
    cluster.executeSql(
        1,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id INT PRIMARY KEY)",
        "INSERT INTO shop.orders VALUES (1)",
        "CREATE TABLE shop.keyless (id INT)");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void refusesAMisspelledTableInJava() {
    assertThatThrownBy(() -> pollSnapshot("shop.orders", "shop.Orders", "shpo.orders"))
        .hasMessageContaining("[shop.Orders, shpo.orders]")
        .isInstanceOfSatisfying(
            TidemarkException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.UNKNOWN_TABLE));
  }

  @Test
  void refusesAMissingTableOverHttp() throws Exception {
    for (String query :
        List.of(
            "from=snapshot&table=shop.ordres",
            "from=snapshot&table=shop.orders&shard=0",
            "table=shop.ordres&require_tables=true")) {
      HttpResponse<String> response =
          cluster.sendHttpRequest(cluster.newHttpRequest(NODE, "/v1/events?" + query));

      assertThat(response.statusCode()).as(query).isEqualTo(404);
      assertThat(response.body()).contains("UNKNOWN_TABLE", "[shop.ord", "\"retryable\":false");
    }
  }

  @Test
  void refusesAMisspelledTableInTail() throws Exception {
    CommandResult result = cluster.runCommand("tail", "--table=shop.ordres");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stderr()).contains("UNKNOWN_TABLE", "shop.ordres");
  }

  @Test
  void acceptsTablesOfOneShardAndWildcards() throws Exception {
    assertThat(pollSnapshot("shop.orders", "shop.keyless", "future.*"))
        .extracting(ChangeEvent::operation)
        .contains(Operation.READ);
  }

  @Test
  void unreachableShardFailsTailButDoesNotMakeItsTableUnknown() throws Exception {
    List<String> nodes = List.of("s1-a", "s1-b", "s1-c");
    for (String node : nodes) {
      cluster.signalNode(node, "STOP");
    }
    try (var stream = HttpEventStream.open(cluster, NODE, "from=snapshot&table=shop.orders")) {
      assertThat(stream.readObject().at("/source/shard").asInt(-1)).isZero();

      CommandResult result = cluster.runCommand("tail", "--from=earliest");

      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.stdout()).contains("CREATE DATABASE shop");
      assertThat(result.stderr()).contains("a shard did not answer");

      result = cluster.runCommand("tail", "--from=earliest", "--from", Token.endOf(1, 0, 1));

      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.stderr()).contains("INVALID_TOKEN", "a shard did not answer");
    } finally {
      for (String node : nodes) {
        cluster.signalNode(node, "CONT");
      }
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void refusesAMisspelledTableInKafka() {
    startKafkaTask("shop.orders");
    assertThatThrownBy(() -> startKafkaTask("shop.ordres"))
        .hasMessageContainingAll("UNKNOWN_TABLE", "shop.ordres");
  }

  @Test
  void waitsForAFutureTableAndReplaysADroppedOne() throws Exception {
    String query = "shard=0&table=shop.drafts&from=";
    String token;
    String cursor;
    try (var latest = HttpEventStream.open(cluster, NODE, query + "latest");
        var snapshot =
            HttpEventStream.open(cluster, NODE, query + "snapshot&require_tables=false")) {
      token = latest.readObject().get("token").asText();
      cursor = snapshot.readObject().get("cursor").asText();
      cluster.executeSql(0, "CREATE TABLE shop.drafts (id INT)", "DROP TABLE shop.drafts");
      assertCreateAndDrop(latest);
      assertCreateAndDrop(snapshot);
    }

    for (String from : List.of("earliest", token, cursor)) {
      try (var stream = HttpEventStream.open(cluster, NODE, query + from)) {
        assertCreateAndDrop(stream);
      }
    }
  }

  private static void assertCreateAndDrop(HttpEventStream stream) throws Exception {
    String statement = stream.readEvent().get("ddl").asText();
    if (statement.startsWith("CREATE DATABASE")) {
      statement = stream.readEvent().get("ddl").asText();
    }
    assertThat(statement).startsWith("CREATE TABLE");
    assertThat(stream.readEvent().get("ddl").asText()).startsWith("DROP TABLE");
  }

  private static List<ChangeEvent> pollSnapshot(String... tables) throws InterruptedException {
    var request = SubscriptionRequest.builder().from(StartPosition.snapshot());
    List.of(tables).forEach(request::table);
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription = client.subscribe(request.build())) {
      return subscription.poll(TestCluster.TIMEOUT);
    }
  }

  /** Starts and stops the task of shard 0. */
  private static void startKafkaTask(String table) {
    var storage =
        new OffsetStorageReader() {
          @Override
          public <T> Map<String, Object> offset(Map<String, T> partition) {
            return null;
          }

          @Override
          public <T> Map<Map<String, T>, Map<String, Object>> offsets(
              Collection<Map<String, T>> partitions) {
            return Map.of();
          }
        };
    var task = new TidemarkSourceTask();
    task.initialize(
        (SourceTaskContext)
            Proxy.newProxyInstance(
                SourceTaskContext.class.getClassLoader(),
                new Class<?>[] {SourceTaskContext.class},
                (proxy, method, arguments) -> storage));
    try {
      task.start(
          Map.of(
              "topic.prefix",
              "prod",
              "key.include.shard",
              "true",
              "tidemark.client.config",
              cluster.getClientConfigFile().toString(),
              "tables",
              table,
              "tidemark.task.shards",
              "0"));
    } finally {
      task.stop();
    }
  }
}
