package io.tidemark.server.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.GtidEvent;
import io.tidemark.mysql.binlog.RecoveryBinlog;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlAdmin;
import io.tidemark.mysql.control.PreparedXids;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.apply.RebuildRequiredException;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.LogFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps transactions that the log cannot reproduce through a crash of their primary.
 *
 * <p>Before the capture proposes one, InnoDB flushes its prepared state, and a file records that.
 * After a crash, MySQL's recovery commits the recorded transactions that the committed log has, and
 * rolls back the others. This class commits the XA transactions among them. Each step may be
 * repeated after a further crash. Not thread-safe.
 */
public final class RecoveryPoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryPoint.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String INSTALLED_BINLOG_NAME = "binlog.1000000001";

  private final Path dataDirectory;

  /**
   * Has a binlog's name, the committed GTIDs and the last prepared one, separated by semicolons.
   */
  private final Path recoveryPointFile;

  /** Outlasts the binlog that it is built from. */
  private final Path recoveryFile;

  /** Has a line with the GTID and the xid of each XA commit of {@link #recoveryFile}. */
  private final Path xidFile;

  /** Has the GTIDs of {@link #xidFile} whose transactions this node may have committed. */
  private final Path intentFile;

  public RecoveryPoint(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    recoveryPointFile = dataDirectory.resolve("tidemark.checkpoint");
    recoveryFile = dataDirectory.resolve("tidemark.recovery-binlog");
    xidFile = dataDirectory.resolve("tidemark.recovery-xids");
    intentFile = dataDirectory.resolve("tidemark.recovery-intent");
  }

  /** Returns whether the server has a recovery point, so that its rewind depends on the log. */
  public boolean isPresent() {
    return Files.exists(recoveryPointFile) || Files.exists(recoveryFile);
  }

  /**
   * Records that InnoDB has durably committed {@code committed}, and prepared the transactions up
   * to {@code lastGtid}, which is in the file {@code binlogName}.
   */
  void writeRecoveryPoint(String binlogName, GtidSet committed, Gtid lastGtid) throws IOException {
    DurableFiles.sync(dataDirectory.resolve(binlogName));
    String content = binlogName + ";" + committed + ";" + lastGtid;
    LogFiles.writeEnvelope(recoveryPointFile, content.getBytes(UTF_8));
  }

  /**
   * Deletes the stopped server's binlog, and installs a {@link RecoveryBinlog} if there is a
   * recovery point. In that case {@code log} must have all that will be committed of the server's
   * term.
   */
  public void rewindBinlog(CommittedLog log) throws IOException {
    if (Files.exists(recoveryPointFile) && !Files.exists(recoveryFile)) {
      try {
        RecoveryBinlog binlog = buildRecoveryBinlog(log);
        StringBuilder lines = new StringBuilder();
        binlog.getCommittedXids().forEach((gtid, xid) -> lines.append(gtid + " " + xid + "\n"));
        Files.deleteIfExists(intentFile);
        DurableFiles.writeAtomically(xidFile, lines.toString().getBytes(UTF_8));
        DurableFiles.writeAtomically(recoveryFile, binlog.toByteArray());
      } catch (NoSuchFileException | EOFException | BinlogFormatException e) {
        // What InnoDB then rolls back is applied from the log, which quarantines its tables.
        LOGGER.warn("Ignoring {}: {}", recoveryPointFile, e.toString());
      }
    }
    BinlogRewinder.discardBinlog(dataDirectory);
    if (Files.exists(recoveryFile)) {
      Files.copy(recoveryFile, dataDirectory.resolve(INSTALLED_BINLOG_NAME));
      Files.writeString(dataDirectory.resolve("binlog.index"), "./" + INSTALLED_BINLOG_NAME + "\n");
    }
  }

  /**
   * Completes a recovery, and deletes the recovery point of a running server on which no commit is
   * in progress.
   *
   * @throws RebuildRequiredException if an interrupted recovery left an XA commit's outcome unknown
   */
  public void deleteRecoveryPoint(AdminSession session)
      throws IOException, SQLException, RebuildRequiredException {
    if (!isPresent()) {
      return;
    }
    if (Files.exists(recoveryFile)) {
      commitXaTransactions(session);
      // No binlog client may receive the transactions without their rows.
      String activeName = session.execute(TIMEOUT, "SHOW BINARY LOG STATUS").get(0).get("File");
      session.execute(TIMEOUT, "PURGE BINARY LOGS TO ?", activeName);
    }
    new MysqlAdmin(session).flushEngineLogs(TIMEOUT);
    Files.deleteIfExists(recoveryPointFile);
    Files.deleteIfExists(recoveryFile);
    DurableFiles.sync(dataDirectory);
    Files.deleteIfExists(xidFile);
    Files.deleteIfExists(intentFile);
  }

  private void commitXaTransactions(AdminSession session)
      throws IOException, SQLException, RebuildRequiredException {
    Map<Gtid, String> xids = findUncommittedXids(session);
    if (xids.isEmpty()) {
      return;
    }
    GtidSet gtids = GtidSet.EMPTY;
    for (Gtid gtid : xids.keySet()) {
      gtids = gtids.with(gtid);
    }
    DurableFiles.writeAtomically(intentFile, gtids.toString().getBytes(UTF_8));
    try {
      session.execute(TIMEOUT, "SET sql_log_bin = 0");
      for (String xid : xids.values()) {
        session.execute(TIMEOUT, "XA COMMIT " + xid);
      }
    } finally {
      session.close(); // Restores sql_log_bin.
    }
    new MysqlAdmin(session).addExecutedGtids(gtids);
  }

  /**
   * Returns the XA commits whose transactions are still prepared. InnoDB stores a GTID with its
   * commit. Without it, no later transaction can have the xid. One that MySQL has rolled back keeps
   * its GTID missing, so the applier or a clone supplies it.
   */
  private Map<Gtid, String> findUncommittedXids(AdminSession session)
      throws IOException, SQLException, RebuildRequiredException {
    GtidSet executed = new MysqlAdmin(session).readExecutedGtids();
    GtidSet attempted =
        Files.exists(intentFile) ? GtidSet.parse(Files.readString(intentFile)) : GtidSet.EMPTY;
    Set<String> preparedXids = PreparedXids.readXids(session.connect(TIMEOUT));
    Map<Gtid, String> xids = new LinkedHashMap<>();
    for (String line : Files.readAllLines(xidFile)) {
      String[] fields = line.split(" ", 2);
      Gtid gtid = Gtid.parse(fields[0]);
      if (executed.contains(gtid)) {
        continue;
      }
      if (preparedXids.contains(fields[1])) {
        xids.put(gtid, fields[1]);
      } else if (attempted.contains(gtid)) {
        throw new RebuildRequiredException(
            "an interrupted recovery left the outcome of the XA commit " + gtid + " unknown");
      } else {
        LOGGER.warn("MySQL's recovery rolled back the XA transaction {} of {}", fields[1], gtid);
      }
    }
    return xids;
  }

  private RecoveryBinlog buildRecoveryBinlog(CommittedLog log) throws IOException {
    ByteBuffer content = LogFiles.readEnvelope(recoveryPointFile);
    if (content == null) {
      throw new EOFException("the file is truncated or corrupt");
    }
    String[] fields = UTF_8.decode(content).toString().split(";", -1);
    GtidSet committed = GtidSet.parse(fields[1]);
    long position = log.findLongestPrefix(committed);
    LogCursor cursor = position == CommittedLog.NO_POSITION ? null : log.openCursor(position);
    LoggedTransaction next = cursor == null ? null : log.openCursor(position).poll();
    GtidSet startGtids = next == null ? committed : committed.with(next.getGtid());
    try (InputStream binlog =
        RecoveryPointBinlog.openFiles(dataDirectory, fields[0], startGtids::contains)) {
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
