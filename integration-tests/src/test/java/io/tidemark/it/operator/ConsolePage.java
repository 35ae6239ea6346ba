package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.security.auth.module.UnixSystem;
import io.tidemark.it.support.Launcher;
import io.tidemark.it.support.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** The console of node s0-a in headless Chromium. Not thread-safe. */
final class ConsolePage implements AutoCloseable {
  private final TestCluster cluster;
  private final ChromeDriver browser;

  ConsolePage(TestCluster cluster) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(Launcher.findProgram("chromium").toFile())
            .addArguments(
                "--headless",
                "--window-size=1400,1300",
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
    options.setAcceptInsecureCerts(true); // The browser does not know the test cluster's authority.
    this.cluster = cluster;
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(Launcher.findProgram("chromedriver").toFile())
                .build(),
            options);
    browser.get(cluster.getClientConfig().getNodes(0).get(0).httpUrl());
  }

  void signIn(String apiKey) {
    submitText("api-key", apiKey);
  }

  void submitText(String elementId, String text) {
    WebElement input = browser.findElement(By.id(elementId));
    input.clear();
    input.sendKeys(text, Keys.ENTER);
  }

  void openUrl(String url) {
    browser.get(url);
  }

  String executeScript(String script) {
    return String.valueOf(browser.executeScript(script));
  }

  void emulatePhone() {
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 375, "height", 1900, "deviceScaleFactor", 1, "mobile", true));
  }

  List<WebElement> findElements(String selector) {
    return browser.findElements(By.cssSelector(selector));
  }

  void clickElement(String selector) {
    browser.findElement(By.cssSelector(selector)).click();
  }

  String getText(String elementId) {
    return browser.findElement(By.id(elementId)).getText();
  }

  void waitForText(String elementId, String expected) throws Exception {
    cluster.waitUntil(
        "#" + elementId + " shows " + expected, () -> getText(elementId).contains(expected));
  }

  void saveScreenshot(String fileName) throws IOException {
    Files.write(Path.of("target", fileName), browser.getScreenshotAs(OutputType.BYTES));
  }

  /** Closes the browser, and fails the test if a script has reported an error. */
  @Override
  public void close() {
    try {
      assertThat(browser.manage().logs().get(LogType.BROWSER))
          .extracting(LogEntry::getMessage)
          .allMatch(
              message -> message.contains("Failed to load resource") && message.contains("/v1/"));
    } finally {
      browser.quit();
    }
  }
}
