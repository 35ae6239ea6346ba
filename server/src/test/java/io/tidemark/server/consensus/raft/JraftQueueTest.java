package io.tidemark.server.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.lmax.disruptor.IgnoreExceptionHandler;
import com.lmax.disruptor.RingBuffer;
import com.lmax.disruptor.Sequence;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class JraftQueueTest {
  private static final String THREAD_NAME = "queue-thread";
  private static final int EVENT_COUNT = 2000;
  private static final ThreadLocal<Boolean> IS_PUBLISHING = ThreadLocal.withInitial(() -> false);
  private static final int RING_CAPACITY = 2 * JraftQueue.MAX_EVENT_LOOP_BACKLOG;

  private static final class Event {
    boolean isAllowedOnEventLoop;
    boolean isFailing;
  }

  /** Records each way in which a call differs from what JRaft's own thread guarantees. */
  private static final class CheckingHandler {
    final Queue<String> violations = new ConcurrentLinkedQueue<>();
    final CountDownLatch lastBatchEnd = new CountDownLatch(1);
    private final AtomicBoolean isRunning = new AtomicBoolean();
    private long expectedSequence;

    void handleEvent(Event event, long sequence, boolean isEndOfBatch) {
      checkCondition(!isRunning.getAndSet(true), "concurrent call");
      checkCondition(sequence == expectedSequence++, "wrong order");
      checkCondition(!IS_PUBLISHING.get(), "call inside a publication");
      checkCondition(
          event.isAllowedOnEventLoop || Thread.currentThread().getName().equals(THREAD_NAME),
          "disallowed event on an event loop");
      isRunning.set(false);
      if (sequence == EVENT_COUNT - 1 && isEndOfBatch) {
        lastBatchEnd.countDown();
      }
      if (event.isFailing) {
        throw new IllegalStateException("event " + sequence + " fails");
      }
    }

    private void checkCondition(boolean isSatisfied, String violation) {
      if (!isSatisfied) {
        violations.add(violation);
      }
    }
  }

  /** Some bursts exceed the ring, so that an event loop would deadlock by waiting for itself. */
  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void handlesEachEventOnceAndInOrder(@ForAll long seed) throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    List<ExecutorService> loops =
        Stream.generate(Executors::newSingleThreadExecutor).limit(3).toList();
    ThreadLocal<ExecutorService> currentLoop = new ThreadLocal<>();
    // The third executor stands for a publisher that is no event loop.
    loops.subList(0, 2).forEach(loop -> loop.execute(() -> currentLoop.set(loop)));
    CheckingHandler handler = new CheckingHandler();
    JraftQueue.Source<Event> source = createSource(handler);
    JraftQueue<Event> queue =
        new JraftQueue<>(
            THREAD_NAME,
            source,
            task -> {
              if (currentLoop.get() == null) {
                return false;
              }
              currentLoop.get().execute(task);
              return true;
            },
            event -> event.isAllowedOnEventLoop,
            () -> {});
    queue.start();
    try {
      for (int remainingCount = EVENT_COUNT; remainingCount > 0; ) {
        int burstSize = Math.min(remainingCount, random.nextInt(200) == 0 ? 2 * RING_CAPACITY : 1);
        SplittableRandom burstRandom = random.split();
        loops
            .get(random.nextInt(3))
            .execute(() -> publishEvents(source.ring(), burstSize, burstRandom));
        remainingCount -= burstSize;
      }
      assertThat(handler.lastBatchEnd.await(60, TimeUnit.SECONDS)).isTrue();
      assertThat(handler.violations).isEmpty();
    } finally {
      queue.stop();
      loops.forEach(loop -> loop.execute(loop::shutdown));
    }
  }

  private static JraftQueue.Source<Event> createSource(CheckingHandler handler) {
    RingBuffer<Event> ring = RingBuffer.createMultiProducer(Event::new, RING_CAPACITY);
    Sequence handledSequence = new Sequence();
    ring.addGatingSequences(handledSequence);
    Logger logger = Logger.getAnonymousLogger();
    logger.setLevel(Level.OFF);
    return new JraftQueue.Source<>(
        ring, handledSequence, handler::handleEvent, new IgnoreExceptionHandler(logger));
  }

  private static void publishEvents(RingBuffer<Event> ring, int count, SplittableRandom random) {
    IS_PUBLISHING.set(true);
    for (int index = 0; index < count; index++) {
      ring.publishEvent(
          (event, sequence) -> {
            event.isAllowedOnEventLoop = random.nextInt(20) != 0;
            event.isFailing = random.nextInt(100) == 0;
          });
    }
    IS_PUBLISHING.set(false);
  }
}
