package io.tidemark.server.admin;

import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Samples the rows for whose locks transactions wait on the local MySQL server. Concurrent requests
 * share one sampling. Thread-safe.
 */
public final class LockWaitRoute implements AutoCloseable {
  static final String PATH = "/v1/admin/lock-waits";

  private static final int SAMPLE_COUNT = 20;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int MAX_ROW_COUNT = 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  // The lookup by id avoids a scan of all granted locks, of which a bulk change has millions.
  private static final String WAITS_SQL =
      """
      SELECT CONCAT(OBJECT_SCHEMA, '.', OBJECT_NAME) AS table_name, INDEX_NAME AS index_name,
        LOCK_DATA AS lock_data, COUNT(*) AS waiter_count
      FROM (SELECT DISTINCT ENGINE AS engine_name, REQUESTING_ENGINE_LOCK_ID AS lock_id
        FROM performance_schema.data_lock_waits) waits
      STRAIGHT_JOIN performance_schema.data_locks ON ENGINE_LOCK_ID = lock_id AND ENGINE = engine_name
      GROUP BY table_name, index_name, lock_data""";

  /**
   * A locked row or gap.
   *
   * @param key the index's values, as MySQL prints them
   * @param waiters the mean number of transactions that waited for it
   */
  public record LockedRow(String table, String index, String key, double waiters) {}

  /** The response's body, with the most contended row first. */
  public record LockWaits(List<LockedRow> rows) {}

  private final MysqlEndpoint mysql;
  private final GuardedScheduler executor = new GuardedScheduler("lock-waits", 1);
  private @Nullable CompletableFuture<LockWaits> sampling;

  LockWaitRoute(MysqlEndpoint mysql, HttpRouter router) {
    this.mysql = mysql;
    router.addRoute(
        HttpMethod.GET,
        PATH,
        HttpRouter.Access.ADMIN_KEY,
        request -> joinSampling().thenApply(ApiResponse::ofJson));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private synchronized CompletableFuture<LockWaits> joinSampling() {
    if (sampling == null || sampling.isDone()) {
      sampling = CompletableFuture.supplyAsync(this::sampleWaits, executor);
    }
    return sampling;
  }

  private LockWaits sampleWaits() {
    Map<List<String>, Long> waiterCounts = new HashMap<>();
    try (AdminSession session = new AdminSession(mysql)) {
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
        for (AdminSession.ResultRow row : session.execute(TIMEOUT, WAITS_SQL)) {
          waiterCounts.merge(
              List.of(row.get("table_name"), row.get("index_name"), row.get("lock_data")),
              Long.parseLong(row.get("waiter_count")),
              Long::sum);
        }
      }
    } catch (SQLException e) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "cannot read MySQL's lock waits: " + e, e);
    }
    return new LockWaits(
        waiterCounts.entrySet().stream()
            .map(entry -> createRow(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingDouble(LockedRow::waiters).reversed())
            .limit(MAX_ROW_COUNT)
            .toList());
  }

  private static LockedRow createRow(List<String> names, long waiterCount) {
    return new LockedRow(
        names.get(0), names.get(1), names.get(2), (double) waiterCount / SAMPLE_COUNT);
  }
}
