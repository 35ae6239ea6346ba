package io.tidemark.testkit.group;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.GroupConsumer;
import io.tidemark.client.GroupOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes open-loop to one shard and measures a group whose handler calls take 50 to 500 ms. The
 * arguments are the client configuration file and a {@link Scenario}.
 */
final class HandlerBenchmark {
  private enum Scenario {
    NO_FAILURES,
    SLOW_CALLS,
    RETRIES,
    DELETES,
    HOT_KEY,
    DEAD_LETTERS
  }

  private static final int THREAD_COUNT = 1000;
  private static final long WARMUP_MS = 6000;
  private static final long MEASURED_MS = 20_000;
  private static final long WRITE_INTERVAL_MS = 20;
  private static final long POISON_TIME_MS = 10_000;
  private static final String HOT_ID = "hot";

  private final Scenario scenario;
  private final String table = "shop.orders_" + UUID.randomUUID().toString().replace("-", "");
  private final List<String> ids = new ArrayList<>();
  private final Map<Key, Token> lastTokens = new ConcurrentHashMap<>();
  private final AtomicLong measuredEventCount = new AtomicLong();
  private final AtomicLong busyMs = new AtomicLong();
  private final AtomicLong maxDelayMs = new AtomicLong();
  private final AtomicLong reorderedCount = new AtomicLong();
  private final AtomicLong deadLetterCount = new AtomicLong();
  private final AtomicLong unfinishedCount = new AtomicLong();
  private volatile long startMs;

  private HandlerBenchmark(Scenario scenario) {
    this.scenario = scenario;
  }

  public static void main(String[] arguments) throws Exception {
    new HandlerBenchmark(Scenario.valueOf(arguments[1]))
        .runScenario(ClientConfig.load(Path.of(arguments[0])));
  }

  private void runScenario(ClientConfig config) throws Exception {
    GroupOptions options =
        GroupOptions.of(table).withParallelism(THREAD_COUNT).withDrainTimeout(Duration.ZERO);
    if (scenario == Scenario.DEAD_LETTERS) {
      options =
          options.withDeadLetterHandler(3, (event, error) -> deadLetterCount.incrementAndGet());
    }
    var request = SubscriptionRequest.builder().table(table).build();
    try (TidemarkClient client = TidemarkClient.connect(config);
        JdbcClient jdbc = JdbcClient.connect(config);
        Connection connection = jdbc.getPrimaryDataSource(0).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE IF NOT EXISTS shop");
      statement.execute(
          "CREATE TABLE " + table + " (id CHAR(36) PRIMARY KEY, version INT DEFAULT 0)");
      try (GroupConsumer consumer = client.joinGroup(options, request, this::handleEvent)) {
        while (consumer.getOwnedShards().isEmpty()) {
          Thread.sleep(10);
        }
        long maxWriteLagMs = writeEvents(statement);
        // One write, because concurrent scenarios share the output.
        String report =
            String.format(
                "scenario=%s events_per_s=%d busy_percent=%.1f max_delay_ms=%d unfinished=%d"
                    + " dead_letters=%d reordered=%d max_write_lag_ms=%d",
                scenario,
                measuredEventCount.get() * 1000 / MEASURED_MS,
                100.0 * busyMs.get() / (MEASURED_MS * THREAD_COUNT),
                maxDelayMs.get(),
                unfinishedCount.get() - deadLetterCount.get(),
                deadLetterCount.get(),
                reorderedCount.get(),
                maxWriteLagMs);
        System.out.println(report);
      }
    }
  }

  /** Returns the longest time from a scheduled write to its commit. */
  private long writeEvents(Statement statement) throws SQLException, InterruptedException {
    // 1,500 events/s is one shard's load, and 4,000 exceed what the threads can handle.
    int eventsPerInterval = scenario == Scenario.HOT_KEY ? 30 : 80;
    long maxLagMs = 0;
    startMs = System.currentTimeMillis();
    for (long timeMs = 0; timeMs <= WARMUP_MS + MEASURED_MS; timeMs += WRITE_INTERVAL_MS) {
      Thread.sleep(Math.max(0, startMs + timeMs - System.currentTimeMillis()));
      changeRows(statement, eventsPerInterval);
      maxLagMs = Math.max(maxLagMs, System.currentTimeMillis() - startMs - timeMs);
      if (scenario == Scenario.DEAD_LETTERS && timeMs == POISON_TIME_MS) {
        unfinishedCount.addAndGet(
            statement.executeUpdate("INSERT INTO " + table + " VALUES ('a', -1), ('b', -1)"));
        statement.execute("ALTER TABLE " + table + " ADD COLUMN note TEXT");
      }
    }
    return maxLagMs;
  }

  private void changeRows(Statement statement, int eventCount) throws SQLException {
    Random random = ThreadLocalRandom.current();
    var upsert =
        new StringJoiner(
            "'), ('",
            "INSERT INTO " + table + " (id) VALUES ('",
            "') ON DUPLICATE KEY UPDATE version = version + 1");
    var delete = new StringJoiner("', '", "DELETE FROM " + table + " WHERE id IN ('", "')");
    for (int index = 0; index < eventCount; index++) {
      int percentile = ids.isEmpty() ? 99 : random.nextInt(100);
      int recentIndex =
          Math.max(0, ids.size() - 1 - random.nextInt(Math.min(ids.size() + 1, 2000)));
      if (scenario == Scenario.DELETES && percentile < 2) {
        delete.add(ids.remove(recentIndex));
      } else if (scenario == Scenario.HOT_KEY && percentile < 10) {
        upsert.add(HOT_ID);
      } else if (percentile < 30) {
        upsert.add(ids.get(recentIndex));
      } else {
        ids.add(UUID.randomUUID().toString());
        upsert.add(ids.get(ids.size() - 1));
      }
    }
    unfinishedCount.addAndGet(eventCount);
    statement.execute(upsert.toString());
    if (scenario == Scenario.DELETES) {
      statement.execute(delete.toString());
    }
  }

  private void handleEvent(ChangeEvent event) throws IOException, InterruptedException {
    if (event.key() == null) {
      return;
    }
    // An insert has no earlier event of its own key to wait for.
    if (event.before() == null) {
      maxDelayMs.accumulateAndGet(
          System.currentTimeMillis() - event.transaction().commitTimeMs(), Math::max);
    }
    Random random = ThreadLocalRandom.current();
    boolean isSlow = scenario == Scenario.SLOW_CALLS && random.nextInt(100) == 0;
    long durationMs = isSlow ? 5000 : random.nextLong(50, 501);
    Thread.sleep(durationMs);
    long measuredTimeMs = System.currentTimeMillis() - startMs - WARMUP_MS;
    boolean isMeasured = measuredTimeMs >= 0 && measuredTimeMs < MEASURED_MS;
    busyMs.addAndGet(isMeasured ? durationMs : 0);
    if ((scenario == Scenario.RETRIES && random.nextInt(5) == 0)
        || (event.after() != null && event.after().getInt("version") < 0)) {
      throw new IOException("injected");
    }
    Token previous = lastTokens.put(event.key(), event.token());
    if (previous != null && !event.token().isAfter(previous)) {
      reorderedCount.incrementAndGet();
    }
    unfinishedCount.decrementAndGet();
    measuredEventCount.addAndGet(isMeasured ? 1 : 0);
  }
}
