package io.tidemark.server.pacing;

/** A binary connection or an HTTP response that receives events. Confined to its I/O thread. */
public interface EventSink {
  /** Sends the events that are ready, and returns whether there were any. */
  boolean sendEvents();

  /** Closes the connection after an unexpected failure, which may have left a partial frame. */
  void abortConnection();
}
