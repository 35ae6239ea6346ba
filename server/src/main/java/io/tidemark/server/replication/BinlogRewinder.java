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
      throw new RebuildRequiredException("Cannot read " + file + ": " + e, e);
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
  private @Nullable String findUncommitted(BinlogFileReader reader)
      throws IOException, RebuildRequiredException {
    TransactionInfo info = null;
    while (true) {
      try {
        info = reader.readTransaction();
      } catch (EOFException | UnsupportedTransactionException e) {
        return e.toString();
      } catch (BinlogFormatException e) {
        // Corrupt bytes are a torn write only if no committed transaction can follow them.
        if (info == null || !isLastCommittedOfServer(info)) {
          throw e;
        }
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

  private boolean isCommitted(TransactionInfo info) throws RebuildRequiredException {
    LoggedTransaction logged = cursor == null ? null : cursor.poll();
    if (logged == null || !logged.getGtid().equals(info.gtid())) {
      long position = log.findPosition(info.gtid());
      if (position < log.getFirstPosition()) {
        checkNotSuperseded(info);
        return position != CommittedLog.NO_POSITION;
      }
      cursor = log.openCursor(position - 1);
      logged = cursor.poll();
    }
    return logged != null && logged.getChecksum() == info.checksum();
  }

  /**
   * Detects an old disk whose last GTID was rewound and then reused. A server that ends before the
   * last expired transaction needs no check, because it is behind the log and is cloned.
   */
  private void checkNotSuperseded(TransactionInfo info) throws RebuildRequiredException {
    TransactionInfo expired = log.getLastExpiredInfo();
    if (expired != null
        && expired.gtid().equals(info.gtid())
        && expired.checksum() != info.checksum()) {
      throw new RebuildRequiredException("The log committed other content as " + info.gtid());
    }
  }

  private boolean isLastCommittedOfServer(TransactionInfo info) {
    if (cursor == null) {
      return false;
    }
    LoggedTransaction next = cursor.poll();
    return next == null || !next.getGtid().uuid().equals(info.gtid().uuid());
  }

  private static long truncateFile(Path file, long retainedBytes) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      long removedBytes = channel.size() - retainedBytes;
      channel.truncate(retainedBytes).force(true);
      return removedBytes;
    }
  }
}
