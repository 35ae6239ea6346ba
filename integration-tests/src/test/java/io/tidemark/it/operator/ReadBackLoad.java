package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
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
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A writer that increments a counter row, and a consumer that reads every version back and must
 * receive every acknowledged write.
 */
public final class ReadBackLoad implements AutoCloseable {
  private final TestCluster cluster;
  private final ExecutorService executor = Executors.newFixedThreadPool(2);
  private final Queue<Long> acknowledgedWriteIds = new ConcurrentLinkedQueue<>();
  private final Set<Long> receivedWriteIds = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastReceivedWriteId = new AtomicLong();
  private final AtomicLong lastWriteId = new AtomicLong();
  private final int shard;
  private final long writeIntervalMs;
  private final AtomicLong verifiedVersion = new AtomicLong();
  private final TidemarkClient client;
  private final Future<Void> writer;
  private final Future<Void> consumer;
  private final String table;
  private final JdbcClient jdbc;
  private volatile boolean isWriting = true;

  /** Starts the load on a new table of shard 0 in the database {@code shop}. */
  ReadBackLoad(TestCluster cluster, String tableName) throws Exception {
    this(cluster, 0, tableName, 2);
  }

  /** Starts a lighter load, for tests that restart the nodes of several shards. */
  public ReadBackLoad(TestCluster cluster, int shard, String tableName) throws Exception {
    this(cluster, shard, tableName, 25);
  }

  private ReadBackLoad(TestCluster cluster, int shard, String tableName, long writeIntervalMs)
      throws Exception {
    this.writeIntervalMs = writeIntervalMs;
    this.cluster = cluster;
    this.shard = shard;
    this.table = "shop." + tableName;
    ClientConfig config = cluster.getConfig().createClientConfig();
    client = TidemarkClient.connect(config);
    jdbc = JdbcClient.connect(config);
    try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
        Statement statement = connection.createStatement()) {
      // IF NOT EXISTS would wait for the metadata lock of a prepared XA transaction in it.
      if (!statement.executeQuery("SHOW DATABASES LIKE 'shop'").next()) {
        statement.execute("CREATE DATABASE IF NOT EXISTS shop");
      }
      statement.execute(
          "CREATE TABLE " + table + " (id INT PRIMARY KEY, version BIGINT, write_id BIGINT)");
      statement.execute("INSERT INTO " + table + " VALUES (1, 0, 0)");
    }
    writer = executor.submit(this::writeVersions);
    consumer = executor.submit(this::verifyVersions);
    waitForProgress();
  }

  /** Waits until the consumer has verified writes that start after this call. */
  public void waitForProgress() throws Exception {
    long expectedWriteId = lastWriteId.get() + 10;
    cluster.waitUntil(
        "the consumer verified write " + expectedWriteId,
        () -> writer.isDone() || consumer.isDone() || lastReceivedWriteId.get() >= expectedWriteId);
    for (Future<Void> task : List.of(writer, consumer)) {
      if (task.isDone()) {
        task.get();
      }
    }
    assertThat(acknowledgedWriteIds.stream().filter(id -> id < expectedWriteId))
        .as("acknowledged writes without an event")
        .filteredOn(id -> !receivedWriteIds.contains(id))
        .isEmpty();
  }

  /** Returns a lower bound of the counter's version. */
  public long getVerifiedVersion() {
    return verifiedVersion.get();
  }

  private Void writeVersions() throws Exception {
    while (isWriting) {
      try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
          Statement statement = connection.createStatement()) {
        while (isWriting) {
          long writeId = lastWriteId.incrementAndGet();
          statement.execute(
              "UPDATE " + table + " SET version = version + 1, write_id = " + writeId);
          acknowledgedWriteIds.add(writeId);
          Thread.sleep(writeIntervalMs);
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
            SubscriptionRequest.builder()
                .shard(shard)
                .table(table)
                .from(StartPosition.earliest())
                .build());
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
        long writeId = events.get(index).after().getLong("write_id");
        receivedWriteIds.add(writeId);
        lastReceivedWriteId.set(writeId);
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
