package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.mysql.protocol.PreparedXaTransactions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Physical backups, each an ordinary MySQL data directory with a completion marker. Stateless. */
public final class Backups {
  private static final String MARKER_FILE_NAME = "tidemark-backup.txt";

  private Backups() {}

  /** Lets a running server on this machine write a consistent copy to {@code outputDirectory}. */
  public static void createBackup(MysqlEndpoint endpoint, Path outputDirectory)
      throws IOException, SQLException {
    if (Files.exists(outputDirectory)) {
      throw new IOException(outputDirectory + " already exists");
    }
    try (AdminSession session = new AdminSession(endpoint)) {
      session.execute(
          Duration.ZERO,
          "CLONE LOCAL DATA DIRECTORY = ?",
          outputDirectory.toAbsolutePath().normalize().toString());
    }
    DurableFiles.writeAtomically(
        outputDirectory.resolve(MARKER_FILE_NAME),
        ("Completed at " + Instant.now() + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the MySQL version of the data in {@code backupDirectory}. */
  public static MysqlVersion readVersion(Path backupDirectory) throws IOException {
    checkComplete(backupDirectory);
    return MysqlVersion.readDataVersion(backupDirectory)
        .orElseThrow(() -> new IOException(backupDirectory + " has no valid mysql.ibd"));
  }

  private static void checkComplete(Path backupDirectory) throws IOException {
    if (!Files.exists(backupDirectory.resolve(MARKER_FILE_NAME))) {
      throw new IOException(backupDirectory + " is not a complete backup: no " + MARKER_FILE_NAME);
    }
  }

  /**
   * Makes a copy of {@code backupDirectory}, with the accounts of {@code nodeConfig}, the base of a
   * new history in {@code dataDirectory}. Returns its GTID set.
   */
  public static GtidSet restoreBackup(
      Path backupDirectory,
      MysqlServerConfig nodeConfig,
      Path dataDirectory,
      Consumer<String> progress)
      throws IOException, InterruptedException, SQLException {
    checkComplete(backupDirectory);
    try (StagingServer staging = new StagingServer(nodeConfig, dataDirectory.resolveSibling(""))) {
      progress.accept("Copying " + backupDirectory + " ...");
      copyRecursively(backupDirectory.toRealPath(), staging.getCopyDirectory());
      Files.delete(staging.getCopyDirectory().resolve(MARKER_FILE_NAME));
      staging.startOnCopy();
      rollBackPreparedTransactions(staging, progress);
      GtidSet executed = GtidSet.parse(staging.getSql().readVariable("gtid_executed"));
      staging.installCopy(dataDirectory);
      return executed;
    }
  }

  /**
   * They were not committed at the time of the backup, and the new log does not have their rows.
   */
  private static void rollBackPreparedTransactions(StagingServer staging, Consumer<String> progress)
      throws SQLException {
    staging.getSql().execute("SET sql_log_bin = OFF");
    try (Connection connection = staging.getEndpoint().openConnection()) {
      for (String xid : PreparedXaTransactions.readXids(connection)) {
        progress.accept("Rolling back the prepared XA transaction " + xid);
        staging.getSql().execute("XA ROLLBACK " + xid);
      }
    }
  }

  private static void copyRecursively(Path source, Path target) throws IOException {
    Files.copy(source, target);
    if (Files.isDirectory(source)) {
      try (Stream<Path> children = Files.list(source)) {
        for (Path child : children.toList()) {
          copyRecursively(child, target.resolve(source.relativize(child)));
        }
      }
    }
    DurableFiles.sync(target);
  }
}
