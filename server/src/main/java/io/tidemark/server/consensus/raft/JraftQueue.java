package io.tidemark.server.consensus.raft;

import com.lmax.disruptor.EventHandler;
import com.lmax.disruptor.ExceptionHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.Sequence;
import com.lmax.disruptor.SequenceBarrier;
import com.lmax.disruptor.WaitStrategy;
import io.tidemark.protocol.task.TaskGuard;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;

/**
 * Consumes one of JRaft's ring buffers on an event loop that is awake anyway, which saves a thread
 * wake-up per event; see journal/decisions/raft-hand-offs.md. Its own thread takes the other
 * events.
 *
 * <p>JRaft's handler keeps the guarantees of its original thread: it gets each event once, in
 * order, on one thread at a time that holds none of JRaft's locks. Thread-safe.
 */
final class JraftQueue<E> implements WaitStrategy {
  /** A longer backlog goes to the thread, so that no event loop waits for itself on a full ring. */
  static final int MAX_EVENT_LOOP_BACKLOG = 64;

  /**
   * The parts of a Disruptor whose consumer thread has ended.
   *
   * @param handledSequence the last handled event, up to which the ring can be overwritten
   */
  record Source<E>(
      RingBuffer<E> ring,
      Sequence handledSequence,
      EventHandler<E> handler,
      ExceptionHandler<? super E> exceptionHandler) {
    Source<E> withHandler(EventHandler<E> newHandler) {
      return new Source<>(ring, handledSequence, newHandler, exceptionHandler);
    }
  }

  /** Chooses an event loop for the thread that has just published an event. */
  interface EventLoopSubmitter {
    /** Queues {@code task} without running it, or returns false if no event loop is suitable. */
    boolean submitTask(Runnable task);
  }

  private final Source<E> source;
  private final EventLoopSubmitter submitter;
  private final Predicate<E> isAllowedOnEventLoop;
  private final Runnable threadDelay;
  private final Lock handlerLock = new ReentrantLock();
  private final Runnable eventLoopTask = this::runOnEventLoop;
  private final Thread thread;
  private volatile boolean isStopped;

  /** Creates a queue whose thread runs {@code threadDelay} before it collects a batch. */
  JraftQueue(
      String threadName,
      Source<E> source,
      EventLoopSubmitter submitter,
      Predicate<E> isAllowedOnEventLoop,
      Runnable threadDelay) {
    this.source = source;
    this.submitter = submitter;
    this.isAllowedOnEventLoop = isAllowedOnEventLoop;
    this.threadDelay = threadDelay;
    thread = TaskGuard.createThread(threadName, this::runOnThread);
  }

  /** Starts to consume, beginning with the events that are already in the ring. */
  void start() {
    JraftInternals.setWaitStrategy(source.ring(), this);
    thread.start();
  }

  /** Ends the thread. When this returns, the handler is not running and is not called again. */
  void stop() {
    handlerLock.lock();
    try {
      isStopped = true;
    } finally {
      handlerLock.unlock();
    }
    LockSupport.unpark(thread);
  }

  /** The ring calls this after each publication, possibly under JRaft's locks. */
  @Override
  public void signalAllWhenBlocking() {
    long backlog = source.ring().getCursor() - source.handledSequence().get();
    if (backlog > MAX_EVENT_LOOP_BACKLOG || !submitter.submitTask(eventLoopTask)) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public long waitFor(long sequence, Sequence cursor, Sequence dependent, SequenceBarrier barrier) {
    throw new UnsupportedOperationException("the ring has no other consumer");
  }

  private void runOnEventLoop() {
    if (handlerLock.tryLock()) {
      try {
        if (handleBatch(isAllowedOnEventLoop)) {
          return;
        }
      } finally {
        handlerLock.unlock();
      }
    }
    LockSupport.unpark(thread);
  }

  private void runOnThread() {
    while (!isStopped) {
      if (!isPublished(source.handledSequence().get() + 1)) {
        LockSupport.park(this);
        continue;
      }
      threadDelay.run();
      handlerLock.lock();
      try {
        handleBatch(event -> true);
      } finally {
        handlerLock.unlock();
      }
    }
  }

  /** Handles all published events, or returns false and handles none if one is not allowed. */
  private boolean handleBatch(Predicate<E> isAllowed) {
    long firstSequence = source.handledSequence().get() + 1;
    long lastSequence = firstSequence - 1;
    while (!isStopped && isPublished(lastSequence + 1)) {
      if (!isAllowed.test(source.ring().get(++lastSequence))) {
        return false;
      }
    }
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      E event = source.ring().get(sequence);
      try {
        source.handler().onEvent(event, sequence, sequence == lastSequence);
      } catch (Throwable error) { // As in the Disruptor, so that no event is handled twice.
        source.exceptionHandler().handleEventException(error, sequence, event);
      }
    }
    source.handledSequence().set(lastSequence);
    return true;
  }

  @SuppressWarnings("deprecation") // It is exact for a sequence that the consumer has not passed.
  private boolean isPublished(long sequence) {
    return source.ring().isPublished(sequence);
  }
}
