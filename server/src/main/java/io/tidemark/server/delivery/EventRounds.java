package io.tidemark.server.delivery;

import io.tidemark.protocol.task.TaskGuard;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/**
 * Sends live events to the connections of one I/O thread, in rounds that a {@link FlushPacer}
 * spaces. Confined to that thread, except for {@link #requestRound}.
 */
final class EventRounds {
  /**
   * The thread polls its sockets after this many writes, so that the first consumers' read-backs do
   * not wait for the end of the round.
   */
  static final int FLUSHES_PER_SLICE = 8;

  private final Iterable<? extends EventSink> sinks;
  private final FlushPacer pacer;
  private final Executor executor;
  private final ObjLongConsumer<Runnable> scheduler;
  private final LongSupplier clockNs;
  private final LongSupplier eventAgeUs;
  private final AtomicBoolean isScheduled = new AtomicBoolean();
  private final Runnable startTask = this::startRound;
  private final Runnable sliceTask = this::runSlice;
  private volatile boolean hasNewEvents;
  private Iterator<? extends EventSink> remainingSinks = Collections.emptyIterator();
  private long roundStartTimeNs;
  private int roundFlushCount;
  private int roundSliceCount;
  private double meanEventAgeUs;

  /**
   * Creates an idle instance.
   *
   * @param sinks its iterators must tolerate concurrent modification
   * @param scheduler runs a task after a delay in nanoseconds, and after polling the sockets
   * @param eventAgeUs the age of the newest event, plus any constant
   */
  EventRounds(
      Iterable<? extends EventSink> sinks,
      FlushPacer pacer,
      Executor executor,
      ObjLongConsumer<Runnable> scheduler,
      LongSupplier clockNs,
      LongSupplier eventAgeUs) {
    this.sinks = sinks;
    this.pacer = pacer;
    this.executor = executor;
    this.scheduler = scheduler;
    this.clockNs = clockNs;
    this.eventAgeUs = eventAgeUs;
  }

  /** Ensures that a round starts after this call. Wakes only an idle thread. Thread-safe. */
  void requestRound() {
    hasNewEvents = true;
    if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
      executor.execute(startTask);
    }
  }

  private void startRound() {
    if (!hasNewEvents) {
      isScheduled.set(false);
      if (hasNewEvents) {
        requestRound();
      }
      return;
    }
    hasNewEvents = false;
    remainingSinks = sinks.iterator();
    roundStartTimeNs = clockNs.getAsLong();
    roundFlushCount = 0;
    roundSliceCount = 0;
    runSlice();
  }

  private void runSlice() {
    long delayNs = 0;
    try {
      delayNs = sendSlice();
    } finally {
      scheduler.accept(remainingSinks.hasNext() ? sliceTask : startTask, delayNs);
    }
  }

  /** Returns the delay in nanoseconds until the next slice or round. */
  private long sendSlice() {
    long startTimeNs = clockNs.getAsLong();
    meanEventAgeUs += (eventAgeUs.getAsLong() - meanEventAgeUs) / ++roundSliceCount;
    int flushCount = 0;
    while (flushCount < FLUSHES_PER_SLICE && remainingSinks.hasNext()) {
      flushCount += sendEvents(remainingSinks.next()) ? 1 : 0;
    }
    long endTimeNs = clockNs.getAsLong();
    pacer.recordFlushes(flushCount, endTimeNs - startTimeNs);
    roundFlushCount += flushCount;
    if (remainingSinks.hasNext()) {
      return 0;
    }
    long intervalNs = pacer.finishRound(roundFlushCount, (long) meanEventAgeUs);
    return Math.max(0, intervalNs - (endTimeNs - roundStartTimeNs));
  }

  private static boolean sendEvents(EventSink sink) {
    try {
      return sink.sendEvents();
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      sink.abortConnection();
      return false;
    }
  }
}
