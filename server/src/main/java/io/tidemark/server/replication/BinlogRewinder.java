package io.tidemark.server.replication;

import io.tidemark.mysql.binlog.BinlogFileReader;
import io.tidemark.mysql.binlog.BinlogFormatException;
import io.tidemark.mysql.binlog.TransactionInfo;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import io.tidemark.server.log.LoggedTransaction;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from a killed primary's binlog the transactions that the shard did not commit. They were
 * never acknowledged, so InnoDB holds them as prepared, and crash recovery rolls back prepared
 * transactions that the binlog lacks. Thread-safe: each call uses an instance of its own.
 */
public final class BinlogRewinder {
  private static final Logger LOG = LoggerFactory.getLogger(BinlogRewinder.class);

  /** MySQL replaces the index by deleting it and then renaming the second file. */
  private static final List<String> INDEX_FILE_NAMES =
      List.of("binlog.index", "binlog.index_crash_safe");

  private final CommittedLog log;
  private @Nullable LogCursor cursor;

  private BinlogRewinder(CommittedLog log) {
    this.log = log;
  }

  /**
   * Truncates the last binlog file before its first transaction that is torn or not in {@code log},
   * and returns the number of bytes removed. The single truncation is atomic and repeatable.
   *
   * <p>MySQL must be stopped, and {@code log} must include an entry of a term after the one in
   * which this server was primary. Verify {@code gtid_executed} after the next start.
   *
   * @throws RebuildRequiredException if InnoDB may have committed a transaction outside the log
   */
  public static long rewind(Path binlogDirectory, CommittedLog log)
      throws IOException, RebuildRequiredException {
    Path file = findLastFile(binlogDirectory);
    if (file == null) {
      return 0;
    }
    long retainedBytes;
    try (BinlogFileReader reader = BinlogFileReader.open(file)) {
      GtidSet errant = reader.getPreviousGtidSet().subtract(log.getEnd().gtidSet());
      if (!errant.isEmpty()) {
        throw new RebuildRequiredException(
            "Binlog files before " + file + " hold uncommitted transactions: " + errant);
      }
      String reason = new BinlogRewinder(log).findUncommitted(reader);
      retainedBytes = reader.getTransactionOffsetBytes();
      if (reason == null) {
        return 0;
      }
      if (!reader.isInUse()) {
        throw new RebuildRequiredException("MySQL closed " + file + " cleanly, but: " + reason);
      }
      LOG.info("Rewinding {} to offset {}: {}", file, retainedBytes, reason);
    } catch (BinlogFormatException | EOFException | NoSuchFileException e) {
      throw new RebuildRequiredException("Cannot read the header of " + file + ": " + e, e);
    }
    return truncateFile(file, retainedBytes);
  }

  private static @Nullable Path findLastFile(Path binlogDirectory) throws IOException {
    for (String indexFileName : INDEX_FILE_NAMES) {
      Path indexFile = binlogDirectory.resolve(indexFileName);
      List<String> names = Files.exists(indexFile) ? Files.readAllLines(indexFile) : List.of();
      if (!names.isEmpty()) {
        return binlogDirectory.resolve(Path.of(names.get(names.size() - 1)).getFileName());
      }
    }
    return null;
  }

  /** Reads up to the first transaction to remove and describes it, or returns null at the end. */
  private @Nullable String findUncommitted(BinlogFileReader reader) throws IOException {
    while (true) {
      TransactionInfo info;
      try {
        info = reader.readTransaction();
      } catch (EOFException | BinlogFormatException | UnsupportedTransactionException e) {
        return e.toString();
      }
      if (info == null) {
        return null;
      }
      if (!isCommitted(info)) {
        return "transaction " + info.gtid() + " is not in the committed log";
      }
    }
  }

  private boolean isCommitted(TransactionInfo info) {
    LoggedTransaction logged = cursor == null ? null : cursor.poll();
    if (logged == null || !logged.getGtid().equals(info.gtid())) {
      long position = log.findPosition(info.gtid());
      if (position < log.getFirstPosition()) {
        // Only the GTID of a transaction before the retained log is left to compare.
        return position != CommittedLog.NO_POSITION;
      }
      cursor = log.openCursor(position - 1);
      logged = cursor.poll();
    }
    return logged != null && logged.getChecksum() == info.checksum();
  }

  private static long truncateFile(Path file, long retainedBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long removedBytes = channel.size() - retainedBytes;
      channel.truncate(retainedBytes).force(true);
      return removedBytes;
    }
  }
}
