package io.tidemark.server.http;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.stream.EventSource;
import io.tidemark.server.stream.Subscription;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Polls the streams of one I/O thread in rounds when the event gate advances. After a round it
 * pauses for a multiple of the round's duration, so that a few streams are flushed at once and many
 * streams share each packet among several transactions. Confined to that thread.
 */
final class StreamScheduler {
  private static final int PAUSE_FACTOR = 3;
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventExecutor executor;
  private final @Nullable EventSource events;
  private final List<StreamSender> senders = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isRoundScheduled = new AtomicBoolean();
  private final Runnable gateListener = this::scheduleRound;
  private volatile long nextRoundTimeNs = System.nanoTime();
  private @Nullable ScheduledFuture<?> heartbeatTimer;

  StreamScheduler(EventExecutor executor, @Nullable EventSource events) {
    this.executor = executor;
    this.events = events;
  }

  void addSender(StreamSender sender) {
    senders.add(sender);
    if (heartbeatTimer == null) {
      long intervalMs = Subscription.MAX_POLL_INTERVAL_MS;
      heartbeatTimer =
          executor.scheduleWithFixedDelay(
              this::scheduleRound, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
      if (events != null) {
        events.addListener(gateListener);
      }
    }
  }

  void removeSender(StreamSender sender) {
    senders.remove(sender);
    if (senders.isEmpty() && heartbeatTimer != null) {
      heartbeatTimer.cancel(false);
      heartbeatTimer = null;
      if (events != null) {
        events.removeListener(gateListener);
      }
    }
  }

  private void scheduleRound() {
    if (isRoundScheduled.compareAndSet(false, true) && !executor.isShuttingDown()) {
      executor.schedule(this::runRound, nextRoundTimeNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void runRound() {
    long startNs = System.nanoTime();
    if (startNs < nextRoundTimeNs) {
      // The round was requested during the previous round, before its pause was known.
      executor.schedule(this::runRound, nextRoundTimeNs - startNs, TimeUnit.NANOSECONDS);
      return;
    }
    isRoundScheduled.set(false);
    TaskGuard.forEachGuarded(senders, StreamSender::sendIfIdle, StreamSender::abortConnection);
    long endNs = System.nanoTime();
    nextRoundTimeNs = endNs + Math.min(MAX_PAUSE_NS, PAUSE_FACTOR * (endNs - startNs));
  }
}
