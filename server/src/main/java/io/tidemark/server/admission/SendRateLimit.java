package io.tidemark.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Finds the rate at which this process can send to consumers without a standing queue on its link
 * or its cores. Only catch-up traffic is held to it, so there is no limit without such traffic.
 *
 * <p>While Raft's or the live consumers' round trips exceed their targets, the limit falls until
 * the queue has drained. The bottleneck was busy throughout, so the mean rate of that episode is
 * its capacity. From there the limit grows, slowly at first. A delay that this process's stalls
 * explain is no queue. One that stays at a quarter of the rate has another cause, and suspends the
 * limit. A short one that ends late, as that of a batch job does, lowers the limit only while it
 * lasts, unless it returns with the former rate. See journal/decisions/overload-control.md. It
 * reads no clock. Not thread-safe.
 */
final class SendRateLimit {
  static final long WINDOW_NS = MILLISECONDS.toNanos(100);
  static final double UNLIMITED = Double.POSITIVE_INFINITY;

  /** The lowest limit. Less catch-up traffic than this is never the cause of a delay. */
  static final double MIN_BYTES_PER_SECOND = 256 << 10;

  private static final double DECREASE_FACTOR = 0.9;
  private static final double MIN_EPISODE_FRACTION = 0.25;
  private static final double CAPACITY_FRACTION = 0.97;

  /** An episode of up to this many windows can be noise, and costs only the capacity fraction. */
  private static final int MAX_SHORT_EPISODE_WINDOWS = 3;

  /** A delay that returns within this many windows after an episode depends on the rate. */
  private static final int MAX_RELAPSE_WINDOWS = DelayTarget.MIN_QUEUE_WINDOWS;

  private static final int MAX_UNRESPONSIVE_WINDOWS = 15;

  /** Behind a queue of this length, the sockets can hold several seconds of further bytes. */
  private static final long LONG_QUEUE_NS = MILLISECONDS.toNanos(40);

  private static final int MAX_DRAIN_WINDOWS = 100;
  private static final int MIN_SUSPENDED_WINDOWS = 50;
  private static final int MAX_SUSPENDED_WINDOWS = 600;
  private static final int MAX_UNUSED_WINDOWS = 20;
  private static final double INITIAL_GROWTH = 0.004;
  private static final double GROWTH_ACCELERATION = 1.25;
  private static final double MAX_GROWTH = 0.25;

  // An episode's mean is at least half of the capacity, and growth overshoots by several steps.
  private static final double MAX_CAUTIOUS_GROWTH = 0.03;
  private static final int CAUTIOUS_WINDOWS = 30;

  // On a machine that stalls in so many consecutive windows, the rate of an episode is not the
  // link's capacity. One garbage collection counts in two.
  private static final long MIN_STALL_NS = MILLISECONDS.toNanos(10);
  private static final int STARVED_WINDOWS = 5;

  /**
   * The measurements of {@link #WINDOW_NS}. A round trip can be {@link DelayTarget#NO_SAMPLE}.
   *
   * @param sentRate the bytes per second to all consumers
   * @param catchUpRate the bytes per second of events to those that are behind
   * @param hasWaited whether a subscription has waited for the limit
   * @param stallNs the longest recent time in which a thread of this process could not run
   */
  record Window(
      double sentRate,
      double catchUpRate,
      boolean hasWaited,
      long peerRoundTripNs,
      long consumerRoundTripNs,
      long stallNs) {}

  private final DelayTarget peerTarget = new DelayTarget(1.5, MILLISECONDS.toNanos(2));
  private final DelayTarget consumerTarget = new DelayTarget(1.5, MILLISECONDS.toNanos(4));

  private double limit = UNLIMITED;
  private double previousRate;
  private double growth = INITIAL_GROWTH;
  private double episodeStartRate;
  private double episodeRateSum;
  private int episodeWindowCount;
  private int unresponsiveWindowCount;
  private int suspendedWindowCount;
  private int nextSuspendedWindowCount = MIN_SUSPENDED_WINDOWS;
  private int unusedWindowCount;
  private int growthWindowCount;
  private int stalledWindowCount;
  private long windowNumber;
  private long episodeEndWindowNumber = Integer.MIN_VALUE;

  /** Whether this episode had a long queue, or began as soon as the last one had ended. */
  private boolean isRateDependent;

