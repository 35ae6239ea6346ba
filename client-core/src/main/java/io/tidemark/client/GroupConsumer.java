package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.client.internal.group.EventBudget;
import io.tidemark.client.internal.group.GroupContext;
import io.tidemark.client.internal.group.GroupOrigin;
import io.tidemark.client.internal.group.HandlerPool;
import io.tidemark.client.internal.group.HandlerWatchdog;
import io.tidemark.client.internal.group.SerialExecutor;
import io.tidemark.client.internal.group.ShardMembership;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a consumer group, created by {@link TidemarkClient#joinGroup}. The members share
 * the shards, and the cluster stores each shard's offset. Events of one key are handled in commit
 * order, at least once. An offset never passes an event whose handler has not returned normally, or
 * was interrupted, unless the dead-letter handler has stored it. Thread-safe.
 */
public final class GroupConsumer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupConsumer.class);
  private static final long TICK_MS = 25;
  private static final long WATCHDOG_INTERVAL_MS = 1000;

  /** The time after the drain timeout for the last commit, after which the consumer just stops. */
  private static final long LEAVE_TIMEOUT_MS = 10_000;

  private final String memberId = UUID.randomUUID().toString();
  private final GroupOptions options;
  private final ScheduledThreadPoolExecutor timer;
  private final SerialExecutor coordinator;
  private final ScheduledThreadPoolExecutor workers;
  private final List<ShardMembership> memberships = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> terminated = new CompletableFuture<>();
  private final GroupContext context;
  private volatile @Nullable Throwable failure;
  private boolean isStopping;

  GroupConsumer(
      TidemarkClient client,
      GroupOptions options,
      SubscriptionRequest request,
      BatchHandler handler,
      boolean usesBatches) {
    Map<Integer, StartPosition> starts = client.resolveStartPositions(request);
    if (!request.coversAllShards() && starts.size() != client.getShardCount()) {
      throw new IllegalArgumentException(
          "a group consumes all shards, but the request names only " + starts.keySet());
    }
    if (request.requiresTables()) {
      // Not an error, because the group's offsets may precede the table's removal.
      client
          .checkTables(request)
          .whenComplete(
              (unused, error) -> {
                if (error != null) {
                  LOGGER.warn(
                      "Group {} names an unknown table: {}", options.group(), error.getMessage());
                }
              });
    }
    this.options = options;
    timer = createExecutor("tidemark-group", 1);
    coordinator = new SerialExecutor(timer, client::isIoThread, this::requestStop);
    workers = createExecutor("tidemark-handler", options.parallelism());
    // Starting many threads on demand would block the coordinator, and so heartbeats, for seconds.
    workers.prestartAllCoreThreads();
    var watchdog = new HandlerWatchdog(options.group(), LOGGER::warn);
    context =
        new GroupContext(
            new GroupClientAdapter(client, request),
            options.toSettings(),
            memberId,
            handler::handleEvents,
            usesBatches,
            coordinator,
            timer,
            new HandlerPool(workers, starts.size()),
            new GroupOrigin(starts.size()),
            new EventBudget(options.maxBufferedBytes(), starts.size()),
            watchdog,
            this::requestStop);
    starts.forEach((shard, start) -> memberships.add(new ShardMembership(context, shard, start)));
    // The group's creation time decides the first offset, so latest skips nothing of an added
    // shard.
    StartPosition discoveredStart = request.getDiscoveredStart(/* precedesStart= */ true);
    Runnable tick =
        () -> {
          addShards(client.getShardCount(), discoveredStart);
          onTick();
        };
    timer.scheduleWithFixedDelay(() -> coordinator.executeInline(tick), 0, TICK_MS, MILLISECONDS);
    timer.scheduleWithFixedDelay(
        () -> watchdog.logStuckCalls(System.nanoTime()), 0, WATCHDOG_INTERVAL_MS, MILLISECONDS);
  }

  String getGroup() {
    return options.group();
  }

  /** Returns the random id under which this member appears as a shard's owner. */
  public String getMemberId() {
    return memberId;
  }

  /** Returns the shards that this member consumed when it last heard from their leaders. */
  public List<Integer> getOwnedShards() {
    return memberships.stream()
        .filter(ShardMembership::isConsuming)
        .map(ShardMembership::getShard)
        .toList();
  }

  /**
   * Returns whether the group, in any of its members, has handled and committed all rows of its
   * snapshot or backfill on all shards. It is as of the last heartbeat, and false before the first.
   */
  public boolean isSnapshotComplete() {
    return memberships.stream().allMatch(ShardMembership::isSnapshotComplete);
  }

  /**
   * Returns the permanent errors of this member's shards, such as an expired offset. The member
   * logs each of them, retries that shard every few seconds and continues with the others. After
   * {@code INVALID_TOKEN} it waits for a reset instead. It stops only if all shards of the cluster
   * fail. Once an error has stopped the member, every shard has a failure; a handler's exception
   * has the code {@code INTERNAL}.
   */
  public List<ShardFailedException> getShardFailures() {
    return memberships.stream().map(this::findFailure).filter(Objects::nonNull).toList();
  }

  private @Nullable ShardFailedException findFailure(ShardMembership membership) {
    ShardFailedException shardFailure = membership.getFailure();
    Throwable cause = failure;
    if (shardFailure != null || cause == null) {
      return shardFailure;
    }
    ErrorCode code =
        cause instanceof TidemarkException error && !error.isRetryable()
            ? error.getCode()
            : ErrorCode.INTERNAL;
    return new ShardFailedException(
        membership.getShard(),
        TidemarkException.of(code, "the member has stopped: " + cause, cause));
  }

  /**
   * Waits until the consumer is closed or fails.
   *
   * @throws ExecutionException with the non-retryable error or the handler's last exception
   */
  public void awaitTermination() throws InterruptedException, ExecutionException {
    terminated.get();
  }

  /**
   * Finishes the accepted events, commits the offsets and leaves the group. Handlers that still run
   * after the drain timeout are interrupted. Call it before closing the client, and not from a
   * handler.
   */
  @Override
  public void close() {
    requestStop(null);
    terminated.exceptionally(error -> null).join();
  }

  private void requestStop(@Nullable Throwable error) {
    coordinator.execute(
        () -> {
          if (error != null && failure == null) {
            LOGGER.error("Consumer of group {} stops", options.group(), error);
            failure = error;
          }
          isStopping = true;
          memberships.forEach(membership -> membership.leaveGroup(failure == null));
          long drainTimeoutMs = options.drainTimeout().toMillis();
          timer.schedule(workers::shutdownNow, drainTimeoutMs, MILLISECONDS);
          timer.schedule(
              () -> coordinator.executeInline(this::stopThreads),
              drainTimeoutMs + LEAVE_TIMEOUT_MS,
              MILLISECONDS);
        });
  }

  private void addShards(int shardCount, StartPosition start) {
    while (memberships.size() < shardCount && !isStopping) {
      context.workers().setShardCount(shardCount);
      context.origin().setShardCount(shardCount);
      context.budget().setShardCount(shardCount);
      memberships.add(new ShardMembership(context, memberships.size(), start));
    }
  }

  private void onTick() {
    memberships.forEach(ShardMembership::onTick);
    List<ShardFailedException> shardFailures = getShardFailures();
    if (failure == null && shardFailures.size() == memberships.size()) {
      requestStop(shardFailures.get(0));
    }
    if (memberships.stream().allMatch(ShardMembership::hasLeft)) {
      stopThreads();
    }
  }

  private void stopThreads() {
    workers.shutdownNow();
    timer.shutdownNow();
    if (failure == null) {
      terminated.complete(null);
    } else {
      terminated.completeExceptionally(failure);
    }
  }

  private static ScheduledThreadPoolExecutor createExecutor(String name, int threadCount) {
    var executor = new GuardedScheduler(name, threadCount);
    executor.setRejectedExecutionHandler(new ThreadPoolExecutor.DiscardPolicy());
    return executor;
  }
}
