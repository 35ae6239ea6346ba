package io.tidemark.testkit.history;

import com.fasterxml.jackson.databind.ObjectWriter;
import io.tidemark.protocol.json.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Appends records to a file as newline-delimited JSON. Thread-safe. */
public final class HistoryWriter implements AutoCloseable {
  private static final ObjectWriter JSON_WRITER = Json.MAPPER.writerFor(HistoryRecord.class);
  private static final int BUFFER_BYTES = 1 << 16;

  private final OutputStream output;
  private @Nullable IOException failure;

  /** Creates or replaces {@code file}. */
  public HistoryWriter(Path file) throws IOException {
    output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
  }

  /**
   * Appends {@code record}. A write error is thrown by {@link #close}, not on the caller's thread.
   */
  public void append(HistoryRecord record) {
    try {
      byte[] line = JSON_WRITER.writeValueAsBytes(record);
      synchronized (this) {
        output.write(line);
        output.write('\n');
      }
    } catch (IOException e) {
      synchronized (this) {
        failure = e;
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
    if (failure != null) {
      throw new IOException("the history is incomplete: " + failure.getMessage(), failure);
    }
  }
}
