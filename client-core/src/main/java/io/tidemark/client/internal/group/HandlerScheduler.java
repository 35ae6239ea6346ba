package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the events of one shard may be handled, and which offset is safe to commit. It
 * starts no thread. Not thread-safe.
 */
interface HandlerScheduler {
  /**
   * No batch is accepted while this many events wait for a thread, a retry, a batch or a barrier.
   */
  int PREFETCH_EVENT_COUNT = 1024;

  /** Returns the position up to which every event is handled, or null if there is none yet. */
  @Nullable StartPosition getOffset();

  boolean hasCapacity();

  boolean isIdle();

  /** Announces that no further batch will be added. */
  default void startDrain() {}

  /**
   * Orders all batches after a call of an earlier epoch that still handles {@code event}. It
   * precedes the first batch.
   *
   * @param endListeners accepts a callback, and runs it on the scheduler's thread after the call
   */
  void addEarlierCall(ChangeEvent event, Consumer<Runnable> endListeners);

  void addBatch(EventBatch batch);
}
