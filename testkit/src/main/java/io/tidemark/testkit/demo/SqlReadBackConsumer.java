package io.tidemark.testkit.demo;

import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.testkit.load.Percentiles;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.workload.BenchSchema;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * A consumer without tokens: a fixed time after each binlog event it selects the order from a
 * replica, and counts the answers that are older than the event. Thread-safe.
 */
public final class SqlReadBackConsumer implements AutoCloseable {
  /** The read-backs' latency from the scheduled write, and how many were stale or missing. */
  public record Result(Percentiles latency, long staleCount) {}

  private final Connection connection;
  private final PreparedStatement select;
  private final Duration delay;
  private final RunClock clock;
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Histogram latenciesUs = new Histogram(2);
  private long staleCount;
  private @Nullable SQLException failure;

  /** Connects to {@code replica}. */
  public SqlReadBackConsumer(
      MysqlEndpoint replica, TableName orders, Duration delay, RunClock clock) throws SQLException {
    this.delay = delay;
    this.clock = clock;
    connection = replica.openConnection();
    select = connection.prepareStatement("SELECT * FROM " + orders.toSql() + " WHERE id = ?");
  }

  void scheduleReadBack(Row order) {
    executor.schedule(() -> readBack(order), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Waits for the scheduled read-backs and returns their result. */
  public Result awaitResult() throws IOException, InterruptedException {
    return Tasks.awaitResult(
        executor.schedule(
            () -> {
              if (failure != null) {
                throw failure;
              }
              return new Result(Percentiles.of(latenciesUs), staleCount);
            },
            delay.toNanos(),
            TimeUnit.NANOSECONDS));
  }

  @Override
  public void close() throws SQLException {
    executor.shutdownNow();
    connection.close();
  }

  private void readBack(Row order) {
    try {
      select.setLong(1, order.getLong("id"));
      try (ResultSet result = select.executeQuery()) {
        if (!result.next() || result.getLong("version") < order.getLong("version")) {
          staleCount++;
        }
      }
      latenciesUs.recordValue(clock.getTimeUs() - BenchSchema.getScheduledUs(order));
    } catch (SQLException e) {
      failure = e;
    }
  }
}
