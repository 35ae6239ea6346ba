package io.tidemark.testkit.observe;

import io.tidemark.client.JdbcClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.RecordedRow;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.workload.BenchSchema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads several rows through a Java client, which chooses the copy, and passes each response's
 * token on to the other observers. Not thread-safe.
 */
final class ClientObserver {
  private static final long INTERVAL_MS = 20;

  private final ObservedShard shard;
  private final String name;
  private final BooleanSupplier isStopped;
  private final ReadGenerator planner;

  ClientObserver(ObservedShard shard, String name, BooleanSupplier isStopped) {
    this.shard = shard;
    this.name = name;
    this.isStopped = isStopped;
    planner = new ReadGenerator(shard);
  }

  void recordReads(TidemarkClient client) throws InterruptedException {
    for (; !isStopped.getAsBoolean(); Thread.sleep(INTERVAL_MS)) {
      ObservedShard.ObservedChange change = planner.selectChange();
      List<RowId> rows = ReadGenerator.drawRows(change.row());
      long startUs = shard.clock().getTimeUs();
      try {
        ReadResult result =
            client.read(
                change.token(),
                shard.schema().getTable(change.row().table()),
                rows.stream().map(row -> Key.of(row.id())).toList());
        List<@Nullable RecordedRow> images = new ArrayList<>();
        result.rows().forEach(row -> images.add(BenchSchema.toImage(row)));
        shard.recordRead(
            name,
            result.nodeId(),
            change.token(),
            rows,
            images,
            result.token().position(),
            startUs);
        shard.publishChange(result.token(), change.row());
        shard.countCase(name + "_reads");
        recordRelatedRead(client, planner.selectChange());
      } catch (TidemarkException e) {
        recordRefusal(e);
      }
    }
  }

  /**
   * Reads an order and its children from one state, each by key or by a {@code where} on its id.
   */
  private void recordRelatedRead(TidemarkClient client, ObservedShard.ObservedChange change)
      throws InterruptedException {
    List<RowId> rows = ReadGenerator.listRelatedRows(change.row());
    List<ReadRequest> requests = new ArrayList<>();
    for (RowId row : rows) {
      String table = shard.schema().getTable(row.table()).toString();
      requests.add(
          ThreadLocalRandom.current().nextBoolean()
              ? ReadRequest.of(table, Key.of(row.id()))
              : ReadRequest.ofWhere(table, "id", row.id()));
    }
    long startUs = shard.clock().getTimeUs();
    MultiReadResult result = client.read(change.token(), requests);
    List<@Nullable RecordedRow> images = new ArrayList<>();
    for (ReadResult part : result.results()) {
      part.rows().forEach(row -> images.add(BenchSchema.toImage(row)));
      if (part.rows().isEmpty()) {
        images.add(null);
      }
    }
    shard.recordRead(
        name, result.nodeId(), change.token(), rows, images, result.token().position(), startUs);
    shard.publishChange(result.token(), change.row());
    shard.countCase(name + "_related_reads");
  }

  void recordSqlReads(JdbcClient jdbc) throws InterruptedException {
    for (; !isStopped.getAsBoolean(); Thread.sleep(INTERVAL_MS)) {
      ObservedShard.ObservedChange change = planner.selectChange();
      long startUs = shard.clock().getTimeUs();
      try (Connection connection = jdbc.openReplicaConnection(change.token())) {
        shard.recordSqlRead(name, "unknown", change, connection, startUs);
        shard.countCase(name + "_reads");
      } catch (TidemarkException e) {
        recordRefusal(e);
      } catch (SQLException e) {
        shard.recordSqlError(name, e);
      }
    }
  }

  private void recordRefusal(TidemarkException error) {
    shard
        .history()
        .append(
            new HistoryRecord.Refusal(
                name,
                shard.getShard(),
                error.toString(),
                error.isRetryable(),
                shard.clock().getTimeUs()));
  }
}
