package io.tidemark.mysql.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;

/**
 * Gives every binlog file number ten digits, as many as MySQL's highest number has.
 *
 * <p>Semi-sync compares file names as text (MySQL bug 115861). It takes {@code binlog.1000000} for
 * older than an acknowledged {@code binlog.999999}, and confirms its commits without waiting.
 * Stateless.
 */
final class BinlogNumbering {
  /** A starting server opens the file after the highest number in its data directory. */
  private static final String PLACEHOLDER_NAME = "binlog.1000000000";

  private BinlogNumbering() {}

  /** Call before the server starts. */
  static void createPlaceholder(Path dataDirectory) throws IOException {
    Files.write(dataDirectory.resolve(PLACEHOLDER_NAME), new byte[0]);
  }

  /** Call after the server has started. */
  static void deletePlaceholder(Path dataDirectory) throws IOException {
    Files.deleteIfExists(dataDirectory.resolve(PLACEHOLDER_NAME));
  }

  /** Throws if {@code RESET BINARY LOGS AND GTIDS} has lowered the number since the start. */
  static void checkActiveFile(AdminSession session, Duration timeout) throws SQLException {
    String fileName = session.execute(timeout, "SHOW BINARY LOG STATUS").get(0).get("File");
    if (fileName.length() != PLACEHOLDER_NAME.length()) {
      throw new SQLException("the binlog was reset to " + fileName + "; MySQL must restart");
    }
  }
}
