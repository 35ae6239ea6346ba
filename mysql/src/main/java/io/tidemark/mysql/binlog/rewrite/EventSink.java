package io.tidemark.mysql.binlog.rewrite;

import java.io.IOException;

/** Receives binlog events without checksums, each body in any number of parts. */
public interface EventSink {
  /** Starts an event. Only the time, type and flags of {@code header} are valid. */
  void beginEvent(byte[] header, int bodyLength) throws IOException;

  /** Appends to the body of the current event. */
  void writeBody(byte[] bytes, int offset, int length) throws IOException;

  /** Ends the current event, whose whole body has been written. */
  void endEvent() throws IOException;

  default void writeEvent(byte[] header, byte[] body) throws IOException {
    beginEvent(header, body.length);
    writeBody(body, 0, body.length);
    endEvent();
  }
}
