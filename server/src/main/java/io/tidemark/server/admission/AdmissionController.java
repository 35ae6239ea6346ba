package io.tidemark.server.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.StreamRequest;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the subscriptions of a node or gateway get events, so that it serves Raft first,
 * then live consumers, then those that are behind, and then snapshots. It refuses nothing: a
 * consumer that gets no events sends no read-backs. Thread-safe.
 */
public final class AdmissionController implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionController.class);
  private static final long GRANT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Fewer samples of a window are those of one or two consumers. */
  private static final int MIN_LIVE_SAMPLE_COUNT = 5;

  /** The work that goes before all consumers. Thread-safe. */
  public interface QuorumState {
    /** The state of a process that takes no part in commits. */
    QuorumState NONE = () -> DelayTarget.NO_SAMPLE;

    /** Returns the current round trip to the nearest peer, or a negative value without one. */
    long getPeerRoundTripNs();

    /** Returns whether this is a primary, on which live consumers yield to commits too. */
    default boolean isPrimary() {
      return false;
    }

    /** Returns how long the reads of a primary have overdrawn their share. */
    default long getReadDebtNs() {
      return 0;
    }

    /** Receives, in each window, whether most subscribers wait for the rate limit. */
    default void reportOverload(boolean isOverloaded) {}
  }

  /** Runs tasks on one thread. Thread-safe. */
  @FunctionalInterface
  interface Timer extends AutoCloseable {
    void scheduleTask(Runnable task, long delayNs);

    @Override
    default void close() {}
  }

  final QuorumState quorum;
  final LongSupplier clockNs;
  final Timer timer;
  final Random random;
  final SharedDebt primaryDebt = new SharedDebt();
  final CatchUpScheduler scheduler = new CatchUpScheduler();
  final LongAdder liveEventBytes = new LongAdder();
  final LongAdder catchUpEventBytes = new LongAdder();
  final Counter backpressureWaits;

  private final MeterRegistry registry;
  private final Map<String, KeyUsage> usagesByKeyName = new ConcurrentHashMap<>();
  private final LongAdder sentBytes = new LongAdder();
  private final RoundTripSamples liveRoundTrips = new RoundTripSamples();
  private final RoundTripSamples catchUpRoundTrips = new RoundTripSamples();
  private final AtomicBoolean isGrantScheduled = new AtomicBoolean();

  // Confined to the timer's thread.
  private final SendRateLimit rateLimit = new SendRateLimit();
  private final StallMeter stallMeter;
  private long windowStartNs;
  private long windowStartBytes;
  private long grantTimeNs;
  private long grantTimeBytes;

  AdmissionController(
      QuorumState quorum, LongSupplier clockNs, Timer timer, MeterRegistry registry) {
    this.quorum = quorum;
    this.clockNs = clockNs;
    this.timer = timer;
    random = new Random(clockNs.getAsLong());
    this.registry = registry;
    stallMeter = new StallMeter(clockNs, timer);
    windowStartNs = clockNs.getAsLong();
    grantTimeNs = windowStartNs;
    Gauge.builder("tidemark.admission.rate.limit.bytes", scheduler::getRateLimit)
        .description("The bytes per second beyond which subscribers that are behind wait")
        .register(registry);
    backpressureWaits =
        Counter.builder("tidemark.admission.backpressure.waits")
            .description("Times that a subscription waited for its connection's unanswered reads")
            .register(registry);
    timer.scheduleTask(this::finishWindow, SendRateLimit.WINDOW_NS);
  }

  /** Creates a controller with a thread of its own. */
  public static AdmissionController start(QuorumState quorum, MeterRegistry registry) {
    var executor = new GuardedScheduler("admission", 1);
    Timer timer =
        new Timer() {
          @Override
          public void scheduleTask(Runnable task, long delayNs) {
            try {
              executor.schedule(task, delayNs, TimeUnit.NANOSECONDS);
            } catch (RejectedExecutionException e) {
              // The process is stopping.
            }
          }

          @Override
          public void close() {
            executor.shutdownNow();
          }
        };
    return new AdmissionController(quorum, System::nanoTime, timer, registry);
  }

  /** Like {@link EventSource#subscribe}, for a subscription that this controller schedules. */
  public AdmittedSubscription subscribe(
      EventSource source,
      StreamRequest request,
      AdmittedSubscription.Backpressure backpressure,
      Runnable onReadable) {
    return new AdmittedSubscription(this, source, request, backpressure, onReadable);
  }

  public KeyUsage getUsage(Principal principal) {
    KeyUsage usage =
        usagesByKeyName.computeIfAbsent(
            principal.getName(), name -> new KeyUsage(principal, sentBytes, clockNs, registry));
    usage.updatePrincipal(principal);
    return usage;
  }

  public UsageReport createUsageReport() {
    return new UsageReport(
        clockNs.getAsLong(),
        usagesByKeyName.values().stream().map(KeyUsage::createReport).toList());
  }

  /** Records a round trip to a consumer, which has a subscription that {@code isBehind}. */
  public void recordRoundTrip(long roundTripNs, boolean isBehind) {
    (isBehind ? catchUpRoundTrips : liveRoundTrips).addSample(roundTripNs);
  }

  @Override
  public void close() {
    timer.close();
  }

  void requestGrants() {
    if (!isGrantScheduled.get() && isGrantScheduled.compareAndSet(false, true)) {
      timer.scheduleTask(this::runGrantRound, GRANT_INTERVAL_NS);
    }
  }

  private boolean areMostBehind() {
    return usagesByKeyName.values().stream()
            .mapToLong(usage -> 2 * usage.catchUpCount.sum() - usage.subscriptionCount.sum())
            .sum()
        > 0;
  }

  private void runGrantRound() {
    isGrantScheduled.set(false);
    issueGrants();
  }

  private void issueGrants() {
    long nowNs = clockNs.getAsLong();
    long totalBytes = sentBytes.sum();
    List<Runnable> callbacks =
        scheduler.issueGrants(
            nowNs - grantTimeNs, totalBytes - grantTimeBytes, liveEventBytes.sumThenReset());
    grantTimeNs = nowNs;
    grantTimeBytes = totalBytes;
    if (scheduler.hasWaiters()) {
      requestGrants();
    }
    TaskGuard.forEachGuarded(callbacks, Runnable::run);
  }

  private void finishWindow() {
    try {
      issueGrants();
      double seconds = Math.max(1, grantTimeNs - windowStartNs) / 1e9;
      // A queue on this machine delays both classes. The lower one is no consumer's own delay.
      long consumerRoundTripNs = liveRoundTrips.takeLowerTercileNs(MIN_LIVE_SAMPLE_COUNT);
      long catchUpRoundTripNs = catchUpRoundTrips.takeLowerTercileNs(1);
      if (catchUpRoundTripNs != DelayTarget.NO_SAMPLE) {
        consumerRoundTripNs = Math.min(consumerRoundTripNs, catchUpRoundTripNs);
      }
      var window =
          new SendRateLimit.Window(
              (grantTimeBytes - windowStartBytes) / seconds,
              catchUpEventBytes.sumThenReset() / seconds,
              scheduler.pollWaited(),
              Math.max(DelayTarget.NO_SAMPLE, quorum.getPeerRoundTripNs()),
              consumerRoundTripNs,
              stallMeter.finishWindow(grantTimeBytes > windowStartBytes || scheduler.isLimited()));
      windowStartNs = grantTimeNs;
      windowStartBytes = grantTimeBytes;
      scheduler.setRateLimit(rateLimit.updateLimit(window));
      quorum.reportOverload(window.hasWaited() && areMostBehind());
      LOGGER.debug("{} gives a limit of {} B/s", window, scheduler.getRateLimit());
    } finally {
      timer.scheduleTask(this::finishWindow, SendRateLimit.WINDOW_NS);
    }
  }
}
