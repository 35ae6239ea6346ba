package io.tidemark.it.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.testing.TestPorts;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A cluster of two shards with a gateway, and every way to read shard 0. Not thread-safe. */
final class ReadInterfaces implements AutoCloseable {
  /** A node that answers for shard 0, and one that forwards to it. */
  static final List<String> HTTP_NODES = List.of("s0-b", "s1-b");

  final TestCluster cluster;
  final List<ClientConfig> configs;
  final List<TidemarkClient> clients;
  private final Process gateway;

  ReadInterfaces() throws Exception {
    this(TestCluster.builder().shardCount(2), null);
  }

  /** Starts the cluster of {@code builder}; {@code gatewayJavaOptions} can be null. */
  ReadInterfaces(TestCluster.Builder builder, String gatewayJavaOptions) throws Exception {
    cluster = builder.start();
    String address = "127.0.0.1:" + TestPorts.reservePort();
    ProcessBuilder gatewayBuilder =
        Gateways.createProcessBuilder(
            cluster, address, cluster.getDirectory().resolve("gateway.log"));
    if (gatewayJavaOptions != null) {
      gatewayBuilder.environment().put("TIDEMARK_NODE_JAVA_OPTS", gatewayJavaOptions);
    }
    gateway = gatewayBuilder.start();
    ClientConfig direct = cluster.getClientConfig();
    configs =
        List.of(direct, direct.withGateways(List.of(new ClientConfig.Gateway(address, false))));
    cluster.waitUntil("the gateway serves", () -> Gateways.isAuthenticated(configs.get(1)));
    clients = configs.stream().map(TidemarkClient::connect).toList();
    cluster.executeSql(0, "CREATE DATABASE shop");
  }

  /**
   * Runs {@code statements} in the database {@code shop}, and returns their token once all copies
   * show it.
   */
  Token executeSql(String... statements) throws Exception {
    cluster.executeSql(
        0, Stream.concat(Stream.of("USE shop"), Stream.of(statements)).toArray(String[]::new));
    Token token = cluster.getCommitToken(clients.get(0), 0);
    for (String node : List.of("s0-a", "s0-b", "s0-c")) {
      cluster.waitUntil(
          node + " shows the write",
          () ->
              cluster.postJson(node, "/v1/wait", "{\"token\": \"" + token + "\"}").statusCode()
                  == 200);
    }
    return token;
  }

  /** Returns the first {@code count} events of {@code table} that have {@code operation}. */
  static List<ChangeEvent> takeEvents(
      TidemarkClient client, String table, StartPosition start, Operation operation, int count)
      throws InterruptedException {
    try (Subscription subscription =
        client.subscribe(SubscriptionRequest.builder().shard(0).table(table).from(start).build())) {
      List<ChangeEvent> events = new ArrayList<>();
      while (events.size() < count) {
        subscription.poll(TestCluster.TIMEOUT).stream()
            .filter(event -> event.operation() == operation)
            .forEach(events::add);
      }
      return events.subList(0, count);
    }
  }

  /** Like {@link #takeEvents}, over HTTP. */
  List<JsonNode> takeJsonEvents(
      String node, String table, String from, Operation operation, int count) throws Exception {
    try (var stream =
        HttpEventStream.open(cluster, node, "shard=0&table=" + table + "&from=" + from)) {
      List<JsonNode> events = new ArrayList<>();
      while (events.size() < count) {
        JsonNode event = stream.readEvent();
        if (event.get("op").asText().equals(operation.getJsonName())) {
          events.add(event);
        }
      }
      return events;
    }
  }

  JsonNode readOverHttp(String node, String token, String table, String keyJson) throws Exception {
    String body =
        "{\"token\": \"%s\", \"table\": \"%s\", \"keys\": [%s]}".formatted(token, table, keyJson);
    return Json.MAPPER.readTree(cluster.postJson(node, "/v1/read", body).body());
  }

  /** Reads the table's inserted row at {@code index} with its event's token, twice. */
  List<String> readBack(String table, int index) throws Exception {
    ChangeEvent event =
        takeEvents(clients.get(0), table, StartPosition.earliest(), Operation.CREATE, index + 1)
            .get(index);
    String keyJson =
        takeJsonEvents("s0-b", table, "earliest", Operation.CREATE, index + 1)
            .get(index)
            .get("key")
            .toString();
    // The gateway's cache then has the DDL.
    Token latest = executeSql();
    for (TidemarkClient client : clients) {
      client.read(latest, event.table(), List.of());
    }
    List<String> outcomes = readEverywhere(event.token(), table, event.key(), keyJson);
    outcomes.addAll(readEverywhere(event.token(), table, event.key(), keyJson));
    return outcomes;
  }

  /** Returns the column {@code n}, "null", "retryable" or an error code from each interface. */
  List<String> readEverywhere(Token token, String table, Key key, String keyJson) throws Exception {
    List<String> outcomes = new ArrayList<>();
    for (TidemarkClient client : clients) {
      try {
        Row row = client.readRow(token, table, key);
        outcomes.add(row == null ? "null" : row.getString("n"));
      } catch (TidemarkException e) {
        outcomes.add(e.isRetryable() ? "retryable" : e.getCode().name());
      }
    }
    for (String node : HTTP_NODES) {
      outcomes.add(readOutcome(node, token.toString(), table, keyJson));
    }
    return outcomes;
  }

  String readOutcome(String node, String token, String table, String keyJson) throws Exception {
    JsonNode reply = readOverHttp(node, token, table, keyJson);
    if (reply.has("error")) {
      return reply.at("/error/retryable").asBoolean()
          ? "retryable"
          : reply.at("/error/code").asText();
    }
    return reply.at("/rows/0").isNull() ? "null" : reply.at("/rows/0/n").asText();
  }

  @Override
  public void close() throws IOException {
    clients.forEach(TidemarkClient::close);
    gateway.destroyForcibly();
    cluster.close();
  }
}
