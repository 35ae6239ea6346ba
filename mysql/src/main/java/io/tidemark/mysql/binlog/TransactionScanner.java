package io.tidemark.mysql.binlog;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of one transaction, classifies it and checks that it can be captured, in constant
 * memory. Thread-safe: each call uses an instance of its own.
 */
public final class TransactionScanner {
  private static final int TABLE_ID_AND_FLAGS_BYTES = 8;
  private static final int COLUMN_NAME_METADATA = 4;

  /** The base64 text of a larger event exceeds MySQL's packet limit of 1 GiB. */
  private static final int MAX_XA_EVENT_BYTES = 750 << 20;

  private static final Pattern CREATE_KEYWORD =
      Pattern.compile("CREATE\\b", Pattern.CASE_INSENSITIVE);
  private static final String STATEMENT_FORMAT =
      "it logs a change as a statement; binlog_format must be ROW";

  /** The reason for refusing a change that no rollback can undo. */
  public static final String NON_TRANSACTIONAL = "it changes a table whose engine is not InnoDB";

  private final GtidEvent gtidEvent;
  private final RowEventListener listener;
  private TransactionKind kind = TransactionKind.ROWS;
  private @Nullable String xid;
  private @Nullable QueryEvent begin;
  private boolean hasRows;
  private boolean isComplete;
  private long sizeBytes;

  private TransactionScanner(GtidEvent gtidEvent, RowEventListener listener) {
    this.listener = listener;
    this.gtidEvent = gtidEvent;
  }

  /**
   * Consumes the transaction whose GTID event's header {@code events} has just read.
   *
   * @throws EOFException if the stream ends before the transaction does
   * @throws BinlogFormatException if an event is corrupt
   * @throws UnsupportedTransactionException if the transaction has statement-format changes,
   *     partial row images, no column names, non-transactional changes or unknown events
   */
  public static TransactionMetadata scan(EventStream events, RowEventListener listener)
      throws IOException {
    return new TransactionScanner(GtidEvent.parse(events.readPrefix()), listener)
        .scanEvents(events);
  }

  private TransactionMetadata scanEvents(EventStream events) throws IOException {
    finishEvent(events);
    while (!isComplete) {
      if (!events.readHeader()) {
        throw new EOFException("Transaction " + gtidEvent.gtid() + " has no commit event");
      }
      if (events.getType() == EventType.TRANSACTION_PAYLOAD) {
        scanPayload(events);
      } else {
        inspectEvent(events);
      }
      finishEvent(events);
    }
    return new TransactionMetadata(
        gtidEvent.gtid(), kind, xid, gtidEvent.commitTimeMicros(), sizeBytes);
  }

  private void scanPayload(EventStream events) throws IOException {
    try (EventStream payload = CompressedPayload.open(events.getBody())) {
      while (payload.readHeader()) {
        inspectEvent(payload);
        payload.finishEvent();
      }
    }
  }

  private void finishEvent(EventStream events) throws IOException {
    events.finishEvent();
    sizeBytes += BinlogEvent.HEADER_BYTES + events.getBodyLength() + BinlogEvent.CHECKSUM_BYTES;
  }

  private void inspectEvent(EventStream events) throws IOException {
    checkSupported(
        xid == null || events.getBodyLength() <= MAX_XA_EVENT_BYTES,
        "a new primary could not prepare its row change of more than 750 MiB again; do not use XA for it");
    BinlogEvent event = events.readPrefix();
    switch (event.getType()) {
      case EventType.QUERY -> inspectQuery(QueryEvent.parse(event));
      case EventType.TABLE_MAP -> inspectTableMap(event);
      case EventType.WRITE_ROWS, EventType.DELETE_ROWS -> inspectRows(event, 1);
      case EventType.UPDATE_ROWS, EventType.PARTIAL_UPDATE_ROWS -> inspectRows(event, 2);
      case EventType.ROWS_QUERY -> {}
      case EventType.XID -> isComplete = true;
      case EventType.XA_PREPARE -> {
        boolean isOnePhase = event.parseBody(body -> body.get() != 0);
        completeAs(isOnePhase ? kind : TransactionKind.XA_PREPARE, isOnePhase ? null : xid);
      }
      // These also precede a CREATE EVENT whose schedule uses a user variable or RAND().
      case EventType.INTVAR, EventType.RAND, EventType.USER_VAR ->
          checkSupported(begin == null, STATEMENT_FORMAT);
      case EventType.INCIDENT ->
          throw createUnsupportedError("MySQL reports changes that are missing from the binlog");
      default -> throw createUnsupportedError("it has an unexpected " + event);
    }
    boolean isRowEvent =
        event.getType() == EventType.TABLE_MAP || EventType.isRows(event.getType());
    if (isRowEvent && kind != TransactionKind.DDL) {
      listener.handleEvent(begin, event);
    }
  }

