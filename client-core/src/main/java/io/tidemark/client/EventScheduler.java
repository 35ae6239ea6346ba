package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.TableName;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Runs the events of one key in order, events of different keys concurrently, and an event that
 * concerns many keys alone. Not thread-safe.
 */
final class EventScheduler implements HandlerScheduler {
  /** Handles an event asynchronously, then runs {@code onHandled} on the scheduler's thread. */
  interface EventRunner {
    void runEvent(ChangeEvent event, Runnable onHandled);
  }

  private record RowId(TableName table, @Nullable Key key) {}

  private static final class Task {
    final ChangeEvent event;
    final RowId rowId;
    @Nullable StartPosition offset;
    @Nullable Task successor;
    boolean handled;

    Task(ChangeEvent event, @Nullable StartPosition offset) {
      this.event = event;
      this.offset = offset;
      rowId = new RowId(event.table(), event.key());
    }
  }

  private final EventRunner runner;
  private final Deque<Task> window = new ArrayDeque<>();
  private final Queue<Task> unscheduledTasks = new ArrayDeque<>();
  private final Map<RowId, Task> lastScheduledTasks = new HashMap<>();
  private boolean isBarrierRunning;
  private @Nullable StartPosition offset;

  EventScheduler(EventRunner runner) {
    this.runner = runner;
  }

  @Override
  public @Nullable StartPosition getOffset() {
    return offset;
  }

  @Override
  public boolean hasCapacity() {
    return window.size() < WINDOW_EVENT_COUNT;
  }

  @Override
  public boolean isIdle() {
    return window.isEmpty();
  }

  @Override
  public void addBatch(EventBatch batch) {
    // Resuming from an event's token would skip the rest of a snapshot.
    boolean isSnapshot = BatchSplitter.isSnapshotBatch(batch);
    for (ChangeEvent event : batch.events()) {
      Task task = new Task(event, isSnapshot ? null : StartPosition.after(event.token()));
      window.add(task);
      unscheduledTasks.add(task);
    }
    if (window.isEmpty()) {
      offset = batch.getResumePosition();
    } else {
      window.getLast().offset = batch.getResumePosition();
    }
    scheduleTasks();
  }

  private void scheduleTasks() {
    while (!isBarrierRunning && !unscheduledTasks.isEmpty()) {
      Task task = unscheduledTasks.element();
      if (isBarrier(task.event)) {
        if (!lastScheduledTasks.isEmpty()) {
          return;
        }
        isBarrierRunning = true;
      }
      unscheduledTasks.remove();
      Task predecessor = lastScheduledTasks.put(task.rowId, task);
      if (predecessor == null) {
        runTask(task);
      } else {
        predecessor.successor = task;
      }
    }
  }

  private void runTask(Task task) {
    runner.runEvent(task.event, () -> finishTask(task));
  }

  private void finishTask(Task task) {
    task.handled = true;
    isBarrierRunning = false;
    while (!window.isEmpty() && window.getFirst().handled) {
      StartPosition taskOffset = window.removeFirst().offset;
      offset = taskOffset == null ? offset : taskOffset;
    }
    if (task.successor == null) {
      lastScheduledTasks.remove(task.rowId);
    } else {
      runTask(task.successor);
    }
    scheduleTasks();
  }

  /**
   * Under a collation, 'a' and 'A' are one key with different bytes. The bytes change only through
   * a delete, so running such deletes alone keeps that key's events in order.
   */
  private static boolean isBarrier(ChangeEvent event) {
    return switch (event.operation()) {
      case DDL, TRUNCATE, CASCADE -> true;
      case CREATE, UPDATE, READ -> false;
      case DELETE ->
          event.schema() != null
              && event.schema().getPrimaryKeyColumns().stream()
                  .anyMatch(column -> column.type().isCollated());
    };
  }
}
