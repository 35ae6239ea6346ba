package io.tidemark.server.simulation;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The virtual clock, the event queue, the trace and the only source of randomness. */
final class Scheduler {
  private record Event(long timeUs, long sequence, Runnable action) {}

  final SplittableRandom random;
  private final Queue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeUs).thenComparingLong(Event::sequence));
  private final List<String> trace = new ArrayList<>();
  private long nowUs;
  private long nextSequence;
  private @Nullable String violation;

  Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  long getTimeUs() {
    return nowUs;
  }

  long getTimeNs() {
    return TimeUnit.MICROSECONDS.toNanos(nowUs);
  }

  Instant getInstant() {
    return Instant.EPOCH.plusNanos(getTimeNs());
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a latency around {@code typicalUs}, and rarely up to 200 times that. */
  long drawLatencyUs(long typicalUs) {
    return 1 + random.nextLong(typicalUs * (drawChance(0.005) ? 200 : 2));
  }

  /** Returns a duration whose logarithm is uniform, so that both races and timeouts occur. */
  long drawDurationUs(long minUs, long maxUs) {
    return (long) (minUs * StrictMath.pow((double) maxUs / minUs, random.nextDouble()));
  }

  void scheduleEvent(long delayUs, Runnable action) {
    events.add(new Event(nowUs + delayUs, nextSequence++, action));
  }

  /** Runs events for {@code durationUs}. An event may call this too, to model a blocking call. */
  void runFor(long durationUs) {
    long endUs = nowUs + durationUs;
    while (violation == null && !events.isEmpty() && events.element().timeUs() <= endUs) {
      Event event = events.remove();
      nowUs = event.timeUs();
      event.action().run();
    }
    if (violation != null) {
      throw new AssertionError(violation);
    }
    nowUs = Math.max(nowUs, endUs);
  }

  /** Records a violation for {@link #runFor} to throw, since a future could swallow it here. */
  void checkInvariant(Invariant invariant, boolean holds, Object subject) {
    if (!holds && violation == null) {
      violation = invariant + " is violated by " + subject;
    }
  }

  void recordTrace(String message) {
    trace.add(nowUs + " us: " + message);
  }

  List<String> getTrace() {
    return trace;
  }
}
