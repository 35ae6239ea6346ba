package io.tidemark.server.read;

import static io.tidemark.server.read.TestShard.PRINCIPAL;
import static io.tidemark.server.read.TestShard.SCHEMA;
import static io.tidemark.server.read.TestShard.TABLE;
import static io.tidemark.server.read.TestShard.createKeys;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryAccount;
import io.tidemark.server.quarantine.QuarantineReason;
import io.tidemark.server.quarantine.QuarantinedException;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadDispatcherTest {
  private final TestShard shard = new TestShard();
  private final Watermarks watermarks = shard.watermarks();
  private long timeoutMs = 60_000;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ReadDispatcher dispatcher =
      new ReadDispatcher(shard.reader, channel.eventLoop(), new FairLimit(1 << 20), shard.memory);

  @Test
  void eventGateReleasesACachedReadWithoutMysql() {
    long position = shard.logChange("new", 1);
    CompletableFuture<Row> result = submitRead(position, 1);
    assertThat(result).isNotDone();

    watermarks.primaryVisible().advance(position);
    channel.runPendingTasks();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    assertThat(watermarks.isApplyRequested()).isFalse();
  }

  @Test
  void onlyDdlOnItsOwnTableKeepsAReadWithAnEarlierTokenFromBeingAHit() {
    shard.hasStableKeys = false;
    long position = shard.commitChange("old", 1);
    shard.commitDdl(new TableName("shop", "ledger"));
    assertThat(shard.reader.tryRead(position, TABLE, createKeys(1))).isNotNull();

    long ddlPosition = shard.commitDdl(TABLE);
    shard.commitChange("new", 1);
    assertThat(shard.reader.tryRead(position, TABLE, createKeys(1))).isNull();
    assertThat(shard.reader.tryRead(ddlPosition, TABLE, createKeys(1))).isNotNull();
  }

  @Test
  void missOverlaysTheLogAndFillsTheCacheWhileMysqlIsFarBehind() {
    shard.commitChange("old", 1, 2);
    watermarks.quarantine().invalidateCachedRows();
    IntStream.range(0, 5_000).forEach(index -> shard.logChange("version " + index, 1));
    long position = shard.logChange("new", 1);
    watermarks.primaryVisible().advance(position);

    CompletableFuture<Row> result = submitRead(position, 1, 2);
    completeLoad();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    assertThat(submitRead(position, 2)).isCompletedWithValue(Row.of(SCHEMA, 2, "old"));
    assertThat(watermarks.isApplyRequested()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unresolvedOrFailedOverlayFallsBackOnce(boolean isFailed) {
    long position = shard.feedChange("new", 1);
    watermarks.primaryVisible().advance(position);
    CompletableFuture<Row> result = submitRead(position, 1, 2);
    watermarks.submitted().advance(shard.logCascade());
    watermarks.primaryVisible().advance(position + 1);
    if (isFailed) {
      shard
          .loads
          .remove()
          .result()
          .completeExceptionally(TidemarkException.of(ErrorCode.UNKNOWN_TABLE, "not created yet"));
      channel.runPendingTasks();
    } else {
      completeLoad();
    }
    assertThat(result).isNotDone();
    assertThat(shard.loads).isEmpty();

    watermarks.publishVisible(position);
    channel.runPendingTasks();
    completeLoad();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
  }

  @Test
  void missAfterAnUnloggedChangeWaitsForMysqlAndSuspendsBatchingTemporarily() {
    shard.logCascade();
    long position = shard.feedChange("new", 1);
    watermarks.primaryVisible().advance(position);
    CompletableFuture<Row> result = submitRead(position, 1, 2);
    assertThat(shard.loads).isEmpty();
    assertThat(watermarks.isApplyRequested()).isTrue();

    watermarks.publishVisible(position);
    channel.runPendingTasks();
    shard.completeLoad(shard.loads.remove(), position);
    channel.runPendingTasks();

    assertThat(result).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    IntStream.range(0, 200).forEach(index -> shard.commitChange("later", 3));
    assertThat(watermarks.isApplyRequested()).isFalse();
  }

  @Test
  void timeoutEndsTheWaitForMysqlButNotAnOverlay() throws InterruptedException {
    long position = shard.feedChange("new", 1);
    watermarks.primaryVisible().advance(position);
    shard.feedChange("newer", 1);
    timeoutMs = 1;
    channel.freezeTime();
    CompletableFuture<Row> overlaidResult = submitRead(position, 1, 2);
    completeLoad();
    CompletableFuture<Row> queriedResult = submitRead(position, 1, 3);

    Thread.sleep(2 * timeoutMs);
    channel.advanceTimeBy(1, TimeUnit.SECONDS);
    channel.runPendingTasks();
    assertThatThrownBy(() -> queriedResult.getNow(null))
        .hasMessageContaining("did not become visible");

    watermarks.primaryVisible().advance(position + 1);
    channel.runPendingTasks();
    assertThat(overlaidResult).isCompletedWithValue(Row.of(SCHEMA, 1, "newer"));
  }

  @Test
  void unsentResultsAreBoundedAndASharedOneCountsOnce() {
    long position = shard.commitChange("x".repeat(10_000), 1, 2);
    watermarks.quarantine().invalidateCachedRows();
    MemoryAccount account = shard.memory.getAccount("query_results", 0);
    long usedBytes = account.getAvailableCapacityBytes() - 5_000;
    account.addBytes(usedBytes);
    var results = LongStream.of(1, 1, 2).mapToObj(id -> submitRead(position, id)).toList();

    shard.completeLoad(shard.loads.remove(), position);
    completeLoad();

    assertThat(results)
        .map(CompletableFuture::isCompletedExceptionally)
        .containsExactly(false, false, true);
    assertThat(account.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void quarantinedReplicaAnswersOnlyRowsOfLaterEvents() {
    long position = shard.commitChange("old", 1);
    markTable(position);
    assertQuarantined(submitRead(position, 1));
    assertThat(shard.loads).isEmpty();

    position = shard.commitChange("new", 1);
    assertThat(submitRead(position, 1)).isCompletedWithValue(Row.of(SCHEMA, 1, "new"));
    assertQuarantined(submitRead(position, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quarantineDuringQueryDiscardsItsResult(boolean isLifted) {
    CompletableFuture<Row> result = submitRead(0, 1);
    markTable(0);
    if (isLifted) {
      watermarks.quarantine().liftMarks(List.of(TABLE), 0);
    }
    completeLoad();
    assertQuarantined(result);
    assertThat(shard.reader.tryRead(0, TABLE, createKeys(1))).isNull();
  }

  @Test
  void replicaAnswersAllButTheQuarantinedKeys() {
    markTable(0);
    watermarks.quarantine().narrowToKeys(TABLE, Set.copyOf(createKeys(2)), 0);
    assertQuarantined(submitRead(0, 1, 2));
    CompletableFuture<Row> result = submitRead(0, 1);
    completeLoad();
    assertThat(result).isCompletedWithValue(null);
  }

  @Test
  void quarantinedPrimaryAnswersWithoutCaching() {
    markTable(0);
    shard.servingState.update(NodeRole.PRIMARY, true);
    CompletableFuture<Row> result = submitRead(0, 1);
    completeLoad();
    assertThat(result).isCompletedWithValue(null);

    shard.servingState.update(NodeRole.REPLICA, true);
    assertQuarantined(submitRead(0, 1));
  }

  @Test
  void cascadeEventInvalidatesCachedRowsAndRunningQueries() {
    long position = shard.commitChange("old", 1);
    submitRead(position, 2);
    position = shard.logCascade();
    watermarks.primaryVisible().advance(position);
    completeLoad();
    assertThat(shard.reader.tryRead(position, TABLE, createKeys(1))).isNull();
    assertThat(shard.reader.tryRead(position, TABLE, createKeys(2))).isNull();
  }

  private void markTable(long position) {
    watermarks.quarantine().markTables(List.of(TABLE), QuarantineReason.COMPARISON, position);
  }

  private void completeLoad() {
    shard.completeLoad(shard.loads.remove(), watermarks.visible().get());
    channel.runPendingTasks();
  }

  private static void assertQuarantined(CompletableFuture<Row> result) {
    assertThatThrownBy(() -> result.getNow(null)).matches(QuarantinedException::isCauseOf);
  }

  /** Returns the future row of the first id. */
  private CompletableFuture<Row> submitRead(long position, long... ids) {
    CompletableFuture<Row> result = new CompletableFuture<>();
    dispatcher.submitRequest(
        new GatedRequest.Read(
            PRINCIPAL, position, timeoutMs, TestShard.createRequests(createKeys(ids))) {
          @Override
          protected void onRows(List<RowSet> results) {
            result.complete(results.get(0).rows()[0]);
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
