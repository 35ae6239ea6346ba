package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Selection;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.ReadRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to changes and reads rows with their tokens.
 *
 * <pre>{@code
 * try (var client = TidemarkClient.connect(Path.of("client.json"));
 *     var orders = client.subscribe(SubscriptionRequest.builder().table("shop.orders").build())) {
 *   while (true) {
 *     for (ChangeEvent event : orders.poll(Duration.ofSeconds(1))) {
 *       if (event.key() != null) {
 *         Row order = client.readRow(event); // this change or a newer version
 *       }
 *     }
 *   }
 * }
 * }</pre>
 *
 * <p>The client connects on first use, batches concurrent reads, and moves between replicas by
 * itself. A request fails with {@link TidemarkException}, which is a {@link RetryableException} if
 * no copy could answer within the timeout. Futures complete on the client's I/O thread, so their
 * callbacks must not block.
 *
 * <p>Thread-safe. One instance serves a whole process.
 */
public abstract sealed class TidemarkClient implements AutoCloseable
    permits NetworkClient, InMemoryClient {
  private final Duration requestTimeout;

  TidemarkClient(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
  }

  /**
   * Creates a client from a {@code client.json} file, with default options. Each new connection
   * trusts the {@code ca_certificate} that the file has at that time.
   */
  public static TidemarkClient connect(Path configFile) throws IOException {
    return connect(ClientConfigFile.load(configFile), ClientOptions.DEFAULTS);
  }

  /** Creates a client with default options. */
  public static TidemarkClient connect(ClientConfig config) {
    return connect(config, ClientOptions.DEFAULTS);
  }

  /** Creates a client. */
  public static TidemarkClient connect(ClientConfig config, ClientOptions options) {
    return connect(() -> config, options);
  }

  /**
   * Creates a client that calls {@code configs}, such as a {@link ClientConfigFile}, for the {@code
   * ca_certificate} of each new connection. It ignores later changes of the other fields, and takes
   * the nodes' addresses from the topology. {@code configs} must be thread-safe, and may block.
   */
  public static TidemarkClient connect(Supplier<ClientConfig> configs, ClientOptions options) {
    return new NetworkClient(configs, options);
  }

  /**
   * Returns the number of known shards, which are numbered from 0. It is that of the configuration
   * until the client has connected, and grows when a shard is added.
   */
  public abstract int getShardCount();

  /**
   * Yields the number of shards once a server has confirmed it, or {@link #getShardCount} if none
   * answers within 3 s.
   */
  public CompletableFuture<Integer> discoverShards() {
    return CompletableFuture.completedFuture(getShardCount());
  }

  /** Returns what servers have sent of the topology. For gateways; not part of the client's API. */
  public ClientTopology getTopology() {
    return ClientTopology.EMPTY;
  }

  /** Returns the state for a health check, without blocking. */
  public ClientState getState() {
    return new ClientState(false, List.of(), 0, 0);
  }

  /** Returns the bytes that this client has exchanged with nodes and gateways. */
  public ClientTraffic getTraffic() {
    return new ClientTraffic(0, 0);
  }

  /**
   * Opens a subscription without waiting for it; see {@link Subscription#whenStarted}. Only for a
   * shard that the client does not know, it first waits for {@link #discoverShards}.
   */
  public abstract Subscription subscribe(SubscriptionRequest request);

  /**
   * Checks the tables of {@code request} without subscribing. The future fails with {@code
   * UNKNOWN_TABLE} if every subscribed shard reports for a second that it lacks one. Wildcards are
   * not checked.
   */
  public CompletableFuture<Void> checkTables(SubscriptionRequest request) {
    return new TableCheck(this, request).checkTables();
  }

  /**
   * Runs the checks that precede a subscription: {@link #checkTables} if {@code request} requires
   * its tables, and that of its selection. The future fails with {@code INVALID_REQUEST} for an
   * unknown column or a value of the wrong type.
   */
  public CompletableFuture<Void> checkStart(SubscriptionRequest request) {
    CompletableFuture<Void> tables =
        request.requiresTables() ? checkTables(request) : CompletableFuture.completedFuture(null);
    Selection selection = request.getSelection();
    return selection == null
        ? tables
        : CompletableFuture.allOf(
            tables, new SelectionCheck(this, request).checkSelection(selection));
  }

  /** Yields the current definition of {@code table} on a replica of {@code shard}. */
  public CompletableFuture<TableSchema> describeTable(int shard, TableName table) {
    return TableCheck.fetchLatestToken(this, shard, List.of(table), requestTimeout)
        .exceptionally(
            failure -> {
              throw TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                  ? error
                  : TidemarkException.of(
                      ErrorCode.UNAVAILABLE,
                      "no copy of shard " + shard + " has answered",
                      failure);
            })
        .thenCompose(token -> readAsync(token, table, List.of()))
        .thenApply(ReadResult::schema);
  }

  /**
   * Reads rows of any table in the token's shard, from one committed state at or after the token.
   *
   * @param timeout how long to wait for visibility and to retry
   */
  public abstract CompletableFuture<ReadResult> readAsync(
      Token token, TableName table, List<Key> keys, Duration timeout);

  /** Reads rows with the default timeout. */
  public CompletableFuture<ReadResult> readAsync(Token token, TableName table, List<Key> keys) {
    return readAsync(token, table, keys, requestTimeout);
  }

  /** Reads the row of {@code event}, which must have a key. */
  public CompletableFuture<ReadResult> readAsync(ChangeEvent event) {
    return readAsync(event.token(), event.table(), List.of(getKey(event)));
  }

  /**
   * Reads related rows, such as an order and its items. All results come from one committed state
   * of the token's shard, at or after the token.
   *
   * @param timeout how long to wait for visibility and to retry
   */
  public abstract CompletableFuture<MultiReadResult> readAsync(
      Token token, List<ReadRequest> reads, Duration timeout);

  /** Reads related rows with the default timeout. */
  public CompletableFuture<MultiReadResult> readAsync(Token token, List<ReadRequest> reads) {
    return readAsync(token, reads, requestTimeout);
  }

  /** Reads related rows with the default timeout and waits for the result. */
  public MultiReadResult read(Token token, List<ReadRequest> reads) throws InterruptedException {
    return awaitResult(readAsync(token, reads));
  }

  /** Reads rows with the default timeout and waits for the result. */
  public ReadResult read(Token token, TableName table, List<Key> keys) throws InterruptedException {
    return awaitResult(readAsync(token, table, keys));
  }

  /** Returns one row of {@code database.table} in the token's shard, or null if it is absent. */
  public @Nullable Row readRow(Token token, String table, Key key) throws InterruptedException {
    return read(token, TableName.parse(table), List.of(key)).getFirstRow();
  }

  /**
   * Returns the row of {@code event} at that change or a newer one, or null if it is deleted. If
   * later DDL has removed the event's table or key, the result is the event's own row.
   *
   * @throws TidemarkException with {@code UNKNOWN_TABLE} or {@code KEY_MISMATCH} in that case if
   *     the event has only its key
   */
  public @Nullable Row readRow(ChangeEvent event) throws InterruptedException {
    return awaitRow(event, readAsync(event));
  }

  /**
   * Returns only {@code columns} of the row of {@code event}, at that change or a newer one, or
   * null if it is deleted.
   */
  public @Nullable Row readColumns(ChangeEvent event, String... columns)
      throws InterruptedException {
    ReadRequest request =
        ReadRequest.of(event.table(), List.of(getKey(event))).withColumns(columns);
    return read(event.token(), List.of(request)).getFirstRow(0);
  }

  private static Key getKey(ChangeEvent event) {
    if (event.key() == null) {
      throw new IllegalArgumentException(
          event.operation() + " event of " + event.table() + " has no key to read");
    }
    return event.key();
  }

  /** Returns {@link #readRow(ChangeEvent)} of each event, reading them concurrently. */
  public List<@Nullable Row> readRows(List<ChangeEvent> events) throws InterruptedException {
    List<@Nullable Row> rows = new ArrayList<>(events.size());
    Iterator<ChangeEvent> eventIterator = events.iterator();
    for (CompletableFuture<ReadResult> result : events.stream().map(this::readAsync).toList()) {
      rows.add(awaitRow(eventIterator.next(), result));
    }
    return rows;
  }

  /** Finds a MySQL server, normally a replica, that shows the position of {@code token}. */
  public abstract CompletableFuture<VisiblePosition> waitForTokenAsync(
      Token token, Duration timeout);

  /** Calls {@link #waitForTokenAsync} with the default timeout and waits for the result. */
  public VisiblePosition waitForToken(Token token) throws InterruptedException {
    return awaitResult(waitForTokenAsync(token, requestTimeout));
  }

  /** Finds a MySQL server that shows the transaction {@code gtid}, and a token that covers it. */
  public abstract CompletableFuture<VisiblePosition> waitForGtidAsync(
      int shard, String gtid, Duration timeout);

  /** Calls {@link #waitForGtidAsync} with the default timeout and waits for the result. */
  public VisiblePosition waitForGtid(int shard, String gtid) throws InterruptedException {
    return awaitResult(waitForGtidAsync(shard, gtid, requestTimeout));
  }

  /**
   * Yields a token that covers every write to {@code shard} that was acknowledged before this call.
   * The shard's leader confirms it with a quorum, so the request waits through a failover.
   */
  public abstract CompletableFuture<Token> getCurrentTokenAsync(int shard, Duration timeout);

  /** Calls {@link #getCurrentTokenAsync} with the default timeout and waits for the result. */
  public Token getCurrentToken(int shard) throws InterruptedException {
    return awaitResult(getCurrentTokenAsync(shard, requestTimeout));
  }

  /**
   * Joins a consumer group and passes the events of this member's shards to {@code handler}.
   *
   * @param request the tables, and the start for shards without a stored offset; it must cover all
   *     shards
   */
  public GroupConsumer joinGroup(
      GroupOptions options, SubscriptionRequest request, EventHandler handler) {
    return new GroupConsumer(
        this, options, request, events -> handler.handleEvent(events.get(0)), false);
  }

  /**
   * Like {@link #joinGroup}, but passes each shard's available events together, so that one {@link
   * #readRows} or one bulk write serves all of them.
   */
  public GroupConsumer joinGroupWithBatches(
      GroupOptions options, SubscriptionRequest request, BatchHandler handler) {
    return new GroupConsumer(this, options, request, handler, true);
  }

  /**
   * Sends one request to a shard's leader, to list, reset or delete groups. Consumers use {@link
   * #joinGroup} instead.
   */
  public abstract CompletableFuture<List<GroupStatus>> sendGroupRequest(
      GroupRequest request, Duration timeout);

  /**
   * Asks a server of {@code shard} which tables and {@code DATABASE.*} patterns the API key allows.
   * An empty list means all tables.
   */
  public abstract CompletableFuture<List<TableName>> fetchKeyTables(int shard, Duration timeout);

  /**
   * Returns why batch jobs should not write to {@code shard} now, or nothing if they may. A job
   * calls this before each of its transactions, and sleeps briefly while there is a reason. A shard
   * whose primary does not answer within a second is throttled too.
   */
  public Optional<String> checkThrottle(int shard) throws InterruptedException {
    return awaitResult(checkThrottleAsync(shard));
  }

  /** The asynchronous form of {@link #checkThrottle}. */
  public abstract CompletableFuture<Optional<String>> checkThrottleAsync(int shard);

  /** Closes all connections. Open subscriptions and pending requests fail. */
  @Override
  public abstract void close();

  abstract boolean isIoThread();

  /** Returns the starts of the shards that {@code request} covers at first. */
  SortedMap<Integer, StartPosition> resolveStartPositions(SubscriptionRequest request) {
    return request.resolveStartPositions(getShardCount());
  }

  private @Nullable Row awaitRow(ChangeEvent event, CompletableFuture<ReadResult> result)
      throws InterruptedException {
    try {
      return awaitResult(result).getFirstRow();
    } catch (TidemarkException e) {
      if ((e.getCode() == ErrorCode.UNKNOWN_TABLE || e.getCode() == ErrorCode.KEY_MISMATCH)
          && (event.after() != null || event.operation() == Operation.DELETE)) {
        return event.after();
      }
      throw e;
    }
  }

  private <T> T awaitResult(CompletableFuture<T> future) throws InterruptedException {
    if (isIoThread()) {
      throw new IllegalStateException(
          "a blocking call on the client's I/O thread would deadlock; use the asynchronous method");
    }
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof TidemarkException error) {
        // The ExecutionException carries the caller's stack trace.
        throw TidemarkException.of(error.getCode(), error.getMessage(), e);
      }
      throw new IllegalStateException("request failed unexpectedly", e);
    }
  }
}
