package io.tidemark.it.selection;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Times current tokens, and a key with a column list beside one without. Not part of the CI. */
@Timeout(600)
class KeyBenchmark extends SelectionFixture {
  private static final int ROW_COUNT = 100_000;
  private static final int REQUEST_COUNT = 1_000;

  private static final String PYTHON_PROGRAM =
      """
      import sys, timeit, tidemark
      with tidemark.Client(sys.argv[1]) as client:
          times = sorted(timeit.repeat(lambda: client.get_current_token(0), number=1, repeat=1000))
      print(f"p50 {times[500] * 1e6:.0f} us, p99 {times[990] * 1e6:.0f} us")
      """;

  @Test
  void measureKeysAndTokens() throws Exception {
    cluster.executeSql(0, "CREATE TABLE shop.orders " + COLUMNS);
    Map<String, String> keysByKind = new TreeMap<>();
    keysByKind.put("whole", cluster.getClientConfig().apiKey());
    keysByKind.put(
        "listed",
        cluster
            .runCommand("keys", "create", "listed", "--table=shop.orders(id,status)")
            .assertSuccess()
            .stdout()
            .strip());
    Token start = client.getCurrentToken(0);
    for (int firstId = 0; firstId < ROW_COUNT; firstId += 1_000) {
      cluster.executeSql(
          0,
          "INSERT shop.orders "
              + SERIES
              + " SELECT n + "
              + firstId
              + ", n % 7, 'NEW', 1, REPEAT(MD5(n), 6) FROM series WHERE n < 1000");
    }
    Token end = client.getCurrentToken(0);

    for (int round = 0; round < 2; round++) {
      var python =
          new ProcessBuilder(
              "/usr/bin/python3",
              "-B",
              "-c",
              PYTHON_PROGRAM,
              cluster.getClientConfigFile().toString());
      python.environment().put("PYTHONPATH", Launcher.PROJECT_DIRECTORY + "/client-python");
      System.out.print(
          "RESULT Python token: " + Launcher.runProcess(python).assertSuccess().stdout());
      for (boolean usesGateway : List.of(false, true)) {
        ClientConfig config =
            usesGateway ? gatewayConfig : cluster.getClientConfig().withoutGateways();
        String url = usesGateway ? gatewayUrl : config.getNodes(0).get(1).httpUrl();
        String route = usesGateway ? "gateway " : "node ";
        for (var key : keysByKind.entrySet()) {
          try (TidemarkClient reader = TidemarkClient.connect(config.withApiKey(key.getValue()))) {
            measureReplay(route + key.getKey(), reader, start, end);
            measureLatency(
                route + key.getKey() + " Java read",
                () -> reader.readRow(end, "shop.orders", Key.of(5)));
          }
          String body =
              "{\"token\":\"" + end + "\",\"table\":\"shop.orders\",\"keys\":[{\"id\":5}]}";
          measureLatency(
              route + key.getKey() + " HTTP read",
              () -> postJson(url + "/v1/read", key.getValue(), body));
        }
        TidemarkClient reader = usesGateway ? gatewayClient : client;
        measureLatency(route + "Java token", () -> reader.getCurrentToken(0));
        measureLatency(
            route + "HTTP token",
            () -> postJson(url + "/v1/token", config.apiKey(), "{\"shard\":0}"));
      }
    }
  }

  private static void measureReplay(String label, TidemarkClient reader, Token start, Token end)
      throws Exception {
    long startNs = System.nanoTime();
    int eventCount = 0;
    try (Subscription stream =
        reader.subscribe(
            SubscriptionRequest.builder()
                .table("shop.orders")
                .from(StartPosition.after(start))
                .build())) {
      EventBatch batch;
      do {
        batch = stream.pollBatch(TestCluster.TIMEOUT);
        eventCount += batch.events().size();
      } while (end.isAfter(batch.resumeToken()));
    }
    assertThat(eventCount).isEqualTo(ROW_COUNT);
    System.out.printf(
        "RESULT %s replay: %d ms%n", label, (System.nanoTime() - startNs) / 1_000_000);
  }

  private static void measureLatency(String label, Callable<?> request) throws Exception {
    long[] durationsUs = new long[REQUEST_COUNT];
    for (int index = 0; index < REQUEST_COUNT; index++) {
      long startNs = System.nanoTime();
      assertThat(request.call()).isNotNull();
      durationsUs[index] = (System.nanoTime() - startNs) / 1_000;
    }
    Arrays.sort(durationsUs);
    System.out.printf(
        "RESULT %s: p50 %d us, p99 %d us%n",
        label, durationsUs[REQUEST_COUNT / 2], durationsUs[REQUEST_COUNT * 99 / 100]);
  }

  private static String postJson(String url, String apiKey, String body) throws Exception {
    HttpResponse<String> response =
        cluster.sendHttpRequest(
            HttpRequest.newBuilder(URI.create(url))
                .header("Authorization", "Bearer " + apiKey)
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return response.body();
  }
}
