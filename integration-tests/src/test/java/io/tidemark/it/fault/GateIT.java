package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds a commit at each stage of its way, and checks what the gates let through. */
class GateIT {
  private static final Duration HOLD_TIME = Duration.ofMillis(200);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);
  private static final AtomicInteger LAST_ID = new AtomicInteger();

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    // A long MySQL timeout keeps a paused server in its role while the test examines it.
    cluster = TestCluster.builder().shardCount(2).setting("role.mysql_timeout", "20s").start();
    for (int shard = 0; shard < 2; shard++) {
      cluster.executeSql(
          shard, "CREATE DATABASE shop", "CREATE TABLE shop.orders (id INT PRIMARY KEY)");
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void waitForCluster() throws Exception {
    cluster.waitUntilHealthy();
  }

  @Test
  void confirmsAndEmitsNothingWhileBothFollowersArePaused() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    int id = LAST_ID.incrementAndGet();
    Future<String> event = watchEvent(primary, id);
    try (Connection connection = cluster.openPrimaryConnection(0)) {
      Future<Integer> commit;
      try (AutoCloseable pause = pauseProcesses(listFollowerPids())) {
        commit = startInsert(connection, id);
        Thread.sleep(HOLD_TIME.toMillis());
        assertThat(List.of(commit, event)).noneMatch(Future::isDone);
      }
      assertThat(commit).succeedsWithin(TestCluster.TIMEOUT);
      assertThat(event).succeedsWithin(TestCluster.TIMEOUT);
    }
    assertThat(cluster.waitForPrimary(0).term()).isEqualTo(primary.term());
  }

  @Test
  void emitsNothingBetweenAcknowledgmentAndVisibility() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    List<NodeStatus> replicas = cluster.getReplicas(0);
    int id = LAST_ID.incrementAndGet();
    List<Future<String>> events =
        List.of(
            watchEvent(primary, id),
            watchEvent(replicas.get(0), id),
            watchEvent(replicas.get(1), id));
    Future<String> otherShardEvent = watchEvent(cluster.getReplicas(1).get(0), id);
    try (Connection connection = cluster.openPrimaryConnection(0);
        Connection monitor = cluster.openPrimaryConnection(0)) {
      assertThat(isCommitWaiting(monitor)).isFalse();
      try (AutoCloseable followerPause = pauseProcesses(listFollowerPids())) {
        Future<Integer> commit = startInsert(connection, id);
        cluster.waitUntil(
            "the commit waits for its acknowledgment", () -> isCommitWaiting(monitor));
        Thread.sleep(HOLD_TIME.toMillis() / 2);
        try (AutoCloseable mysqlPause = pauseProcesses(List.of(primary.mysqlPid()))) {
          followerPause.close();
          cluster.waitUntil(
              "the replicas show the commit",
              () ->
                  replicas.stream()
                      .allMatch(
                          replica ->
                              cluster.getStatus(replica.id()).visiblePosition()
                                  > primary.durablePosition()));
          cluster.executeSql(1, "INSERT INTO shop.orders VALUES (" + id + ")");
          assertThat(otherShardEvent).succeedsWithin(TestCluster.TIMEOUT);
          Thread.sleep(HOLD_TIME.toMillis());
          assertThat(events).noneMatch(Future::isDone);
        }
        assertThat(commit).succeedsWithin(TestCluster.TIMEOUT);
      }
    }
    assertThat(events)
        .allSatisfy(
            event ->
                assertThat(event)
                    .succeedsWithin(TestCluster.TIMEOUT)
                    .isEqualTo(events.get(0).get()));
  }

  @Test
  void onlyCachedReadsUseReplicaWhoseMysqlIsPaused() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    try (TidemarkClient client = cluster.connectClient()) {
      int oldId = LAST_ID.incrementAndGet();
      cluster.executeSql(0, "INSERT INTO shop.orders VALUES (" + oldId + ")");
      String oldToken = watchEvent(primary, oldId).get();
      // The client prefers one replica, so one of the two rounds makes it move.
      for (NodeStatus replica : cluster.getReplicas(0)) {
        int id = LAST_ID.incrementAndGet();
        Future<String> event = watchEvent(primary, id);
        // Caches the row's absence, which would be a stale answer after the insert.
        assertThat(readOrders(replica, oldToken, READ_TIMEOUT, id).at("/rows/0").isNull()).isTrue();
        try (AutoCloseable pause = pauseProcesses(List.of(replica.mysqlPid()))) {
          cluster.executeSql(0, "INSERT INTO shop.orders VALUES (" + id + ")");
          assertThat(event).succeedsWithin(TestCluster.TIMEOUT);
          assertThat(readOrders(replica, event.get(), READ_TIMEOUT, id).at("/rows/0/id").asInt())
              .isEqualTo(id);
          Token token = Token.parse(event.get());
          assertThat(cluster.getStatus(replica.id()).visiblePosition())
              .isLessThan(token.position());
          // Key -id is not cached, so MySQL must answer the whole request.
          assertThat(
                  readOrders(replica, event.get(), HOLD_TIME, id, -id).at("/error/code").asText())
              .isEqualTo("NOT_VISIBLE_YET");
          ReadResult result =
              client.read(token, TableName.parse("shop.orders"), List.of(Key.of(id), Key.of(-id)));
          assertThat(result.getFirstRow().getInt("id")).isEqualTo(id);
          assertThat(result.nodeId()).isNotIn(replica.id(), primary.id());
        }
        cluster.waitUntilHealthy();
        assertThat(readOrders(replica, event.get(), READ_TIMEOUT, id, -id).at("/rows/0/id").asInt())
            .isEqualTo(id);
      }
    }
  }

  private static List<Long> listFollowerPids() throws InterruptedException {
    return cluster.getReplicas(0).stream().map(NodeStatus::pid).toList();
  }

  private static AutoCloseable pauseProcesses(List<Long> pids) throws Exception {
    List<ProcessIdentity> processes =
        pids.stream().map(pid -> ProcessIdentity.find(pid).orElseThrow()).toList();
    ProcessIdentity.sendSignal(processes, "STOP");
    return () -> ProcessIdentity.sendSignal(processes, "CONT");
  }

  private static Future<Integer> startInsert(Connection connection, int id) {
    return Tasks.startTask(
        "insert",
        () -> {
          try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate("INSERT INTO shop.orders VALUES (" + id + ")");
          }
        });
  }

  private static boolean isCommitWaiting(Connection connection) throws IOException {
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%semi-sync ACK%'")) {
      return result.next();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  /** Subscribes on {@code node}, and returns the future token of the event of order {@code id}. */
  private static Future<String> watchEvent(NodeStatus node, int id) throws Exception {
    HttpRequest request =
        cluster.newHttpRequest(node.id(), "/v1/events?from=earliest&shard=" + node.shard()).build();
    Stream<String> body =
        cluster.getHttpClient().send(request, HttpResponse.BodyHandlers.ofLines()).body();
    return Tasks.startTask(
        "watch-event",
        () -> {
          try (body) {
            Iterator<String> lines = body.iterator();
            while (true) {
              JsonNode event = Json.MAPPER.readTree(lines.next());
              if (event.at("/key/id").asInt() == id) {
                return event.get("token").asText();
              }
            }
          }
        });
  }

  private static JsonNode readOrders(NodeStatus node, String token, Duration timeout, int... ids)
      throws Exception {
    return new NodeHttp(cluster.getClientConfig())
        .postJson(
            cluster.getLocalCluster().getAdminClient().getNode(node.id()),
            "/v1/read",
            TestCluster.TIMEOUT,
            Map.of(
                "token",
                token,
                "table",
                "shop.orders",
                "keys",
                IntStream.of(ids).mapToObj(id -> Map.of("id", id)).toList(),
                "timeout_ms",
                timeout.toMillis()));
  }
}
