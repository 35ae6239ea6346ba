package io.tidemark.server.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.binlog.RecoveryBinlog;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.LogFiles;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps transactions that the log cannot reproduce through a crash of their primary.
 *
 * <p>Before the capture proposes one, InnoDB flushes its prepared state, and a file records that.
 * After a crash, MySQL's recovery commits the recorded transactions that the committed log has, and
 * rolls back the others. Each step may be repeated after a further crash. Not thread-safe.
 */
public final class PrepareCheckpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrepareCheckpoint.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int UNKNOWN_XID_ERROR_CODE = 1397;
  private static final String INSTALLED_BINLOG_NAME = "binlog.1000000001";

  private final Path dataDirectory;

  /**
   * Has a binlog's name, the committed GTIDs and the last prepared one, separated by semicolons.
   */
  private final Path checkpointFile;

  /** Outlasts the binlog that it is built from. */
  private final Path recoveryFile;

  /** Has a line with the GTID and the xid of each one-phase commit of {@link #recoveryFile}. */
  private final Path xidFile;

  public PrepareCheckpoint(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    checkpointFile = dataDirectory.resolve("tidemark.checkpoint");
    recoveryFile = dataDirectory.resolve("tidemark.recovery-binlog");
    xidFile = dataDirectory.resolve("tidemark.recovery-xids");
  }

  /** Returns whether the server has a checkpoint, so that its rewind depends on the log. */
  public boolean isPresent() {
    return Files.exists(checkpointFile) || Files.exists(recoveryFile);
  }

  /**
   * Records that InnoDB has durably committed {@code committed}, and prepared the transactions up
   * to {@code lastGtid}, which is in the file {@code binlogName}.
   */
  void writeCheckpoint(String binlogName, GtidSet committed, Gtid lastGtid) throws IOException {
    DurableFiles.sync(dataDirectory.resolve(binlogName));
    String content = binlogName + ";" + committed + ";" + lastGtid;
    LogFiles.writeEnvelope(checkpointFile, content.getBytes(UTF_8));
  }

  /**
   * Deletes the stopped server's binlog, and installs a {@link RecoveryBinlog} if there is a
   * checkpoint. In that case {@code log} must have all that will be committed of the server's term.
   */
  public void rewindBinlog(CommittedLog log) throws IOException {
    if (Files.exists(checkpointFile) && !Files.exists(recoveryFile)) {
      try {
        RecoveryBinlog binlog = buildRecoveryBinlog(log);
        StringBuilder lines = new StringBuilder();
        binlog.getOnePhaseXids().forEach((gtid, xid) -> lines.append(gtid + " " + xid + "\n"));
        DurableFiles.writeAtomically(xidFile, lines.toString().getBytes(UTF_8));
        DurableFiles.writeAtomically(recoveryFile, binlog.toByteArray());
      } catch (NoSuchFileException | EOFException | BinlogFormatException e) {
        // What InnoDB then rolls back is applied from the log, which quarantines its tables.
        LOGGER.warn("Ignoring {}: {}", checkpointFile, e.toString());
      }
    }
    BinlogRewinder.discardBinlog(dataDirectory);
    if (Files.exists(recoveryFile)) {
      Files.copy(recoveryFile, dataDirectory.resolve(INSTALLED_BINLOG_NAME));
      Files.writeString(dataDirectory.resolve("binlog.index"), "./" + INSTALLED_BINLOG_NAME + "\n");
    }
  }

  /**
   * Completes a recovery, and deletes the checkpoint of a running server on which no commit is in
   * progress.
   */
  public void deleteCheckpoint(AdminSession session) throws IOException, SQLException {
    if (!isPresent()) {
      return;
    }
    if (Files.exists(recoveryFile)) {
      commitOnePhaseTransactions(session);
      // No binlog client may receive the transactions without their rows.
      String activeName = session.execute(TIMEOUT, "SHOW BINARY LOG STATUS").get(0).get("File");
      session.execute(TIMEOUT, "PURGE BINARY LOGS TO ?", activeName);
    }
    new MysqlAdmin(session).flushEngineLogs(TIMEOUT);
    Files.deleteIfExists(checkpointFile);
    Files.deleteIfExists(recoveryFile);
    DurableFiles.sync(dataDirectory);
    Files.deleteIfExists(xidFile);
  }

  /** InnoDB stores a GTID with its commit. Without it, no later transaction can have the xid. */
  private void commitOnePhaseTransactions(AdminSession session) throws IOException, SQLException {
    MysqlAdmin admin = new MysqlAdmin(session);
    GtidSet executed = admin.readExecutedGtids();
    for (String line : Files.readAllLines(xidFile)) {
      String[] fields = line.split(" ", 2);
      Gtid gtid = Gtid.parse(fields[0]);
      if (executed.contains(gtid)) {
        continue;
      }
      session.execute(TIMEOUT, "SET sql_log_bin = 0");
      try {
        session.execute(TIMEOUT, "XA COMMIT " + fields[1]);
      } catch (SQLException e) {
        // An interrupted recovery has already committed it.
        if (e.getErrorCode() != UNKNOWN_XID_ERROR_CODE) {
          throw e;
        }
      }
      session.close(); // Restores sql_log_bin.
      admin.addExecutedGtids(GtidSet.EMPTY.with(gtid));
    }
  }

  private RecoveryBinlog buildRecoveryBinlog(CommittedLog log) throws IOException {
    ByteBuffer content = LogFiles.readEnvelope(checkpointFile);
    if (content == null) {
      throw new EOFException("the file is truncated or corrupt");
    }
    String[] fields = UTF_8.decode(content).toString().split(";", -1);
    GtidSet committed = GtidSet.parse(fields[1]);
    long position = log.findLongestPrefix(committed);
    LogCursor cursor = position == CommittedLog.NO_POSITION ? null : log.openCursor(position);
    Path binlogFile = dataDirectory.resolve(fields[0]);
    try (InputStream binlog = new BufferedInputStream(Files.newInputStream(binlogFile))) {
      return RecoveryBinlog.buildFile(
          binlog,
          committed,
          Gtid.parse(fields[2]),
          start -> cursor != null && isNextInLog(start, cursor));
    }
  }

  /** The commit time distinguishes a GTID that a later primary has used for other content. */
  private static boolean isNextInLog(GtidEvent start, LogCursor cursor) {
    LoggedTransaction logged = cursor.poll();
    return logged != null
        && logged.getGtid().equals(start.gtid())
        && logged.getInfo().commitTimeMicros() == start.commitTimeMicros();
  }
}
