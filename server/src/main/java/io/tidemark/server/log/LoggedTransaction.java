package io.tidemark.server.log;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.CorrectedEventReader;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.protocol.row.TableName;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A committed transaction. Immutable and thread-safe; it stays usable after its cursor moves. */
public interface LoggedTransaction {
  /** Returns the transaction's number in the log, starting at 1. */
  long getPosition();

  /** Returns the metadata that the leader recorded. */
  TransactionMetadata getInfo();

  /** Returns the total size of the binlog events. */
  long getSizeBytes();

  /** Returns the last catalog logged before this transaction. */
  Catalog getCatalog();

  /**
   * Returns a new reader of the binlog events, which loads one chunk at a time. The events may
   * share memory with other readers and must not be modified. Reading throws {@link
   * PositionExpiredException} if retention has deleted a chunk meanwhile.
   */
  BinlogEventReader openEvents();

  /** Returns a new stream of the raw event bytes. It fails like {@link #openEvents()}. */
  InputStream openStream();

  /** Like {@link #openStream()}, from the byte at {@code offset}. */
  default InputStream openStream(long offset) {
    InputStream input = openStream();
    try {
      input.skipNBytes(offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return input;
  }

  /**
   * Returns the matching {@code XA PREPARE} of an {@code XA COMMIT}. Returns null for other kinds,
   * and if the prepare precedes the genesis.
   */
  @Nullable LoggedTransaction getPreparedTransaction();

  /**
   * Returns a superset of the tables that have events at this position, or null if it is unknown.
   * For an {@code XA COMMIT} these are its prepare's.
   */
  default @Nullable List<TableName> getTables() {
    LoggedTransaction prepared = getPreparedTransaction();
    return (prepared == null ? this : prepared).getInfo().attributes().tables();
  }

  /**
   * Returns the UTF-8 statement that replaces a generated {@code CREATE TABLE}. The result is empty
   * if the logged statement is final, as after a term that ended without a correction, and null
   * while the committed log does not decide that yet.
   */
  default byte @Nullable [] pollCorrection() throws IOException {
    return new byte[0];
  }

  /** Returns whether {@link #pollCorrection} still returns null. */
  default boolean isCorrectionPending() {
    try {
      return pollCorrection() == null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #openEvents}, with the best known text of a generated {@code CREATE TABLE}. */
  default BinlogEventReader openCorrectedEvents() {
    try {
      byte[] correction = Objects.requireNonNullElse(pollCorrection(), new byte[0]);
      return CorrectedEventReader.wrap(
          openEvents(), correction, getInfo().attributes().tableOptions());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the transaction's first event. */
  default BinlogEvent readGtidEvent() {
    try (BinlogEventReader events = openEvents()) {
      return Objects.requireNonNull(events.next());
    }
  }

  /** Returns the transaction's GTID. */
  default Gtid getGtid() {
    return getInfo().gtid();
  }

  /** Returns the kind of transaction. */
  default TransactionKind getKind() {
    return getInfo().kind();
  }

  /** Returns the commit time on the primary, in microseconds since the epoch. */
  default long getCommitTimeMicros() {
    return getInfo().commitTimeMicros();
  }
}
