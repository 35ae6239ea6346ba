package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Uses the console of a real cluster in headless Chromium. */
@Tag("external-tools")
class ConsoleIT {
  private static TestCluster cluster;
  private ConsolePage page;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(2);
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openPage() {
    page = new ConsolePage(cluster);
  }

  @AfterEach
  void closePage() {
    page.close();
  }

  @Test
  void rejectsWrongKey() throws Exception {
    page.signIn("wrong");

    page.waitForText("error", "UNAUTHENTICATED");
    assertThat(page.findElements("#dashboard").get(0).isDisplayed()).isFalse();
  }

  @Test
  void showsNodeThatIsDown() throws Exception {
    page.signIn(cluster.getClientConfig().apiKey());
    page.waitForText("summary", "6 of 6");

    cluster.killNode(cluster.getReplicas(1).get(0).id());

    page.waitForText("summary", "5 of 6");
    page.clickElement("[aria-label='Shard 1, degraded']");
    page.waitForText("nodes", "down");
  }

  @Test
  void showsEventsLatencyAndGroupsOfAnotherShard() throws Exception {
    String markup = "<img src=x onerror=alert(1)>";
    page.signIn(cluster.getClientConfig().apiKey());
    page.waitForText("summary", "2 of 2");
    page.clickElement(".shard:nth-child(2)");
    page.waitForText("shard-title", "Shard 1");
    page.clickElement("#tail-toggle");
    page.waitForText("tail-status", "Streaming");

    cluster.executeSql(
        1,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, note TEXT)",
        "INSERT INTO shop.orders VALUES (9007199254740993, '" + markup + "')");
    page.waitForText("events", markup);
    assertThat(page.getText("events")).contains("9007199254740993");
    assertThat(page.findElements("img")).isEmpty();

    String heartbeat = "{\"group\": \"warehouse\", \"member\": \"first\"}";
    HttpResponse<String> response = cluster.postJson("s0-a", "/v1/groups/heartbeat", heartbeat);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    page.waitForText("groups", "warehouse");

    try (TidemarkClient client = cluster.connectClient()) {
      Token token =
          client
              .subscribe(SubscriptionRequest.builder().shard(1).build())
              .pollBatch(TestCluster.TIMEOUT)
              .resumeToken();
      cluster.waitUntil(
          "the page shows a read latency",
          () -> {
            for (int count = 0; count < 200; count++) {
              client.readRow(token, "shop.orders", Key.of(1));
            }
            return page.getText("summary").contains(" ms");
          });
    }
    assertThat(page.findElements("#latency-chart path[d^='M']")).isNotEmpty();
    assertThat(page.findElements("#gap-chart path[d^='M']")).isNotEmpty();
    page.saveScreenshot("console.png");
  }
}
