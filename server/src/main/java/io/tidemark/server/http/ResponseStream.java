package io.tidemark.server.http;

import io.tidemark.protocol.TidemarkException;

/**
 * The body of a streaming response. The connection's I/O thread polls it while the socket is
 * writable: when it reports data, when the event gate advances, and several times a second.
 * Non-blocking and not thread-safe.
 */
public interface ResponseStream extends AutoCloseable {
  /**
   * Returns whether the response headers can be sent.
   *
   * @throws TidemarkException to answer with an error status instead
   */
  boolean isStarted();

  /**
   * Writes a bounded amount of data, and returns whether more is available at once.
   *
   * @throws TidemarkException to end the stream through {@link #writeError}
   */
  boolean writeAvailable(StreamOutput output);

  /** Writes the last record of a failed stream. */
  void writeError(StreamOutput output, TidemarkException error);

  @Override
  void close();
}
