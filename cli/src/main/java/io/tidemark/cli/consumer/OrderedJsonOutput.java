package io.tidemark.cli.consumer;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Formats blocks of JSON lines on several threads, and writes them in the order of their
 * submission. Not thread-safe.
 */
final class OrderedJsonOutput implements AutoCloseable {
  /** Shorter blocks are not buffered, because they can consist of very large rows. */
  static final int MIN_PARALLEL_LINE_COUNT = 100;

  private static final int MAX_PENDING_COUNT = 6;
  private static final int EXPECTED_LINE_BYTES = 600;
  private static final int MAX_REUSED_BUFFER_BYTES = 1 << 20;

  /** Writes whole lines. It runs on any thread. */
  interface Block {
    void writeTo(OutputStream target) throws IOException;
  }

  private final OutputStream output;
  private final Queue<CompletableFuture<ByteArrayOutputStream>> pendingBlocks = new ArrayDeque<>();
  // Together with pendingBlocks, at most MAX_PENDING_COUNT.
  private final Queue<ByteArrayOutputStream> freeBuffers = new ArrayDeque<>();

  OrderedJsonOutput(OutputStream output) {
    this.output = new BufferedOutputStream(output);
  }

  void addBlock(int lineCount, Block block) throws IOException {
    if (lineCount < MIN_PARALLEL_LINE_COUNT) {
      flush();
      formatBlock(block, output);
      return;
    }
    if (pendingBlocks.size() == MAX_PENDING_COUNT) {
      writeOldestBlock();
    }
    ByteArrayOutputStream buffer =
        freeBuffers.isEmpty()
            ? new ByteArrayOutputStream(lineCount * EXPECTED_LINE_BYTES)
            : freeBuffers.remove();
    pendingBlocks.add(
        CompletableFuture.supplyAsync(
            () -> {
              formatBlock(block, buffer);
              return buffer;
            }));
  }

  /** Returns false if no block is pending. */
  boolean writeOldestBlock() throws IOException {
    if (pendingBlocks.isEmpty()) {
      return false;
    }
    ByteArrayOutputStream buffer = pendingBlocks.remove().join();
    buffer.writeTo(output);
    output.flush();
    if (buffer.size() <= MAX_REUSED_BUFFER_BYTES) {
      buffer.reset();
      freeBuffers.add(buffer);
    }
    return true;
  }

  /** Writes the pending blocks, and leaves the stream open. */
  @Override
  public void close() throws IOException {
    flush();
  }

  private void flush() throws IOException {
    while (!pendingBlocks.isEmpty()) {
      writeOldestBlock();
    }
  }

  private static void formatBlock(Block block, OutputStream target) {
    try {
      block.writeTo(target);
      target.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
