package io.tidemark.server.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import io.tidemark.server.admission.CatchUpScheduler.TrafficClass;
import io.tidemark.server.delivery.Delivery;
import io.tidemark.server.delivery.EventSource;
import io.tidemark.server.delivery.HeartbeatSubscription;
import io.tidemark.server.delivery.ServerSubscription;
import io.tidemark.server.delivery.StreamRequest;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that is polled only when its {@link AdmissionController} allows it, and that sends
 * heartbeats meanwhile. A live one never waits for the rate limit, unless it is on a primary. Not
 * thread-safe.
 */
public final class AdmittedSubscription implements ServerSubscription {
  /** A backlog that ends sooner, as after a pause of either process, is live traffic. */
  static final long BACKLOG_GRACE_NS = MILLISECONDS.toNanos(1000);

  /** A connection whose bytes take this long to arrive has a backlog in its socket. */
  static final long MAX_TRANSIT_NS = MILLISECONDS.toNanos(400);

  /** Under a rate limit, a subscriber becomes live after this time without a backlog. */
  private static final long PROBATION_NS = MILLISECONDS.toNanos(3000);

  /** Under a rate limit, a larger delivery is a backlog. */
  private static final int MAX_LIMITED_LIVE_BYTES = 32 << 10;

  /** A quota can be lifted during a long debt. */
  private static final long MAX_WAKE_UP_DELAY_NS = MILLISECONDS.toNanos(200);

  private static final long JITTER_PER_SUBSCRIPTION_NS = MILLISECONDS.toNanos(10);

  /** The state of the subscriber's connection. Called on the polling thread. */
  public interface Backpressure {
    /** That of a connection that carries no reads and measures no round trips. */
    Backpressure NONE = new Backpressure() {};

    /**
     * Returns how many bytes of events the unanswered reads allow now. After 0, the connection
     * polls again when that has changed.
     */
    default int limitEventBytes(int maxBytes) {
      return maxBytes;
    }

    /** Returns for how long sent bytes have been unacknowledged by the subscriber, or 0. */
    default long getTransitTimeNs(long nowNs) {
      return 0;
    }
  }

  private final AdmissionController controller;
  private final EventSource source;
  private final ServerSubscription cursor;
  private final Backpressure backpressure;
  private final Runnable onReadable;
  private final KeyUsage usage;
  private final CatchUpScheduler.Ticket ticket;

  /** A gateway's upstream subscription, on which all of its live consumers depend. */
  private final boolean isAlwaysLive;

  private @Nullable Token resumeToken;
  private @Nullable SnapshotProgress snapshot;
  private long lastDeliveryNs;
  private long wakeUpTimeNs;
  private long backlogStartNs;
  private long lastBacklogNs;
  private boolean hasBacklog;
  private boolean isReplaying;
  private boolean isCatchUp;
  private boolean wasLiveUnderLimit;
  private boolean isClosed;

  AdmittedSubscription(
      AdmissionController controller,
      EventSource source,
      StreamRequest request,
      Backpressure backpressure,
      Runnable onReadable) {
    this.controller = controller;
    this.source = source;
    this.backpressure = backpressure;
    this.onReadable = onReadable;
    cursor = source.subscribe(request, onReadable);
    usage = controller.getUsage(request.principal());
    ticket = new CatchUpScheduler.Ticket(request.quotaKeyName(), onReadable);
    isAlwaysLive = request.summarizesLargeTransactions() && request.principal().isAdmin();
    lastBacklogNs = controller.clockNs.getAsLong() - BACKLOG_GRACE_NS;
    setCatchUp(!isAlwaysLive && controller.scheduler.isLimited());
    wakeUpTimeNs = lastBacklogNs;
    usage.subscriptionCount.increment();
  }

  /**
   * Returns whether the subscriber's round trips wait behind a backlog of its own. One that has
   * fallen behind under a rate limit is still a consumer that the limit protects.
   */
  public boolean isBehind() {
    return isReplaying || (isCatchUp && !wasLiveUnderLimit);
  }

