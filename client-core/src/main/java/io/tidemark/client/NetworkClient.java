package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.tidemark.client.internal.routing.Request;
import io.tidemark.client.internal.routing.StreamSink;
import io.tidemark.client.internal.routing.TickClock;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.protocol.wire.ReadRequestCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client of a real cluster: its {@link ShardRoutes} run on one event loop. Thread-safe. */
final class NetworkClient extends TidemarkClient {
  private static final Duration THROTTLE_TIMEOUT = Duration.ofSeconds(1);

  private static final long MIN_TICK_MS = 1;
  private static final long MAX_TICK_MS = 10;
  private static final long MAX_CLOCK_STEP_MS = 50;
  private static final Duration MAX_READ_AHEAD_TIMEOUT = Duration.ofSeconds(1);

  /** Text up to this length fits in a frame at three UTF-8 bytes per character. */
  private static final int MAX_TEXT_LENGTH = Frames.MAX_REQUEST_BYTES / 4;

  private final ShardRoutes routes;
  private final @Nullable EventLoops ownedEventLoops;
  private final EventLoop eventLoop;
  private final TickClock clock;
  private final long tickNs;
  private final ReadAhead readAhead;
  private final AtomicBoolean closed = new AtomicBoolean();

  NetworkClient(Supplier<ClientConfig> configs, ClientOptions options) {
    super(options.requestTimeout());
    Duration readAheadTimeout =
        Collections.min(List.of(options.requestTimeout().dividedBy(4), MAX_READ_AHEAD_TIMEOUT));
    readAhead =
        new ReadAhead(
            (token, table, keys) -> readAsync(token, table, keys, readAheadTimeout),
            System::nanoTime);
    ClientConfig config = configs.get();
    config.resolveZone(); // Refuses an invalid TIDEMARK_ZONE before any thread starts.
    EventLoops eventLoops = options.eventLoops() == null ? new EventLoops(1) : options.eventLoops();
    ownedEventLoops = options.eventLoops() == null ? eventLoops : null;
    eventLoop = eventLoops.selectEventLoop();
    long tickMs = Math.max(MIN_TICK_MS, Math.min(MAX_TICK_MS, options.hedgeDelay().toMillis() / 2));
    tickNs = MILLISECONDS.toNanos(tickMs);
    clock = new TickClock(MILLISECONDS.toNanos(MAX_CLOCK_STEP_MS), System.nanoTime());
    Connector connector =
        new Connector(
            eventLoop,
            eventLoops.getFrameAllocator(),
            () -> configs.get().caCertificate(),
            config.apiKey(),
            options.clientName());
    if (config.usesTls() || config.hasTlsGateway()) {
      connector.checkAuthorities();
    }
    routes = new ShardRoutes(config, connector, clock, options);
    scheduleTick();
  }

  @Override
  public int getShardCount() {
    return routes.getShardCount();
  }

  @Override
  public CompletableFuture<Integer> discoverShards() {
    return routes.discoverShards().thenApply(unused -> getShardCount());
  }

  @Override
  public ClientTopology getTopology() {
    return routes.getTopology();
  }

  @Override
  public ClientState getState() {
    List<Integer> unavailableShards = new ArrayList<>();
    long finishedCount = 0;
    long startedCount = 0;
    for (int shard = 0; shard < getShardCount(); shard++) {
      ShardRoutes.Route route = routes.getRoute(shard);
      finishedCount += route.pendingRequests().getFinishedCount();
      startedCount += route.pendingRequests().getStartedCount();
      if (route.router().isUnavailable()) {
        unavailableShards.add(shard);
      }
    }
    return new ClientState(
        closed.get(), List.copyOf(unavailableShards), startedCount, startedCount - finishedCount);
  }

  @Override
  public ClientTraffic getTraffic() {
    return routes.getTraffic();
  }

  @Override
  public Subscription subscribe(SubscriptionRequest request) {
    checkTextLength("the table list", request.getTables().toString().length());
    Map<Integer, StartPosition> starts = resolveStartPositions(request);
    Subscription subscription = new Subscription(starts, readAhead::addBatch);
    Runnable openStreams =
        () -> {
          if (request.coversAllShards()) {
            subscription.setStartBarrier(routes::awaitFetch);
            routes.followShards(
                starts.size(),
                shard -> addShard(subscription, request, shard),
                subscription.whenTerminated());
          }
          starts.forEach(
              (shard, start) -> openStream(shard, start, request, subscription.asSink()));
        };
    if (request.needsStartCheck()) {
      checkStart(request)
          .whenComplete(
              (unused, failure) -> {
                if (failure != null
                    && TidemarkException.unwrapFailure(failure)
                        instanceof TidemarkException error) {
                  subscription.fail(error);
                } else {
                  openStreams.run();
                }
              });
    } else {
      openStreams.run();
    }
    return subscription;
  }

