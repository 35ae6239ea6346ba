package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.GroupRequest;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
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

  private final GroupContext context;
  private final int shard;
  private final long epoch;
  private final Consumer<TidemarkException> onStreamFailure;
  private final Subscription subscription;
  private final HandlerScheduler scheduler;
  private final AtomicInteger runningHandlerCount = new AtomicInteger();
  private volatile long leaseExpiryNs = System.nanoTime();
  private volatile boolean cancelled;
  private boolean isStartDurable;
  private boolean draining;
  private long drainDeadlineNs;

  ShardProcessor(
      GroupContext context,
      int shard,
      long epoch,
      StartPosition start,
      Consumer<TidemarkException> onStreamFailure) {
    this.onStreamFailure = onStreamFailure;
    this.context = context;
    this.shard = shard;
    this.epoch = epoch;
    isStartDurable = start.getLogToken() != null || start.equals(StartPosition.earliest());
    scheduler =
        context.usesBatches()
            ? new BatchScheduler(this::submitEvents)
            : new EventScheduler((event, onHandled) -> submitEvents(List.of(event), onHandled));
    subscription = context.client().subscribe(context.request().restrictToShard(shard, start));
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
    }
  }

  /** Prevents any further call of the handler. */
  void cancelEvents() {
    startDrain();
    cancelled = true;
  }

  /** Applies the drain timeout; returns whether the handler neither runs nor will run again. */
  boolean checkDrained() {
    if (draining && (scheduler.isIdle() || System.nanoTime() - drainDeadlineNs >= 0)) {
      cancelled = true;
    }
    return cancelled && runningHandlerCount.get() == 0;
  }

  private void acceptBatches() {
    try {
      while (!draining && scheduler.hasCapacity() && (isStartDurable || getOffset() == null)) {
        EventBatch batch = subscription.pollBatch();
        if (batch == null) {
          return;
        }
        scheduler.addBatch(batch);
      }
    } catch (TidemarkException e) {
      onStreamFailure.accept(e);
    }
  }

  private void submitEvents(List<ChangeEvent> events, Runnable onHandled) {
    context.workers().submitTask(shard, () -> callHandler(events, 0, onHandled));
  }

  /** Submits the events from {@code index} on one at a time, which isolates a failing one. */
  private void submitSingly(List<ChangeEvent> events, int index, Runnable onHandled) {
    submitEvents(
        List.of(events.get(index)),
        index + 1 == events.size() ? onHandled : () -> submitSingly(events, index + 1, onHandled));
  }

  private void callHandler(List<ChangeEvent> events, int failureCount, Runnable onHandled) {
    // Incremented before cancelled is read, so that checkDrained cannot miss this call.
    runningHandlerCount.incrementAndGet();
    try {
      if (cancelled) {
        return;
      }
      if (System.nanoTime() - leaseExpiryNs >= 0) {
        long delayNs = MILLISECONDS.toNanos(LEASE_POLL_INTERVAL_MS);
        scheduleHandler(events, failureCount, onHandled, delayNs);
        return;
      }
      handleUnlessObsolete(events);
      // The handler may have caught the interrupt, and may have cleared the thread's flag.
      if (Thread.interrupted() || context.workers().isStopped()) {
        throw new InterruptedException("the handler was interrupted");
      }
      context.coordinator().executeInline(() -> finishEvent(onHandled));
    } catch (Exception e) {
      if (context.workers().isStopped()) {
        return;
      }
      if (events.size() == 1) {
        retryEvent(events.get(0), failureCount + 1, onHandled, e);
      } else {
        LOGGER.warn(
            "Handler of group {} failed for {} events; retrying them one at a time",
            context.options().group(),
            events.size(),
            e);
        submitSingly(events, 0, onHandled);
      }
    } catch (Error e) {
      context.onFailure().accept(e);
    } finally {
      runningHandlerCount.decrementAndGet();
    }
  }

  private void handleUnlessObsolete(List<ChangeEvent> events) throws Exception {
    try {
      context.handler().handleEvents(events);
    } catch (Exception e) {
      ChangeEvent event = events.get(0);
      if (events.size() > 1 || !context.client().isObsoleteEventFailure(event, e)) {
        throw e;
      }
      LOGGER.warn(
          "Group {} skips event {}, whose table or key no longer exists: {}",
          context.options().group(),
          event.token(),
          e.toString());
    }
  }

  private void finishEvent(Runnable onHandled) {
    onHandled.run();
    acceptBatches();
  }

  private void retryEvent(
      ChangeEvent event, int failureCount, Runnable onHandled, Exception error) {
    LOGGER.warn(
        "Handler of group {} failed attempt {} at event {} of {}",
        context.options().group(),
        failureCount,
        event.token(),
        event.table(),
        error);
    if (failureCount >= context.options().maxAttempts()) {
      context.onFailure().accept(error);
    } else {
      long delayNs = Backoff.computeDelayNs(failureCount, MAX_RETRY_DELAY_MS);
      scheduleHandler(List.of(event), failureCount, onHandled, delayNs);
    }
  }

  private void scheduleHandler(
      List<ChangeEvent> events, int failureCount, Runnable onHandled, long delayNs) {
    context
        .workers()
        .scheduleTask(shard, () -> callHandler(events, failureCount, onHandled), delayNs);
  }
}
