package io.tidemark.client;

import io.tidemark.client.internal.routing.Router;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.IndexPrefix;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TidemarkClient} without a cluster, for unit tests of consumers. The test writes rows,
 * and the code under test receives their events and reads them back. Each write is one transaction
 * and is visible at once. Tables need a primary key, and keys compare by their bytes. Thread-safe.
 */
public final class InMemoryClient extends TidemarkClient {
  private static final String NODE_ID = "in-memory";

  private final List<InMemoryShard> shards;
  private final List<InMemoryGroups> groups;
  private final Map<TableName, TableSchema> schemas = new HashMap<>();
  private final Map<TableName, List<List<String>>> indexesByTable = new HashMap<>();
  private final List<Runnable> pendingNotifications = new ArrayList<>();

  /**
   * Serializes all listeners, as an I/O thread does. Never acquired under this client's monitor.
   */
  private final Object listenerLock = new Object();

  private @Nullable ErrorCode readError;
  private final Map<Integer, String> throttleReasonsByShard = new HashMap<>();
  private boolean closed;

  /** Creates {@code shardCount} empty shards, each with all {@code tables}. */
  public InMemoryClient(int shardCount, TableSchema... tables) {
    super(Duration.ZERO);
    shards = IntStream.range(0, shardCount).mapToObj(InMemoryShard::new).toList();
    groups = shards.stream().map(InMemoryGroups::new).toList();
    for (TableSchema schema : tables) {
      schema.checkPrimaryKey();
      schemas.put(schema.getTable(), schema);
      indexesByTable.put(schema.getTable(), new ArrayList<>(List.of(schema.getPrimaryKeyNames())));
    }
  }

  /** Declares a secondary index of {@code database.table}, which a {@code where} needs. */
  public synchronized void addIndex(String table, String... columns) {
    TableSchema schema = getSchema(TableName.parse(table));
    getIndexes(schema)
        .add(
            Stream.of(columns)
                .map(name -> schema.getColumn(schema.getColumnIndex(name)).name())
                .toList());
  }

  /** Inserts or updates the row of {@code values} in {@code database.table}; returns its event. */
  public ChangeEvent putRow(int shard, String table, @Nullable Object... values) {
    Row row = Row.of(getSchema(TableName.parse(table)), values);
    return applyChange(
        () -> getShard(shard).writeRow(row.getSchema(), Objects.requireNonNull(row.getKey()), row));
  }

  /** Deletes an existing row of {@code database.table} and returns its event. */
  public ChangeEvent deleteRow(int shard, String table, Key key) {
    TableSchema schema = getSchema(TableName.parse(table));
    return applyChange(() -> getShard(shard).writeRow(schema, schema.normalizeKey(key), null));
  }

  /** Makes every read and wait fail with {@code code}, until it is set to null. */
  public synchronized void setReadError(@Nullable ErrorCode code) {
    readError = code;
  }

  /**
   * Makes {@link #checkThrottle} return {@code reason} for {@code shard}, until it is set to null.
   */
  public synchronized void setThrottleReason(int shard, @Nullable String reason) {
    ClientConfig.checkShard(shard, shards.size());
    throttleReasonsByShard.compute(shard, (unused, previous) -> reason);
  }

