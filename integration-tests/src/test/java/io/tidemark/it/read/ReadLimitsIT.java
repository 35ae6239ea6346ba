package io.tidemark.it.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.ReadRequestCodec;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Exceeds the read limits of a replica with a 128 MiB heap, beside a well-behaved consumer. */
@Timeout(300)
class ReadLimitsIT {
  private static final TableName TABLE = TableName.parse("shop.documents");
  private static final int ROW_COUNT = 5_000;
  private static final int ROW_BYTES = 10_000;

  private static TestCluster cluster;
  private static TidemarkClient consumer;
  private static ClientConfig.Node replica;
  private static long replicaPid;
  private static Token token;

  private final List<Socket> sockets = new ArrayList<>();
  private final ExecutorService senders = Executors.newCachedThreadPool();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().nodeJavaOptions("-Xmx128m").start();
    cluster.executeSql(
        0,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.documents (id INT PRIMARY KEY, version INT, body TEXT)",
        "SET cte_max_recursion_depth = " + ROW_COUNT,
        """
        INSERT INTO shop.documents
        WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < %d)
        SELECT id, 0, REPEAT('x', %d) FROM n"""
            .formatted(ROW_COUNT, ROW_BYTES));
    NodeStatus status = cluster.getReplicas(0).get(0);
    replicaPid = status.pid();
    ClientConfig config = cluster.getClientConfig();
    replica =
        config.getNodes(0).stream().filter(node -> node.id().equals(status.id())).findAny().get();
    var shards = List.of(new ClientConfig.Shard(0, List.of(replica)));
    consumer =
        TidemarkClient.connect(
            new ClientConfig(config.apiKey(), null, null, null, shards, null).withFixedAddresses());
    checkReadBack();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    consumer.close();
  }

  @AfterEach
  void checkThatTheReplicaSurvived() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    senders.shutdown();
    assertThat(cluster.getLogFile(replica.id())).content().doesNotContain("OutOfMemoryError");
    checkReadBack();
    assertThat(cluster.getStatus(replica.id()).pid()).isEqualTo(replicaPid);
  }

  @Test
  void refusesOversizedAndInvalidReads() {
    assertReadFails(TABLE, createKeys(1, 10_001), ErrorCode.REQUEST_TOO_LARGE);
    assertReadFails(TABLE, createKeys(1, ROW_COUNT), ErrorCode.REQUEST_TOO_LARGE);
    assertReadFails(TABLE, List.of(Key.of(1, 2)), ErrorCode.INVALID_REQUEST);
    assertReadFails(TableName.parse("shop.missing"), createKeys(1, 1), ErrorCode.UNKNOWN_TABLE);
    assertReadFails(TableName.parse("mysql.user"), List.of(), ErrorCode.UNKNOWN_TABLE);
  }

  @Test
  void boundsAMillionReadsThatWaitForAFuturePosition() throws Exception {
    Token future = Token.endOf(token.historyId(), 0, Long.MAX_VALUE);
    sendReadsWithoutReceiving(50, 20_000, future, index -> createKeys(index, 1));
    waitForOverload();
    checkReadBack();
  }

  @Test
  void boundsTheResultsOfConnectionsThatDoNotReceive() throws Exception {
    // 300 connections request 500 MB each.
    sendReadsWithoutReceiving(300, 50, token, index -> Collections.nCopies(1_000, Key.of(1)));
    waitForOverload();
    checkReadBack();
  }

  @Test
  void boundsUncachedReadsOfATableLargerThanTheCache() throws Exception {
    Random random = new Random(1);
    sendReadsWithoutReceiving(20, 500, token, index -> createKeys(random.nextInt(ROW_COUNT), 200));
    waitForOverload();
    checkReadBack();
  }

  /** Sends reads with another API key than the consumer's, on connections that never receive. */
  private void sendReadsWithoutReceiving(
      int connectionCount, int readCount, Token readToken, IntFunction<List<Key>> keys)
      throws Exception {
    initialRefusalCount = countRefusals();
    ByteBuf frames = Unpooled.buffer();
    String apiKey = cluster.getClientConfig().adminKey();
    MessageCodec.writeMessage(
        frames, new Message.Hello(0, Frames.PROTOCOL_VERSION, apiKey, "greedy"));
    MessageCodec.writeMessage(frames, new Message.DefineTable(0, TABLE));
    for (int id = 1; id <= readCount; id++) {
      ReadRequestCodec.writeRequest(frames, id, readToken, 60_000, 0, keys.apply(id));
    }
    byte[] bytes = ByteBufUtil.getBytes(frames);
    HostPort address = HostPort.parse(replica.address());
    for (int count = 0; count < connectionCount; count++) {
      Socket socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      // The write blocks under backpressure, and fails if the replica closes the connection.
      senders.submit(
          () -> {
            socket.getOutputStream().write(bytes);
            return null;
          });
    }
  }

  private double initialRefusalCount;

  private void waitForOverload() throws Exception {
    cluster.waitUntil("reads are refused", () -> countRefusals() > initialRefusalCount);
  }

  private static double countRefusals() throws IOException, InterruptedException {
    return cluster
        .sendHttpRequest(cluster.newHttpRequest(replica.id(), "/metrics"))
        .body()
        .lines()
        .filter(line -> line.startsWith("tidemark_read_failures") && line.contains("OVERLOADED"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Commits an update, and reads it back together with a row that is probably not cached. */
  private static void checkReadBack() throws Exception {
    try (Subscription subscription = consumer.subscribe(SubscriptionRequest.builder().build())) {
      subscription.whenStarted().get();
      for (int round = 0; round < 10; round++) {
        cluster.executeSql(0, "UPDATE shop.documents SET version = version + 1 WHERE id = 1");
        List<ChangeEvent> events;
        do {
          events = subscription.poll(TestCluster.TIMEOUT);
        } while (events.get(events.size() - 1).operation() != Operation.UPDATE);
        ChangeEvent event = events.get(events.size() - 1);
        token = event.token();
        List<Row> rows =
            consumer.read(token, TABLE, List.of(event.key(), Key.of(2 + 400 * round))).rows();
        assertThat(rows.get(0).getInt("version"))
            .isGreaterThanOrEqualTo(event.after().getInt("version"));
        assertThat(rows.get(1).getString("body")).hasSize(ROW_BYTES);
      }
    }
  }

  private static List<Key> createKeys(int firstId, int count) {
    return IntStream.range(firstId, firstId + count).mapToObj(id -> Key.of(id)).toList();
  }

  private static void assertReadFails(TableName table, List<Key> keys, ErrorCode expected) {
    assertThatThrownBy(() -> consumer.read(token, table, keys))
        .hasFieldOrPropertyWithValue("code", expected);
  }
}
