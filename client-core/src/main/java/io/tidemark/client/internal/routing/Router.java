package io.tidemark.client.internal.routing;

import io.netty.channel.EventLoop;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests and streams of one {@link NodeSet}, which it connects on first use. The router
 * of a shard's nodes passes them to a pool's router as its {@link ShardRoute} decides. The public
 * methods are thread-safe, except {@link #onTick} and {@link #close}; those and all state are
 * confined to the client's event loop.
 */
public final class Router {
  /** Observes which node is the primary. */
  public interface PrimaryListener {
    /** Reports the primary or null, and the error if the nodes reject this client. */
    void onPrimary(@Nullable Server primary, @Nullable TidemarkException rejection);
  }

  private final EventLoop eventLoop;
  private final TickClock clock;
  final NodeSet nodes;
  final RequestDispatcher dispatcher;
  final List<ShardStream> streams = new ArrayList<>();
  private @Nullable PrimaryListener primaryListener;
  private volatile @Nullable ShardRoute route;
  private volatile boolean lacksUsableServer;
  private boolean started;
  private boolean closed;

  /** Creates a router without servers. */
  public Router(Connector connector, TickClock clock, Duration hedgeDelay) {
    this.clock = clock;
    eventLoop = connector.getEventLoop();
    // A state change is handled in a task of its own, because it can occur inside onTick.
    nodes = new NodeSet(connector, clock, () -> tryExecute(this::onStateChange));
    dispatcher = new RequestDispatcher(nodes, TimeUnit.NANOSECONDS.convert(hedgeDelay));
  }

  /**
   * Replaces the nodes of a shard, or all gateways of a pool. Unchanged servers keep their
   * connections, and the streams and requests of the others move.
   *
   * @param clientZone the zone whose servers are preferred, or null
   */
  public void setServers(List<Server> servers, @Nullable String clientZone) {
    List<Server> copy = List.copyOf(servers);
    runOnEventLoop(
        () -> {
          if (!closed) {
            nodes.setServers(copy, clientZone);
          }
        });
  }

  /** Sets whether live streams follow two servers, and reads go to the one that is ahead. */
  public void setRedundantStreams(boolean value) {
    runOnEventLoop(() -> nodes.getHealth().setRedundantStreams(value));
  }

  /** Sets whether the client starts on a replica of its zone, instead of on a random one. */
  public void setLocalReplicaFirst(boolean value) {
    runOnEventLoop(() -> nodes.setLocalReplicaFirst(value));
  }

  void setRoute(ShardRoute shardRoute) {
    route = shardRoute;
  }

  boolean hasActiveServer() {
    return nodes.getSelector().getActiveNode() != NodeSelector.NO_NODE;
  }

  /** Returns whether this client has tried the shard's servers, and none is usable now. */
  public boolean isUnavailable() {
    ShardRoute shardRoute = route;
    return (shardRoute == null ? this : shardRoute.getTarget()).lacksUsableServer;
  }

  public static TidemarkException createClosedError() {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, "the client is closed");
  }

  public <T> CompletableFuture<T> submitRequest(
      int shard, Request<T> request, Duration timeout, PendingRequests pending) {
    long timeoutNs = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    CompletableFuture<T> future = new CompletableFuture<>();
    if (!pending.tryStartRequest()) {
      future.completeExceptionally(
          TidemarkException.of(
              ErrorCode.OVERLOADED, "the client has reached maxPendingRequests for the shard"));
    } else if (eventLoop.inEventLoop()) {
      startCall(shard, request, timeoutNs, future, pending);
    } else if (!tryExecute(() -> startCall(shard, request, timeoutNs, future, pending))) {
      future.completeExceptionally(createClosedError());
    }
    return future;
  }

  public void openStream(
      int shard,
      StartPosition start,
      StreamOptions options,
      StreamSink subscription,
      PendingRequests pending) {
    var stream =
        new ShardStream(
            shard,
            start,
            options,
            subscription,
            new BatchSplitter(subscription, task -> eventLoop.schedule(task, 0, TimeUnit.SECONDS)),
            pending,
            nodes,
            clock,
            this::tryExecute);
    if (!tryExecute(() -> addStream(stream))) {
      stream.fail(createClosedError());
    }
    subscription.whenTerminated().thenRun(() -> tryExecute(() -> removeStream(stream)));
  }

  public void watchPrimary(PrimaryListener listener) {
    tryExecute(
        () -> {
          primaryListener = listener;
          if (!closed) {
            connectOnce();
          }
          notifyPrimaryListener();
        });
  }

  public void onTick() {
    if (!started || closed) {
      return;
    }
    lacksUsableServer =
        nodes.getSelector().getUsableMask() == 0 && !nodes.getSelector().hasPendingFirstConnect();
    nodes.updateStandby();
    int activeMask = 0;
    for (ShardStream stream : streams) {
      stream.onTick();
      activeMask |= stream.getNodeMask();
    }
    activeMask |= dispatcher.processCalls(); // After the streams, which detect a paused node.
    int primaryNode = nodes.getSelector().getPrimaryNode();
    if (primaryListener != null && primaryNode != NodeSelector.NO_NODE) {
      activeMask |= 1 << primaryNode;
    }
    nodes.onTick(activeMask, !streams.isEmpty(), dispatcher.getOldestCallAgeNs());
    TidemarkException rejection = nodes.findRejection();
    if (rejection != null && !nodes.hasNodeFallback()) {
      failAll(rejection);
    }
  }

  public void close() {
    closed = true;
    if (started) {
      TidemarkException error = createClosedError();
      failAll(error);
      nodes.close(error);
      notifyPrimaryListener();
    }
  }

  private void onStateChange() {
    notifyPrimaryListener();
    onTick();
  }

  private void notifyPrimaryListener() {
    if (primaryListener != null) {
      primaryListener.onPrimary(
          nodes.findPrimary(), closed ? createClosedError() : nodes.findRejection());
    }
  }

  private <T> void startCall(
      int shard,
      Request<T> request,
      long timeoutNs,
      CompletableFuture<T> future,
      PendingRequests pending) {
    if (closed) {
      future.completeExceptionally(createClosedError());
      return;
    }
    Router target = route == null ? this : route.selectRouter(request);
    target.connectOnce();
    target.dispatcher.startCall(shard, request, timeoutNs, future, pending);
  }

  private void addStream(ShardStream stream) {
    if (closed) {
      stream.fail(createClosedError());
    } else if (route == null) {
      adoptStream(stream);
    } else {
      route.addStream(stream);
    }
  }

  /** Continues {@code stream} on this router's servers. */
  void adoptStream(ShardStream stream) {
    connectOnce();
    stream.moveTo(nodes);
    streams.add(stream);
    stream.onTick();
  }

  private void removeStream(ShardStream stream) {
    streams.remove(stream);
    if (route != null) {
      route.removeStream(stream);
    }
    stream.cancelSubscriptions();
  }

  void connectOnce() {
    if (!started) {
      started = true;
      nodes.onTick(0, false, 0);
    }
  }

  private void failAll(TidemarkException error) {
    dispatcher.failCalls(error);
    streams.forEach(stream -> stream.fail(error));
  }

  private void runOnEventLoop(Runnable task) {
    if (eventLoop.inEventLoop()) {
      task.run();
    } else {
      tryExecute(task);
    }
  }

  /** Queues {@code task}; returns false if the event loop has stopped. */
  private boolean tryExecute(Runnable task) {
    try {
      eventLoop.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }
}
