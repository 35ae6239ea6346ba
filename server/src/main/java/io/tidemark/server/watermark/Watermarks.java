package io.tidemark.server.watermark;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.quarantine.QuarantineSet;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;

/** The watermarks of one node and the event gate derived from them. Thread-safe. */
public final class Watermarks {
  /** A steady stream of waits then finds MySQL current instead of a batch behind. */
  private static final int REQUESTED_TRANSACTION_COUNT = 128;

  /** How often a quarantine has discarded cached rows, and the event gate at the last time. */
  public record Invalidations(long count, long lastPosition) {}

  private final AtomicReference<Invalidations> invalidations =
      new AtomicReference<>(new Invalidations(0, 0));
  private final Watermark durable = new Watermark(0);
  private final Watermark decoded = new Watermark(0);
  private final Watermark primaryVisible = new Watermark(0);
  private final Watermark released = new Watermark(0);
  private final Watermark submitted = new Watermark(0);
  private final FeedGate feedGate = new FeedGate(submitted);
  private final Watermark visible = new Watermark(Watermark.UNKNOWN);
  private final Watermark synced = new Watermark(Watermark.UNKNOWN);
  private final Watermark syncTarget = new Watermark(0);
  private final Watermark requested = new Watermark(0);
  private final QuarantineSet quarantine = new QuarantineSet();
  private final List<VisibilityObserver> observers = new CopyOnWriteArrayList<>();
  private volatile Runnable decoder = () -> publishDecoded(durable.get());
  private volatile boolean isPrimary;
  private volatile long archivedIndex = Long.MAX_VALUE;
  private long visibleEpoch;

  public Watermarks() {
    quarantine.addInvalidationListener(
        () ->
            invalidations.updateAndGet(
                last -> new Invalidations(last.count() + 1, released.get())));
    durable.addListener(() -> decoder.run());
    primaryVisible.addListener(() -> decoder.run());
  }

  /** The last position that a quorum has fsynced and that this node's committed log holds. */
  public Watermark durable() {
    return durable;
  }

  /** The last committed position that is decoded for the row cache and the subscribers. */
  public Watermark decoded() {
    return decoded;
  }

  /** The last position known to have been visible on a primary. */
  public Watermark primaryVisible() {
    return primaryVisible;
  }

  /** The event gate: min({@link #durable}, {@link #decoded}, {@link #primaryVisible}). */
  public Watermark released() {
    return released;
  }

  /**
   * The upper bound of what a local query can return: the last position submitted to the applier
   * or, on a primary, acknowledged. It advances before MySQL is told.
   */
  public Watermark submitted() {
    return submitted;
  }

  /** Returns the gate through which the feed and the acknowledger advance {@link #submitted}. */
  public FeedGate getFeedGate() {
    return feedGate;
  }

  /**
   * The last position visible on this node's MySQL, or {@link Watermark#UNKNOWN}. It changes only
   * through {@link #publishVisible} and {@link #invalidateVisible}.
   */
  public Watermark visible() {
    return visible;
  }

  /** The tables for which {@link #visible} does not imply the primary's rows. */
  public QuarantineSet quarantine() {
    return quarantine;
  }

  public Invalidations getInvalidations() {
    return requireNonNull(invalidations.get());
  }

  /** The position up to which a replica applies and tracks transactions without batching. */
  public Watermark requested() {
    return requested;
  }

  /**
   * Suspends batching for the committed transactions and the next few. Call it before waiting for
   * {@code visible}; it affects only latency.
   */
  public void requestApply() {
    long position = durable.get() + REQUESTED_TRANSACTION_COUNT;
    if (position > requested.get()) {
      requested.advance(position);
    }
  }

  /** Returns whether events or requests are likely to wait for {@code visible}. */
  public boolean isApplyRequested() {
    return isPrimary || visible.get() < requested.get();
  }

  public void addObserver(VisibilityObserver observer) {
    observers.add(observer);
  }

  /** Updates the observers and then advances {@code visible} to {@code position}. */
  public synchronized void publishVisible(long position) {
    if (position <= visible.get()) {
      return;
    }
    if (position > submitted.get()) {
      throw new IllegalStateException(
          "visible position " + position + " exceeds submitted position " + submitted.get());
    }
    for (VisibilityObserver observer : observers) {
      observer.prepareVisible(position);
    }
    visible.advance(position);
    if (isPrimary) {
      primaryVisible.advance(position);
    }
  }

  /** Closes the read gate until {@link #publishVisible} reports a new server process's position. */
  public synchronized void invalidateVisible() {
    visibleEpoch++;
    visible.invalidate();
    synced.invalidate();
    observers.forEach(VisibilityObserver::handleInvalidation);
  }

  /** The last position that this node's MySQL has fsynced, or {@link Watermark#UNKNOWN}. */
  public Watermark synced() {
    return synced;
  }

  /** The position up to which retention needs {@link #synced} to advance. */
  public Watermark syncTarget() {
    return syncTarget;
  }

  /** Returns the last log entry that retention need not keep for the archive: all without one. */
  public long getArchivedIndex() {
    return archivedIndex;
  }

  public void setArchivedIndex(long index) {
    archivedIndex = index;
  }

  /** Returns how often {@link #invalidateVisible} was called. */
  public synchronized long getVisibleEpoch() {
    return visibleEpoch;
  }

  /** Advances {@link #synced}, unless MySQL can have restarted since {@code epoch} was read. */
  public synchronized void publishSynced(long epoch, long position) {
    if (epoch == visibleEpoch) {
      synced.advance(position);
    }
  }

  public boolean isPrimary() {
    return isPrimary;
  }

  /** Sets whether this node's {@code visible} is also the shard's {@code primary_visible}. */
  public synchronized void setPrimary(boolean isPrimary) {
    this.isPrimary = isPrimary;
    if (isPrimary) {
      primaryVisible.advance(visible.get());
    }
  }

  /**
   * Makes {@code trigger}, which must not block, responsible for a call of {@link #publishDecoded}
   * after each change of {@link #durable} or {@link #primaryVisible}.
   */
  public void setDecoder(Runnable trigger) {
    decoder = trigger;
    trigger.run();
  }

  /** Advances {@link #decoded} to {@code decodedPosition}, and then the event gate. */
  public void publishDecoded(long decodedPosition) {
    decoded.advance(decodedPosition);
    long position = Math.min(decodedPosition, Math.min(durable.get(), primaryVisible.get()));
    if (position > released.get()) {
      for (VisibilityObserver observer : observers) {
        observer.prepareRelease(position);
      }
      released.advance(position);
    }
  }
}
