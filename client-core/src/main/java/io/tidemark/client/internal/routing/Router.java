package io.tidemark.client.internal.routing;

import io.netty.channel.EventLoop;
import io.tidemark.client.internal.transport.Connector;
import io.tidemark.client.internal.transport.Connector.Endpoint;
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
 * Runs the requests and streams of one {@link NodeSet}, which it connects on first use. {@link
 * #submitRequest}, {@link #openStream} and {@link #watchPrimary} are thread-safe; the other methods
 * and all state are confined to the client's event loop.
 */
public final class Router {
  /** Observes which node is the primary. */
  public interface PrimaryListener {
    /** Reports the primary's index or NO_NODE, and the error if the nodes reject this client. */
    void onPrimary(int node, @Nullable TidemarkException rejection);
  }

  private final EventLoop eventLoop;
  private final TickClock clock;
  private final NodeSet nodes;
  private final RequestDispatcher dispatcher;
  private final List<ShardStream> streams = new ArrayList<>();
  private @Nullable PrimaryListener primaryListener;
  private boolean started;
  private boolean closed;

  public Router(
      List<Endpoint> endpoints,
      List<Endpoint> spareEndpoints,
      Connector connector,
      TickClock clock,
      Duration hedgeDelay) {
    this.clock = clock;
    eventLoop = connector.getEventLoop();
    // A state change is handled in a task of its own, because it can occur inside onTick.
    nodes =
        new NodeSet(
            endpoints, spareEndpoints, connector, clock, () -> tryExecute(this::onStateChange));
    long hedgeDelayNs = TimeUnit.NANOSECONDS.convert(hedgeDelay);
    dispatcher = new RequestDispatcher(nodes, hedgeDelayNs);
  }

  public static TidemarkException createClosedError() {
    return TidemarkException.of(ErrorCode.INVALID_REQUEST, "the client is closed");
  }

  public <T> CompletableFuture<T> submitRequest(
      Request<T> request, Duration timeout, PendingRequests pending) {
    long timeoutNs = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    CompletableFuture<T> future = new CompletableFuture<>();
    if (!pending.tryStartRequest()) {
      future.completeExceptionally(
          TidemarkException.of(
              ErrorCode.OVERLOADED, "the client has reached maxPendingRequests for the shard"));
    } else if (eventLoop.inEventLoop()) {
      startCall(request, timeoutNs, future, pending);
    } else if (!tryExecute(() -> startCall(request, timeoutNs, future, pending))) {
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
    int activeMask = dispatcher.processCalls();
    for (ShardStream stream : streams) {
      stream.onTick();
      activeMask |= stream.getNodeMask();
    }
    int primaryNode = nodes.getSelector().getPrimaryNode();
    if (primaryListener != null && primaryNode != NodeSelector.NO_NODE) {
      activeMask |= 1 << primaryNode;
    }
    nodes.onTick(activeMask, !streams.isEmpty());
    TidemarkException rejection = nodes.findRejection();
    if (rejection != null) {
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
          nodes.getSelector().getPrimaryNode(),
          closed ? createClosedError() : nodes.findRejection());
    }
  }

  private <T> void startCall(
      Request<T> request, long timeoutNs, CompletableFuture<T> future, PendingRequests pending) {
    if (closed) {
      future.completeExceptionally(createClosedError());
      return;
    }
    connectOnce();
    dispatcher.startCall(request, timeoutNs, future, pending);
  }

  private void addStream(ShardStream stream) {
    if (closed) {
      stream.fail(createClosedError());
      return;
    }
    connectOnce();
    streams.add(stream);
    stream.onTick();
  }

  private void removeStream(ShardStream stream) {
    streams.remove(stream);
    stream.cancelSubscription();
  }

  private void connectOnce() {
    if (!started) {
      started = true;
      nodes.onTick(0, false);
    }
  }

  private void failAll(TidemarkException error) {
    dispatcher.failCalls(error);
    streams.forEach(stream -> stream.fail(error));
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
