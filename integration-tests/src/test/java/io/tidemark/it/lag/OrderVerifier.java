package io.tidemark.it.lag;

import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.row.Row;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A consumer that checks each event of {@link OrderWriters} and reads its row back. */
final class OrderVerifier implements AutoCloseable {
  private final TestCluster cluster;
  private final TidemarkClient client;
  private final Subscription subscription;
  private final int[] versions;
  private final FutureTask<Long> consumer = new FutureTask<>(this::consumeEvents);

  /** Starts the consumer. Call it before the first update. */
  OrderVerifier(TestCluster cluster, int rowCount) throws Exception {
    this.cluster = cluster;
    versions = new int[rowCount];
    client = cluster.connectClient();
    subscription =
        client.subscribe(SubscriptionRequest.builder().table(OrderWriters.TABLE).build());
    subscription.whenStarted().get();
    new Thread(consumer, "order-verifier").start();
  }

  /**
   * Stops {@code writers}, and counts the missing or misordered events, stale read-backs and lost
   * writes. Fails unless all copies hold exactly the delivered versions.
   */
  long countWrongAnswers(OrderWriters writers) throws Exception {
    writers.stop();
    // The event of the deletion ends the consumer.
    cluster.executeSql(
        0,
        "INSERT INTO " + OrderWriters.TABLE + " (id) VALUES (-1)",
        "DELETE FROM " + OrderWriters.TABLE + " WHERE id = -1");
    long wrongCount = consumer.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    long checksum =
        IntStream.range(0, versions.length).mapToLong(id -> (id + 1L) * versions[id]).sum();
    cluster.assertAllCopiesReturn(
        "SELECT SUM((id + 1) * version) FROM " + OrderWriters.TABLE, Long.toString(checksum));
    return wrongCount
        + IntStream.range(0, versions.length)
            .filter(id -> versions[id] < writers.getAcknowledgedCount(id))
            .count();
  }

  @Override
  public void close() {
    client.close();
  }

  private long consumeEvents() throws InterruptedException {
    long wrongCount = 0;
    while (true) {
      List<ChangeEvent> events = subscription.poll(TestCluster.TIMEOUT);
      List<ChangeEvent> updates =
          events.stream().filter(event -> event.operation() == Operation.UPDATE).toList();
      List<Row> rows = client.readRows(updates);
      for (int index = 0; index < updates.size(); index++) {
        Row after = updates.get(index).after();
        int id = (int) after.getLong("id");
        int version = (int) after.getLong("version");
        Row row = rows.get(index);
        if (version != versions[id] + 1 || row == null || row.getLong("version") < version) {
          wrongCount++;
        }
        versions[id] = version;
      }
      if (events.stream().anyMatch(event -> event.operation() == Operation.DELETE)) {
        return wrongCount;
      }
    }
  }
}
