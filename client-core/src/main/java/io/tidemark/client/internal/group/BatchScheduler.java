package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one batch at a time, of all events that arrived during the previous one. Not thread-safe.
 */
final class BatchScheduler implements HandlerScheduler {
  private final BiConsumer<List<ChangeEvent>, Runnable> runner;
  private final Predicate<ChangeEvent> filter;
  private final EventBudget.Account memory;
  private final List<ChangeEvent> waitingEvents = new ArrayList<>();
  private @Nullable StartPosition receivedOffset;
  private @Nullable StartPosition offset;
  private boolean isRunning;
  private int earlierCallCount;

  /**
   * Creates a scheduler; {@code runner} handles events asynchronously and then runs the callback.
   */
  BatchScheduler(
      Predicate<ChangeEvent> filter,
      EventBudget.Account memory,
      BiConsumer<List<ChangeEvent>, Runnable> runner) {
    this.filter = filter;
    this.memory = memory;
    this.runner = runner;
  }

  @Override
  public @Nullable StartPosition getOffset() {
    return offset;
  }

  @Override
  public boolean hasCapacity() {
    return memory.hasCapacity() && waitingEvents.size() < PREFETCH_EVENT_COUNT;
  }

  @Override
  public boolean isIdle() {
    return !isRunning;
  }

  @Override
  public void addEarlierCall(ChangeEvent event, Consumer<Runnable> endListeners) {
    earlierCallCount++;
    endListeners.accept(
        () -> {
          earlierCallCount--;
          runWaitingEvents();
        });
  }

  @Override
  public void addBatch(EventBatch batch) {
    for (ChangeEvent received : batch.events()) {
      ChangeEvent event = EventBudget.detachRows(received);
      if (filter.test(event)) {
        waitingEvents.add(event);
        memory.addBytes(EventBudget.estimateBytes(event));
      }
    }
    receivedOffset = batch.getResumePosition();
    runWaitingEvents();
  }

  private void runWaitingEvents() {
    if (isRunning || earlierCallCount > 0) {
      return;
    }
    StartPosition endOffset = receivedOffset;
    isRunning = !waitingEvents.isEmpty();
    if (!isRunning) {
      offset = endOffset;
      return;
    }
    List<ChangeEvent> events = List.copyOf(waitingEvents);
    waitingEvents.clear();
    runner.accept(
        events,
        () -> {
          memory.addBytes(-events.stream().mapToLong(EventBudget::estimateBytes).sum());
          offset = endOffset;
          isRunning = false;
          runWaitingEvents();
        });
  }
}
