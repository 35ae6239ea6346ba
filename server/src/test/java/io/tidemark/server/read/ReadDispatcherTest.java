package io.tidemark.server.read;

import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.watermark.Watermarks;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadDispatcherTest {
  private final TestShard shard = new TestShard();
  private final Watermarks watermarks = shard.watermarks();
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReadDispatcher dispatcher =
      new ReadDispatcher(shard.reader, channel.eventLoop(), new FairLimit(1 << 20));

  @Test
  void eventGateReleasesACachedReadWithoutMysql() {
    long position = shard.logChange("new", 1);
    CompletableFuture<Row> result = submitRead(position, 1);
    assertThat(result).isNotDone();

    watermarks.primaryVisible().advance(position);
    channel.runPendingTasks();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    assertThat(watermarks.isVisibleExpedited()).isFalse();
  }

  @Test
  void missWaitsForMysqlAndSuspendsBatchingTemporarily() {
    long position = shard.feedChange("new", 1);
    watermarks.primaryVisible().advance(position);
    CompletableFuture<Row> result = submitRead(position, 1, 2);
    assertThat(shard.loads).isEmpty();
    assertThat(watermarks.isVisibleExpedited()).isTrue();

    watermarks.publishVisible(position);
    channel.runPendingTasks();
    shard.completeLoad(shard.loads.remove(), position);
    channel.runPendingTasks();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    IntStream.range(0, 200).forEach(index -> shard.commitChange("later", 3));
    assertThat(watermarks.isVisibleExpedited()).isFalse();
  }

  /** Returns the future row of the first id. */
  private CompletableFuture<Row> submitRead(long position, long... ids) {
    CompletableFuture<Row> result = new CompletableFuture<>();
    dispatcher.submitRequest(
        new GatedRequest.Read(PRINCIPAL, position, 60_000, TABLE, createKeys(ids)) {
          @Override
          protected void onRows(RowSet rows) {
            result.complete(rows.rows()[0]);
          }

          @Override
          protected void onFailure(TidemarkException error) {
            result.completeExceptionally(error);
          }
        });
    channel.runPendingTasks();
    return result;
  }
}
