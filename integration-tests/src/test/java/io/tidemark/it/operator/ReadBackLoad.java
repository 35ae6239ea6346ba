package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.JdbcClient;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Row;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A writer that increments a counter row, and a consumer that reads every version back. */
final class ReadBackLoad implements AutoCloseable {
  private final TestCluster cluster;
  private final ExecutorService executor = Executors.newFixedThreadPool(2);
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong verifiedVersion = new AtomicLong();
  private final TidemarkClient client;
  private final Future<Void> writer;
  private final Future<Void> consumer;
  private final String table;
  private final JdbcClient jdbc;
  private volatile boolean isWriting = true;

  /** Starts the load on a new table in the database {@code shop}. */
  ReadBackLoad(TestCluster cluster, String tableName) throws Exception {
    this.cluster = cluster;
    this.table = "shop." + tableName;
    cluster.executeSql(
        0,
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, version BIGINT)",
        "INSERT INTO " + table + " VALUES (1, 0)");
    client = cluster.connectClient();
    jdbc = JdbcClient.connect(cluster.getClientConfig());
    writer = executor.submit(this::writeVersions);
    consumer = executor.submit(this::verifyVersions);
    waitForProgress();
  }

  /** Waits until the consumer has verified writes that start after this call. */
  void waitForProgress() throws Exception {
    long expectedVersion = Math.max(acknowledgedCount.get(), verifiedVersion.get()) + 10;
    cluster.waitUntil(
        "the consumer verified version " + expectedVersion,
        () -> writer.isDone() || consumer.isDone() || verifiedVersion.get() >= expectedVersion);
    for (Future<Void> task : List.of(writer, consumer)) {
      if (task.isDone()) {
        task.get();
      }
    }
  }

  private Void writeVersions() throws Exception {
    while (isWriting) {
      try (Connection connection = jdbc.getPrimaryDataSource(0).getConnection();
          Statement statement = connection.createStatement()) {
        while (isWriting) {
          statement.execute("UPDATE " + table + " SET version = version + 1");
          acknowledgedCount.incrementAndGet();
          Thread.sleep(2);
        }
      } catch (SQLException primaryMoved) {
        Thread.sleep(10);
      }
    }
    return null;
  }

  private Void verifyVersions() throws InterruptedException {
    Subscription subscription =
        client.subscribe(
            SubscriptionRequest.builder().table(table).from(StartPosition.earliest()).build());
    while (true) {
      List<ChangeEvent> events =
          subscription.poll(TestCluster.TIMEOUT).stream()
              .filter(event -> event.operation() == Operation.UPDATE)
              .toList();
      List<Row> rows = client.readRows(events);
      for (int index = 0; index < events.size(); index++) {
        long version = events.get(index).after().getLong("version");
        assertThat(version).isEqualTo(verifiedVersion.get() + 1);
        assertThat(rows.get(index).getLong("version")).isGreaterThanOrEqualTo(version);
        verifiedVersion.set(version);
      }
    }
  }

  @Override
  public void close() {
    isWriting = false;
    executor.shutdownNow();
    try (client;
        jdbc) {
      assertThat(executor.awaitTermination(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
          .isTrue();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
