package io.tidemark.client.internal.group;

import io.tidemark.client.internal.routing.BatchSplitter;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the events of one row or ordering key in order, other events concurrently, and an event that
 * concerns many rows alone. A filtered event is scheduled without a handler call, because other
 * events can be ordered through it. Not thread-safe.
 */
final class EventScheduler implements HandlerScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventScheduler.class);

  /** Handles an event asynchronously, then runs {@code onHandled} on the scheduler's thread. */
  interface EventRunner {
    void runEvent(ChangeEvent event, Runnable onHandled);
  }

  private record RowId(TableName table, @Nullable Key key) {}

  private record Task(
      ChangeEvent event,
      boolean isBarrier,
      @Nullable Object orderingKey,
      Consumer<Runnable> action) {}

  private final String group;
  private final @Nullable Function<ChangeEvent, @Nullable Object> orderingKey;
  private final Predicate<ChangeEvent> filter;
  private final EventBudget.Account memory;
  private final EventRunner runner;
  private final OffsetTracker offsets = new OffsetTracker();
  private final TaskGraph graph = new TaskGraph();
  private final Queue<Task> unscheduledTasks = new ArrayDeque<>();
  private boolean isLastScheduledTaskBarrier;
  private long lastStartedSequence;
  private long endSequence = Long.MAX_VALUE;

  EventScheduler(
      String group,
      @Nullable Function<ChangeEvent, @Nullable Object> orderingKey,
      Predicate<ChangeEvent> filter,
      EventBudget.Account memory,
      EventRunner runner) {
    this.group = group;
    this.orderingKey = orderingKey;
    this.filter = filter;
    this.memory = memory;
    this.runner = runner;
  }

  @Override
  public @Nullable StartPosition getOffset() {
    return offsets.getOffset();
  }

  @Override
  public boolean hasCapacity() {
    return memory.hasCapacity() && unscheduledTasks.size() < PREFETCH_EVENT_COUNT;
  }

  @Override
  public boolean isIdle() {
    return offsets.getOldestSequence() >= endSequence;
  }

  /** Leaves a long backlog to the next owner, unless that would repeat a later, started event. */
  @Override
  public void startDrain() {
    if (!isIdle()) {
      endSequence = lastStartedSequence + 1 + PREFETCH_EVENT_COUNT;
    }
  }

  @Override
  public void addEarlierCall(ChangeEvent event, Consumer<Runnable> endListeners) {
    unscheduledTasks.add(
        createTask(event, true, onDone -> endListeners.accept(continueAfter(onDone))));
    scheduleTasks();
  }

  @Override
  public void addBatch(EventBatch batch) {
    // Resuming from an event's token would skip the rest of a snapshot.
    boolean isSnapshot = BatchSplitter.isSnapshotBatch(batch);
    for (ChangeEvent event : batch.events()) {
      addEvent(EventBudget.detachRows(event));
      memory.addBytes(EventBudget.estimateBytes(event));
      if (!isSnapshot) {
        offsets.addOffset(StartPosition.after(event.token()));
      }
    }
    offsets.addOffset(batch.getResumePosition());
    scheduleTasks();
  }

  private void addEvent(ChangeEvent event) {
    OffsetTracker.Entry entry = offsets.addEntry();
    boolean isSelected = filter.test(event);
    unscheduledTasks.add(
        createTask(event, isSelected, onDone -> runEvent(event, entry, isSelected, onDone)));
  }

  private Task createTask(ChangeEvent event, boolean isSelected, Consumer<Runnable> action) {
    boolean isBarrier = concernsManyRows(event);
    if (!isSelected || isBarrier || orderingKey == null) {
      return new Task(event, isBarrier, null, action);
    }
    try {
      return new Task(event, false, orderingKey.apply(event), action);
    } catch (RuntimeException e) {
      LOGGER.warn(
          "orderingKey of group {} failed for event {} of {}, which therefore runs alone",
          group,
          event.token(),
          event.table(),
          e);
      return new Task(event, true, null, action);
    }
  }

  private void scheduleTasks() {
    while (!unscheduledTasks.isEmpty()) {
      boolean isBarrier = unscheduledTasks.element().isBarrier();
      if ((isBarrier || isLastScheduledTaskBarrier) && !graph.isEmpty()) {
        return;
      }
      isLastScheduledTaskBarrier = isBarrier;
      scheduleTask(unscheduledTasks.remove());
    }
  }

  private void scheduleTask(Task task) {
    ChangeEvent event = task.event();
    RowId rowId = new RowId(event.table(), event.key());
    boolean isDelete = event.operation() == Operation.DELETE;
    CollationGroup group =
        task.isBarrier() || event.operation() == Operation.UPDATE
            ? null
            : CollationGroup.findGroup(event);
    graph.addTask(
        task.action(),
        task.orderingKey() == null ? List.of(rowId) : List.of(rowId, task.orderingKey()),
        group != null && isDelete ? group.listContainingGroups() : List.of(),
        group != null && !isDelete ? group.listConflictingGroups() : List.of());
  }

  private void runEvent(
      ChangeEvent event, OffsetTracker.Entry entry, boolean isSelected, Runnable onDone) {
    Runnable finishEvent =
        () -> {
          offsets.finishEntry(entry);
          memory.addBytes(-EventBudget.estimateBytes(event));
          onDone.run();
        };
    if (!isSelected) {
      finishEvent.run();
    } else if (entry.sequence < endSequence) {
      lastStartedSequence = Math.max(lastStartedSequence, entry.sequence);
      runner.runEvent(event, continueAfter(finishEvent));
    }
  }

  /** Returns a callback that ends an asynchronous task and schedules those that waited for it. */
  private Runnable continueAfter(Runnable onDone) {
    return () -> {
      onDone.run();
      scheduleTasks();
    };
  }

  private static boolean concernsManyRows(ChangeEvent event) {
    return switch (event.operation()) {
      case DDL, TRUNCATE, CASCADE -> true;
      case CREATE, UPDATE, DELETE, READ -> false;
    };
  }
}