  @Override
  public @Nullable Delivery poll(int maxBytes) {
    long nowNs = controller.clockNs.getAsLong();
    Token token = resumeToken;
    if (token == null || isAlwaysLive) {
      return pollCursor(maxBytes, false, nowNs);
    }
    boolean isSocketBacklogged = backpressure.getTransitTimeNs(nowNs) > MAX_TRANSIT_NS;
    if (isSocketBacklogged) {
      recordBacklog(nowNs);
      backlogStartNs = nowNs - BACKLOG_GRACE_NS;
    }
    isReplaying =
        snapshot != null || source.getGatePosition() - token.position() > EventSource.MAX_LIVE_LAG;
    boolean isLimited = controller.scheduler.isLimited();
    wasLiveUnderLimit = isLimited && (wasLiveUnderLimit || !isCatchUp);
    setCatchUp(isReplaying || hasLastingBacklog(isLimited, nowNs));

    QuotaLimiter quota = usage.getLimiter();
    int allowedBytes =
        backpressure.limitEventBytes(quota.limitFrameBytes(maxBytes, usage.subscriptionCount));
    if (allowedBytes == 0) {
      controller.backpressureWaits.increment();
      return pollHeartbeat(token, nowNs);
    }
    if (waitsForDebt(quota, nowNs)) {
      return pollHeartbeat(token, nowNs);
    }

    boolean isLowerClass = isCatchUp || controller.quorum.isPrimary();
    if (!isLimited) {
      return pollCursor(allowedBytes, isLowerClass, nowNs);
    }
    if (!isLowerClass) {
      return pollCursor(Math.min(allowedBytes, MAX_LIMITED_LIVE_BYTES), false, nowNs);
    }
    return isSocketBacklogged
        ? pollHeartbeat(token, nowNs)
        : pollWithGrant(token, allowedBytes, nowNs);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      setCatchUp(false);
      usage.subscriptionCount.decrement();
      controller.scheduler.cancelTicket(ticket);
      cursor.close();
    }
  }

  private boolean hasLastingBacklog(boolean isLimited, long nowNs) {
    if (!isLimited) {
      return hasBacklog && nowNs - backlogStartNs >= BACKLOG_GRACE_NS;
    }
    // Otherwise subscribers would become live until they overload the link again.
    return hasBacklog
        || (isCatchUp
            && (nowNs - lastBacklogNs < PROBATION_NS || !controller.scheduler.hasSpareCapacity()));
  }

  private @Nullable Delivery pollWithGrant(Token token, int maxBytes, long nowNs) {
    TrafficClass trafficClass = isReplaying ? TrafficClass.REPLAY : TrafficClass.RECENT;
    int grantBytes =
        controller.scheduler.takeGrant(
            ticket, snapshot == null ? trafficClass : TrafficClass.SNAPSHOT, token.position());
    if (grantBytes == 0) {
      controller.requestGrants();
      lastBacklogNs = hasBacklog ? nowNs : lastBacklogNs;
      return pollHeartbeat(token, nowNs);
    }
    Delivery delivery = pollCursor(Math.min(maxBytes, grantBytes), true, nowNs);
    controller.scheduler.settleGrant(grantBytes, delivery == null ? 0 : delivery.getByteCount());
    return delivery;
  }

  private @Nullable Delivery pollCursor(int maxBytes, boolean isLowerClass, long nowNs) {
    long gatePosition = source.getGatePosition();
    Delivery delivery = cursor.poll(maxBytes);
    if (delivery != null) {
      resumeToken = delivery.getResumeToken();
      snapshot = delivery.getSnapshot();
      lastDeliveryNs = nowNs;
      usage.recordEvents(delivery.getEventCount(), delivery.getByteCount());
      (isLowerClass ? controller.catchUpEventBytes : controller.liveEventBytes)
          .add(delivery.getByteCount());
    }
    if (delivery != null && delivery.hasMore()) {
      recordBacklog(nowNs);
    } else {
      hasBacklog = false;
      if (delivery != null && delivery.getResumeToken().position() >= gatePosition) {
        backlogStartNs = nowNs;
      }
    }
    return delivery;
  }

  private @Nullable Delivery pollHeartbeat(Token token, long nowNs) {
    if (nowNs - lastDeliveryNs < HeartbeatSubscription.HEARTBEAT_INTERVAL_NS) {
      return null;
    }
    source.checkServing();
    lastDeliveryNs = nowNs;
    Delivery heartbeat = new Delivery(token);
    heartbeat.setSnapshot(snapshot);
    return heartbeat;
  }

  /**
   * Backlogs that follow each other within the grace period count as one, unless the subscriber has
   * reached the gate between them, as it does after each transaction that exceeds a frame.
   */
  private void recordBacklog(long nowNs) {
    if (!hasBacklog && nowNs - lastBacklogNs >= BACKLOG_GRACE_NS) {
      backlogStartNs = nowNs;
    }
    hasBacklog = true;
    lastBacklogNs = nowNs;
  }

  private void setCatchUp(boolean value) {
    if (isCatchUp != value) {
      isCatchUp = value;
      usage.catchUpCount.add(value ? 1 : -1);
    }
  }

  /**
   * Returns whether a debt forbids this poll. Near a quota, a subscription that finds a debt or is
   * current sleeps for a random time, so that any can be the next to send.
   */
  private boolean waitsForDebt(QuotaLimiter quota, long nowNs) {
    if (nowNs - wakeUpTimeNs < 0) {
      return true;
    }
    long debtNs =
        Math.max(
            quota.getEventDelayNs(),
            controller.primaryDebt.computeDelayNs(controller.quorum.getReadDebtNs(), nowNs));
    if (debtNs == 0 && (hasBacklog || !quota.wasInDebtRecently(nowNs))) {
      return false;
    }
    long jitterNs =
        Math.min(MAX_WAKE_UP_DELAY_NS, JITTER_PER_SUBSCRIPTION_NS * usage.subscriptionCount.sum());
    long delayNs =
        Math.min(MAX_WAKE_UP_DELAY_NS, debtNs) + controller.random.nextLong(1 + jitterNs);
    wakeUpTimeNs = nowNs + delayNs;
    controller.timer.scheduleTask(onReadable, delayNs);
    return debtNs > 0;
  }
}
