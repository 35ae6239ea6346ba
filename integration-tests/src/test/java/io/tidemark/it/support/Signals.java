package io.tidemark.it.support;

import io.tidemark.cli.cluster.ProcessIdentity;
import io.tidemark.cli.support.Polling;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Sends signals to the processes of a test. */
final class Signals {
  private static final Duration STOP_TIMEOUT = Duration.ofMinutes(1);

  private Signals() {}

  /**
   * Returns from STOP only when the process has stopped. The kernel gives the signal to one thread,
   * and the others go on until that one has been scheduled.
   */
  static void sendSignal(ProcessIdentity process, String signalName)
      throws IOException, InterruptedException {
    ProcessIdentity.sendSignal(List.of(process), signalName);
    if (signalName.equals("STOP")
        && !Polling.waitUntil(
            STOP_TIMEOUT, () -> !process.isRunning() || hasStoppedThread(process.pid()))) {
      throw new IOException("process " + process.pid() + " did not stop within " + STOP_TIMEOUT);
    }
  }

  /** A thread stops only after the kernel has told all others to stop. */
  private static boolean hasStoppedThread(long pid) {
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("status")).contains("\nState:\tT")) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false; // A thread or the process has just ended; the caller polls again.
    }
  }
}
