package io.tidemark.server.replication;

import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns a former primary to a prefix of the committed log.
 *
 * <p>A primary fsyncs neither its binlog nor its redo log, so after a crash the binlog can hold
 * transactions that the shard did not commit and ones that InnoDB lost. InnoDB alone is consistent:
 * it commits only acknowledged transactions, in log order, each with its GTID. Without a binlog,
 * crash recovery keeps those and rolls back the prepared ones. Stateless.
 */
public final class BinlogRewinder {
  private static final Logger LOG = LoggerFactory.getLogger(BinlogRewinder.class);

  private BinlogRewinder() {}

  /** Deletes the stopped server's binlog. After a crash during the call, call it again. */
  public static void discardBinlog(Path dataDirectory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(dataDirectory, "binlog.*")) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
    DurableFiles.sync(dataDirectory);
  }

  /**
   * Records the GTIDs that a started server has lost although it has later ones. A statement
   * without an InnoDB commit, such as {@code DROP TABLE IF EXISTS} of a missing table, has its GTID
   * only in the binlog, and applying it after later transactions could destroy their data.
   *
   * @param log a log that contains all of the server's GTIDs
   * @throws RebuildRequiredException if another kind of transaction is missing
   */
  public static void restoreLostGtids(MysqlAdmin admin, CommittedLog log)
      throws SQLException, RebuildRequiredException {
    GtidSet executed = admin.readExecutedGtids();
    LogCursor cursor = ReplicationTask.openCursorAfter(log, executed);
    long prefixCount =
        Objects.requireNonNull(log.getGenesis()).baseGtidSet().count() + cursor.getPosition();
    GtidSet lost = GtidSet.EMPTY;
    for (long laterCount = executed.count() - prefixCount; laterCount > 0; ) {
      LoggedTransaction transaction = cursor.poll();
      if (transaction == null) {
        throw new RebuildRequiredException("MySQL has transactions outside the log: " + executed);
      } else if (executed.contains(transaction.getGtid())) {
        laterCount--;
      } else if (transaction.getKind() == TransactionKind.DDL) {
        lost = lost.with(transaction.getGtid());
      } else {
        throw new RebuildRequiredException(
            "MySQL lacks transaction " + transaction.getGtid() + " but has later ones");
      }
    }
    if (!lost.isEmpty()) {
      LOG.info("Restoring the GTIDs of statements without an InnoDB commit: {}", lost);
      admin.addExecutedGtids(lost);
    }
  }
}
