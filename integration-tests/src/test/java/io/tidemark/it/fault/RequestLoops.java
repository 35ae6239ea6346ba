package io.tidemark.it.fault;

import io.tidemark.protocol.RetryableException;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads that each repeat a request, and ignore the errors that a fault may cause. */
final class RequestLoops implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestLoops.class);

  private final String name;
  private final List<Future<?>> tasks = new ArrayList<>();
  private volatile boolean isStopped;

  RequestLoops(String name) {
    this.name = name;
  }

  <T> void startLoop(T input, long intervalMs, Tasks.Action<T> action) {
    tasks.add(
        Tasks.startTask(
            name,
            () -> {
              for (; !isStopped; Thread.sleep(intervalMs)) {
                try {
                  action.accept(input);
                } catch (SQLException | IOException | RetryableException e) {
                  LOGGER.debug("A request of {} failed", name, e);
                } catch (RuntimeException | AssertionError e) {
                  LOGGER.error("A check of {} failed", name, e);
                  throw e;
                }
              }
              return input;
            }));
  }

  boolean isStopped() {
    return isStopped;
  }

  /** Stops the loops, and throws if one has failed. */
  void awaitEnd() throws Exception {
    close();
    for (Future<?> task : tasks) {
      task.get();
    }
  }

  @Override
  public void close() {
    isStopped = true;
  }
}