  @Override
  public CompletableFuture<ReadResult> readAsync(
      Token token, TableName table, List<Key> keys, Duration timeout) {
    try {
      checkTableName(table);
      ReadRequestCodec.checkKeys(keys);
      return submitRequest(
          token.shard(), new Request.Read(token, ReadRequest.of(table, keys)), timeout);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<MultiReadResult> readAsync(
      Token token, List<ReadRequest> reads, Duration timeout) {
    try {
      List<ReadRequest> requests = List.copyOf(reads);
      MultiReadCodec.checkRequests(requests);
      ReadRequest first = requests.get(0);
      // Without a key, only the request itself has the names of the columns.
      if (requests.size() == 1
          && !first.isWhere()
          && (!first.keys().isEmpty() || first.keyColumns().isEmpty())) {
        // A READ frame is smaller, and servers answer it in batches.
        checkTableName(first.table());
        ReadRequest read = ReadRequest.of(first.table(), first.keys()).withColumns(first.columns());
        return submitRequest(token.shard(), new Request.Read(token, read), timeout)
            .thenApply(
                result -> new MultiReadResult(List.of(result), result.token(), result.nodeId()));
      }
      requests.forEach(request -> checkTableName(request.table()));
      return submitRequest(token.shard(), new Request.MultiRead(token, requests), timeout);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public @Nullable Row readRow(ChangeEvent event) throws InterruptedException {
    List<@Nullable Row> rows = isIoThread() ? List.of() : readAhead.takeRow(event);
    return rows.isEmpty() ? super.readRow(event) : rows.get(0);
  }

  @Override
  public CompletableFuture<VisiblePosition> waitForTokenAsync(Token token, Duration timeout) {
    Request.Wait wait = (id, timeoutMs) -> new Message.WaitForToken(id, token, timeoutMs);
    try {
      return mapWaitResult(submitRequest(token.shard(), wait, timeout));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<VisiblePosition> waitForGtidAsync(
      int shard, String gtid, Duration timeout) {
    Request.Wait wait = new Request.GtidWait(shard, gtid);
    try {
      checkTextLength("gtid", gtid.length());
      return mapWaitResult(submitRequest(shard, wait, timeout, /* hasToken= */ false));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Token> getCurrentTokenAsync(int shard, Duration timeout) {
    try {
      return submitRequest(shard, new Request.CurrentToken(shard), timeout, /* hasToken= */ false)
          .thenApply(Message.WaitResult::token);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Optional<String>> checkThrottleAsync(int shard) {
    try {
      return submitRequest(
              shard, new Request.CheckThrottle(shard), THROTTLE_TIMEOUT, /* hasToken= */ false)
          .exceptionallyCompose(
              failure ->
                  TidemarkException.unwrapFailure(failure) instanceof TidemarkException error
                          && error.isRetryable()
                      ? CompletableFuture.completedFuture(
                          Optional.of("no primary answered: " + error.getMessage()))
                      : CompletableFuture.failedFuture(failure));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<List<TableName>> fetchKeyTables(int shard, Duration timeout) {
    try {
      return submitRequest(shard, new Request.DescribeKey(), timeout);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<List<GroupStatus>> sendGroupRequest(
      GroupRequest request, Duration timeout) {
    try {
      checkTextLength("the group request", request.toString().length());
      return submitRequest(
          request.shard(), new Request.Group(request), timeout, /* hasToken= */ false);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    if (closed.getAndSet(true) || eventLoop.isShuttingDown()) {
      return;
    }
    Future<?> routersClosed = eventLoop.submit(routes::close);
    if (!isIoThread()) {
      routersClosed.awaitUninterruptibly();
    }
    if (ownedEventLoops != null) {
      ownedEventLoops.close();
    }
  }

  @Override
  boolean isIoThread() {
    return eventLoop.inEventLoop();
  }

  @Override
  SortedMap<Integer, StartPosition> resolveStartPositions(SubscriptionRequest request) {
    awaitShard(request.getHighestShard());
    int shardCount = getShardCount();
    if (request.coversAllShards() && request.getHighestShard() >= 0) {
      // The consumer that stored these positions may not have known the later shards.
      shardCount =
          Math.min(shardCount, Math.max(routes.getSeedShardCount(), request.getHighestShard() + 1));
    }
    return request.resolveStartPositions(shardCount);
  }

  /** Reports the MySQL address of the primary of {@code shard}, or null, after each change. */
  void watchPrimary(int shard, BiConsumer<@Nullable String, @Nullable TidemarkException> listener) {
    routes
        .getRoute(shard)
        .router()
        .watchPrimary(
            (primary, rejection) ->
                listener.accept(
                    routes.getConfig().getNodes(shard).stream()
                        .filter(node -> primary != null && node.address().equals(primary.address()))
                        .map(ClientConfig.Node::mysqlAddress)
                        .findFirst()
                        .orElse(null),
                    rejection));
  }

  /** Asks a server for the shards if {@code shard} is unknown, unless that would deadlock. */
  void awaitShard(int shard) {
    if (shard >= getShardCount() && !isIoThread()) {
      routes.discoverShards().join();
    }
  }

  private void addShard(Subscription subscription, SubscriptionRequest request, int shard) {
    // A shard that existed before the start is one that the client's file merely lacked.
    boolean precedesStart = routes.isInitialShard(shard) && !subscription.whenStarted().isDone();
    StartPosition start = request.getDiscoveredStart(precedesStart);
    StreamSink sink = subscription.addShard(shard, start);
    boolean needsFirstEvent = !(precedesStart && request.getHighestShard() < 0);
    openStream(
        shard,
        start,
        request,
        needsFirstEvent && start.equals(StartPosition.earliest())
            ? new FirstEventCheck(sink)
            : sink);
  }

  private void openStream(
      int shard, StartPosition start, SubscriptionRequest request, StreamSink sink) {
    ShardRoutes.Route route = routes.getRoute(shard);
    route
        .router()
        .openStream(shard, start, request.toStreamOptions(), sink, route.pendingRequests());
  }

  private <T> CompletableFuture<T> submitRequest(int shard, Request<T> request, Duration timeout) {
    return submitRequest(shard, request, timeout, /* hasToken= */ true);
  }

  private <T> CompletableFuture<T> submitRequest(
      int shard, Request<T> request, Duration timeout, boolean hasToken) {
    if (shard >= getShardCount()) {
      return submitAfterDiscovery(shard, request, timeout, hasToken);
    }
    ShardRoutes.Route route = routes.getRoute(shard);
    return route.router().submitRequest(shard, request, timeout, route.pendingRequests());
  }

  /** A token shows that its shard exists, even if the server does not know it yet. */
  private <T> CompletableFuture<T> submitAfterDiscovery(
      int shard, Request<T> request, Duration timeout, boolean hasToken) {
    long startNs = System.nanoTime();
    CompletableFuture<T> response = new CompletableFuture<>();
    routes
        .discoverShards()
        .completeOnTimeout(null, NANOSECONDS.convert(timeout), NANOSECONDS)
        .thenCompose(
            unused -> {
              if (shard >= getShardCount() && hasToken) {
                throw TidemarkException.ofUndiscoveredShard(shard, getShardCount());
              }
              ClientConfig.checkShard(shard, getShardCount());
              return submitRequest(shard, request, timeout.minusNanos(System.nanoTime() - startNs));
            })
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                response.complete(result);
              } else {
                response.completeExceptionally(TidemarkException.unwrapFailure(failure));
              }
            });
    return response;
  }

  private static CompletableFuture<VisiblePosition> mapWaitResult(
      CompletableFuture<Message.WaitResult> response) {
    // Unlike with thenApply, a failure stays unwrapped and a cancellation ends the request.
    CompletableFuture<VisiblePosition> position = new CompletableFuture<>();
    response.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            position.complete(new VisiblePosition(result.token(), result.mysqlAddress()));
          } else {
            position.completeExceptionally(failure);
          }
        });
    position.whenComplete((unused, failure) -> response.cancel(false));
    return position;
  }

  /** Aligns ticks to multiples of the period, so that clients on one event loop share a wake-up. */
  private void scheduleTick() {
    long delayNs = tickNs - Math.floorMod(System.nanoTime(), tickNs);
    eventLoop.schedule(this::runTick, delayNs, NANOSECONDS);
  }

  private void runTick() {
    if (!closed.get()) {
      scheduleTick();
      clock.advanceTime(System.nanoTime());
      routes.onTick();
    }
  }

  private static void checkTableName(TableName table) {
    checkTextLength("the table name", table.database().length() + table.table().length());
  }

  /** An oversized frame would end the connection, and with it other callers' requests. */
  private static void checkTextLength(String name, int length) {
    if (length > MAX_TEXT_LENGTH) {
      throw TidemarkException.of(
          ErrorCode.REQUEST_TOO_LARGE,
          name + " has " + length + " characters; the limit is " + MAX_TEXT_LENGTH);
    }
  }
}
