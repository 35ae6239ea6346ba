package io.tidemark.mysql.adoption;

import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlLogins;
import io.tidemark.mysql.control.MysqlServerConfig;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.control.PreparedXids;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a backup into the data of a shard's seed node. Stateless. */
public final class Restore {
  /** Adds a node's own files to the copy, so that they are installed with it in one rename. */
  public interface StateWriter {
    void writeState(Path copyDirectory) throws IOException;
  }

  /** A backup, wherever it is stored. */
  public interface Source {
    /** Returns null for the first format, which has only a completion marker. */
    @Nullable BackupManifest manifest();

    /** Returns its path or URL. */
    String describeLocation();

    /** Returns the MySQL version of the data. */
    MysqlVersion readVersion() throws IOException;

    /** Reads all data, and throws if it differs from its checksums. */
    void verifyFiles() throws IOException;

    /**
     * Copies the data durably to the new directory {@code target}, and verifies the copied bytes.
     */
    void copyTo(Path target) throws IOException;
  }

  /** Applies a log to the running copy of the backup. */
  public interface LogReplay {
    void applyLog(StagingReplica replica) throws IOException, InterruptedException, SQLException;
  }

  private Restore() {}

  /**
   * Makes a verified copy of {@code backup}, with the accounts of {@code nodeConfig}, the base of a
   * new history in {@code dataDirectory}. Returns its GTID set. A failure leaves no data.
   *
   * @param replay null to restore only the backup
   */
  public static GtidSet restoreBackup(
      Source backup,
      @Nullable LogReplay replay,
      MysqlServerConfig nodeConfig,
      Path dataDirectory,
      StateWriter stateWriter,
      Consumer<String> progress)
      throws IOException, InterruptedException, SQLException {
    try (StagingServer staging = new StagingServer(nodeConfig, dataDirectory.resolveSibling(""))) {
      progress.accept("Copying " + backup.describeLocation() + " ...");
      backup.copyTo(staging.getCopyDirectory());
      if (replay != null) {
        var replica = new StagingReplica(staging);
        replica.restart();
        rollBackPreparedTransactions(replica.getEndpoint(), xid -> {});
        replay.applyLog(replica);
        replica.shutDown();
      }
      try {
        staging.startOnCopy();
      } catch (IOException e) {
        throw backup.manifest() != null
            ? e
            : new IOException(
                "MySQL cannot open the backup, which may be damaged: " + e.getMessage(), e);
      }
      rollBackPreparedTransactions(
          staging.getEndpoint(),
          xid -> progress.accept("Rolling back the prepared XA transaction " + xid));
      dropServiceLogins(staging.getSql(), progress);
      GtidSet executed = GtidSet.parse(staging.getSql().readVariable("gtid_executed"));
      BackupManifest manifest = backup.manifest();
      if (manifest == null) {
        progress.accept("The backup has no checksums; reading every table instead ...");
        checkTables(backup, staging.getSql());
      } else if (!executed.containsAll(GtidSet.parse(manifest.gtidExecuted()))) {
        throw createDamageError(
            backup,
            "it lacks the GTIDs " + GtidSet.parse(manifest.gtidExecuted()).subtract(executed));
      }
      staging.shutDown();
      stateWriter.writeState(staging.getCopyDirectory());
      staging.installCopy(dataDirectory);
      return executed;
    }
  }

  static IOException createDamageError(Source backup, String problem) {
    return new IOException("the backup " + backup.describeLocation() + " is damaged: " + problem);
  }

  /** They were not committed at the time of the backup. The feed applies their rows at a commit. */
  private static void rollBackPreparedTransactions(
      MysqlEndpoint endpoint, Consumer<String> listener) throws SQLException {
    try (AdminSession session = new AdminSession(endpoint);
        Connection connection = endpoint.openConnection()) {
      var sql = new SqlRunner(session);
      sql.execute("SET sql_log_bin = OFF");
      for (String xid : PreparedXids.readXids(connection)) {
        listener.accept(xid);
        sql.execute("XA ROLLBACK " + xid);
      }
    }
  }

  /** Any of them may have been dropped after the backup. The other shards have the current ones. */
  private static void dropServiceLogins(SqlRunner server, Consumer<String> progress)
      throws SQLException {
    server.execute("SET sql_log_bin = OFF");
    MysqlLogins logins = new MysqlLogins(server.session());
    for (MysqlLogins.Login login : logins.listLogins()) {
      if (!login.accountId().isEmpty()) {
        progress.accept(
            "Removing the login " + login.name() + "; it returns if another shard has the account");
        logins.dropLogin(login);
      }
    }
  }

  /**
   * InnoDB verifies each page that it reads. CHECK reads the indexes, and CHECKSUM the off-page
   * values.
   */
  private static void checkTables(Source backup, SqlRunner server)
      throws IOException, SQLException {
    for (AdminSession.ResultRow row :
        server.execute(
            "SELECT TABLE_SCHEMA, TABLE_NAME FROM information_schema.TABLES WHERE ENGINE = 'InnoDB'")) {
      String table = SqlRunner.quoteTable(row);
      try {
        for (AdminSession.ResultRow message :
            server.session().execute(Duration.ZERO, "CHECK TABLE " + table)) {
          if (message.get("Msg_type").equalsIgnoreCase("error")) {
            throw new SQLException(message.get("Msg_text"));
          }
        }
        if (server
            .session()
            .execute(Duration.ZERO, "CHECKSUM TABLE " + table)
            .get(0)
            .get("Checksum")
            .isEmpty()) {
          throw new SQLException("CHECKSUM TABLE returned NULL");
        }
      } catch (SQLException e) {
        IOException error =
            createDamageError(backup, "MySQL cannot read " + table + ": " + e.getMessage());
        error.initCause(e);
        throw error;
      }
    }
  }
}
