package io.tidemark.server.delivery;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.ScheduledFuture;
import io.tidemark.protocol.task.TaskGuard;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sinks of one I/O thread in paced rounds: when a source has new events, and periodically
 * for heartbeats. Without sinks it costs nothing. Confined to that thread, except for {@link
 * #requestRound}.
 */
public final class DeliveryScheduler {
  private static final long HEARTBEAT_POLL_INTERVAL_MS = 200;

  private final EventExecutor executor;
  private final List<EventSource> sources;
  // Copy-on-write, because a failed write removes its sink during a round.
  private final List<EventSink> sinks = new CopyOnWriteArrayList<>();
  private final EventRounds rounds;
  private final Runnable sourceListener = this::requestRound;
  private @Nullable ScheduledFuture<?> heartbeatTimer;

  public DeliveryScheduler(
      EventExecutor executor, List<EventSource> sources, PacingSettings settings) {
    this.executor = executor;
    this.sources = List.copyOf(sources);
    this.rounds =
        new EventRounds(
            sinks,
            new FlushPacer(settings),
            task -> TaskGuard.runGuarded(() -> executor.execute(task)),
            (task, delayNs) -> executor.schedule(task, delayNs, TimeUnit.NANOSECONDS),
            System::nanoTime,
            sources.size() == 1 ? sources.get(0)::getLatestEventAgeUs : () -> 0);
  }

  public void addSink(EventSink sink) {
    sinks.add(sink);
    if (heartbeatTimer == null) {
      long intervalMs = HEARTBEAT_POLL_INTERVAL_MS;
      heartbeatTimer =
          executor.scheduleWithFixedDelay(sourceListener, 0, intervalMs, TimeUnit.MILLISECONDS);
      sources.forEach(source -> source.addListener(sourceListener));
    }
  }

  public void removeSink(EventSink sink) {
    sinks.remove(sink);
    if (sinks.isEmpty() && heartbeatTimer != null) {
      heartbeatTimer.cancel(false);
      heartbeatTimer = null;
      sources.forEach(source -> source.removeListener(sourceListener));
    }
  }

  /** Ensures that a round starts after this call. Thread-safe. */
  public void requestRound() {
    rounds.requestRound();
  }
}
