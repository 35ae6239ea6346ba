package io.tidemark.server.binary;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.netty.util.concurrent.EventExecutor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.delivery.DeliveryScheduler;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.read.GatedReads;
import io.tidemark.server.read.ReadDispatcher;
import io.tidemark.server.read.ShardReader;
import io.tidemark.server.read.TokenReads;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The connections of one I/O thread, with the thread's read dispatchers. It sends live events to
 * all of them in paced rounds, and flushes each at most once per task. Confined to its event loop
 * unless a method says otherwise.
 */
final class ConnectionGroup {
  private static final long MAINTENANCE_INTERVAL_MS = 200;

  final ListenerContext context;
  final ListenerResources resources;
  final DeliveryScheduler scheduler;
  final ReadFrames readFrames = new ReadFrames(ReadFrames.CAPACITY_BYTES);
  final CompressedFrames compressedFrames;
  final SharedResults sharedResults = new SharedResults();
  final SharedMisses<ConnectionReads.Recipient> sharedMisses = new SharedMisses<>();
  final UnansweredReads.ThreadTotal unansweredReads = new UnansweredReads.ThreadTotal();
  final ReusableBuffer receiveBuffer = new ReusableBuffer();
  final ReusableBuffer sendBuffer = new ReusableBuffer();
  private final EventExecutor executor;
  private final FairLimit waitingBytes;

  private final IntObjectMap<ServedShard> shards = new IntObjectHashMap<>();
  private final IntObjectMap<ReadDispatcher> dispatchers = new IntObjectHashMap<>();
  // Copy-on-write, because a failed write removes its connection during an iteration.
  private final List<ClientConnection> connections = new CopyOnWriteArrayList<>();
  private final Queue<ClientConnection> unflushedConnections = new ArrayDeque<>();

  private final Runnable roleListener = this::announceRole;
  private final Runnable flushTask = this::flushConnections;

  private boolean isFlushScheduled;
  private boolean hasAbandonedReads;

  ConnectionGroup(
      ListenerContext context,
      ListenerSettings settings,
      ListenerResources resources,
      EventExecutor executor) {
    this.context = context;
    this.resources = resources;
    compressedFrames = new CompressedFrames(resources.compressor, context.pacing()::hasLargeFanOut);
    this.executor = executor;
    scheduler =
        new DeliveryScheduler(
            executor,
            context.shards().stream().map(ServedShard::events).toList(),
            context.pacing(),
            settings.threadCount());
    long maxWaitingBytes = context.shards().get(0).reader().getSettings().maxWaitingBytes();
    waitingBytes = new FairLimit(maxWaitingBytes / settings.threadCount());
    context.shards().forEach(this::registerShard);
    context.servingState().addListener(roleListener);
    executor.scheduleWithFixedDelay(
        this::maintainConnections, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  /** Serves {@code shard} too from now on. */
  void addShard(ServedShard shard) {
    registerShard(shard);
    scheduler.addSource(shard.events());
  }

  private void registerShard(ServedShard shard) {
    ShardReader reader = shard.reader();
    shards.put(reader.getShard(), shard);
    dispatchers.put(
        reader.getShard(), new ReadDispatcher(reader, executor, waitingBytes, context.memory()));
  }

  ServedShard getShard(int shard) {
    return findForShard(shards, shard);
  }

  /** Returns reads that share this thread's dispatcher. */
  TokenReads createReads(int shard) {
    return new GatedReads(
        context.serverId(), getShard(shard).reader(), executor, getDispatcher(shard));
  }

  ReadDispatcher getDispatcher(int shard) {
    return findForShard(dispatchers, shard);
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
    hasAbandonedReads = true;
  }

  /** Flushes {@code connection} after the current task. */
  void scheduleFlush(ClientConnection connection) {
    unflushedConnections.add(connection);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      executeTask(flushTask);
    }
  }

  /** Runs {@code task} on the event loop unless that has stopped. Thread-safe. */
  void executeTask(Runnable task) {
    try {
      executor.execute(task);
    } catch (RejectedExecutionException e) {
      // The event loop closed every connection when it stopped.
    }
  }

  /**
   * Like {@link #executeTask}, but lets the event loop poll its sockets first, so that a task that
   * submits itself again does not delay other connections' reads. Thread-safe.
   */
  void executeAfterIo(Runnable task) {
    executeTask(() -> executor.schedule(task, 0, TimeUnit.NANOSECONDS));
  }

  /** Runs {@code task} after {@code delayMs}, unless the returned future is cancelled. */
  Future<?> scheduleTask(Runnable task, long delayMs) {
    return executor.schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  /** Fails the unanswered reads . */
  void close() {
    context.servingState().removeListener(roleListener);

    dispatchers.values().forEach(ReadDispatcher::close);
    flushConnections();
  }

  /** Frees the thread's buffers. Call it after the event loop has stopped. */
  void discardBuffers() {
    receiveBuffer.discardBuffer();
    sendBuffer.discardBuffer();
  }

  private <T> T findForShard(IntObjectMap<T> valuesByShard, int shard) {
    T value = valuesByShard.get(shard);
    if (value == null) {
      throw TidemarkException.of(
          context.gainsShards() ? ErrorCode.UNAVAILABLE : ErrorCode.UNKNOWN_SHARD,
          context.serverId() + " does not serve shard " + shard);
    }
    return value;
  }

  private void flushConnections() {
    isFlushScheduled = false;
    for (int count = unflushedConnections.size(); count > 0; count--) {
      TaskGuard.applyGuarded(
          unflushedConnections.remove(),
          ClientConnection::flushOutput,
          ClientConnection::abortConnection);
    }
  }

  /** Runs on the thread that changed the role. */
  private void announceRole() {
    executeTask(() -> forEachConnection(ClientConnection::announceRole));
    scheduler.requestRound();
  }

  private void forEachConnection(Consumer<ClientConnection> action) {
    TaskGuard.forEachGuarded(connections, action, ClientConnection::abortConnection);
  }

  private void maintainConnections() {
    long nowNs = System.nanoTime();
    forEachConnection(connection -> connection.runMaintenance(nowNs));

    if (hasAbandonedReads) {
      hasAbandonedReads = false;
      TidemarkException error = TidemarkException.of(ErrorCode.UNAVAILABLE, "connection closed");
      for (ReadDispatcher dispatcher : dispatchers.values()) {
        dispatcher.failWaiting(ConnectionReads::isAbandoned, error);
      }
    }
  }
}
