package io.tidemark.server.admission;

import io.tidemark.server.limit.CatchUpQueue;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Grants subscriptions that are behind the bytes that live traffic leaves of a rate limit, and
 * snapshots what those leave. Each class has a minimum share, so that none starves. It reads no
 * clock. Thread-safe.
 */
final class CatchUpScheduler {
  static final int MIN_GRANT_BYTES = 8 << 10;
  private static final int MAX_GRANT_BYTES = 256 << 10;

  /** One grant occupies the link for this long, unless that is below the minimum. */
  private static final double GRANT_SECONDS = 0.001;

  private static final double BURST_SECONDS = 0.004;
  private static final double MAX_DEBT_SECONDS = 0.5;

  /** The lower classes get at least this many bytes of events per byte of live events. */
  static final double MIN_SHARE_OF_LIVE = 0.25;

  /** While a class waits, the classes below it together get one of this many grants. */
  private static final int GRANTS_PER_LOWER_CLASS = 8;

  /** The subscriptions that wait for grants, in descending priority. */
  enum TrafficClass {
    /** Those within a few seconds of the gate, which soon are live again. */
    RECENT,
    REPLAY,
    SNAPSHOT
  }

  private static final class ClassQueue {
    final CatchUpQueue<Ticket> tickets = new CatchUpQueue<>();
    long turnCount;
  }

  /** One subscription's state, which the scheduler's lock guards. */
  static final class Ticket {
    private final Object owner;
    private final Runnable onGranted;
    private int grantBytes;
    private boolean isQueued;
    private boolean isCancelled;

    Ticket(Object owner, Runnable onGranted) {
      this.owner = owner;
      this.onGranted = onGranted;
    }
  }

  private final Map<TrafficClass, ClassQueue> queues = new EnumMap<>(TrafficClass.class);
  private volatile double rateLimit = SendRateLimit.UNLIMITED;
  private double spareBytes;
  private double guaranteedBytes;
  private int waiterCount;
  private boolean hasWaited;

  double getRateLimit() {
    return rateLimit;
  }

  boolean isLimited() {
    return rateLimit < SendRateLimit.UNLIMITED;
  }

  synchronized void setRateLimit(double bytesPerSecond) {
    spareBytes = isLimited() ? spareBytes : 0;
    rateLimit = bytesPerSecond;
  }

  /** Returns whether a ticket has waited since the last call. */
  synchronized boolean pollWaited() {
    boolean result = hasWaited;
    hasWaited = hasWaiters();
    return result;
  }

  /** Returns whether live traffic and the minimum shares together are within the limit. */
  synchronized boolean hasSpareCapacity() {
    return spareBytes > -rateLimit * MAX_DEBT_SECONDS / 10;
  }

  synchronized boolean hasWaiters() {
    return waiterCount > 0;
  }

  /**
   * Returns the bytes that {@code ticket} may send now, for which the caller then calls {@link
   * #settleGrant}. Otherwise it queues the ticket and returns 0.
   */
  synchronized int takeGrant(Ticket ticket, TrafficClass trafficClass, long position) {
    int grantBytes = ticket.grantBytes;
    ticket.grantBytes = 0;
    if (grantBytes == 0 && !ticket.isQueued) {
      ticket.isQueued = true;
      waiterCount++;
      queues
          .computeIfAbsent(trafficClass, unused -> new ClassQueue())
          .tickets
          .addItem(ticket.owner, position, ticket);
    }
    return grantBytes;
  }

  /** Returns a grant's reservation, because the bytes that were sent count by themselves. */
  synchronized void settleGrant(int grantBytes, int eventBytes) {
    spareBytes += grantBytes;
    guaranteedBytes += grantBytes - eventBytes;
  }

  synchronized void cancelTicket(Ticket ticket) {
    ticket.isCancelled = true;
  }

  /**
   * Accounts for the time since the last call, and returns the callbacks of the granted tickets.
   *
   * @param sentBytes the bytes that all connections have sent in that time
   * @param liveEventBytes the size of the live events among them
   */
  synchronized List<Runnable> issueGrants(long elapsedNs, long sentBytes, long liveEventBytes) {
    int grantBytes =
        (int) Math.max(MIN_GRANT_BYTES, Math.min(MAX_GRANT_BYTES, rateLimit * GRANT_SECONDS));
    if (isLimited()) {
      refillBuckets(elapsedNs / 1e9, sentBytes, liveEventBytes, grantBytes);
    }
    List<Runnable> callbacks = new ArrayList<>();
    while (hasWaiters() && (!isLimited() || spareBytes > 0 || guaranteedBytes > 0)) {
      Ticket ticket = selectQueue().tickets.removeNext();
      waiterCount--;
      ticket.isQueued = false;
      if (!ticket.isCancelled) {
        ticket.grantBytes = grantBytes;
        spareBytes -= grantBytes;
        guaranteedBytes -= grantBytes;
        callbacks.add(ticket.onGranted);
      }
    }
    hasWaited |= hasWaiters();
    return callbacks;
  }

  private ClassQueue selectQueue() {
    ClassQueue selected = null;
    for (ClassQueue queue : queues.values()) {
      if (!queue.tickets.isEmpty()) {
        if (selected != null && ++selected.turnCount % GRANTS_PER_LOWER_CLASS != 0) {
          break;
        }
        selected = queue;
      }
    }
    return Objects.requireNonNull(selected);
  }

  private void refillBuckets(double seconds, long sentBytes, long liveEventBytes, int grantBytes) {
    double burstBytes = Math.max(grantBytes, rateLimit * BURST_SECONDS);
    double maxDebtBytes = rateLimit * MAX_DEBT_SECONDS;
    spareBytes += rateLimit * seconds - sentBytes;
    spareBytes = Math.max(-maxDebtBytes, Math.min(burstBytes, spareBytes));
    guaranteedBytes +=
        Math.max(MIN_SHARE_OF_LIVE * liveEventBytes, SendRateLimit.MIN_BYTES_PER_SECOND * seconds);
    guaranteedBytes = Math.max(-maxDebtBytes, Math.min(burstBytes, guaranteedBytes));
  }
}
