package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.nio.file.Path;
import java.time.Duration;

/** A process that catches up once, checks the events' order, and prints each phase's duration. */
public final class FreshConsumer {
  private FreshConsumer() {}

  /** Arguments: the client configuration file, a start position in the log, and the event count. */
  public static void main(String[] arguments) throws Exception {
    long startNs = System.nanoTime();
    ClientConfig config = ClientConfig.load(Path.of(arguments[0]));
    long configuredNs = System.nanoTime();
    long firstEventNs = 0;
    var request = SubscriptionRequest.builder().from(StartPosition.parse(arguments[1])).build();
    try (TidemarkClient client = TidemarkClient.connect(config);
        Subscription subscription = client.subscribe(request)) {
      ChangeEvent previous = null;
      for (long remainingCount = Long.parseLong(arguments[2]); remainingCount > 0; ) {
        for (ChangeEvent event : subscription.poll(Duration.ofSeconds(1))) {
          if (previous == null) {
            firstEventNs = System.nanoTime();
          } else {
            checkSuccessor(previous, event.token());
          }
          previous = event;
          remainingCount--;
        }
      }
    }
    long endNs = System.nanoTime();
    System.out.printf(
        "  configuration %d ms, first event %d ms, other events %d ms%n",
        (configuredNs - startNs) / 1_000_000,
        (firstEventNs - configuredNs) / 1_000_000,
        (endNs - firstEventNs) / 1_000_000);
  }

  private static void checkSuccessor(ChangeEvent previous, Token token) {
    int expectedIndex = (previous.token().index() + 1) % previous.transaction().eventCount();
    if (!token.isAfter(previous.token()) || token.index() != expectedIndex) {
      throw new IllegalStateException(token + " does not follow " + previous.token());
    }
  }
}
