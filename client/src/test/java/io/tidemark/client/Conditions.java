package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

final class Conditions {
  private Conditions() {}

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.call()) {
      assertThat(deadlineNs - System.nanoTime()).as("timeout: " + description).isPositive();
      Thread.sleep(5);
    }
  }
}
