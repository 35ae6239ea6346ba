package io.tidemark.server.supervisor;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.server.watermark.Watermarks;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances {@link Watermarks#synced} by flushing MySQL's redo log, which commits do not fsync. Not
 * thread-safe.
 */
public record RedoLogSyncer(MysqlEndpoint endpoint, Watermarks watermarks, BinlogRotator rotator) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RedoLogSyncer.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Flushes only while {@link Watermarks#syncTarget} is not reached. Can block for seconds. */
  public void syncIfDue() {
    long epoch = watermarks.getVisibleEpoch();
    long position = watermarks.visible().get();
    // It stores the GTIDs of statements without a redo record, before retention can pass them.
    rotator.rotateIfDue();
    if (watermarks.synced().get() >= Math.min(position, watermarks.syncTarget().get())) {
      return;
    }
    try (AdminSession session = new AdminSession(endpoint)) {
      new MysqlAdmin(session).flushEngineLogs(TIMEOUT);
      watermarks.publishSynced(epoch, position);
    } catch (SQLException e) {
      LOGGER.info("Cannot flush MySQL's redo log up to position {}: {}", position, e.toString());
    }
  }
}
