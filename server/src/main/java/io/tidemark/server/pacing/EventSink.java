package io.tidemark.server.pacing;

/** A binary connection or an HTTP response that receives events. Confined to its I/O thread. */
public interface EventSink {
  /** Sends the events that are ready, and returns whether there were any. */
  boolean sendEvents();

  /** Returns the shortest interval that this subscriber keeps up with, or 0 if it is not slow. */
  long getMinIntervalNs();

  /** Closes the connection after an unexpected failure, which may have left a partial frame. */
  void abortConnection();
}
