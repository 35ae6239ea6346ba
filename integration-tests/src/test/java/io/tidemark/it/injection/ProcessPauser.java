package io.tidemark.it.injection;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Stops and continues processes repeatedly, as a host that withholds CPU time does. Thread-safe.
 */
public final class ProcessPauser implements AutoCloseable {
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Future<?> loop;

  /** Alternates between stopping for {@code stoppedMs} and running for {@code runningMs}. */
  public ProcessPauser(
      List<ProcessIdentity> processes, LongSupplier stoppedMs, LongSupplier runningMs) {
    loop =
        Tasks.startTask(
            "process-pauser",
            () -> {
              do {
                ProcessIdentity.sendSignal(processes, "STOP");
                Thread.sleep(stoppedMs.getAsLong());
                ProcessIdentity.sendSignal(processes, "CONT");
              } while (!closed.await(runningMs.getAsLong(), TimeUnit.MILLISECONDS));
              return null;
            });
  }

  /** Leaves the processes running. */
  @Override
  public void close() throws IOException {
    closed.countDown();
    try {
      Tasks.awaitResult(loop);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while the processes may be stopped");
    }
  }
}