  @Override
  public CompletableFuture<Optional<String>> checkThrottleAsync(int shard) {
    return runRequest(
        () -> {
          ClientConfig.checkShard(shard, shards.size());
          return Optional.ofNullable(throttleReasonsByShard.get(shard));
        });
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public Subscription subscribe(SubscriptionRequest request) {
    return applyChange(() -> openSubscription(request));
  }

  private Subscription openSubscription(SubscriptionRequest request) {
    Map<Integer, StartPosition> starts = request.resolveStartPositions(shards.size());
    Subscription subscription =
        new Subscription(starts, batch -> {}, listenerLock, pendingNotifications::add);
    if (closed) {
      subscription.fail(Router.createClosedError());
    }
    try {
      checkSelection(request.getSelection());
    } catch (TidemarkException e) {
      subscription.fail(e);
      return subscription;
    }
    starts.forEach((shard, start) -> getShard(shard).addSubscriber(start, request, subscription));
    return subscription;
  }

  @Override
  public CompletableFuture<ReadResult> readAsync(
      Token token, TableName table, List<Key> keys, Duration timeout) {
    return runRequest(() -> selectRows(getShardShowing(token), ReadRequest.of(table, keys)));
  }

  @Override
  public CompletableFuture<MultiReadResult> readAsync(
      Token token, List<ReadRequest> reads, Duration timeout) {
    return runRequest(
        () -> {
          MultiReadCodec.checkRequests(reads);
          InMemoryShard shard = getShardShowing(token);
          return new MultiReadResult(
              reads.stream().map(read -> selectRows(shard, read)).toList(),
              shard.getEndToken(),
              NODE_ID);
        });
  }

  @Override
  public CompletableFuture<VisiblePosition> waitForTokenAsync(Token token, Duration timeout) {
    return runRequest(() -> new VisiblePosition(getShardShowing(token).getEndToken(), NODE_ID));
  }

  @Override
  public CompletableFuture<VisiblePosition> waitForGtidAsync(
      int shard, String gtid, Duration timeout) {
    return runRequest(
        () -> {
          checkVisible(getShard(shard).containsGtid(gtid), "GTID " + gtid);
          return new VisiblePosition(getShard(shard).getEndToken(), NODE_ID);
        });
  }

  @Override
  public CompletableFuture<Token> getCurrentTokenAsync(int shard, Duration timeout) {
    return runRequest(() -> getShard(shard).getEndToken());
  }

  @Override
  public CompletableFuture<List<TableName>> fetchKeyTables(int shard, Duration timeout) {
    return runRequest(List::of);
  }

  @Override
  public CompletableFuture<List<GroupStatus>> sendGroupRequest(
      GroupRequest request, Duration timeout) {
    return runRequest(
        () -> {
          ClientConfig.checkShard(request.shard(), shards.size());
          checkSelection(request.select());
          return groups.get(request.shard()).handleRequest(request);
        });
  }

  @Override
  public void close() {
    applyChange(
        () -> {
          closed = true;
          shards.forEach(InMemoryShard::failSubscriptions);
          return this;
        });
  }

  /** Runs {@code change} under the monitor, and then the listeners that it notified without it. */
  private <T> T applyChange(Supplier<T> change) {
    T result;
    List<Runnable> notifications;
    synchronized (this) {
      result = change.get();
      notifications = List.copyOf(pendingNotifications);
      pendingNotifications.clear();
    }
    notifications.forEach(Runnable::run);
    return result;
  }

  @Override
  boolean isIoThread() {
    return false;
  }

  private synchronized <T> CompletableFuture<T> runRequest(Supplier<T> request) {
    try {
      if (closed) {
        throw Router.createClosedError();
      }
      return CompletableFuture.completedFuture(request.get());
    } catch (IllegalArgumentException e) {
      return CompletableFuture.failedFuture(TidemarkException.ofInvalidArgument(e));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void checkSelection(@Nullable Selection selection) {
    if (selection != null) {
      schemas.values().forEach(selection::bindTo);
    }
  }

  private ReadResult selectRows(InMemoryShard shard, ReadRequest request) {
    TableSchema schema = getSchema(request.table());
    List<@Nullable Row> rows = new ArrayList<>();
    if (request.isWhere()) {
      Key values = schema.normalizeWhere(request.keys().get(0));
      IndexPrefix.selectIndex(request.table(), getIndexes(schema), values.getColumnNames());
      rows.addAll(shard.findMatchingRows(schema, values));
    } else {
      request.keys().forEach(key -> rows.add(shard.findRow(schema, schema.normalizeKey(key))));
    }
    return request.projectResult(
        new ReadResult(
            Collections.unmodifiableList(rows), schema, shard.getEndToken(), NODE_ID, true));
  }

  private List<List<String>> getIndexes(TableSchema schema) {
    return Objects.requireNonNull(indexesByTable.get(schema.getTable()));
  }

  private InMemoryShard getShard(int shard) {
    ClientConfig.checkShard(shard, shards.size());
    return shards.get(shard);
  }

  private InMemoryShard getShardShowing(Token token) {
    InMemoryShard shard = getShard(token.shard());
    checkVisible(!token.isAfter(shard.getEndToken()), "position " + token.position());
    return shard;
  }

  private void checkVisible(boolean isWritten, String transaction) {
    if (readError != null) {
      throw TidemarkException.of(readError, "failure set by setReadError");
    }
    if (!isWritten) {
      throw TidemarkException.of(ErrorCode.NOT_VISIBLE_YET, transaction + " is not written");
    }
  }

  private TableSchema getSchema(TableName table) {
    TableSchema schema = schemas.get(table);
    if (schema == null) {
      throw TidemarkException.of(ErrorCode.UNKNOWN_TABLE, "table " + table + " does not exist");
    }
    return schema;
  }
}
