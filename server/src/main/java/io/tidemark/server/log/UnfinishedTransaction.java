package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.mysql.binlog.BulkInputStream;
import io.tidemark.mysql.catalog.Catalog;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A large transaction of which only the first chunks are committed. It may never be finished, so
 * nothing derived from it may be published before {@link #findResult} is non-null. Thread-safe.
 */
public final class UnfinishedTransaction {
  private static final long CHUNK_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

  private final LogState startState;
  private final EntryReader entryReader;
  private long lastIndex;
  private long byteCount;
  private boolean isEnded;
  private volatile @Nullable LoggedTransaction result;

  /** Creates the transaction whose first chunk has led to {@code startState}. */
  UnfinishedTransaction(LogState startState, EntryReader entryReader) {
    this.startState = startState;
    this.entryReader = entryReader;
  }

  /** Returns the position that it has if it is finished. */
  public long getPosition() {
    return startState.getPosition() + 1;
  }

  /** Returns the last catalog logged before its first chunk. */
  public Catalog getCatalog() {
    return startState.catalog();
  }

  /** Returns the approximate size of the chunks so far. */
  public synchronized long getByteCount() {
    return byteCount;
  }

  /** Returns the committed transaction, or null if its last chunk is not committed. */
  public @Nullable LoggedTransaction findResult() {
    return result;
  }

  /** Returns its event bytes. Reads wait for chunks, and fail if the transaction is abandoned. */
  public InputStream openStream() {
    return new BulkInputStream() {
      private ByteBuf chunk = Unpooled.EMPTY_BUFFER;
      private long nextIndex = startState.firstChunkIndex();

      @Override
      protected int readBytes(byte[] target, int offset, int length) throws IOException {
        while (!chunk.isReadable()) {
          if (!awaitEntry(nextIndex)) {
            return -1;
          }
          byte[] payload = entryReader.readEntries(nextIndex++, getPosition()).get(0).payload();
          chunk = EntryCodec.getChunkEvents(payload);
        }
        int count = Math.min(length, chunk.readableBytes());
        chunk.readBytes(target, offset, count);
        return count;
      }
    };
  }

  /**
   * Records the entry that has led to {@code state}, and returns whether more chunks can follow.
   *
   * @param committed the transaction that the entry has finished, if it is a last chunk
   */
  synchronized boolean addEntry(
      LogState state, int payloadBytes, @Nullable LoggedTransaction committed) {
    isEnded = state.firstChunkIndex() != startState.firstChunkIndex();
    result = committed;
    lastIndex = state.getIndex();
    byteCount += payloadBytes;
    notifyAll();
    return !isEnded;
  }

  /** Returns false if the transaction was finished before the entry {@code index}. */
  private synchronized boolean awaitEntry(long index) throws IOException {
    long deadlineNs = System.nanoTime() + CHUNK_TIMEOUT_NS;
    try {
      while (index > lastIndex && !isEnded && deadlineNs - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for entry " + index);
    }
    if (result == null && (isEnded || index > lastIndex)) {
      throw new IOException("the transaction at position " + getPosition() + " was not finished");
    }
    return index <= lastIndex;
  }
}
