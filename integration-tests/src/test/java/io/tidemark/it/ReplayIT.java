package io.tidemark.it;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.HttpEventStream;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplayIT {
  private static final String NODE = "s0-b";
  private static final int LARGE_ROW_BYTES = 32 << 20;
  private static final int LARGE_ROW_COUNT = 10;

  @Test
  void expiresAPositionThatNoCopyRetainsDespiteAStalledSubscriber() throws Exception {
    try (TestCluster cluster =
        TestCluster.builder()
            .setting("consensus.segment_bytes", "1MiB")
            .setting("consensus.retention_bytes", "8MiB")
            .start()) {
      String from = "from=" + createTable(cluster);
      try (var stalled = HttpEventStream.open(cluster, NODE, from)) {
        String[] inserts = new String[200];
        for (int id = 0; id < inserts.length; id++) {
          inserts[id] = formatInsert(id, 200_000);
        }
        cluster.executeSql(0, inserts);
        cluster.waitUntil("the position has expired", () -> getStatusCode(cluster, from) == 410);

        try (var earliest = HttpEventStream.open(cluster, NODE, "from=earliest")) {
          assertThat(earliest.readEvent().at("/key/id").asInt()).isPositive();
        }
        int nextId = 0;
        String line = stalled.readLine();
        for (; !line.startsWith("{\"error\""); line = stalled.readLine()) {
          assertThat(line.contains("heartbeat") || line.contains(formatKey(nextId++))).isTrue();
          assertThat(nextId).isLessThan(inserts.length);
        }
        assertThat(line).contains("POSITION_EXPIRED");
      }
    }
  }

  @Test
  @Tag("long")
  void deliversLargeRowsToManySubscribersWithASmallHeap() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (TestCluster cluster = TestCluster.builder().nodeJavaOptions("-Xmx256m").start()) {
      StartPosition start = StartPosition.after(createTable(cluster));
      List<Long> pids = cluster.getStatuses().stream().map(NodeStatus::pid).toList();
      List<Callable<Integer>> consumers = new ArrayList<>();
      for (int index = 0; index < 6; index++) {
        consumers.add(() -> consumeWithClient(cluster, start));
        consumers.add(() -> consumeWithHttp(cluster, start));
      }
      // Each consumer starts one row later than the previous one, so they hold different rows.
      List<Future<Integer>> results = new ArrayList<>();
      for (Callable<Integer> consumer : consumers) {
        if (results.size() < LARGE_ROW_COUNT) {
          cluster.executeSql(0, formatInsert(results.size(), LARGE_ROW_BYTES));
        }
        results.add(executor.submit(consumer));
      }
      for (Future<Integer> result : results) {
        assertThat(result.get()).isEqualTo(LARGE_ROW_COUNT);
      }
      Callable<Integer> snapshot = () -> consumeWithClient(cluster, StartPosition.snapshot());
      Callable<Integer> httpSnapshot = () -> consumeWithHttp(cluster, StartPosition.snapshot());
      Callable<Integer> reader = () -> readWithHttp(cluster, start.getLogToken());
      for (var tasks :
          List.of(
              List.of(snapshot, snapshot, snapshot, httpSnapshot, httpSnapshot),
              List.of(reader, reader, reader, reader))) {
        for (Future<Integer> result : executor.invokeAll(tasks)) {
          assertThat(result.get()).isEqualTo(LARGE_ROW_COUNT);
        }
      }
      assertThat(cluster.getStatuses()).extracting(NodeStatus::pid).isEqualTo(pids);
    } finally {
      executor.shutdownNow();
    }
  }

  @Test
  @Tag("long")
  void forwardsALargeRowToManyStreamsWithASmallHeap() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (TestCluster cluster =
        TestCluster.builder().shardCount(2).nodeJavaOptions("-Xmx256m").start()) {
      String query = "shard=0&from=" + createTable(cluster);
      List<Long> pids = cluster.getStatuses().stream().map(NodeStatus::pid).toList();
      cluster.executeSql(0, formatInsert(0, LARGE_ROW_BYTES));
      Callable<Integer> consumer =
          () -> HttpEventStream.readFirstEventLine(cluster, "s1-b", query).length();

      for (Future<Integer> lineLength : executor.invokeAll(Collections.nCopies(8, consumer))) {
        assertThat(lineLength.get()).isGreaterThan(LARGE_ROW_BYTES / 3 * 4);
      }
      assertThat(cluster.getStatuses()).extracting(NodeStatus::pid).isEqualTo(pids);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Creates the table and returns the token of that statement. */
  private static Token createTable(TestCluster cluster) throws Exception {
    cluster.executeSql(
        0, "CREATE DATABASE shop", "CREATE TABLE shop.files (id INT PRIMARY KEY, data LONGBLOB)");
    try (var stream = HttpEventStream.open(cluster, NODE, "from=earliest")) {
      stream.readEvent();
      JsonNode event = stream.readEvent();
      return Token.parse(event.get("token").asText());
    }
  }

  private static int getStatusCode(TestCluster cluster, String query)
      throws IOException, InterruptedException {
    HttpResponse<InputStream> response =
        cluster
            .getHttpClient()
            .send(
                cluster.newHttpRequest(NODE, "/v1/events?" + query).build(),
                HttpResponse.BodyHandlers.ofInputStream());
    response.body().close();
    return response.statusCode();
  }

  private static int consumeWithClient(TestCluster cluster, StartPosition start) throws Exception {
    int rowCount = 0;
    try (TidemarkClient client = cluster.connectClient();
        Subscription subscription =
            client.subscribe(SubscriptionRequest.builder().from(start).build())) {
      while (rowCount < LARGE_ROW_COUNT) {
        List<ChangeEvent> events = subscription.poll(TestCluster.TIMEOUT);
        assertThat(events.size()).isPositive();
        for (ChangeEvent event : events) {
          assertThat(event.key().getLong(0)).isEqualTo(rowCount++);
          assertThat(event.after().getLength()).isGreaterThan(LARGE_ROW_BYTES);
        }
      }
    }
    return rowCount;
  }

  private static int consumeWithHttp(TestCluster cluster, StartPosition start) throws Exception {
    int rowCount = 0;
    try (var stream = HttpEventStream.open(cluster, NODE, "from=" + start)) {
      while (rowCount < LARGE_ROW_COUNT) {
        String line = stream.readLine();
        if (line.length() > LARGE_ROW_BYTES) {
          assertThat(line.substring(0, 1000)).contains(formatKey(rowCount++));
        } else {
          assertThat(line).contains("heartbeat");
        }
      }
    }
    return rowCount;
  }

  private static int readWithHttp(TestCluster cluster, Token token) throws Exception {
    int rowCount = 0;
    while (rowCount < LARGE_ROW_COUNT) {
      String body =
          "{\"token\":\"%s\",\"table\":\"shop.files\",\"keys\":[{\"id\":%d}]}"
              .formatted(token, rowCount);
      HttpResponse<String> response = cluster.postJson(NODE, "/v1/read", body);
      if (response.body().length() > LARGE_ROW_BYTES) {
        rowCount++;
      } else {
        assertThat(response.body()).contains("\"retryable\":true");
      }
    }
    return rowCount;
  }

  private static String formatInsert(int id, int byteCount) {
    return "INSERT INTO shop.files VALUES (%d, REPEAT('x', %d))".formatted(id, byteCount);
  }

  private static String formatKey(int id) {
    return "\"key\":{\"id\":" + id + "}";
  }
}
