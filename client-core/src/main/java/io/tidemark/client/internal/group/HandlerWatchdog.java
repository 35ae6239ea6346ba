package io.tidemark.client.internal.group;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.protocol.ChangeEvent;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** Logs a group member's handler calls that do not return. Thread-safe. */
public final class HandlerWatchdog {
  /** The duration from which a call is stuck, and the minimum interval between warnings. */
  public static final long STUCK_THRESHOLD_NS = SECONDS.toNanos(10);

  private record Call(Thread thread, ChangeEvent event, int attempt, long startNs) {}

  private final String group;
  private final BiConsumer<String, Throwable> logger;
  private final Map<Thread, Call> callsByThread = new ConcurrentHashMap<>();
  private volatile long lastWarningNs = System.nanoTime();

  public HandlerWatchdog(String group, BiConsumer<String, Throwable> logger) {
    this.group = group;
    this.logger = logger;
  }

  /** Records that the current thread handles {@code event}, or a batch that starts with it. */
  public void startCall(ChangeEvent event, int attempt) {
    Thread thread = Thread.currentThread();
    callsByThread.put(thread, new Call(thread, event, attempt, System.nanoTime()));
  }

  public void finishCall() {
    callsByThread.remove(Thread.currentThread());
  }

  /** Logs the number of stuck calls, with the event and stack trace of the oldest. */
  public void logStuckCalls(long nowNs) {
    if (nowNs - lastWarningNs < STUCK_THRESHOLD_NS) {
      return;
    }
    List<Call> stuckCalls =
        callsByThread.values().stream()
            .filter(call -> nowNs - call.startNs() >= STUCK_THRESHOLD_NS)
            .sorted(Comparator.comparingLong(call -> call.startNs() - nowNs))
            .toList();
    if (stuckCalls.isEmpty()) {
      return;
    }
    lastWarningNs = nowNs;
    Call oldest = stuckCalls.get(0);
    ChangeEvent event = oldest.event();
    Throwable stackTrace = new Throwable("stack trace of " + oldest.thread().getName());
    stackTrace.setStackTrace(oldest.thread().getStackTrace());
    logger.accept(
        ("Group %s has %d stuck handler calls; the oldest has run for %d s:"
                + " shard=%d table=%s key=%s attempt=%d token=%s")
            .formatted(
                group,
                stuckCalls.size(),
                NANOSECONDS.toSeconds(nowNs - oldest.startNs()),
                event.token().shard(),
                event.table(),
                event.key(),
                oldest.attempt(),
                event.token()),
        stackTrace);
  }
}
