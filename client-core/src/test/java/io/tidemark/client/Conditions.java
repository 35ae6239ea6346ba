package io.tidemark.client;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.Callable;

final class Conditions {
  private Conditions() {}

  static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(5))
        .atMost(Duration.ofSeconds(30))
        .dontCatchUncaughtExceptions()
        .until(condition);
  }
}
