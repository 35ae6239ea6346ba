package io.tidemark.server.pacing;

import io.tidemark.protocol.task.TaskGuard;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sinks of one I/O thread in turn, each once per interval of the {@link
 * PacingController}. A poll may come early when that is free: as new events arrive, so that they
 * need not wait for the timer, and when the sink is about to write anyway. Confined to that thread,
 * except for {@link #notifyEvents}.
 */
public final class DeliveryQueue {
  /** The I/O thread. */
  public interface EventLoop {
    /** Runs {@code task} soon. Thread-safe. */
    void execute(Runnable task);

    /** Cancels the previous timer. Runs {@code task} after the delay, and after polling sockets. */
    void setTimer(Runnable task, long delayNs);
  }

  /**
   * The thread polls its sockets after this many writes, so that the first consumers' read-backs do
   * not wait for the last one's events.
   */
  static final int FLUSHES_PER_SLICE = 8;

  /** Polls that are due within this time share one wake-up. */
  private static final long TIMER_SLACK_NS = 1_000_000;

  /** A round takes this part of the link's interval, so that a late thread can catch up. */
  private static final double SPREAD_FRACTION = 0.8;

  /** Keeps a thread with a very short interval from spinning until a slow sink is due. */
  private static final long MIN_SKIP_NS = 250_000;

  private static final double INITIAL_POLL_COST_NS = 10_000;
  private static final double POLL_COST_STEP = 1.02;
  private static final double ACTIVE_FRACTION_WEIGHT = 1.0 / 64;

  private static final class Entry {
    final EventSink sink;
    long polledVersion;
    long turnVersion;
    long pollTimeNs;
    long dueTimeNs;

    Entry(EventSink sink) {
      this.sink = sink;
    }
  }

  private final PacingController controller;
  private final int threadCount;
  private final EventLoop eventLoop;
  // In the order of the last turn, so no sink needs one unless the first does.
  private final Map<EventSink, Entry> entries = new LinkedHashMap<>();
  private final AtomicLong version = new AtomicLong();
  private final AtomicBoolean isWaiting = new AtomicBoolean(true);
  private final Runnable sliceTask = this::runSlice;
  private volatile long wakeUpTimeNs;
  private long skipCount;
  private long intervalNs;
  private long spacingNs;
  private long leadTimeNs;
  private long nextPollTimeNs;
  private double pollCostNs = INITIAL_POLL_COST_NS;
  private double activeFraction = 1;
  private int shardCount = 1;

  /** Creates the queue of one of a listener's {@code threadCount} threads. */
  public DeliveryQueue(PacingController controller, int threadCount, EventLoop eventLoop) {
    this.controller = controller;
    this.threadCount = threadCount;
    this.eventLoop = eventLoop;
    wakeUpTimeNs = controller.getTimeNs();
    nextPollTimeNs = wakeUpTimeNs;
  }

  /** Sets the number of shards. A delivery costs both sides a frame for each. */
  public void setShardCount(int value) {
    shardCount = Math.max(1, value);
  }

  /** Adds {@code sink}, whose owner must poll it once after this call. */
  public void addSink(EventSink sink) {
    Entry entry = new Entry(sink);
    entry.polledVersion = version.get();
    entry.turnVersion = entry.polledVersion + skipCount;
    entry.pollTimeNs = controller.getTimeNs();
    entry.dueTimeNs = entry.pollTimeNs;
    if (entries.putIfAbsent(sink, entry) == null) {
      controller.addSinks(1);
    }
  }

  public void removeSink(EventSink sink) {
    if (entries.remove(sink) != null) {
      controller.addSinks(-1);
    }
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Ensures that each sink is polled after this call. Thread-safe. */
  public void notifyEvents() {
    version.incrementAndGet();
    if (isWaiting.get()
        && controller.getTimeNs() - wakeUpTimeNs >= 0
        && isWaiting.compareAndSet(true, false)) {
      eventLoop.execute(sliceTask);
    }
  }

  /**
   * Lets {@code sink}, which is about to write responses, add its events to that write. Such a
   * delivery takes two packets instead of four, so it is allowed after half of the interval.
   */
  public void piggybackEvents(EventSink sink) {
    Entry entry = entries.get(sink);
    long currentVersion = version.get();
    if (entry == null || entry.polledVersion == currentVersion) {
      return;
    }
    long nowNs = controller.getTimeNs();
    if (nowNs - entry.pollTimeNs >= Math.max(intervalNs, sink.getMinIntervalNs()) / 2) {
      entry.dueTimeNs = nowNs + leadTimeNs; // A separate write follows after a whole interval.
      pollSink(entry, currentVersion, nowNs);
    }
  }

  private void runSlice() {
    isWaiting.set(false);
    try {
      pollDueSinks();
    } finally {
      scheduleSlice();
    }
  }

  private void pollDueSinks() {
    long startNs = controller.getTimeNs();
    long currentVersion = version.get();
    updateIntervals(startNs);
    int pollCount = 0;
    int flushCount = 0;
    for (Entry entry = getFirstEntry();
        entry != null
            && flushCount < FLUSHES_PER_SLICE
            && needsTurn(entry, currentVersion)
            && startNs - getEarliestTimeNs(entry) >= 0;
        entry = getFirstEntry()) {
      nextPollTimeNs = getLater(nextPollTimeNs, startNs) + spacingNs;
      flushCount += takeTurn(entry, currentVersion, startNs) ? 1 : 0;
      pollCount++;
    }
    if (pollCount > 0) {
      // Fixed steps converge on the median, so one GC pause does not delay the rounds after it.
      boolean isAboveEstimate = controller.getTimeNs() - startNs > pollCount * pollCostNs;
      pollCostNs = isAboveEstimate ? pollCostNs * POLL_COST_STEP : pollCostNs / POLL_COST_STEP;
    }
  }

  private void updateIntervals(long nowNs) {
    long linkIntervalNs = controller.getLinkIntervalNs(nowNs);
    double roundCostNs = pollCostNs * entries.size() * threadCount;
    intervalNs =
        Math.max(
            linkIntervalNs,
            controller.computeLocalIntervalNs(activeFraction * shardCount, roundCostNs));
    spacingNs = (long) (SPREAD_FRACTION * linkIntervalNs / Math.max(1, entries.size()));
    // Events arrive in groups. Waiting for one makes a burst, which a loaded link cannot afford.
    leadTimeNs =
        Math.min(intervalNs / 2, Math.max(TIMER_SLACK_NS, (intervalNs - linkIntervalNs) / 2));
  }

  /** Polls a sink unless it is current or slow, and returns whether it had events. */
  private boolean takeTurn(Entry entry, long currentVersion, long nowNs) {
    if (entry.polledVersion == currentVersion) {
      moveToEnd(entry, currentVersion, nowNs, intervalNs);
      return false;
    }
    if (nowNs - entry.pollTimeNs + intervalNs < entry.sink.getMinIntervalNs()) {
      moveToEnd(entry, currentVersion, nowNs, Math.max(MIN_SKIP_NS, intervalNs));
      skipCount++; // Causes another round even without new events.
      return false;
    }
    return pollSink(entry, currentVersion, nowNs);
  }

  private boolean needsTurn(Entry entry, long currentVersion) {
    return entry.turnVersion != currentVersion + skipCount;
  }

  private void moveToEnd(Entry entry, long currentVersion, long nowNs, long delayNs) {
    entry.turnVersion = currentVersion + skipCount;
    entry.dueTimeNs = getLater(entry.dueTimeNs, nowNs) + delayNs;
    entries.remove(entry.sink);
    entries.put(entry.sink, entry);
  }

  /** Returns whether the sink had events. */
  private boolean pollSink(Entry entry, long currentVersion, long nowNs) {
    moveToEnd(entry, currentVersion, nowNs, intervalNs);
    entry.polledVersion = currentVersion;
    entry.pollTimeNs = nowNs;
    boolean hasSent = false;
    try {
      hasSent = entry.sink.sendEvents();
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      entry.sink.abortConnection();
    }
    activeFraction += ACTIVE_FRACTION_WEIGHT * ((hasSent ? 1 : 0) - activeFraction);
    return hasSent;
  }

  /** Arranges for the next slice: at the first sink's due time, or with events shortly before. */
  private void scheduleSlice() {
    long nowNs = controller.getTimeNs();
    Entry first = getFirstEntry();
    long earliestTimeNs = first == null ? nowNs : getEarliestTimeNs(first);
    boolean needsTimer = earliestTimeNs - nowNs > 0;
    // Frequent events would otherwise wake the thread once for each sink.
    long quietEndNs = nowNs + Math.min(leadTimeNs, TIMER_SLACK_NS);
    wakeUpTimeNs = needsTimer ? getLater(earliestTimeNs, quietEndNs) : nowNs;
    // Before the version is read, so that either this thread or the notifier sees the other.
    isWaiting.set(true);
    if (first == null) {
      return;
    }
    if (needsTimer) {
      eventLoop.setTimer(sliceTask, getLater(first.dueTimeNs, nextPollTimeNs) - nowNs);
    } else if (needsTurn(first, version.get()) && isWaiting.compareAndSet(true, false)) {
      eventLoop.setTimer(sliceTask, 0);
    }
  }

  private long getEarliestTimeNs(Entry entry) {
    return getLater(entry.dueTimeNs - leadTimeNs, nextPollTimeNs - TIMER_SLACK_NS);
  }

  private @Nullable Entry getFirstEntry() {
    return entries.isEmpty() ? null : entries.values().iterator().next();
  }

  private static long getLater(long firstTimeNs, long secondTimeNs) {
    return firstTimeNs - secondTimeNs > 0 ? firstTimeNs : secondTimeNs;
  }
}
