package io.tidemark.server.capture;

import io.tidemark.mysql.protocol.BinlogOffset;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.server.watermark.FeedGate;
import java.io.IOException;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Releases commits on the primary, and none after {@link #close()} returns. While the feed gate is
 * held, it withholds the acknowledgment, and sends the latest one when the hold ends. Thread-safe.
 */
final class Acknowledger implements AutoCloseable {
  private final DumpClient dump;
  private final FeedGate gate;
  private final Consumer<Throwable> failureHandler;
  private final Runnable gateListener = this::sendPendingAcknowledgment;
  private long committedPosition;
  private @Nullable BinlogOffset pendingOffset;

  Acknowledger(DumpClient dump, FeedGate gate, Consumer<Throwable> failureHandler) {
    this.dump = dump;
    this.gate = gate;
    this.failureHandler = failureHandler;
    gate.addListener(gateListener);
  }

  /**
   * Releases the transactions up to the committed {@code position}, which ends at {@code offset}.
   * It never blocks, because the appends in flight are too few to fill the socket's buffer.
   */
  void acknowledge(long position, BinlogOffset offset) {
    synchronized (this) {
      if (position > committedPosition) {
        committedPosition = position;
        pendingOffset = offset;
      }
    }
    sendPendingAcknowledgment();
  }

  private void sendPendingAcknowledgment() {
    try {
      synchronized (this) {
        BinlogOffset offset = pendingOffset;
        if (offset != null && gate.tryAdvance(committedPosition)) {
          pendingOffset = null;
          dump.acknowledge(offset);
        }
      }
    } catch (IOException e) {
      failureHandler.accept(new IOException("Cannot acknowledge a commit: " + e.getMessage(), e));
    }
  }

  @Override
  public void close() throws SQLException {
    gate.removeListener(gateListener);
    try {
      dump.close();
    } finally {
      synchronized (this) {
        committedPosition = Long.MAX_VALUE;
        pendingOffset = null;
      }
    }
  }
}
