package io.tidemark.it.injection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;

/**
 * Stops and continues processes repeatedly, as a host that withholds CPU time does. Thread-safe.
 */
public final class ProcessPauser implements AutoCloseable {
  /** One shell sends all signals, because starting a process takes as long as a short pause. */
  private static final String SCRIPT =
      "trap 'kill -CONT \"$@\"' EXIT; while read -r signal; do kill \"-$signal\" \"$@\"; done";

  private final Process shell;
  private final Future<?> loop;

  /** Alternates between stopping for {@code stoppedMs} and running for {@code runningMs}. */
  public ProcessPauser(List<Long> processIds, LongSupplier stoppedMs, LongSupplier runningMs)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", SCRIPT, "pauser");
    processIds.forEach(id -> builder.command().add(id.toString()));
    shell = builder.start();
    loop =
        Tasks.startTask(
            "process-pauser",
            () -> {
              try (OutputStream signals = shell.getOutputStream()) {
                while (true) {
                  sendSignal(signals, "STOP", stoppedMs.getAsLong());
                  sendSignal(signals, "CONT", runningMs.getAsLong());
                }
              }
            });
  }

  /** Leaves the processes running. */
  @Override
  public void close() throws IOException {
    loop.cancel(true);
    shell.getOutputStream().close();
    shell.onExit().join();
  }

  private static void sendSignal(OutputStream signals, String name, long durationMs)
      throws IOException, InterruptedException {
    signals.write((name + "\n").getBytes(US_ASCII));
    signals.flush();
    Thread.sleep(durationMs);
  }
}