  /** Records a window, and returns the limit in bytes per second. */
  double updateLimit(Window window) {
    windowNumber++;
    stalledWindowCount = window.stallNs() >= MIN_STALL_NS ? stalledWindowCount + 1 : 0;
    boolean hasCatchUp =
        episodeWindowCount > 0
            || suspendedWindowCount > 0
            || window.hasWaited()
            || window.catchUpRate() >= MIN_BYTES_PER_SECOND;

    int delayedWindowCount =
        Math.max(
            peerTarget.recordRoundTrip(window.peerRoundTripNs(), window.stallNs(), hasCatchUp),
            consumerTarget.recordRoundTrip(
                window.consumerRoundTripNs(), window.stallNs(), hasCatchUp));
    if (suspendedWindowCount > 0) {
      suspendedWindowCount--;
    } else if (hasCatchUp && delayedWindowCount >= DelayTarget.MIN_QUEUE_WINDOWS) {
      decreaseLimit(window);
    } else if (episodeWindowCount > 0) {
      finishEpisode(window);
    } else if (!window.hasWaited()) {
      limit = ++unusedWindowCount < MAX_UNUSED_WINDOWS ? limit : UNLIMITED;
    } else if (delayedWindowCount == 0) {
      unusedWindowCount = 0;
      limit *= 1 + (stalledWindowCount >= STARVED_WINDOWS ? MAX_GROWTH : growth);
      double maxGrowth = ++growthWindowCount < CAUTIOUS_WINDOWS ? MAX_CAUTIOUS_GROWTH : MAX_GROWTH;
      growth = Math.min(maxGrowth, growth * GROWTH_ACCELERATION);
    }
    previousRate = window.sentRate();
    return limit;
  }

  private void decreaseLimit(Window window) {
    if (episodeWindowCount++ == 0) {
      double measuredRate = Math.max(previousRate, window.sentRate());
      // Live traffic alone can exceed the limit.
      episodeStartRate = window.hasWaited() ? limit : Math.min(limit, measuredRate);
      isRateDependent = windowNumber - episodeEndWindowNumber <= MAX_RELAPSE_WINDOWS + 1;
      episodeRateSum = 0;
      unresponsiveWindowCount = 0;
      unusedWindowCount = 0;
    }
    episodeRateSum += window.sentRate();
    if (!window.hasWaited() && window.sentRate() >= MIN_BYTES_PER_SECOND) {
      // Full sockets set this rate. The rate at the start included what they absorbed.
      episodeStartRate = Math.min(episodeStartRate, episodeRateSum / episodeWindowCount);
    }
    double fraction = Math.pow(DECREASE_FACTOR, episodeWindowCount);
    limit = clampRate(episodeStartRate * Math.max(MIN_EPISODE_FRACTION, fraction));
    boolean isQueueLong =
        Math.max(window.peerRoundTripNs(), window.consumerRoundTripNs()) >= LONG_QUEUE_NS;
    isRateDependent |= isQueueLong;
    boolean isAtMinimum = fraction < MIN_EPISODE_FRACTION && window.sentRate() < 1.5 * limit;
    if (isAtMinimum
        && ((!isQueueLong && ++unresponsiveWindowCount >= MAX_UNRESPONSIVE_WINDOWS)
            || episodeWindowCount >= MAX_DRAIN_WINDOWS)) {
      peerTarget.raiseBaseline(Math.min(LONG_QUEUE_NS, window.peerRoundTripNs()));
      consumerTarget.raiseBaseline(Math.min(LONG_QUEUE_NS, window.consumerRoundTripNs()));
      limit = UNLIMITED;
      episodeWindowCount = 0;
      suspendedWindowCount = nextSuspendedWindowCount;
      nextSuspendedWindowCount = Math.min(MAX_SUSPENDED_WINDOWS, 2 * suspendedWindowCount);
    }
  }

  private void finishEpisode(Window window) {
    boolean isShort = episodeWindowCount <= MAX_SHORT_EPISODE_WINDOWS;
    if (isShort || isRateDependent) {
      double meanRate = (episodeRateSum + window.sentRate()) / (episodeWindowCount + 1);
      double capacity = isShort ? episodeStartRate : Math.min(episodeStartRate, meanRate);
      limit = clampRate(CAPACITY_FRACTION * capacity);
      growth = INITIAL_GROWTH;
      growthWindowCount = 0;
    } else {
      // A short queue on a link would have drained sooner, so the mean rate is not its capacity.
      limit = clampRate(episodeStartRate);
    }
    episodeWindowCount = 0;
    episodeEndWindowNumber = windowNumber;
    nextSuspendedWindowCount = MIN_SUSPENDED_WINDOWS;
  }

  private static double clampRate(double rate) {
    return Math.max(MIN_BYTES_PER_SECOND, rate);
  }
}
