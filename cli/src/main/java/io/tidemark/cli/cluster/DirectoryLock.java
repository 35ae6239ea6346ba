package io.tidemark.cli.cluster;

import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/** Serializes the changes of a cluster directory among threads and processes. Thread-safe. */
public final class DirectoryLock {
  /** Reads and writes files of the locked directory. */
  @FunctionalInterface
  public interface Action<E extends Exception> {
    void run() throws IOException, E;
  }

  private DirectoryLock() {}

  /**
   * Waits for the lock of {@code lockFile} and runs {@code action}, which must not lock it again.
   * Synchronized, because a file lock does not exclude the threads of one process.
   */
  static synchronized <E extends Exception> void runLocked(Path lockFile, Action<E> action)
      throws IOException, E {
    try (FileChannel channel =
        FileChannel.open(
            lockFile,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PrivateFiles.OWNER_ONLY)) {
      channel.lock();
      action.run();
    }
  }
}
