package io.tidemark.server.delivery;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.pacing.DeliveryQueue;
import io.tidemark.server.pacing.EventSink;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.pacing.RoundTripProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link DeliveryQueue} of one I/O thread: when a source has new events, and periodically
 * for heartbeats. Without sinks it costs nothing. Confined to that thread, except for {@link
 * #requestRound}.
 */
public final class DeliveryScheduler {
  private static final long HEARTBEAT_POLL_INTERVAL_MS = 200;

  private final EventExecutor executor;
  private final List<EventSource> sources;
  private final PacingController pacing;
  private final DeliveryQueue queue;
  private final Runnable sourceListener = this::requestRound;
  private @Nullable ScheduledFuture<?> heartbeatTimer;

  /** Creates the scheduler of one of a listener's {@code threadCount} threads. */
  public DeliveryScheduler(
      EventExecutor executor, List<EventSource> sources, PacingController pacing, int threadCount) {
    this.executor = executor;
    this.sources = new ArrayList<>(sources);
    this.pacing = pacing;
    this.queue = new DeliveryQueue(pacing, threadCount, new QueueEventLoop());
    queue.setShardCount(sources.size());
  }

  /** Also polls the sinks when {@code source} has new events. */
  public void addSource(EventSource source) {
    sources.add(source);
    queue.setShardCount(sources.size());
    if (heartbeatTimer != null) {
      source.addListener(sourceListener);
    }
  }

  public void addSink(EventSink sink) {
    queue.addSink(sink);
    if (heartbeatTimer == null) {
      long intervalMs = HEARTBEAT_POLL_INTERVAL_MS;
      heartbeatTimer =
          executor.scheduleWithFixedDelay(sourceListener, 0, intervalMs, TimeUnit.MILLISECONDS);
      sources.forEach(source -> source.addListener(sourceListener));
    }
  }

  public void removeSink(EventSink sink) {
    queue.removeSink(sink);
    if (queue.isEmpty() && heartbeatTimer != null) {
      heartbeatTimer.cancel(false);
      heartbeatTimer = null;
      sources.forEach(source -> source.removeListener(sourceListener));
    }
  }

  /** Ensures that each sink is polled after this call. Thread-safe. */
  public void requestRound() {
    queue.notifyEvents();
  }

  /** See {@link DeliveryQueue#piggybackEvents}. */
  public void piggybackEvents(EventSink sink) {
    queue.piggybackEvents(sink);
  }

  /** Creates the probe of one connection. */
  public RoundTripProbe createProbe() {
    return pacing.createProbe();
  }

  private final class QueueEventLoop implements DeliveryQueue.EventLoop {
    private @Nullable ScheduledFuture<?> timer;

    @Override
    public void execute(Runnable task) {
      TaskGuard.runGuarded(() -> executor.execute(task));
    }

    @Override
    public void setTimer(Runnable task, long delayNs) {
      if (timer != null) {
        timer.cancel(false);
      }
      timer = executor.schedule(() -> runTimerTask(task), delayNs, TimeUnit.NANOSECONDS);
    }

    private void runTimerTask(Runnable task) {
      timer = null;
      task.run();
    }
  }
}
