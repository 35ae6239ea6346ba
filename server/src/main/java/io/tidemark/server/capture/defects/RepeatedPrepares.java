package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.UnsupportedTransactionException;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Keeps the writer's own {@code XA PREPARE} in effect when a new primary prepares it again. The
 * repetition has the rows in the applier's form, so the log gets only its GTID. Stateless.
 */
public final class RepeatedPrepares {
  private RepeatedPrepares() {}

  /** Returns the empty transaction that replaces the repeated prepare {@code events}. */
  public static BinlogTransaction createEmptyTransaction(TransactionMetadata info, byte[] events) {
    if (info.kind() != TransactionKind.XA_PREPARE) {
      throw new UnsupportedTransactionException(info.gtid(), "its pseudo_thread_id is reserved");
    }
    return removeChanges(info, events);
  }

  /** Returns a transaction without changes, with the GTID event that starts {@code events}. */
  static BinlogTransaction removeChanges(TransactionMetadata info, byte[] events) {
    BinlogEvent gtidEvent = BinlogEvent.wrap(events, 0, events.length);
    byte[] header = gtidEvent.copyHeader();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(BinlogEvent.encodeEvent(header, gtidEvent.getBody()));
    header[BinlogEvent.TYPE_OFFSET] = EventType.QUERY;
    for (String statement : List.of("BEGIN", "COMMIT")) {
      bytes.writeBytes(
          BinlogEvent.encodeEvent(
              header, ByteBuffer.wrap(BinlogEventSink.encodeQueryBody(statement))));
    }
    return new BinlogTransaction(
        new TransactionMetadata(
            info.gtid(), TransactionKind.ROWS, null, info.commitTimeMicros(), bytes.size()),
        bytes.toByteArray());
  }
}
