package io.tidemark.mysql.control;

import io.tidemark.protocol.task.TaskGuard;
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
      Executors.newSingleThreadExecutor(task -> TaskGuard.createThread("process-launcher", task));

  /** A shell command after which only SIGKILL, of the usual stop signals, ends the shell. */
  static final String IGNORE_STOP_SIGNALS = "trap '' HUP INT QUIT TERM";

  /**
   * Forks a guard and then executes the arguments. The guard reads a pipe that only this JVM holds
   * open, and kills its parent at the end of the input. It never outlives that parent.
   */
  private static final String GUARD_SCRIPT =
      """
      exec 3<&0 </dev/null
      (%s; exec setpriv --pdeathsig KILL sh -c 'read -r _; kill -KILL "$1"' guard $$) <&3 &
      exec "$@" 3<&-
      """
          .formatted(IGNORE_STOP_SIGNALS);

  private ChildProcesses() {}

  /**
   * Like {@link #start}, and also for a program with a file capability, a set-user-ID bit or an
   * SELinux transition, for which the kernel clears the parent-death signal. Closing the result's
   * standard input kills the process.
   */
  static Process startGuarded(ProcessBuilder builder) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", GUARD_SCRIPT, "launcher"));
    command.addAll(builder.command());
    return start(builder.command(command));
  }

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
