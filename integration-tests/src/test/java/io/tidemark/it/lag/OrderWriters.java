package io.tidemark.it.lag;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/** Closed-loop writers that update uniformly chosen rows of one table. Thread-safe. */
final class OrderWriters {
  static final String TABLE = "shop.orders";

  /** A lower bound of a row's size in InnoDB, its secondary index entry included. */
  static final int ROW_BYTES = 330;

  private static final int BATCH_ROW_COUNT = 1000;

  private final Callable<Connection> connector;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicIntegerArray acknowledgedCounts;
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong lastCommitTimeNs = new AtomicLong(System.nanoTime());
  private final AtomicLong maxPauseNs = new AtomicLong();

  /** Starts the writers, which call {@code connector} again after each error. */
  OrderWriters(Callable<Connection> connector, int rowCount, int writerCount) {
    this.connector = connector;
    acknowledgedCounts = new AtomicIntegerArray(rowCount);
    for (int index = 0; index < writerCount; index++) {
      executor.submit(this::runWriter);
    }
  }

  /** Creates the table with the ids from 0 to {@code rowCount - 1}, each at version 0. */
  static void createTable(Callable<Connection> connector, int rowCount) throws Exception {
    try (Connection connection = connector.call();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE shop");
      statement.execute(
          "CREATE TABLE %s (id INT PRIMARY KEY, version INT, customer INT, note VARBINARY(272), KEY (customer))"
              .formatted(TABLE));
      for (int firstId = 0; firstId < rowCount; firstId += BATCH_ROW_COUNT) {
        statement.execute(
            """
            INSERT INTO %s WITH RECURSIVE ids (id) AS (SELECT %d UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < %d)
            SELECT id, 0, id DIV 10, RANDOM_BYTES(272) FROM ids
            """
                .formatted(TABLE, firstId, Math.min(rowCount, firstId + BATCH_ROW_COUNT)));
      }
    }
  }

  static long readTableBytes(Callable<Connection> connector) throws Exception {
    try (Connection connection = connector.call();
        Statement statement = connection.createStatement()) {
      statement.execute("ANALYZE TABLE " + TABLE);
      ResultSet result =
          statement.executeQuery(
              "SELECT data_length + index_length FROM information_schema.tables WHERE table_name = 'orders'");
      result.next();
      return result.getLong(1);
    }
  }

  long getCommitCount() {
    return commitCount.get();
  }

  int getAcknowledgedCount(int id) {
    return acknowledgedCounts.get(id);
  }

  /** Returns the longest time between two commits since the previous call. */
  long takeMaxPauseMs() {
    return TimeUnit.NANOSECONDS.toMillis(maxPauseNs.getAndSet(0));
  }

  void stop() throws InterruptedException {
    executor.shutdown();
    if (!executor.awaitTermination(2, TimeUnit.MINUTES)) {
      throw new AssertionError("a writer did not stop");
    }
  }

  private Void runWriter() throws Exception {
    while (!executor.isShutdown()) {
      try (Connection connection = connector.call();
          Statement statement = connection.createStatement()) {
        while (!executor.isShutdown()) {
          updateRow(statement, ThreadLocalRandom.current().nextInt(acknowledgedCounts.length()));
        }
      } catch (SQLException primaryMoved) {
        Thread.sleep(20);
      }
    }
    return null;
  }

  private void updateRow(Statement statement, int id) throws SQLException {
    int customer = ThreadLocalRandom.current().nextInt(acknowledgedCounts.length()) / 10;
    statement.execute(
        "UPDATE %s SET version = version + 1, customer = %d, note = RANDOM_BYTES(272) WHERE id = %d"
            .formatted(TABLE, customer, id));
    acknowledgedCounts.incrementAndGet(id);
    commitCount.incrementAndGet();
    long nowNs = System.nanoTime();
    maxPauseNs.accumulateAndGet(
        nowNs - lastCommitTimeNs.getAndAccumulate(nowNs, Math::max), Math::max);
  }
}
