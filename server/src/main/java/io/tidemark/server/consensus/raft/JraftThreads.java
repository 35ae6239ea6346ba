package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.util.ThreadPoolsFactory;
import com.lmax.disruptor.EventHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * JRaft's process-wide thread settings. This class must be initialized before any JRaft class,
 * which read their system properties once. Thread-safe.
 */
final class JraftThreads {
  private static final String GROUP_ID = "shard";
  private static final ThreadLocal<Boolean> RUNS_TASKS_INLINE =
      ThreadLocal.withInitial(() -> false);
  private static final int MAX_WORKER_COUNT = 256;
  private static final ThreadPoolExecutor WORKERS = new WorkerPool();

  static {
    // JRaft sizes several pools by the core count, and its recyclers retain unbounded memory.
    Map.of(
            "jraft.available_processors", "2",
            "jraft.append.entries.threads.send", "2",
            "jraft.recyclers.maxCapacityPerThread", "0",
            "jraft.max_collector_size_per_thread", "0")
        .forEach(System.getProperties()::putIfAbsent);
    ThreadPoolsFactory.registerThreadPool(GROUP_ID, WORKERS);
  }

  private JraftThreads() {}

  static String getGroupId() {
    return GROUP_ID;
  }

  /** Returns the executor for short tasks that may block on a lock or the disk. */
  static Executor getWorkers() {
    return WORKERS;
  }

  /** Returns a handler whose thread runs the tasks that {@code handler} gives to the workers. */
  static <E> EventHandler<E> inlineWorkerTasks(EventHandler<E> handler) {
    return (event, sequence, isEndOfBatch) -> {
      RUNS_TASKS_INLINE.set(true);
      try {
        handler.onEvent(event, sequence, isEndOfBatch);
      } finally {
        RUNS_TASKS_INLINE.set(false);
      }
    };
  }

  private static final class WorkerPool extends ThreadPoolExecutor {
    WorkerPool() {
      super(
          0,
          MAX_WORKER_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("raft-worker", true));
    }

    @Override
    public void execute(Runnable task) {
      if (RUNS_TASKS_INLINE.get()) {
        task.run();
      } else {
        super.execute(task);
      }
    }
  }
}
