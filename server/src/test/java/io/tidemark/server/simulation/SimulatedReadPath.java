package io.tidemark.server.simulation;

import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.read.ChangeOverlay;
import io.tidemark.server.read.GatedRequest;
import io.tidemark.server.read.ReadDispatcher;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.read.ShardCopy;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The product's read gate, row cache and query scheduler over a node's modelled MySQL. */
final class SimulatedReadPath implements ShardCopy {
  private static final Principal PRINCIPAL =
      new Principal("simulation", List.of(Principal.ALL_TABLES), false);
  private static final TableName TABLE = TableState.SCHEMA.getTable();
  private static final long TIMEOUT_MS = 1000;
  private static final TableState WRONG_TABLE =
      new TableState(
          0, GtidSet.EMPTY, TableState.KEYS.stream().mapToLong(key -> Long.MIN_VALUE).toArray());

  /** The default cache grows with the heap, and the tests create many. */
  private static final ReadSettings SETTINGS =
      SettingsBinder.bind(Map.of("cache_bytes", "16MiB"), ReadSettings.class);

  private final SimulatedNode node;
  private final Scheduler scheduler;
  private final History history;
  private final ShardReader reader;
  private final ReadDispatcher dispatcher;

  SimulatedReadPath(SimulatedNode node) {
    this.node = node;
    scheduler = node.machine.scheduler;
    history = node.machine.history;
    var memory = new MemoryBudget(new CompositeMeterRegistry());
    ScheduledExecutorService executor = createExecutor(node.process);
    reader =
        new ShardReader(
            this,
            this::decodeTransaction,
            (requests, minPosition, schemaEpoch) -> queryRows(requests),
            ChangeOverlay.create(
                this::decodeTransaction,
                null,
                executor,
                SETTINGS.cacheBytes(),
                SETTINGS.maxResultBytes(),
                memory),
            SETTINGS,
            scheduler::getTimeNs,
            new CompositeMeterRegistry());
    dispatcher = new ReadDispatcher(reader, executor, new FairLimit(1 << 20), memory);
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public NodeRole getRole() {
    return node.servingState.getRole();
  }

  @Override
  public long getHistoryId() {
    return Objects.requireNonNull(node.consensus.getLog().getGenesis()).historyId();
  }

  @Override
  public Watermarks watermarks() {
    return node.watermarks;
  }

  /** Reads as a listener does, checks the answer, and passes on the response token's position. */
  void readRows(int position, List<Key> keys, LongConsumer tokenReceiver) {
    List<ReadRequest> requests =
        position % 2 == 0
            ? List.of(ReadRequest.of(TABLE, keys))
            : keys.stream().map(key -> ReadRequest.of(TABLE, List.of(key))).toList();
    GatedRequest.Read request =
        new GatedRequest.Read(PRINCIPAL, position, TIMEOUT_MS, requests) {
          @Override
          protected void onRows(List<RowSet> results) {
            RowSet rows =
                createRowSet(
                    results.stream()
                        .flatMap(result -> Arrays.stream(result.rows()))
                        .toArray(Row[]::new),
                    results.get(0).position());
            history.checkRead(node.machine.id, position, keys, rows);
            if (position > node.watermarks.visible().get()) {
              history.incrementCount("misses answered ahead of MySQL");
            }
            tokenReceiver.accept(rows.position());
          }

          @Override
          protected void onFailure(TidemarkException error) {
            checkError(error);
          }
        };
    try {
      reader.checkServing();
      RowSet cached = reader.tryRead(position, TABLE, keys);
      if (cached == null) {
        dispatcher.submitRequest(request);
      } else {
        history.checkRead(node.machine.id, position, keys, cached);
        if (position > node.watermarks.visible().get()) {
          history.incrementCount("reads ahead of MySQL");
        }
      }
    } catch (TidemarkException e) {
      checkError(e);
    }
  }

  void waitForPosition(int position) {
    dispatcher.submitRequest(
        new GatedRequest.Wait(PRINCIPAL, position, TIMEOUT_MS) {
          @Override
          protected void onVisible(long visiblePosition) {
            MysqlModel mysql = node.database.server;
            boolean isStale =
                mysql != null
                    && mysql.process.isAlive()
                    && (mysql.data.getPosition() < position || mysql.data.hasWrongRows());
            scheduler.checkInvariant(
                Invariant.WAIT_ENDS_AFTER_VISIBILITY, !isStale, node.machine.id);
          }

          @Override
          protected void onFailure(TidemarkException error) {
            checkError(error);
          }
        });
  }

  private void checkError(TidemarkException error) {
    history.incrementCount("refusals");
    scheduler.checkInvariant(
        Invariant.ERRORS_ARE_RETRYABLE, error instanceof RetryableException, error);
  }

  private @Nullable DecodedTransaction decodeTransaction(long position) {
    Transaction transaction = node.consensus.getLog().findTransaction(position);
    if (transaction == null) {
      return null;
    }
    if (transaction.isDdl()) {
      return new DecodedTransaction(
          position,
          List.of(new InvalidateTable(TableState.SCHEMA.getTable(), InvalidateTable.Cause.DDL)));
    }
    List<CacheEffect> images = new ArrayList<>();
    for (int keyIndex : transaction.keys()) {
      images.add(
          new PutRow(
              TableState.SCHEMA,
              TableState.CACHE_POLICY,
              TableState.KEYS.get(keyIndex),
              null,
              TableState.createRow(keyIndex, transaction.getVersion())));
    }
    return new DecodedTransaction(position, images);
  }

  /** The query runs later, on whichever server process is there then. */
  private CompletableFuture<List<RowSet>> queryRows(List<ReadRequest> requests) {
    history.incrementCount("queries");
    CompletableFuture<List<RowSet>> result = new CompletableFuture<>();
    node.process.scheduleAction(
        scheduler.drawLatencyUs(10_000),
        () -> {
          MysqlModel mysql = node.database.server;
          if (mysql == null || !mysql.process.isRunning()) {
            result.completeExceptionally(new IOException("the query failed"));
            return;
          }
          if (mysql.data.hasWrongRows()) {
            history.incrementCount("queries of wrong rows");
          }
          TableState snapshot = mysql.data.hasWrongRows() ? WRONG_TABLE : mysql.data.getTable();
          node.process.scheduleAction(
              scheduler.drawLatencyUs(10_000),
              () ->
                  result.complete(
                      requests.stream()
                          .map(
                              request ->
                                  createRowSet(
                                      snapshot.selectRows(request.keys()),
                                      node.watermarks.submitted().get()))
                          .toList()));
        });
    return result;
  }

  private static RowSet createRowSet(@Nullable Row[] rows, long position) {
    return new RowSet(TableState.SCHEMA, TableState.CACHE_POLICY, rows, position);
  }

  /** The dispatcher calls only {@code execute} and {@code schedule}, and ignores their results. */
  private static ScheduledExecutorService createExecutor(SimulatedProcess process) {
    return (ScheduledExecutorService)
        Proxy.newProxyInstance(
            SimulatedReadPath.class.getClassLoader(),
            new Class<?>[] {ScheduledExecutorService.class},
            (proxy, method, arguments) -> {
              long delayUs =
                  arguments.length == 1
                      ? 50
                      : ((TimeUnit) arguments[2]).toMicros((long) arguments[1]);
              process.scheduleAction(delayUs, (Runnable) arguments[0]);
              return null;
            });
  }
}
