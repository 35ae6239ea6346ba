package io.tidemark.server.capture;

import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.server.watermark.Watermark;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;

/** Releases commits on the primary, and none after {@link #close()} returns. Thread-safe. */
final class Acknowledger implements AutoCloseable {
  private final DumpClient dump;
  private final Watermark fed;
  private long acknowledgedPosition;

  Acknowledger(DumpClient dump, Watermark fed) {
    this.dump = dump;
    this.fed = fed;
  }

  /**
   * Releases the transactions up to the committed {@code position}, which ends at {@code offset}.
   * It never blocks, because the appends in flight are too few to fill the socket's buffer.
   */
  synchronized void acknowledge(long position, BinlogOffset offset) {
    if (position <= acknowledgedPosition) {
      return;
    }
    acknowledgedPosition = position;
    fed.advance(position);
    try {
      dump.acknowledge(offset);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot acknowledge position " + position, e);
    }
  }

  @Override
  public void close() throws SQLException {
    try {
      dump.close();
    } finally {
      synchronized (this) {
        acknowledgedPosition = Long.MAX_VALUE;
      }
    }
  }
}
