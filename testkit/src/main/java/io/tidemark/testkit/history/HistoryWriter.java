package io.tidemark.testkit.history;

import com.fasterxml.jackson.databind.ObjectWriter;
import io.tidemark.protocol.json.Json;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to a file as newline-delimited JSON, in the order of the calls. A caller does not
 * wait for another one that is writing, because that thread may be preempted. Thread-safe.
 */
public final class HistoryWriter implements AutoCloseable {
  private static final ObjectWriter JSON_WRITER = Json.MAPPER.writerFor(HistoryRecord.class);
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int MAX_QUEUED_LINES = 1 << 16;

  private final Queue<byte[]> queuedLines = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private final Lock outputLock = new ReentrantLock();
  private final Consumer<HistoryRecord> listener;
  private final OutputStream output;
  private volatile @Nullable IOException failure;

  /** Creates or replaces {@code file}. */
  public HistoryWriter(Path file) throws IOException {
    this(file, record -> {});
  }

  /** Also passes each record to {@code listener}, on the thread that appends it. */
  public HistoryWriter(Path file, Consumer<HistoryRecord> listener) throws IOException {
    this.listener = listener;
    output = new BufferedOutputStream(Files.newOutputStream(file), BUFFER_BYTES);
  }

  /**
   * Appends {@code record}. A write error is thrown by {@link #close}, not on the caller's thread.
   */
  public void append(HistoryRecord record) {
    listener.accept(record);
    try {
      queuedLines.add(JSON_WRITER.writeValueAsBytes(record));
      writeQueuedLines(/* isBlocking= */ queuedCount.incrementAndGet() > MAX_QUEUED_LINES);
    } catch (IOException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws IOException {
    try (output) {
      writeQueuedLines(/* isBlocking= */ true);
    }
    if (failure != null) {
      throw new IOException("the history is incomplete: " + failure.getMessage(), failure);
    }
  }

  private void writeQueuedLines(boolean isBlocking) throws IOException {
    if (isBlocking) {
      outputLock.lock();
    } else if (!outputLock.tryLock()) {
      return;
    }
    try {
      for (byte[] line = queuedLines.poll(); line != null; line = queuedLines.poll()) {
        queuedCount.decrementAndGet();
        output.write(line);
        output.write('\n');
      }
    } finally {
      outputLock.unlock();
    }
  }
}
