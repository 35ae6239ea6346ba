package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Builds a binlog file without rows, from which MySQL's crash recovery commits selected prepared
 * transactions and records their GTIDs. Not thread-safe.
 *
 * <p>The file resolves no XA transaction. MySQL's recovery confuses xids that are equal up to a
 * zero byte, and can miss an xid beside one with another formatID, which it then rolls back.
 */
public final class RecoveryBinlog {
  /** What precedes the statement in a query event without a database or variables. */
  private static final String QUERY_PREFIX = "\0".repeat(14);

  /** In an XA prepare event, the one-phase flag, the formatID and two lengths precede the xid. */
  private static final int XID_DATA_OFFSET = 13;

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Map<Gtid, String> committedXids = new LinkedHashMap<>();
  private final Set<ByteBuffer> preparedXidPrefixes = new HashSet<>();
  private boolean isSelectionComplete;

  // The state of the transaction that is being copied.

  private @Nullable Gtid gtid;
  private int transactionOffset;
  private int gtidEndOffset;
  private String endedXid = "";
  private boolean hasBegin;
  private boolean hasRowEvents;

  private RecoveryBinlog() {}

  /**
   * Reads {@code binlog} up to {@code lastGtid}.
   *
   * @param binlog a binlog file, which may be truncated or corrupt after {@code lastGtid}
   * @param committedGtids the transactions that InnoDB has durably committed
   * @param lastGtid the last transaction that InnoDB has durably prepared
   * @param isSelected tests the prepared transactions in order, until it returns false
   */
  public static RecoveryBinlog buildFile(
      InputStream binlog, GtidSet committedGtids, Gtid lastGtid, Predicate<GtidEvent> isSelected)
      throws IOException {
    RecoveryBinlog builder = new RecoveryBinlog();
    EventStream events = builder.copyFileHeader(binlog, committedGtids);
    builder.copyTransactions(events, committedGtids, lastGtid, isSelected);
    return builder;
  }

  /**
   * Returns the xids of the selected XA commits. The file omits their GTIDs, and leaves it to the
   * caller to commit those that are still prepared after the recovery.
   */
  public Map<Gtid, String> getCommittedXids() {
    return Collections.unmodifiableMap(committedXids);
  }

  /** Returns the content of the file. */
  public byte[] toByteArray() {
    byte[] file = output.toByteArray();
    // MySQL recovers only from a file that is flagged as in use.
    file[BinlogEvent.FIRST_EVENT_OFFSET + BinlogEvent.FLAGS_OFFSET] =
        EventStream.BINLOG_IN_USE_FLAG;
    return file;
  }

  private EventStream copyFileHeader(InputStream binlog, GtidSet committedGtids)
      throws IOException {
    output.writeBytes(binlog.readNBytes(BinlogEvent.FIRST_EVENT_OFFSET));
    EventStream events = new EventStream(binlog);
    if (!events.readHeader()) {
      throw new EOFException("The binlog has no format description");
    }
    BinlogEvent format = events.readEvent();
    copyEvent(format);
    writeEvent(
        format.copyHeader(), EventType.PREVIOUS_GTIDS, ByteBuffer.wrap(committedGtids.encode()));
    return events;
  }

  private void copyTransactions(
      EventStream events, GtidSet committedGtids, Gtid lastGtid, Predicate<GtidEvent> isSelected)
      throws IOException {
    boolean isCopying = false;
    while (isCopying || !isSelectionComplete) {
      if (!events.readHeader()) {
        throw new EOFException("The binlog ends before the commit of " + lastGtid);
      }
      if (EventType.isGtid(events.getType())) {
        BinlogEvent event = events.readEvent();
        GtidEvent start = GtidEvent.parse(event);
        boolean isCommitted = committedGtids.contains(start.gtid());
        isCopying = !isCommitted && isSelected.test(start);
        isSelectionComplete = !(isCommitted || isCopying) || start.gtid().equals(lastGtid);
        if (isCopying) {
          gtid = start.gtid();
          transactionOffset = output.size();
          hasBegin = false;
          hasRowEvents = false;
          copyEvent(event);
          gtidEndOffset = output.size();
        }
      } else if (isCopying) {
        isCopying = !anyMatch(events, this::copyControlEvent);
      } else {
        events.finishEvent();
      }
    }
  }

