package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.json.Json;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Uses the console of a real cluster over TLS in headless Chromium. */
@Tag("external-tools")
class ConsoleIT {
  private static TestCluster cluster;
  private ConsolePage page;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.builder().shardCount(2).clientTls().start();
  }

  @AfterAll
  static void closeCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void openPage() throws Exception {
    cluster.waitUntilHealthy();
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

    String nodeId = cluster.getReplicas(1).get(0).id();
    cluster.killNode(nodeId);

    page.waitForText("summary", "5 of 6");
    page.clickElement("[aria-label='Shard 1, degraded']");
    page.waitForText("nodes", "down");
    cluster.startNode(nodeId);
  }

  @Test
  void acceptsQuotedKeyAndClearsDataAtSignOut() throws Exception {
    page.signIn("“key");
    page.waitForText("error", "without quotes");
    page.signIn("“" + cluster.getClientConfig().apiKey() + "”");
    page.waitForText("failovers", "s0-");

    page.clickElement("#sign-out");

    assertThat(page.executeScript("return document.body.textContent")).doesNotContain("s0-");
  }

  @Test
  void linksToAnotherNodeAndRetainsFailoverHistory() throws Exception {
    NodeStatus primary = cluster.waitForPrimary(0);
    page.openUrl(primary.httpUrl());
    page.signIn(cluster.getClientConfig().apiKey());
    page.waitForText("summary", "6 of 6");

    cluster.signalNode(primary.id(), "STOP");
    try {
      page.waitForText("lost-node", "Node " + primary.id());
      assertThat(page.getText("nodes")).contains(primary.id() + " down");
      page.saveScreenshot("console-lost-node.png");
    } finally {
      cluster.killNode(primary.id());
    }
    page.clickElement("#lost-node a");
    page.signIn(cluster.getClientConfig().apiKey());
    String secondId = cluster.waitForPrimary(0).id();
    String failover = primary.id() + " " + secondId + " the primary's node stopped responding";
    page.waitForText("failovers", failover);

    cluster.startNode(primary.id());
    cluster.waitUntilHealthy();
    cluster.switchOver(primary.id());
    page.waitForText("failovers", secondId + " " + primary.id() + " switchover");
    cluster.waitUntilHealthy();
    cluster.signalMysql(primary.id(), "KILL");
    page.waitForText("failovers", "MySQL failed");
    page.saveScreenshot("console-failovers.png");

    cluster.waitUntilHealthy();
    List<String> nodeIds = List.of("s0-a", "s0-b", "s0-c");
    for (String nodeId : nodeIds) {
      cluster.killNode(nodeId);
    }
    page.waitForText("lost-node", "does not respond");
    page.waitForText("failovers", "did not respond");
    for (String nodeId : nodeIds) {
      cluster.startNode(nodeId);
    }
    page.waitForText("failovers", failover);
  }

  @Test
  void sumsGroupLagOverShards() throws Exception {
    cluster.postJson("s0-a", "/v1/groups/reset", "{\"group\": \"audit\", \"to\": \"latest\"}");
    cluster.executeSql(0, "CREATE DATABASE audit");
    cluster.executeSql(1, "CREATE DATABASE audit", "DROP DATABASE audit");
    page.signIn(cluster.getClientConfig().apiKey());

    cluster.waitUntil(
        "the page shows the sum of both shards' lag",
        () -> {
          String body =
              cluster.sendHttpRequest(cluster.newHttpRequest("s0-a", "/v1/groups")).body();
          long lag = 0;
          for (JsonNode status : Json.MAPPER.readTree(body).path("groups")) {
            if (status.path("group").asText().equals("audit")) {
              lag += status.path("lag_transactions").asLong();
            }
          }
          return lag >= 3 && page.getText("groups").contains("audit " + lag + " tx");
        });
    assertThat(cluster.postJson("s0-a", "/v1/groups/delete", "{\"group\": \"audit\"}").statusCode())
        .isEqualTo(200);
  }

  @Test
  void appliesFilterAndShowsExactRowOnPhone() throws Exception {
    cluster.executeSql(
        0,
        "CREATE DATABASE blog",
        "CREATE TABLE blog.posts (id VARCHAR(300) PRIMARY KEY, body TEXT)");
    page.emulatePhone();
    page.signIn(cluster.getClientConfig().apiKey());
    page.waitForText("summary", "2 of 2");
    page.submitText("tail-table", "blog.psots");
    page.waitForText("tail-status", "UNKNOWN_TABLE");
    page.submitText("tail-table", "");
    page.waitForText("tail-status", "Streaming all tables");
    page.submitText("tail-table", "blog.posts");
    page.waitForText("tail-status", "Streaming blog.posts");

    String key = "k".repeat(200);
    String body = "a   b".repeat(120);
    cluster.executeSql(0, "INSERT INTO blog.posts VALUES ('%s', '%s')".formatted(key, body));
    page.waitForText("events", body);
    page.executeScript("getSelection().selectAllChildren(document.querySelector('#events pre'))");
    cluster.executeSql(0, "INSERT INTO blog.posts VALUES ('second', '')");
    page.waitForText("tail-status", "The list is paused");

    assertThat(page.executeScript("return getSelection().toString()"))
        .isEqualTo("{\"id\":\"%s\",\"body\":\"%s\"}", key, body);
    assertThat(page.executeScript("return document.documentElement.scrollWidth")).isEqualTo("375");
    page.saveScreenshot("console-phone.png");
    page.executeScript("getSelection().removeAllRanges()");
    page.waitForText("events", "second");

    page.clickElement("#tail-toggle");
    page.clickElement(".shard:nth-child(2)");
    page.waitForText("shard-title", "Shard 1");
    assertThat(page.getText("events")).isEmpty();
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
    // The member's session expires on both shards.
    page.waitForText("groups", " 0 0 of 2");
    assertThat(page.getText("groups")).endsWith("none");
    page.saveScreenshot("console.png");
  }
}
