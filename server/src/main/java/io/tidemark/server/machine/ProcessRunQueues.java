package io.tidemark.server.machine;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Bounds how long any one thread of another process has waited for a core. Not thread-safe. */
final class ProcessRunQueues {
  private Map<Path, Long> waitNsByThread = Map.of();

  /**
   * Returns the longest wait of a thread of {@code pid} since the previous call, or {@code
   * Long.MAX_VALUE} if the process has ended. It reads one file per thread.
   */
  long readMaxWaitNs(long pid) {
    Map<Path, Long> previous = waitNsByThread;
    waitNsByThread = new HashMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(pid), "task"))) {
      threads.forEach(this::readWait);
    } catch (IOException | DirectoryIteratorException e) {
      return Long.MAX_VALUE;
    }
    return waitNsByThread.entrySet().stream()
        .mapToLong(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), 0L))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  private void readWait(Path threadDirectory) {
    try {
      waitNsByThread.put(
          threadDirectory,
          Long.parseLong(Files.readString(threadDirectory.resolve("schedstat")).split(" ", -1)[1]));
    } catch (IOException e) {
      // The thread has ended.
    }
  }
}
