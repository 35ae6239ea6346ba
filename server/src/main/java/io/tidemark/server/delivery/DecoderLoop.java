package io.tidemark.server.delivery;

import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.server.watermark.VisibilityObserver;
import io.tidemark.server.watermark.Watermarks;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner of live decoding. It decodes each transaction into the {@link EventTail} as soon as it
 * is committed, and then runs the observers of the event gate and advances it, so consensus threads
 * do none of that. Thread-safe; its executor runs one task of it at a time.
 */
final class DecoderLoop implements VisibilityObserver, Executor {
  /** Bounds the wait for a decoder whose disk read is stalled. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private final EventTail tail;
  private final LongSupplier committedPosition;
  private final Watermarks watermarks;
  private final Executor executor;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Thread runningThread;

  DecoderLoop(
      EventTail tail, LongSupplier committedPosition, Watermarks watermarks, Executor executor) {
    this.tail = tail;
    this.committedPosition = committedPosition;
    this.watermarks = watermarks;
    this.executor = executor;
  }

  /** Ensures that a pass starts after this call. Wakes only an idle thread. */
  void requestPass() {
    if (requestCount.getAndIncrement() == 0) {
      executor.execute(this::runPasses);
    }
  }

  /** Runs {@code task} on the decoder's thread, and at once if that is the calling one. */
  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread().equals(runningThread)) {
      task.run();
    } else {
      tasks.add(task);
      requestPass();
    }
  }

  /** Blocks until {@code position} is decoded, if it is committed, or until the timeout. */
  void awaitDecoded(long position) {
    if (position <= tail.getLastPosition()
        || position > committedPosition.getAsLong()
        || Thread.currentThread().equals(runningThread)) {
      return;
    }
    requestPass();
    try {
      watermarks.decoded().await(position, WAIT_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits here, because the later observers would hold their locks meanwhile. */
  @Override
  public void prepareVisible(long position) {
    awaitDecoded(position);
  }

  @Override
  public void prepareRelease(long position) {}

  @Override
  public void handleInvalidation() {}

  private void runPasses() {
    int handledCount;
    do {
      handledCount = requestCount.get();
      runningThread = Thread.currentThread();
      TaskGuard.runGuarded(this::runPass);
      // A task that is added meanwhile has requested another pass.
      for (int count = tasks.size(); count > 0; count--) {
        TaskGuard.runGuarded(tasks.remove());
      }
      runningThread = null;
    } while (requestCount.addAndGet(-handledCount) > 0);
  }

  private void runPass() {
    long lastPosition = committedPosition.getAsLong();
    do {
      tail.decodeNext(lastPosition);
      watermarks.publishDecoded(tail.getLastPosition());
    } while (tail.getLastPosition() < lastPosition && !tail.awaitsCorrection());
  }
}
