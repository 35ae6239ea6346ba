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
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Builds a binlog file without rows, from which MySQL's crash recovery commits selected prepared
 * transactions and records their GTIDs. Thread-safe: each call uses an instance of its own.
 */
public final class RecoveryBinlog {
  /** The body of a query event without a database or variables. */
  private static final String BEGIN_BODY = "\0".repeat(14) + "BEGIN";

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Set<String> onePhaseXids = new HashSet<>();
  private boolean isSelectionComplete;

  // The state of the transaction that is being copied.

  private int transactionOffset;
  private String endedXid = "";
  private boolean hasBegin;
  private boolean hasRowEvents;

  private RecoveryBinlog() {}

  /**
   * Returns the file's content.
   *
   * @param binlog a binlog file, which may be truncated or corrupt after {@code lastGtid}
   * @param committedGtids the transactions that InnoDB has durably committed
   * @param lastGtid the last transaction that InnoDB has durably prepared
   * @param isSelected tests the prepared transactions in order, until it returns false
   */
  public static byte[] buildFile(
      InputStream binlog, GtidSet committedGtids, Gtid lastGtid, Predicate<GtidEvent> isSelected)
      throws IOException {
    RecoveryBinlog builder = new RecoveryBinlog();
    EventStream events = builder.copyFileHeader(binlog, committedGtids);
    byte[] fileHeader = builder.output.toByteArray();
    boolean isSafe = builder.copyTransactions(events, committedGtids, lastGtid, isSelected);
    byte[] file = isSafe ? builder.output.toByteArray() : fileHeader;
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

  /**
   * Returns false if a later transaction can have reused the xid of a selected {@code XA COMMIT ONE
   * PHASE}, because recovery would commit that one.
   */
  private boolean copyTransactions(
      EventStream events, GtidSet committedGtids, Gtid lastGtid, Predicate<GtidEvent> isSelected)
      throws IOException {
    boolean isCopying = false;
    try {
      while (events.readHeader()) {
        if (EventType.isGtid(events.getType())) {
          BinlogEvent event = events.readEvent();
          GtidEvent start = GtidEvent.parse(event);
          if (!isSelectionComplete && !committedGtids.contains(start.gtid())) {
            isCopying = isSelected.test(start);
            isSelectionComplete = !isCopying || start.gtid().equals(lastGtid);
          }
          if (isCopying) {
            transactionOffset = output.size();
            hasBegin = false;
            hasRowEvents = false;
            copyEvent(event);
          }
        } else if (isCopying) {
          isCopying = !anyMatch(events, this::copyControlEvent);
        } else if (onePhaseXids.isEmpty()) {
          events.finishEvent();
        } else if (anyMatch(events, this::mayReuseXid)) {
          return false;
        }
      }
    } catch (EOFException | BinlogFormatException e) {
      if (isCopying) {
        throw e;
      }
    }
    return !isCopying;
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

  private boolean mayReuseXid(BinlogEvent event) {
    if (event.getType() != EventType.QUERY) {
      return event.getType() == EventType.ROTATE;
    }
    QueryEvent query = QueryEvent.parse(event);
    return query.getControl() == QueryEvent.Control.XA_END
        && onePhaseXids.contains(query.getControlArgument());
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
    if (event.getType() == EventType.XA_PREPARE && !hasBegin) {
      discardUnpreparedTransaction();
      return true;
    }
    if (event.getType() == EventType.XA_PREPARE && event.getBody().get() != 0) {
      onePhaseXids.add(endedXid);
    }
    if (!hasBegin) {
      // MySQL omits it after a savepoint under LOCK TABLES, and its recovery then fails.
      writeEvent(event.copyHeader(), EventType.QUERY, StandardCharsets.US_ASCII.encode(BEGIN_BODY));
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

  /** If MySQL omits BEGIN, it can omit the prepare too. Recovery would then add only the GTID. */
  private void discardUnpreparedTransaction() {
    byte[] bytes = output.toByteArray();
    output.reset();
    output.write(bytes, 0, transactionOffset);
    isSelectionComplete = true;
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
