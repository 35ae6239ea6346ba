package io.tidemark.server.read;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.mysql.catalog.CachePolicy;
import io.tidemark.mysql.charset.Collation;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ColumnType;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.change.CacheEffect;
import io.tidemark.server.change.CacheEffect.InvalidateTable;
import io.tidemark.server.change.CacheEffect.PutRow;
import io.tidemark.server.change.DecodedTransaction;
import io.tidemark.server.change.DecodedTransactionSource;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;
import io.tidemark.server.watermark.ServingState;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The real read path over a model of one table, which keeps the state at every position. The test
 * decides when a query takes its snapshot and when it returns. Thread-safe.
 */
public final class TestShard implements ShardCopy, DecodedTransactionSource, RowLoader {
  public static final long HISTORY_ID = 77;
  public static final TableName TABLE = new TableName("shop", "orders");
  public static final Principal PRINCIPAL = new Principal("test", List.of("shop.*"), false);
  public static final TableSchema SCHEMA =
      new TableSchema(
          TABLE,
          List.of(
              new Column("id", ColumnType.BIGINT, false, false, 0, 0),
              new Column("value", ColumnType.VARCHAR, false, false, 0, 0)),
          List.of(0));

  public static final CachePolicy POLICY = CachePolicy.of(SCHEMA, index -> Collation.UNKNOWN);

  /** A query that has not returned. */
  public record Load(List<Key> keys, long schemaEpoch, CompletableFuture<RowSet> result) {}

  public final BlockingQueue<Load> loads = new LinkedBlockingQueue<>();
  public final ServingState servingState = new ServingState();
  public final MeterRegistry registry = new SimpleMeterRegistry();
  public final MemoryBudget memory = new MemoryBudget(new SimpleMeterRegistry());
  public final ShardReader reader;

  /** Whether only a node can check a token of another history, as for a gateway. */
  public volatile boolean isGateway;

  /** Whether a read whose token precedes DDL needs no verification. */
  public volatile boolean hasStableKeys = true;

  private final Watermarks watermarks = new Watermarks();
  private final CachePolicy policy;
  private final List<Map<Key, Row>> states = new CopyOnWriteArrayList<>(List.of(Map.of()));
  private final Map<Long, DecodedTransaction> transactions = new ConcurrentHashMap<>();

  public TestShard() {
    this(ReadSettings.DEFAULTS, POLICY);
  }

  public TestShard(ReadSettings settings, CachePolicy policy) {
    this.policy = policy;
    var overlay =
        ChangeOverlay.create(
            this, null, Runnable::run, settings.cacheBytes(), settings.maxResultBytes(), memory);
    reader = new ShardReader(this, this, this, overlay, settings, System::nanoTime, registry);
    servingState.update(NodeRole.REPLICA, true);
    watermarks.publishVisible(0);
  }

  /** Returns settings with one query at a time and the given limits. */
  public static ReadSettings createSettings(long cacheBytes, long maxWaitingBytes, int maxKeys) {
    return new ReadSettings(
        cacheBytes,
        Duration.ofHours(1),
        maxKeys,
        1 << 20,
        maxWaitingBytes,
        Duration.ofSeconds(60),
        1,
        2 * maxKeys,
        Duration.ofSeconds(2),
        1,
        1);
  }

  public static List<ReadRequest> createRequests(List<Key> keys) {
    return List.of(ReadRequest.of(TABLE, keys));
  }

  public static List<Key> createKeys(long... ids) {
    return Arrays.stream(ids).mapToObj(id -> Key.of(id)).toList();
  }

  /** Feeds the transaction of {@link #logChange} to MySQL. */
  public synchronized long feedChange(String value, long... ids) {
    long position = logChange(value, ids);
    watermarks.submitted().advance(position);
    return position;
  }

  /** Logs a transaction that sets the rows to {@code value}, or deletes them if it is null. */
  public synchronized long logChange(String value, long... ids) {
    Map<Key, Row> state = new HashMap<>(states.get(states.size() - 1));
    List<CacheEffect> images = new ArrayList<>();
    for (long id : ids) {
      Row row = value == null ? null : Row.of(SCHEMA, id, value);
      Row before = state.put(Key.of(id), row);
      images.add(new PutRow(SCHEMA, policy, Key.of(id), before, row));
    }
    long position = states.size();
    states.add(state);
    transactions.put(
        position, new DecodedTransaction(position, policy.isCacheable() ? images : List.of()));
    watermarks.durable().advance(position);
    return position;
  }

  /** Feeds a change and makes it visible. */
  public long commitChange(String value, long... ids) {
    long position = feedChange(value, ids);
    watermarks.publishVisible(position);
    return position;
  }

  /** Logs a transaction that removes every row without row images. */
  public synchronized long logTruncate() {
    states.add(Map.of());
    watermarks.durable().advance(states.size() - 1);
    return states.size() - 1;
  }

  /** Logs a transaction that removes every row, and has only a cascade event for that. */
  public synchronized long logCascade() {
    long position = states.size();
    transactions.put(
        position,
        new DecodedTransaction(
            position, List.of(new InvalidateTable(TABLE, InvalidateTable.Cause.UNLOGGED_CHANGE))));
    return logTruncate();
  }

  /** Commits DDL on {@code table} that keeps all rows. */
  public synchronized long commitDdl(TableName table) {
    long position = logChange(null);
    transactions.put(
        position,
        new DecodedTransaction(
            position, List.of(new InvalidateTable(table, InvalidateTable.Cause.DDL))));
    watermarks.submitted().advance(position);
    watermarks.publishVisible(position);
    return position;
  }

  public Row[] getRows(long position, List<Key> keys) {
    return keys.stream().map(states.get((int) position)::get).toArray(Row[]::new);
  }

  /** Returns the rows at {@code snapshotPosition} from {@code load}. */
  public void completeLoad(Load load, long snapshotPosition) {
    Row[] rows = getRows(snapshotPosition, load.keys());
    load.result().complete(new RowSet(SCHEMA, policy, rows, watermarks.submitted().get()));
  }

  @Override
  public CompletableFuture<List<RowSet>> loadRows(
      List<ReadRequest> requests, long minPosition, long schemaEpoch) {
    Load load = new Load(requests.get(0).keys(), schemaEpoch, new CompletableFuture<>());
    loads.add(load);
    return load.result().thenApply(List::of);
  }

  @Override
  public boolean hasStableKeys(
      TableName table, List<String> keyColumns, long position, long lastPosition) {
    return hasStableKeys;
  }

  @Override
  public DecodedTransaction getDecoded(long position) {
    return transactions.get(position);
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public NodeRole getRole() {
    return servingState.getRole();
  }

  @Override
  public boolean verifyEarlierToken(long historyId, long position) {
    return !isGateway && ShardCopy.super.verifyEarlierToken(historyId, position);
  }

  @Override
  public long getHistoryId() {
    return HISTORY_ID;
  }

  @Override
  public Watermarks watermarks() {
    return watermarks;
  }
}
