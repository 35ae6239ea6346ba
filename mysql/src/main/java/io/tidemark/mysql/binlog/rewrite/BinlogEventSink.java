package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Receives binlog events without checksums, each body in any number of parts. */
public interface BinlogEventSink {
  /** Starts an event. Only the time, type and flags of {@code header} are valid. */
  void beginEvent(byte[] header, int bodyLength) throws IOException;

  /** Appends to the body of the current event. */
  void writeBody(byte[] bytes, int offset, int length) throws IOException;

  /** Ends the current event, whose whole body has been written. */
  void endEvent() throws IOException;

  /** Writes a query event without a database or variables, and overwrites {@code header}. */
  default void writeQuery(byte[] header, String statement) throws IOException {
    header[BinlogEvent.TYPE_OFFSET] = EventType.QUERY;
    writeEvent(header, encodeQueryBody(statement));
  }

  /** Returns the body of a query event without a database or variables. */
  static byte[] encodeQueryBody(String statement) {
    int emptyPrefixBytes = 14;
    return ("\0".repeat(emptyPrefixBytes) + statement).getBytes(StandardCharsets.US_ASCII);
  }

  default void writeEvent(byte[] header, byte[] body) throws IOException {
    beginEvent(header, body.length);
    writeBody(body, 0, body.length);
    endEvent();
  }
}
