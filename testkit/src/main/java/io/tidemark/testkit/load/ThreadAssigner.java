package io.tidemark.testkit.load;

import java.util.HashMap;
import java.util.Map;

/**
 * Assigns the clients of one process to I/O threads in turn. Consumers that are reported apart have
 * threads of their own: a job's burst or a replay saturates its thread, which would count as
 * latency of the other services there. Not thread-safe.
 */
final class ThreadAssigner {
  private record Slot(boolean isReportedApart, int index) {}

  private final int threadCount;
  private final Map<Boolean, Integer> clientCounts = new HashMap<>();
  private final Map<Slot, Integer> threadIndexes = new HashMap<>();

  /** Creates an assigner of at most {@code threadCount} threads for each of the two classes. */
  ThreadAssigner(int threadCount) {
    this.threadCount = threadCount;
  }

  /** Returns the index of the next client's thread. A new thread has the lowest unused index. */
  int assignThread(boolean isReportedApart) {
    int clientIndex = clientCounts.merge(isReportedApart, 1, Integer::sum) - 1;
    int newThreadIndex = threadIndexes.size();
    return threadIndexes.computeIfAbsent(
        new Slot(isReportedApart, clientIndex % threadCount), slot -> newThreadIndex);
  }
}
