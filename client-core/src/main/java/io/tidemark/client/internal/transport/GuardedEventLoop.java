package io.tidemark.client.internal.transport;

import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import io.tidemark.protocol.task.TaskGuard;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * An event loop whose timers run under {@link TaskGuard}. Netty's hides a timer's failure, and
 * cancels a periodic timer after it. Thread-safe.
 */
final class GuardedEventLoop extends SingleThreadIoEventLoop {
  GuardedEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
    super(parent, executor, handlerFactory);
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
