package io.tidemark.client.internal.group;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/** Starts each asynchronous task once the tasks that it depends on are done. Not thread-safe. */
final class TaskGraph {
  private static final class Vertex {
    final Consumer<Runnable> task;
    final List<?> keys;
    final List<Vertex> successors = new ArrayList<>(0);
    int predecessorCount;

    Vertex(Consumer<Runnable> task, List<?> keys) {
      this.task = task;
      this.keys = keys;
    }

    void addSuccessor(Vertex successor) {
      successors.add(successor);
      successor.predecessorCount++;
    }
  }

  private final Map<Object, Vertex> lastVertexByKey = new HashMap<>();
  private final Queue<Vertex> readyVertices = new ArrayDeque<>();
  private boolean isStarting;

  boolean isEmpty() {
    return lastVertexByKey.isEmpty();
  }

  /**
   * Adds {@code task}, which runs its argument when it is done, possibly before it returns.
   *
   * @param exclusiveKeys distinct keys, at least one, that the task awaits and then holds
   * @param sharedKeys keys that the task holds without waiting for their earlier holders
   * @param awaitedKeys keys whose earlier holders the task awaits, without holding them
   */
  void addTask(
      Consumer<Runnable> task, List<?> exclusiveKeys, List<?> sharedKeys, List<?> awaitedKeys) {
    Vertex vertex = addVertex(task, exclusiveKeys);
    awaitedKeys.forEach(key -> addDependency(vertex, key));
    // A chain of empty tasks represents all holders, so that awaiting them takes one edge.
    sharedKeys.forEach(key -> vertex.addSuccessor(addVertex(Runnable::run, List.of(key))));
    if (vertex.predecessorCount == 0) {
      readyVertices.add(vertex);
      startReadyTasks();
    }
  }

  private Vertex addVertex(Consumer<Runnable> task, List<?> keys) {
    Vertex vertex = new Vertex(task, keys);
    for (Object key : keys) {
      addDependency(vertex, key);
      lastVertexByKey.put(key, vertex);
    }
    return vertex;
  }

  private void addDependency(Vertex vertex, Object key) {
    Vertex predecessor = lastVertexByKey.get(key);
    if (predecessor != null) {
      predecessor.addSuccessor(vertex);
    }
  }

  private void finishTask(Vertex vertex) {
    vertex.keys.forEach(key -> lastVertexByKey.remove(key, vertex));
    for (Vertex successor : vertex.successors) {
      if (--successor.predecessorCount == 0) {
        readyVertices.add(successor);
      }
    }
    startReadyTasks();
  }

  /** Does not recurse, because a long chain of tasks can finish synchronously. */
  private void startReadyTasks() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!readyVertices.isEmpty()) {
      Vertex vertex = readyVertices.remove();
      vertex.task.accept(() -> finishTask(vertex));
    }
    isStarting = false;
  }
}
