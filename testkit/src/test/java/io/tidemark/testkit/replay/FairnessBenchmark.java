package io.tidemark.testkit.replay;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.Token;
import java.time.Instant;

/** Prints one consumer's rate while another API key replays from many positions of one replica. */
public final class FairnessBenchmark {
  private static final int DURATION_S = 10;
  private static final int WARMUP_MS = 3000;

  private FairnessBenchmark() {}

  /**
   * Arguments: those of {@link ArchiveCluster}, the archive's transaction count, and the number of
   * competing replays.
   */
  public static void main(String[] arguments) throws Exception {
    var cluster = new ArchiveCluster(arguments);
    long transactionCount = Long.parseLong(arguments[2]);
    int replayCount = Integer.parseInt(arguments[3]);
    ClientConfig.Node replica = cluster.waitForReplicas();
    try (TidemarkClient client = cluster.connectWithNewKey(replica)) {
      Token token = client.waitForGtid(0, "").token();
      for (int index = 1; index <= replayCount; index++) {
        long position = transactionCount * index / (replayCount + 1);
        Subscription replay =
            client.subscribe(
                SubscriptionRequest.builder()
                    .from(Token.endOf(token.historyId(), 0, position))
                    .build());
        replay.setReadableListener(replay::pollBatch);
      }
      Thread.sleep(WARMUP_MS);
      long eventCount =
          cluster.consumeRows(
              replica,
              StartPosition.earliest(),
              Long.MAX_VALUE,
              Instant.now().plusSeconds(DURATION_S));
      System.out.printf("beside %d replays: %d events/s%n", replayCount, eventCount / DURATION_S);
    }
  }
}
