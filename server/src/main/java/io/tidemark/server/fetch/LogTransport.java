package io.tidemark.server.fetch;

import java.io.IOException;

/**
 * Sends the requests of the log fetch. A method throws {@link IOException} if the node gives no
 * intact response in time, and {@code TidemarkException} if it refuses.
 */
public interface LogTransport {
  FetchResponse fetchEntries(String nodeId, FetchRequest request) throws IOException;

  /** Returns the next part of a file, which is empty at its end. */
  byte[] fetchFile(String nodeId, FileRequest request) throws IOException;
}
