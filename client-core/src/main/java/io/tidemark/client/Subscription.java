package io.tidemark.client;

import io.tidemark.client.internal.routing.StreamSink;
import io.tidemark.client.internal.transport.RoundRobinQueue;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stream of events from one or more shards. Each shard's events arrive in commit order, without
 * gaps or duplicates, across reconnects and failovers. Retryable failures are retried without a
 * time limit; any other failure is thrown by the poll methods, after the events that preceded it. A
 * {@link ShardFailedException} is thrown once, and later polls continue with the other shards,
 * unless none remains. Shards are served round-robin, so the events of one do not wait for the
 * backlog of another.
 *
 * <p>Thread-safe, but order is meaningful only if one thread polls at a time.
 */
public final class Subscription implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Subscription.class);
  private static final int TARGET_POLL_EVENT_COUNT = 1000;

  private record QueuedBatch(EventBatch batch, Runnable onConsumed) {}

  // Bounded by flow control: a shard's credit returns only when its batches are consumed.
  private final RoundRobinQueue<QueuedBatch> queue =
      new RoundRobinQueue<>(
          StreamSink.QUANTUM_EVENT_COUNT, queued -> Math.max(1, queued.batch().events().size()));
  private final Map<Integer, StartPosition> resumePositions;
  private final Consumer<EventBatch> onPolled;
  private final Object listenerLock;
  private final Executor listenerExecutor;
  private final Set<Integer> unstartedShards;
  private final Map<Integer, ShardFailedException> failuresByShard = new TreeMap<>();
  private final List<ShardFailedException> unreportedFailures = new ArrayList<>();
  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<Void> terminated = new CompletableFuture<>();
  private volatile Runnable readableListener = () -> {};
  private volatile Supplier<CompletableFuture<Void>> startBarrier =
      () -> CompletableFuture.completedFuture(null);
  private @Nullable TidemarkException failure;
  private volatile int shardCount;
  private boolean closed;

  Subscription(Map<Integer, StartPosition> startPositions) {
    this(startPositions, batch -> {});
  }

  Subscription(Map<Integer, StartPosition> startPositions, Consumer<EventBatch> onPolled) {
    this(startPositions, onPolled, new Object(), Runnable::run);
  }

  /**
   * The readable listener is notified through {@code listenerExecutor} and holds {@code
   * listenerLock}.
   */
  Subscription(
      Map<Integer, StartPosition> startPositions,
      Consumer<EventBatch> onPolled,
      Object listenerLock,
      Executor listenerExecutor) {
    this.listenerLock = listenerLock;
    this.listenerExecutor = listenerExecutor;
    this.onPolled = onPolled;
    resumePositions = new TreeMap<>(startPositions);
    shardCount = startPositions.size();
    unstartedShards = new HashSet<>(startPositions.keySet());
  }

  /**
   * Returns the available events, waiting up to {@code timeout} for the first. The result is empty
   * on timeout and after {@link #close}.
   *
   * @throws TidemarkException if the subscription has failed
   */
  public List<ChangeEvent> poll(Duration timeout) throws InterruptedException {
    long startNs = System.nanoTime();
    List<ChangeEvent> events = new ArrayList<>();
    EventBatch batch = pollBatch(timeout);
    while (batch != null) {
      events.addAll(batch.events());
      if (events.size() >= TARGET_POLL_EVENT_COUNT) {
        break;
      }
      batch =
          events.isEmpty()
              ? pollBatch(timeout.minusNanos(System.nanoTime() - startNs))
              : removeBatch();
    }
    return events;
  }

  /**
   * Returns the next batch or heartbeat, or null after {@code timeout} or {@link #close}.
   *
   * @throws TidemarkException if the subscription has failed
   */
  public synchronized @Nullable EventBatch pollBatch(Duration timeout) throws InterruptedException {
    long remainingNs = TimeUnit.NANOSECONDS.convert(timeout);
    while (queue.isEmpty()
        && unreportedFailures.isEmpty()
        && failure == null
        && !closed
        && remainingNs > 0) {
      long startNs = System.nanoTime();
      TimeUnit.NANOSECONDS.timedWait(this, remainingNs);
      remainingNs -= System.nanoTime() - startNs;
    }
    return pollBatch();
  }

  /**
   * Returns the next batch or heartbeat without waiting, or null if there is none.
   *
   * @throws TidemarkException if the subscription has failed
   */
  public synchronized @Nullable EventBatch pollBatch() {
    for (int index = 0; index < unreportedFailures.size(); index++) {
      if (!queue.hasItems(unreportedFailures.get(index).getShard())) {
        throw unreportedFailures.remove(index);
      }
    }
    if (queue.isEmpty() && failure != null && !closed) {
      throw TidemarkException.of(failure.getCode(), failure.getMessage(), failure);
    }
    return removeBatch();
  }

  /**
   * Sets a listener that runs once now, and then on the client's I/O thread whenever a batch or a
   * failure arrives. It may call {@link #pollBatch()} and asynchronous methods, which avoids a
   * thread hand-off, but it must not block. An exception from it fails the subscription.
   */
  public void setReadableListener(Runnable listener) {
    Runnable serializedListener =
        () -> {
          synchronized (listenerLock) {
            listener.run();
          }
        };
    readableListener = serializedListener;
    serializedListener.run();
  }

  /**
   * Returns a future that completes once every shard has fixed its start. A subscription from
   * latest receives every transaction that commits after that. It fails if a shard fails before
   * that.
   */
  public CompletableFuture<Void> whenStarted() {
    return started.copy();
  }

  /**
   * Returns one position per shard that resumes after everything polled so far. Store their string
   * forms after processing those events. A position is earliest, latest or snapshot only until its
   * shard has started.
   */
  public synchronized List<StartPosition> getResumePositions() {
    return List.copyOf(resumePositions.values());
  }

  /** Returns the shards that have neither fixed their start nor failed, in ascending order. */
  public synchronized List<Integer> getPendingShards() {
    return unstartedShards.stream()
        .filter(shard -> !failuresByShard.containsKey(shard))
        .sorted()
        .toList();
  }

  /** Returns the failures of the shards that deliver no further events, by shard number. */
  public synchronized List<ShardFailedException> getShardFailures() {
    return List.copyOf(failuresByShard.values());
  }

  /** Ends the subscription, discards unconsumed events and wakes a blocked poll. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      queue.clear();
      unreportedFailures.clear();
      notifyAll();
    }
    started.cancel(false);
    terminated.complete(null);
  }

  /** Returns the view through which the shard streams fill this subscription. */
  StreamSink asSink() {
    return new StreamSink() {
      @Override
      public int getShardCount() {
        return shardCount;
      }

      @Override
      public void addBatch(EventBatch batch, Runnable onConsumed) {
        Subscription.this.addBatch(batch, onConsumed);
      }

      @Override
      public void failShard(int shard, TidemarkException error) {
        Subscription.this.failShard(shard, error);
      }

      @Override
      public void fail(TidemarkException error) {
        Subscription.this.fail(error);
      }

      @Override
      public CompletableFuture<Void> whenTerminated() {
        return terminated;
      }
    };
  }

  /** Returns a future that completes when the subscription is closed or fails. */
  CompletableFuture<Void> whenTerminated() {
    return terminated;
  }

  void addBatch(EventBatch batch, Runnable onConsumed) {
    boolean isLastStart;
    synchronized (this) {
      if (closed || failure != null) {
        return;
      }
      queue.add(batch.getShard(), new QueuedBatch(batch, onConsumed));
      boolean isStart = unstartedShards.remove(batch.getShard());
      if (isStart && batch.events().isEmpty()) {
        resumePositions.put(batch.getShard(), batch.getResumePosition());
      }
      isLastStart = isStart && unstartedShards.isEmpty();
      notifyAll();
    }
    if (isLastStart) {
      startBarrier.get().thenRun(this::completeStart);
    }
    notifyListener();
  }

  /** Delays {@link #whenStarted} by the future of {@code barrier}, which may add shards. */
  void setStartBarrier(Supplier<CompletableFuture<Void>> barrier) {
    startBarrier = barrier;
  }

  /** Includes a discovered shard, and returns the sink for its stream. */
  synchronized StreamSink addShard(int shard, StartPosition start) {
    resumePositions.put(shard, start);
    unstartedShards.add(shard);
    shardCount = resumePositions.size();
    return asSink();
  }

  private void completeStart() {
    if (getPendingShards().isEmpty()) {
      started.complete(null);
    }
  }

  /** Ends the events of {@code shard}, or of all shards if {@code error} concerns them all. */
  void failShard(int shard, TidemarkException error) {
    if (!(ShardFailedException.classifyStreamError(shard, error)
            instanceof ShardFailedException shardError)
        || !recordFailure(shardError)) {
      fail(error);
      return;
    }
    LOGGER.error("The subscription continues without {}", shardError.getMessage());
    started.completeExceptionally(shardError);
    notifyListener();
  }

  /** Returns whether another shard remains. */
  private synchronized boolean recordFailure(ShardFailedException error) {
    if (failure != null) {
      return false;
    }
    failuresByShard.put(error.getShard(), error);
    if (closed || failuresByShard.size() == resumePositions.size()) {
      return false;
    }
    unreportedFailures.add(error);
    notifyAll();
    return true;
  }

  void fail(TidemarkException error) {
    synchronized (this) {
      if (closed || failure != null) {
        return;
      }
      failure = error;
      notifyAll();
    }
    started.completeExceptionally(error);
    terminated.complete(null);
    notifyListener();
  }

  private void notifyListener() {
    listenerExecutor.execute(this::runListener);
  }

  private void runListener() {
    try {
      readableListener.run();
    } catch (RuntimeException | Error e) {
      fail(TidemarkException.of(ErrorCode.INTERNAL, "the readable listener threw " + e, e));
    }
  }

  private synchronized @Nullable EventBatch removeBatch() {
    QueuedBatch queued = queue.poll();
    if (queued == null) {
      return null;
    }
    resumePositions.put(queued.batch().getShard(), queued.batch().getResumePosition());
    queued.onConsumed().run();
    onPolled.accept(queued.batch());
    return queued.batch();
  }
}
