package io.tidemark.server.supervisor;

import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a primary's active binlog to disk, so that a rotation, which blocks commits, has little
 * left to fsync. {@code sync_binlog} would block them for each of these fsyncs too. No promise
 * depends on it. See journal/decisions/starved-commits.md. Not thread-safe.
 */
public final class BinlogSyncer {
  public static final Duration INTERVAL = Duration.ofMillis(400);

  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogSyncer.class);

  private final MysqlDataDirectory directory;
  private final Watermarks watermarks;
  private long syncedPosition;

  public BinlogSyncer(Path nodeDataDirectory, Watermarks watermarks) {
    directory = new MysqlDataDirectory(nodeDataDirectory);
    this.watermarks = watermarks;
  }

  /** Returns whether it has synced the file, which it does after a primary's new commits. */
  public boolean syncIfChanged() {
    long position = watermarks.visible().get();
    if (!watermarks.isPrimary() || position == syncedPosition) {
      return false;
    }
    try {
      Optional<Path> file = directory.findActiveBinlog();
      if (file.isPresent()) {
        try (FileChannel channel = FileChannel.open(file.get())) {
          channel.force(false);
        }
        syncedPosition = position;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot fsync the active binlog in {}", directory.getPath(), e);
    }
    return position == syncedPosition;
  }
}
