package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.EventJsonWriter;
import io.tidemark.protocol.json.Int64Format;
import io.tidemark.protocol.row.Row;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes a row of 32 MiB on nodes with a heap of 256 MiB whose caches are full. */
@Timeout(300)
class LargeRowIT {
  private static final int VALUE_BYTES = 32 << 20;

  private static TestCluster cluster;
  private static TidemarkClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().shardCount(2).nodeJavaOptions("-Xmx256m").start();
    client = cluster.connectClient();
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.cached (id INT PRIMARY KEY, data BLOB)");
    try (Subscription subscription = subscribe("shop.cached")) {
      cluster.executeSql(
          0,
          IntStream.range(0, 800)
              .mapToObj(id -> "INSERT INTO shop.cached VALUES (" + id + ", REPEAT('c', 50000))")
              .toArray(String[]::new));
      for (int rowCount = 0; rowCount < 800; ) {
        for (ChangeEvent event : subscription.poll(TestCluster.TIMEOUT)) {
          assertThat(client.readRow(event)).isEqualTo(event.after());
          rowCount++;
        }
      }
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void deliversEachChangeOfABlob() throws Exception {
    checkChanges("shop.blobs", "LONGBLOB");
  }

  @ParameterizedTest
  @CsvSource({"texts, LONGTEXT", "latin1_texts, LONGTEXT CHARSET latin1", "documents, JSON"})
  @Tag("long")
  void deliversEachChangeOfText(String name, String type) throws Exception {
    checkChanges("shop." + name, type);
  }

  private static void checkChanges(String table, String type) throws Exception {
    List<String> initialNodeStates = cluster.describeNodes();
    cluster.executeSql(0, "CREATE TABLE " + table + " (id INT PRIMARY KEY, data " + type + ")");
    String first = createValue(1);
    String second = createValue(2);
    try (Subscription subscription = subscribe(table)) {
      cluster.executeSql(0, "INSERT INTO " + table + " VALUES (0, '" + first + "')");
      checkEvent(subscription, null, first);
      cluster.executeSql(0, "UPDATE " + table + " SET data = '" + second + "'");
      checkEvent(subscription, first, second);
      cluster.executeSql(0, "DELETE FROM " + table);
      checkEvent(subscription, second, null);
    }
    assertThat(cluster.describeNodes()).isEqualTo(initialNodeStates);
  }

  /** Checks the next event and its read-back in Java, and the event on three HTTP streams. */
  private static void checkEvent(Subscription subscription, String before, String after)
      throws Exception {
    ChangeEvent event = subscription.poll(TestCluster.TIMEOUT).get(0);
    Token previous = Token.endOf(event.token().historyId(), 0, event.token().position() - 1);
    List<FutureTask<String>> lines = new ArrayList<>();
    for (String nodeId : List.of("s0-b", "s0-c", "s1-b")) {
      var line =
          new FutureTask<>(
              () ->
                  HttpEventStream.readFirstEventLine(cluster, nodeId, "shard=0&from=" + previous));
      new Thread(line).start();
      lines.add(line);
    }
    assertValue(event.before(), before);
    assertValue(event.after(), after);
    assertValue(client.readRow(event), after);

    var expectedBytes = new ByteArrayOutputStream();
    try (var writer = new EventJsonWriter(expectedBytes, Int64Format.NUMBER)) {
      writer.writeEvent(event, null);
    }
    String expectedLine = expectedBytes.toString(StandardCharsets.UTF_8).stripTrailing();
    for (FutureTask<String> line : lines) {
      assertThat(line.get().equals(expectedLine)).as("equal JSON").isTrue();
    }
  }

  private static void assertValue(Row row, String expected) {
    String actual = row == null ? null : new String(row.getBytes("data"), StandardCharsets.UTF_8);
    assertThat(Objects.equals(actual, expected)).as("equal value").isTrue();
  }

  /** Returns a JSON string of {@link #VALUE_BYTES} random characters. */
  private static String createValue(long seed) {
    byte[] bytes = new byte[VALUE_BYTES / 4 * 3];
    new Random(seed).nextBytes(bytes);
    return '"' + Base64.getEncoder().encodeToString(bytes) + '"';
  }

  /** Subscribes to the changes after the creation of {@code table}. */
  private static Subscription subscribe(String table) throws Exception {
    return client.subscribe(
        SubscriptionRequest.builder()
            .shard(0)
            .table(table)
            .from(StartPosition.after(cluster.getCommitToken(client, 0)))
            .build());
  }
}
