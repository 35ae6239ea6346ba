package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.tidemark.client.internal.routing.PendingRequests;
import io.tidemark.client.internal.routing.Request;
import io.tidemark.client.internal.routing.Router;
import io.tidemark.client.internal.routing.Server;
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
import io.tidemark.protocol.task.TaskGuard;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The client of a real cluster: one {@link Router} per shard on one event loop. Thread-safe. */
final class NetworkClient extends TidemarkClient {
  private static final long MIN_TICK_MS = 1;
  private static final long MAX_TICK_MS = 10;
  private static final long MAX_CLOCK_STEP_MS = 50;
  private static final Duration MAX_READ_AHEAD_TIMEOUT = Duration.ofSeconds(1);

  /** Text up to this length fits in a frame at three UTF-8 bytes per character. */
  private static final int MAX_TEXT_LENGTH = Frames.MAX_REQUEST_BYTES / 4;

  private final int shardCount;
  private final List<Router> routers = new ArrayList<>();
  private final List<Router> shardRouters = new ArrayList<>();
  private final @Nullable Router gatewayRouter;
  // Per shard, so that a stalled shard cannot exhaust a gateway connection's limit.
  private final List<PendingRequests> pendingRequests = new ArrayList<>();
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
    shardCount = config.shards().size();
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
    for (ClientConfig.Shard shard : config.shards()) {
      pendingRequests.add(new PendingRequests(options.maxPendingRequests()));
      var router = new Router(connector, clock, options.hedgeDelay());
      router.setServers(listNodes(shard), null);
      shardRouters.add(router);
    }
    routers.addAll(shardRouters);
    if (config.gateways().isEmpty()) {
      gatewayRouter = null;
    } else {
      gatewayRouter = new Router(connector, clock, options.hedgeDelay());
      gatewayRouter.setServers(listGateways(config), null);
      gatewayRouter.setRedundantStreams(options.redundantStreams());
      gatewayRouter.setFallback(shardRouters::get);
      routers.add(gatewayRouter);
    }
    scheduleTick();
  }

  @Override
  public int getShardCount() {
    return shardCount;
  }

  @Override
  public Subscription subscribe(SubscriptionRequest request) {
    checkTextLength("the table list", request.getTables().toString().length());
    Map<Integer, StartPosition> starts = request.resolveStartPositions(shardCount);
    Subscription subscription = new Subscription(starts, readAhead::addBatch);
    Runnable openStreams =
        () ->
            starts.forEach(
                (shard, start) ->
                    getRouter(shard)
                        .openStream(
                            shard,
                            start,
                            request.toStreamOptions(),
                            subscription.asSink(),
                            pendingRequests.get(shard)));
    if (request.requiresTables()) {
      checkTables(request)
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
        return readAsync(token, first.table(), first.keys(), timeout)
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
      return submitWait(token.shard(), wait, timeout);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<VisiblePosition> waitForGtidAsync(
      int shard, String gtid, Duration timeout) {
    Request.Wait wait = (id, timeoutMs) -> new Message.WaitForGtid(id, shard, gtid, timeoutMs);
    try {
      checkTextLength("gtid", gtid.length());
      return submitWait(shard, wait, timeout);
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<List<GroupStatus>> sendGroupRequest(
      GroupRequest request, Duration timeout) {
    try {
      ClientConfig.checkShard(request.shard(), shardCount);
      checkTextLength("the group request", request.toString().length());
      return shardRouters
          .get(request.shard())
          .submitRequest(
              request.shard(),
              new Request.Group(request),
              timeout,
              pendingRequests.get(request.shard()));
    } catch (TidemarkException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void close() {
    if (closed.getAndSet(true) || eventLoop.isShuttingDown()) {
      return;
    }
    Future<?> routersClosed = eventLoop.submit(() -> routers.forEach(Router::close));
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

  void watchPrimary(int shard, Router.PrimaryListener listener) {
    shardRouters.get(shard).watchPrimary(listener);
  }

  private <T> CompletableFuture<T> submitRequest(int shard, Request<T> request, Duration timeout) {
    return getRouter(shard).submitRequest(shard, request, timeout, pendingRequests.get(shard));
  }

  private CompletableFuture<VisiblePosition> submitWait(
      int shard, Request.Wait wait, Duration timeout) {
    CompletableFuture<Message.WaitResult> response = submitRequest(shard, wait, timeout);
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

  private Router getRouter(int shard) {
    ClientConfig.checkShard(shard, shardCount);
    return gatewayRouter == null ? shardRouters.get(shard) : gatewayRouter;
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
      TaskGuard.forEachGuarded(routers, Router::onTick);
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

  private static List<Server> listGateways(ClientConfig config) {
    return config.gateways().stream()
        .map(
            gateway ->
                new Server(
                    gateway.address(), gateway.address(), gateway.tls(), null, Server.Kind.GATEWAY))
        .toList();
  }

  private static List<Server> listNodes(ClientConfig.Shard shard) {
    return shard.nodes().stream()
        .map(node -> new Server(node.id(), node.address(), node.usesTls(), null, Server.Kind.NODE))
        .toList();
  }
}