  /** Consumes the current event, and tests its prefix or those of its compressed events. */
  private static boolean anyMatch(EventStream events, Predicate<BinlogEvent> predicate)
      throws IOException {
    boolean hasMatch = false;
    if (events.getType() == EventType.TRANSACTION_PAYLOAD) {
      try (EventStream payload = CompressedPayload.open(events.getBody())) {
        while (!hasMatch && payload.readHeader()) {
          hasMatch = anyMatch(payload, predicate);
        }
      }
    } else {
      hasMatch = predicate.test(events.readPrefix());
    }
    events.finishEvent();
    return hasMatch;
  }

  /** Copies {@code event} if recovery reads it, and returns whether it ends the transaction. */
  private boolean copyControlEvent(BinlogEvent event) {
    if (event.getType() == EventType.QUERY) {
      return copyQuery(event);
    }
    if (event.getType() != EventType.XID && event.getType() != EventType.XA_PREPARE) {
      hasRowEvents = true;
      return false;
    }
    if (event.getType() == EventType.XA_PREPARE) {
      if (!hasBegin) {
        discardUnpreparedTransaction();
      } else if (event.getBody().get() != 0) {
        keepOnePhaseCommitPrepared(event);
      } else {
        replaceWithEmptyTransaction(event); // InnoDB itself records a completed XA PREPARE.
      }
      return true;
    }
    if (!hasBegin) {
      // MySQL omits it after a savepoint under LOCK TABLES, and its recovery then fails.
      writeQuery(event, "BEGIN");
    }
    copyEvent(event);
    return true;
  }

  private boolean copyQuery(BinlogEvent event) {
    QueryEvent query = QueryEvent.parse(event);
    copyEvent(event);
    switch (query.getControl()) {
      case BEGIN, XA_START -> hasBegin = true;
      case XA_END -> endedXid = query.getControlArgument();
      case SAVEPOINT -> {}
      case XA_COMMIT -> {
        committedXids.put(Objects.requireNonNull(gtid), query.getControlArgument());
        removeBytes(transactionOffset, output.size());
        return true;
      }
      case XA_ROLLBACK -> {
        replaceWithEmptyTransaction(event);
        return true;
      }
      case COMMIT -> {
        if (hasRowEvents || !hasBegin) {
          discardUnpreparedTransaction();
        }
        return true;
      }
      default -> {
        return !hasBegin;
      }
    }
    return false;
  }

  private void keepOnePhaseCommitPrepared(BinlogEvent event) {
    committedXids.put(Objects.requireNonNull(gtid), endedXid);
    ByteBuffer body = ByteBuffer.allocate(event.getBodyLength()).put(event.getBody()).flip();
    body.put(0, (byte) 0); // Two phases.
    int prefixLength = XID_DATA_OFFSET;
    while (prefixLength < body.limit() && body.get(prefixLength) != 0) {
      prefixLength++;
    }
    // One event covers all xids that MySQL takes for equal, and a second one fails its recovery.
    if (preparedXidPrefixes.add(body.slice(0, prefixLength))) {
      removeBytes(transactionOffset, gtidEndOffset);
      writeEvent(event.copyHeader(), EventType.XA_PREPARE, body);
    } else {
      removeBytes(transactionOffset, output.size());
    }
  }

  private void replaceWithEmptyTransaction(BinlogEvent lastEvent) {
    removeBytes(gtidEndOffset, output.size());
    writeQuery(lastEvent, "BEGIN");
    writeQuery(lastEvent, "COMMIT");
  }

  private void writeQuery(BinlogEvent headerSource, String sql) {
    writeEvent(
        headerSource.copyHeader(),
        EventType.QUERY,
        StandardCharsets.US_ASCII.encode(QUERY_PREFIX + sql));
  }

  /** If MySQL omits BEGIN, it can omit the prepare too. Recovery would then add only the GTID. */
  private void discardUnpreparedTransaction() {
    removeBytes(transactionOffset, output.size());
    isSelectionComplete = true;
  }

  private void removeBytes(int startOffset, int endOffset) {
    byte[] bytes = output.toByteArray();
    output.reset();
    output.write(bytes, 0, startOffset);
    output.write(bytes, endOffset, bytes.length - endOffset);
  }

  private void copyEvent(BinlogEvent event) {
    writeEvent(event.copyHeader(), event.getType(), event.getBody());
  }

  private void writeEvent(byte[] header, int type, ByteBuffer body) {
    int endOffset = output.size() + header.length + body.remaining() + BinlogEvent.CHECKSUM_BYTES;
    ByteBuffer.wrap(header)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(BinlogEvent.TYPE_OFFSET, (byte) type)
        .putInt(BinlogEvent.END_OFFSET_OFFSET, endOffset);
    output.writeBytes(BinlogEvent.encodeEvent(header, body));
  }
}
