package io.tidemark.mysql.control;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The version of a MySQL server or client. Its major and minor number are its <i>series</i>. A
 * clone needs two servers of one series, and data never returns to an older series. Immutable.
 */
public record MysqlVersion(int major, int minor, int patch) {
  /** Names the versions for which {@link #isSupported} holds. */
  public static final String SUPPORTED_SERIES = "8.4 or 9.x";

  private static final Pattern VERSION_PREFIX =
      Pattern.compile("([0-9]{1,2})\\.([0-9]{1,2})\\.([0-9]{1,2})(?![0-9])");

  /** The offset of FIL_PAGE_SRV_VERSION in the first page of a tablespace. */
  private static final int TABLESPACE_VERSION_OFFSET = 8;

  /**
   * Parses a version with an optional suffix, such as {@code 8.4.2-log}.
   *
   * @throws IllegalArgumentException if {@code text} does not start with three numbers
   */
  public static MysqlVersion parse(String text) {
    Matcher matcher = VERSION_PREFIX.matcher(text);
    if (!matcher.lookingAt()) {
      throw new IllegalArgumentException("'" + text + "' is not a MySQL version");
    }
    return new MysqlVersion(
        Integer.parseInt(matcher.group(1)),
        Integer.parseInt(matcher.group(2)),
        Integer.parseInt(matcher.group(3)));
  }

  /** Converts MySQL's numeric form, such as 80402. */
  public static MysqlVersion fromId(int versionId) {
    return new MysqlVersion(versionId / 10_000, versionId / 100 % 100, versionId % 100);
  }

  /** Returns the version that the server sent in the handshake of {@code connection}. */
  public static MysqlVersion readServerVersion(Connection connection) throws SQLException {
    return parse(connection.getMetaData().getDatabaseProductVersion());
  }

  /**
   * Returns the version that created or last upgraded {@code dataDirectory}, which may be a clone
   * or a backup. The result is empty if its data dictionary is missing or has a damaged header.
   */
  public static Optional<MysqlVersion> readDataVersion(Path dataDirectory) throws IOException {
    Path dictionaryFile = dataDirectory.resolve("mysql.ibd");
    if (dictionaryFile.toFile().length() < TABLESPACE_VERSION_OFFSET + Integer.BYTES) {
      return Optional.empty();
    }
    try (DataInputStream input = new DataInputStream(Files.newInputStream(dictionaryFile))) {
      input.skipNBytes(TABLESPACE_VERSION_OFFSET);
      return Optional.of(fromId(input.readInt())).filter(MysqlVersion::isSupported);
    }
  }

  public boolean isSupported() {
    return major == 9 || (major == 8 && minor == 4);
  }

  /** Returns whether an in-place table rebuild can lose rows (MySQL bugs 113812 and 115608). */
  public boolean hasInPlaceRebuildBug() {
    return major == 8 ? patch < 5 : major == 9 && minor < 2;
  }

  /** Returns the lowest value of {@code replica_parallel_workers}. */
  public int getMinApplierWorkerCount() {
    return hasOlderSeriesThan(new MysqlVersion(9, 3, 0)) ? 0 : 1;
  }

  /**
   * Returns whether the applier needs a worker, and {@code replica_parallel_type} still exists to
   * give that worker a queue.
   */
  public boolean needsQueuedWorker() {
    return getMinApplierWorkerCount() > 0 && hasOlderSeriesThan(new MysqlVersion(9, 5, 0));
  }

  /** Returns the series, such as {@code 8.4}. */
  public String getSeries() {
    return major + "." + minor;
  }

  public boolean hasSameSeries(MysqlVersion other) {
    return major == other.major && minor == other.minor;
  }

  public boolean hasOlderSeriesThan(MysqlVersion other) {
    return major == other.major ? minor < other.minor : major < other.major;
  }

  /**
   * Returns whether the applier can update a keyless row that has only the hash of the logged one.
   */
  public boolean hasHashScanBug() {
    return hasOlderSeriesThan(new MysqlVersion(9, 3, 0));
  }

  @Override
  public String toString() {
    return getSeries() + "." + patch;
  }
}
