package io.tidemark.mysql.control;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees a large relay log file in steps after MySQL has deleted it, because freeing it at once
 * delays the disk's fsyncs. A hard link keeps the blocks allocated until then. It handles one file
 * at a time. See journal/decisions/shard-isolation.md. Not thread-safe.
 */
final class RelayLogReclaimer {
  /** Above the default size of a file at its rotation. */
  static final long MIN_FILE_BYTES = 256 << 20;

  static final long STEP_BYTES = 4 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(RelayLogReclaimer.class);

  private final Path link;

  RelayLogReclaimer(Path dataDirectory) {
    link = dataDirectory.resolve("large-relay-log.link");
  }

  /** Links {@code activeFile} if it is large, or frees a step of a deleted one and returns true. */
  boolean reclaimStep(@Nullable Path activeFile) {
    try {
      if (!Files.exists(link)) {
        if (activeFile != null && Files.size(activeFile) >= MIN_FILE_BYTES) {
          Files.createLink(link, activeFile);
        }
        return false;
      }
      if ((Integer) Files.getAttribute(link, "unix:nlink") != 1) {
        return false;
      }
      try (FileChannel channel = FileChannel.open(link, WRITE)) {
        if (channel.truncate(Math.max(0, channel.size() - STEP_BYTES)).size() == 0) {
          Files.delete(link);
        }
      }
      return true;
    } catch (IOException e) {
      LOGGER.trace("Cannot create or truncate {}", link, e);
      return false;
    }
  }
}
