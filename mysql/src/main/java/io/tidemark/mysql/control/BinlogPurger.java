package io.tidemark.mysql.control;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * Bounds the size and age of a running server's binlog. MySQL has no size limit, and checks the age
 * only at a rotation, which a former primary never has. Immutable.
 *
 * @param maxBytes the size limit, which is lowered to half of the disk's free space
 */
public record BinlogPurger(MysqlEndpoint endpoint, Path dataDirectory, long maxBytes) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Deletes the oldest files. MySQL keeps the active one and those that a reader still needs. */
  public void purgeFiles() throws IOException, SQLException {
    List<File> files =
        Files.readAllLines(dataDirectory.resolve("binlog.index")).stream()
            .map(name -> dataDirectory.resolve(name).toFile())
            .toList();
    if (files.size() < 2) {
      return;
    }
    long limitBytes = Math.min(maxBytes, dataDirectory.toFile().getUsableSpace() / 2);
    long totalBytes = files.stream().mapToLong(File::length).sum();
    try (AdminSession session = new AdminSession(endpoint)) {
      long minTimeMillis = readExpiryTimeMillis(session);
      for (int index = 0; index + 1 < files.size(); index++) {
        File file = files.get(index);
        if (totalBytes <= limitBytes && file.lastModified() >= minTimeMillis) {
          return;
        }
        if (index == 0 && !awaitPendingCommits(session)) {
          return;
        }
        totalBytes -= file.length();
        // One file at a time, because a rotation, and every commit behind it, waits for a purge.
        session.execute(TIMEOUT, "PURGE BINARY LOGS TO ?", files.get(index + 1).getName());
      }
    }
  }

  /**
   * Returns whether the commits in progress have become durable. A rotation does not wait for an XA
   * COMMIT, and crash recovery needs its file until it and the commits queued behind it have ended.
   */
  private static boolean awaitPendingCommits(AdminSession session) throws SQLException {
    String sql =
        "SELECT WAIT_FOR_EXECUTED_GTID_SET(REGEXP_REPLACE(@@global.gtid_owned, '#[0-9]+', ''), 2) AS timed_out";
    // The second wait covers the commits that were queued during the first.
    for (int waitCount = 0; waitCount < 2; waitCount++) {
      if (!session.execute(TIMEOUT, sql).get(0).get("timed_out").equals("0")) {
        return false;
      }
    }
    new MysqlAdmin(session).flushEngineLogs(TIMEOUT);
    return true;
  }

  /** Returns the modification time before which a file has expired. */
  private static long readExpiryTimeMillis(AdminSession session) throws SQLException {
    String sql = "SELECT @@binlog_expire_logs_seconds * @@binlog_expire_logs_auto_purge AS seconds";
    long seconds = Long.parseLong(session.execute(TIMEOUT, sql).get(0).get("seconds"));
    return seconds == 0 ? 0 : System.currentTimeMillis() - Duration.ofSeconds(seconds).toMillis();
  }
}
