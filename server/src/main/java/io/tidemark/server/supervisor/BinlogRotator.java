package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rotates a primary's binlog before retention passes the start of its active file. Only a rotation
 * stores the GTID of a statement without an InnoDB commit, and once the log lacks that statement, a
 * rewind could not restore it. Not thread-safe.
 */
public final class BinlogRotator {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOGGER = LoggerFactory.getLogger(BinlogRotator.class);
  private static final int ROTATIONS_PER_RETENTION = 4;

  private final MysqlEndpoint endpoint;
  private final MysqlDataDirectory directory;
  private final Watermarks watermarks;
  private final Duration maxAge;
  private final long maxBytes;
  private long rotatedPosition;
  private long rotationTimeNs = System.nanoTime();

  public BinlogRotator(
      MysqlEndpoint endpoint, Path nodeDataDirectory, Watermarks watermarks, LogSettings log) {
    this.endpoint = endpoint;
    this.watermarks = watermarks;
    directory = new MysqlDataDirectory(nodeDataDirectory);
    maxAge = log.retentionAge().dividedBy(ROTATIONS_PER_RETENTION);
    maxBytes = log.retentionBytes() / ROTATIONS_PER_RETENTION;
  }

  /** Can block for seconds. */
  public void rotateIfDue() {
    long position = watermarks.visible().get();
    // An applier stores each GTID itself, and a primary rotates when it steps down.
    if (watermarks.isPrimary() && position > rotatedPosition) {
      try (AdminSession session = new AdminSession(endpoint)) {
        if (!isDue()) {
          return;
        }
        new MysqlAdmin(session).flushLogs();
      } catch (IOException | SQLException e) {
        LOGGER.info("Cannot rotate the binlog: {}", e.toString());
        return;
      }
    }
    rotatedPosition = position;
    rotationTimeNs = System.nanoTime();
  }

  private boolean isDue() throws IOException {
    Optional<Path> file = directory.findActiveBinlog();
    return Duration.ofNanos(System.nanoTime() - rotationTimeNs).compareTo(maxAge) > 0
        || (file.isPresent() && Files.size(file.get()) > maxBytes);
  }
}
