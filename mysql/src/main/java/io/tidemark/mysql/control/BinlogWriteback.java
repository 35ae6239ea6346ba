package io.tidemark.mysql.control;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.protocol.task.TaskGuard;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the dirty pages of the active binlog or relay log file to disk in small ranges. MySQL
 * would fsync a large transaction at once, and every other fsync on that disk would wait for it. No
 * guarantee depends on this class. See journal/decisions/shard-isolation.md. Not thread-safe.
 */
final class BinlogWriteback {
  static final int RANGE_BYTES = 2 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogWriteback.class);
  private static final long MIN_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long MAX_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RECLAIM_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Path indexFile;
  private @Nullable Path activeFile;
  private long nextOffset;

  /** Follows the last file that {@code indexFile} lists. */
  BinlogWriteback(Path indexFile) {
    this.indexFile = indexFile;
  }

  /** Starts a thread that follows both logs of a server while {@code isServerAlive} holds. */
  static void startThread(Path dataDirectory, BooleanSupplier isServerAlive) {
    Runnable followTask = () -> followLogs(dataDirectory, isServerAlive);
    Runnable restartLoop =
        () -> {
          while (isServerAlive.getAsBoolean()) {
            TaskGuard.runGuarded(followTask);
            LockSupport.parkNanos(MAX_POLL_INTERVAL_NS);
          }
        };
    TaskGuard.createThread("binlog-writeback", restartLoop).start();
  }

  private static void followLogs(Path dataDirectory, BooleanSupplier isServerAlive) {
    var binlog = new BinlogWriteback(dataDirectory.resolve("binlog.index"));
    var relayLog = new BinlogWriteback(dataDirectory.resolve("relay.index"));
    var reclaimer = new RelayLogReclaimer(dataDirectory);
    long intervalNs = MAX_POLL_INTERVAL_NS;
    while (isServerAlive.getAsBoolean()) {
      if (binlog.syncNextRange() || relayLog.syncNextRange()) {
        intervalNs = MIN_POLL_INTERVAL_NS;
      } else {
        LockSupport.parkNanos(intervalNs);
        intervalNs =
            reclaimer.reclaimStep(relayLog.activeFile)
                ? RECLAIM_INTERVAL_NS
                : Math.min(MAX_POLL_INTERVAL_NS, 2 * intervalNs);
      }
    }
  }

  /** Syncs the next {@link #RANGE_BYTES}, or returns false if the file does not have them yet. */
  boolean syncNextRange() {
    try {
      List<String> fileNames = Files.readAllLines(indexFile);
      if (fileNames.isEmpty()) {
        return false;
      }
      Path file = indexFile.resolveSibling(fileNames.get(fileNames.size() - 1));
      long sizeBytes = Files.size(file);
      if (activeFile == null) {
        // Crash recovery may truncate the first file, and mapping a removed range would extend it.
        nextOffset = sizeBytes;
      } else {
        nextOffset = file.equals(activeFile) ? Math.min(nextOffset, sizeBytes) : 0;
      }
      activeFile = file;
      if (sizeBytes - nextOffset < RANGE_BYTES) {
        return false;
      }
      syncRange(file, nextOffset);
      nextOffset += RANGE_BYTES;
      return true;
    } catch (IOException | UncheckedIOException e) {
      LOGGER.trace("Cannot sync the last file of {}", indexFile, e);
      return false;
    }
  }

  private static void syncRange(Path file, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      // RESET REPLICA may have replaced the file since its size was read.
      if (channel.size() >= offset + RANGE_BYTES) {
        MappedRanges.syncRange(channel, offset, RANGE_BYTES);
      }
    }
  }
}