  private void inspectQuery(QueryEvent query) {
    switch (query.getControl()) {
      case BEGIN -> begin = query;
      case XA_START -> {
        begin = query;
        xid = query.getControlArgument();
      }
      case SAVEPOINT -> {}
      case XA_END -> xid = query.getControlArgument();
      case COMMIT -> {
        // InnoDB changes end with an XID event instead, unless MySQL has omitted their BEGIN.
        checkSupported(
            !hasRows || begin == null || listener.acceptRowsWithoutXid(), NON_TRANSACTIONAL);
        isComplete = true;
      }
      case ROLLBACK, ROLLBACK_TO -> throw createUnsupportedError(NON_TRANSACTIONAL);
      case XA_COMMIT -> completeAs(TransactionKind.XA_COMMIT, query.getControlArgument());
      case XA_ROLLBACK -> completeAs(TransactionKind.XA_ROLLBACK, query.getControlArgument());
      case NONE -> {
        checkSupported(begin == null || isCreateTableSelect(query), STATEMENT_FORMAT);
        kind = TransactionKind.DDL;
        isComplete = begin == null;
      }
    }
  }

  /** MySQL logs CREATE TABLE ... SELECT as BEGIN, CREATE TABLE ... START TRANSACTION, and rows. */
  private boolean isCreateTableSelect(QueryEvent query) {
    return !hasRows
        && CREATE_KEYWORD.matcher(query.getStatement(StandardCharsets.ISO_8859_1)).find();
  }

  private void inspectTableMap(BinlogEvent event) {
    checkSupported(
        event.parseBody(TransactionScanner::hasColumnNames),
        "it lacks column names; binlog_row_metadata must be FULL");
  }

  private void inspectRows(BinlogEvent event, int imageCount) {
    hasRows = true;
    checkSupported(
        event.parseBody(body -> hasFullImages(body, imageCount)),
        "it has partial row images; binlog_row_image must be FULL");
  }

  private static boolean hasFullImages(ByteBuffer body, int imageCount) {
    // The length of the extra data includes its own length field.
    int extraDataBytes = Short.toUnsignedInt(body.getShort(TABLE_ID_AND_FLAGS_BYTES));
    body.position(TABLE_ID_AND_FLAGS_BYTES + extraDataBytes);
    int columnCount = (int) PackedInteger.read(body);
    int bitmapBytes = (columnCount + 7) / 8;
    for (int image = 0; image < imageCount; image++) {
      ByteBuffer bitmap = body.slice(body.position() + image * bitmapBytes, bitmapBytes);
      if (BitSet.valueOf(bitmap).nextClearBit(0) < columnCount) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasColumnNames(ByteBuffer body) {
    body.position(TABLE_ID_AND_FLAGS_BYTES);
    skipBytes(body, PackedInteger.read(body) + 1); // Database name and terminator.
    skipBytes(body, PackedInteger.read(body) + 1); // Table name and terminator.
    long columnCount = PackedInteger.read(body);
    skipBytes(body, columnCount); // Column types.
    skipBytes(body, PackedInteger.read(body) + (columnCount + 7) / 8); // Metadata, null bitmap.
    while (body.hasRemaining()) {
      if (body.get() == COLUMN_NAME_METADATA) {
        return true;
      }
      skipBytes(body, PackedInteger.read(body));
    }
    return false;
  }

  private static void skipBytes(ByteBuffer body, long count) {
    if (count < 0 || count > body.remaining()) {
      throw new IllegalArgumentException("field of " + count + " bytes exceeds the event");
    }
    body.position(body.position() + (int) count);
  }

  private void completeAs(TransactionKind finalKind, @Nullable String finalXid) {
    kind = finalKind;
    xid = finalXid;
    isComplete = true;
  }

  private void checkSupported(boolean isSupported, String reason) {
    if (!isSupported) {
      throw createUnsupportedError(reason);
    }
  }

  private UnsupportedTransactionException createUnsupportedError(String reason) {
    return new UnsupportedTransactionException(gtidEvent.gtid(), reason);
  }
}
