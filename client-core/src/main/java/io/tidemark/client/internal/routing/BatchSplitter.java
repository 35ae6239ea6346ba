package io.tidemark.client.internal.routing;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Passes one shard's batches to its subscription. If that has other shards, a large batch is passed
 * one quantum per event loop iteration, so that a listener that handles it does not keep the other
 * shards' frames in their sockets. Confined to the client's event loop.
 */
public final class BatchSplitter {
  private static final int QUANTUM = StreamSink.QUANTUM_EVENT_COUNT;

  private record QueuedBatch(EventBatch batch, Runnable onConsumed, Runnable onDelivered) {
    QueuedBatch(EventBatch batch, Runnable onConsumed) {
      this(batch, onConsumed, () -> {});
    }
  }

  private final StreamSink subscription;
  private final Executor nextIteration;
  private final boolean hasOtherShards;

  /** Bounded by flow control. {@link #deliverQuantum} is scheduled while it is not empty. */
  private final Deque<QueuedBatch> pendingParts = new ArrayDeque<>();

  /** Creates a splitter; {@code nextIteration} runs a task after the next poll of the sockets. */
  public BatchSplitter(StreamSink subscription, Executor nextIteration) {
    this.subscription = subscription;
    this.nextIteration = nextIteration;
    hasOtherShards = subscription.getShardCount() > 1;
  }

  /** Returns whether resuming from the token of an event in {@code batch} could skip rows. */
  public static boolean isSnapshotBatch(EventBatch batch) {
    return batch.snapshot() != null
        || batch.events().stream().anyMatch(event -> event.operation() == Operation.READ);
  }

  /** Adds {@code batch}; {@code onConsumed} runs when its last part is polled. */
  public void addBatch(EventBatch batch, Runnable onConsumed) {
    List<ChangeEvent> events = batch.events();
    boolean isSplit = hasOtherShards && events.size() > QUANTUM && !isSnapshotBatch(batch);
    boolean isIdle = pendingParts.isEmpty();
    if (isIdle && !isSplit) {
      subscription.addBatch(batch, onConsumed);
      return;
    }
    int index = 0;
    for (; isSplit && events.size() - index > QUANTUM; index += QUANTUM) {
      List<ChangeEvent> slice = events.subList(index, index + QUANTUM);
      var part = new EventBatch(slice, slice.get(QUANTUM - 1).token(), null);
      pendingParts.add(new QueuedBatch(part, () -> {}));
    }
    var lastPart =
        new EventBatch(events.subList(index, events.size()), batch.resumeToken(), batch.snapshot());
    pendingParts.add(new QueuedBatch(lastPart, onConsumed));
    if (isIdle) {
      deliverQuantum();
    }
  }

  boolean hasPendingParts() {
    return !pendingParts.isEmpty();
  }

  /** Runs {@code task} once the last added batch, which must have pending parts, is delivered. */
  void runAfterParts(Runnable task) {
    QueuedBatch last = pendingParts.removeLast();
    pendingParts.add(new QueuedBatch(last.batch(), last.onConsumed(), task));
  }

  /** Delivers all pending parts at once, so that they precede a failure. */
  public void flush() {
    deliverParts(Long.MAX_VALUE);
  }

  private void deliverQuantum() {
    deliverParts(QUANTUM);
    if (!pendingParts.isEmpty()) {
      nextIteration.execute(this::deliverQuantum);
    }
  }

  private void deliverParts(long minEventCount) {
    long eventCount = 0;
    while (eventCount < minEventCount && !pendingParts.isEmpty()) {
      QueuedBatch part = pendingParts.remove();
      eventCount += part.batch().events().size();
      subscription.addBatch(part.batch(), part.onConsumed());
      part.onDelivered().run();
    }
  }
}
