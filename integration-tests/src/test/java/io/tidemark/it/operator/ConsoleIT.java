package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Uses the console of a real cluster in headless Chromium. */
@Tag("external-tools")
class ConsoleIT {
  private static TestCluster cluster;
  private static ChromeDriver browser;

  @BeforeAll
  static void startClusterAndBrowser() throws Exception {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Launcher.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1400,1100",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if (new UnixSystem().getUid() == 0) {
      options.addArguments("--no-sandbox");
    }
    cluster = TestCluster.start(2);
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Launcher.findProgram("chromedriver").toFile())
                .build(),
            options);
  }

  @AfterAll
  static void closeClusterAndBrowser() throws IOException {
    try {
      browser.quit();
    } finally {
      cluster.close();
    }
  }

  @BeforeEach
  void openSignedOutPage() {
    browser.get(cluster.getClientConfig().getNodes(0).get(0).httpUrl());
    browser.executeScript("sessionStorage.clear()");
    browser.navigate().refresh();
  }

  @AfterEach
  void checkForScriptErrors() {
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .extracting(LogEntry::getMessage)
        .allMatch(
            message -> message.contains("Failed to load resource") && message.contains("/v1/"));
  }

  @Test
  void rejectsWrongKey() throws Exception {
    signIn("wrong");

    waitForText("error", "UNAUTHENTICATED");
    assertThat(browser.findElement(By.id("dashboard")).isDisplayed()).isFalse();
  }

  @Test
  void showsNodeThatIsDown() throws Exception {
    signIn(cluster.getClientConfig().apiKey());
    waitForText("summary", "6 of 6");

    cluster.killNode(cluster.getReplicas(1).get(0).id());

    waitForText("summary", "5 of 6");
    browser.findElement(By.cssSelector("[aria-label='Shard 1, degraded']")).click();
    waitForText("nodes", "down");
  }

  @Test
  void showsEventsLatencyAndGroupsOfAnotherShard() throws Exception {
    String markup = "<img src=x onerror=alert(1)>";
    signIn(cluster.getClientConfig().apiKey());
    waitForText("summary", "2 of 2");
    browser.findElements(By.className("shard")).get(1).click();
    waitForText("shard-title", "Shard 1");
    browser.findElement(By.id("tail-toggle")).click();
    waitForText("tail-status", "Streaming");

    cluster.executeSql(
        1,
        "CREATE DATABASE shop",
        "CREATE TABLE shop.orders (id BIGINT PRIMARY KEY, note TEXT)",
        "INSERT INTO shop.orders VALUES (9007199254740993, '" + markup + "')");
    waitForText("events", markup);
    assertThat(getText("events")).contains("9007199254740993");
    assertThat(browser.findElements(By.tagName("img"))).isEmpty();

    String heartbeat = "{\"group\": \"warehouse\", \"member\": \"first\"}";
    HttpResponse<String> response =
        cluster.sendHttpRequest(
            cluster
                .newHttpRequest("s0-a", "/v1/groups/heartbeat")
                .POST(HttpRequest.BodyPublishers.ofString(heartbeat)));
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    waitForText("groups", "warehouse");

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
            return getText("summary").contains(" ms");
          });
    }
    assertThat(browser.findElements(By.cssSelector("#latency-chart path[d^='M']"))).isNotEmpty();
    assertThat(browser.findElements(By.cssSelector("#gap-chart path[d^='M']"))).isNotEmpty();
    Files.write(Path.of("target/console.png"), browser.getScreenshotAs(OutputType.BYTES));
  }

  private static void signIn(String apiKey) {
    browser.findElement(By.id("api-key")).sendKeys(apiKey, Keys.ENTER);
  }

  private static String getText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  private static void waitForText(String elementId, String expected) throws Exception {
    cluster.waitUntil(
        "#" + elementId + " shows " + expected, () -> getText(elementId).contains(expected));
  }
}
