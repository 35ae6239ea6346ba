package io.tidemark.protocol.task;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A scheduler with daemon threads whose tasks run under {@link TaskGuard}. The JDK's hides a task's
 * failure, and cancels a periodic task after it. Not part of the client's API. Thread-safe.
 */
public final class GuardedScheduler extends ScheduledThreadPoolExecutor {
  /** Creates a scheduler that starts up to {@code threadCount} threads on demand. */
  public GuardedScheduler(String threadName, int threadCount) {
    super(threadCount, new DefaultThreadFactory(threadName, true));
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return super.schedule(TaskGuard.guardTask(task), delay, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long initialDelay, long delay, TimeUnit unit) {
    return super.scheduleWithFixedDelay(TaskGuard.guardTask(task), initialDelay, delay, unit);
  }
}
