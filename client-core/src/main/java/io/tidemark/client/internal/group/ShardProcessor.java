package io.tidemark.client.internal.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.client.internal.routing.Backoff;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.GroupStatus;
import io.tidemark.protocol.ShardFailedException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one shard's events to the handler during one ownership epoch. Confined to the coordinator,
 * except {@link #callHandler}.
 */
final class ShardProcessor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardProcessor.class);
  private static final long MAX_RETRY_DELAY_MS = 10_000;
  private static final long LEASE_POLL_INTERVAL_MS = 100;

  /**
   * One attempt to handle {@code events}.
   *
   * @param deadLetterCause if not null, the attempt calls the dead-letter handler
   */
  private record Attempt(
      List<ChangeEvent> events,
      int number,
      @Nullable Exception deadLetterCause,
      Runnable onHandled) {}

  private final GroupContext context;
  private final int shard;
  private final long epoch;
  private final Consumer<TidemarkException> onStreamFailure;
  private final GroupClient.ShardSubscription subscription;
  private final GroupFilter filter;
  private final EventBudget.Account memory;
  private final HandlerScheduler scheduler;
  private final RunningCalls runningCalls;
  private volatile long leaseExpiryNs = System.nanoTime();
  private volatile boolean cancelled;
  private boolean isStartDurable;
  private boolean draining;
  private long drainDeadlineNs;

  ShardProcessor(
      GroupContext context,
      GroupStatus status,
      StartPosition start,
      RunningCalls runningCalls,
      Consumer<TidemarkException> onStreamFailure) {
    this.onStreamFailure = onStreamFailure;
    this.context = context;
    shard = status.shard();
    epoch = status.epoch();
    this.runningCalls = runningCalls;
    isStartDurable = start.getLogToken() != null || start.equals(StartPosition.earliest());
    filter = new GroupFilter(context.options().filter(), status.control());
    memory = context.budget().openAccount();
    scheduler =
        context.usesBatches()
            ? new BatchScheduler(filter::admitEvent, memory, this::submitEvents)
            : new EventScheduler(
                context.options().group(),
                context.options().orderingKey(),
                filter::admitEvent,
                memory,
                (event, onHandled) -> submitEvents(List.of(event), onHandled));
    for (RunningCalls.Call call : runningCalls.listCalls()) {
      scheduler.addEarlierCall(
          call.event(), onEnd -> call.end().thenRun(() -> context.coordinator().execute(onEnd)));
    }
    subscription = context.client().subscribe(shard, start);
    subscription.setReadableListener(() -> context.coordinator().execute(this::acceptBatches));
  }

  long getEpoch() {
    return epoch;
  }

  @Nullable StartPosition getOffset() {
    return scheduler.getOffset();
  }

  /**
   * Returns whether the next owner would start no later than this one, which latest and snapshot do
   * not.
   */
  boolean isStartDurable() {
    return isStartDurable;
  }

  /** Records that the leader confirmed this epoch for a request sent at {@code sendTimeNs}. */
  void renewLease(long sendTimeNs, @Nullable StartPosition storedOffset) {
    leaseExpiryNs = sendTimeNs + MILLISECONDS.toNanos(GroupRequest.SESSION_TIMEOUT_MS);
    isStartDurable |= storedOffset != null && storedOffset.getLogToken() != null;
    acceptBatches();
  }

  /** Stops accepting events. Those already accepted run until the drain timeout. */
  void startDrain() {
    if (!draining) {
      draining = true;
      drainDeadlineNs = System.nanoTime() + NANOSECONDS.convert(context.options().drainTimeout());
      subscription.close();
      scheduler.startDrain();
      memory.close();
    }
  }

  /** Prevents any further call of the handler. */
  void cancelEvents() {
    startDrain();
    cancelled = true;
  }

  /**
   * Ends an epoch whose offset can no longer be committed, and interrupts the calls that still run
   * after the drain timeout.
   */
  void abandonEpoch() {
    cancelEvents();
    List<RunningCalls.Call> calls = runningCalls.listCalls();
    context
        .timer()
        .schedule(
            () -> calls.forEach(runningCalls::interruptCall),
            NANOSECONDS.convert(context.options().drainTimeout()),
            NANOSECONDS);
  }

  boolean isDraining() {
    return draining;
  }

  boolean isDrainOverdue() {
    return draining && System.nanoTime() - drainDeadlineNs >= 0;
  }

  /** Applies the drain timeout; returns whether the handler neither runs nor will run again. */
  boolean checkDrained() {
    if ((draining && scheduler.isIdle()) || isDrainOverdue()) {
      cancelled = true;
    }
    return cancelled && runningCalls.isEmpty();
  }

  /** Counts waiting retries too, which bounds the calls to a dependency that is down. */
  private boolean hasCapacity() {
    return scheduler.hasCapacity()
        && context.workers().getWaitingTaskCount(shard) < HandlerScheduler.PREFETCH_EVENT_COUNT;
  }

  private void acceptBatches() {
    try {
      while (!draining && hasCapacity() && (isStartDurable || getOffset() == null)) {
        EventBatch batch = subscription.pollBatch();
        if (batch == null) {
          return;
        }
        scheduler.addBatch(batch);
      }
    } catch (TidemarkException e) {
      onStreamFailure.accept(ShardFailedException.classifyStreamError(shard, e));
    }
  }

  private void submitEvents(List<ChangeEvent> events, Runnable onHandled) {
    context.workers().submitTask(shard, () -> callHandler(new Attempt(events, 1, null, onHandled)));
  }

  /** Submits the events from {@code index} on one at a time, which isolates a failing one. */
  private void submitSingly(List<ChangeEvent> events, int index, Runnable onHandled) {
    submitEvents(
        List.of(events.get(index)),
        index + 1 == events.size() ? onHandled : () -> submitSingly(events, index + 1, onHandled));
  }

  private void callHandler(Attempt attempt) {
    List<ChangeEvent> events = attempt.events();
    // Recorded before cancelled is read, so that the coordinator cannot miss this call.
    RunningCalls.Call call = runningCalls.startCall(events.get(0));
    try {
      if (cancelled) {
        return;
      }
      if (System.nanoTime() - leaseExpiryNs >= 0) {
        scheduleAttempt(attempt, MILLISECONDS.toNanos(LEASE_POLL_INTERVAL_MS));
        return;
      }
      runAttempt(attempt);
      // The handler may have caught the interrupt, and may have cleared the thread's flag.
      if (Thread.interrupted() || context.workers().isStopped()) {
        throw new InterruptedException("the handler was interrupted");
      }
      context.coordinator().executeInline(() -> finishAttempt(attempt));
    } catch (Exception e) {
      if (cancelled || context.workers().isStopped()) {
        return;
      }
      if (events.size() == 1) {
        retryEvent(attempt, e);
      } else {
        LOGGER.warn(
            "Handler of group {} failed for {} events; retrying them one at a time",
            context.options().group(),
            events.size(),
            e);
        submitSingly(events, 0, attempt.onHandled());
      }
    } catch (Error e) {
      context.onFailure().accept(e);
    } finally {
      runningCalls.finishCall(call);
    }
  }

  private void runAttempt(Attempt attempt) throws Exception {
    ChangeEvent firstEvent = attempt.events().get(0);
    context.watchdog().startCall(firstEvent, attempt.number());
    try {
      if (attempt.deadLetterCause() == null) {
        List<ChangeEvent> selectedEvents = filter.selectEvents(attempt.events());
        if (!selectedEvents.isEmpty()) {
          context.handler().handleEvents(selectedEvents);
        }
      } else {
        requireNonNull(context.options().deadLetterHandler())
            .handleDeadLetter(firstEvent, attempt.deadLetterCause());
      }
    } finally {
      context.watchdog().finishCall();
    }
  }

  private void finishAttempt(Attempt attempt) {
    filter.releaseEvents(attempt.events());
    attempt.onHandled().run();
    acceptBatches();
  }

  private void retryEvent(Attempt failed, Exception error) {
    ChangeEvent event = failed.events().get(0);
    Exception deadLetterCause = failed.deadLetterCause();
    LOGGER.warn(
        "{} of group {} failed attempt {} at event {} of {} with key {}",
        deadLetterCause == null ? "Handler" : "Dead-letter handler",
        context.options().group(),
        failed.number(),
        event.token(),
        event.table(),
        event.key(),
        error);
    long delayNs = Backoff.computeDelayNs(failed.number(), MAX_RETRY_DELAY_MS);
    if (failed.number() == context.options().maxAttempts()) {
      if (context.options().deadLetterHandler() == null) {
        context.onFailure().accept(error);
        return;
      }
      LOGGER.error(
          "Group {} passes event {} to its dead-letter handler",
          context.options().group(),
          event.token());
      deadLetterCause = error;
      delayNs = 0;
    }
    scheduleAttempt(
        new Attempt(failed.events(), failed.number() + 1, deadLetterCause, failed.onHandled()),
        delayNs);
  }

  private void scheduleAttempt(Attempt attempt, long delayNs) {
    context.workers().scheduleTask(shard, () -> callHandler(attempt), delayNs);
  }
}
