package io.tidemark.mysql.control;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Starts processes that never outlive this JVM. Thread-safe. */
public final class ChildProcesses {
  /** The parent-death signal fires when the forking thread ends, so this thread never does. */
  private static final ExecutorService LAUNCHER =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "process-launcher");
            thread.setDaemon(true);
            return thread;
          });

  private ChildProcesses() {}

  /**
   * Starts the command of {@code builder} in a session of its own. The kernel kills it when this
   * JVM ends.
   */
  public static Process start(ProcessBuilder builder) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", "KILL"));
    command.addAll(builder.command());
    Future<Process> launch = LAUNCHER.submit(builder.command(command)::start);
    try {
      return launch.get();
    } catch (InterruptedException e) {
      LAUNCHER.submit(() -> launch.get().destroyForcibly());
      throw e;
    } catch (ExecutionException e) {
      throw new IOException("cannot run " + command + "; is util-linux installed?", e);
    }
  }
}
