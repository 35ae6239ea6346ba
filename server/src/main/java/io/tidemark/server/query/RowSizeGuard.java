package io.tidemark.server.query;

import com.mysql.cj.conf.PropertySet;
import com.mysql.cj.protocol.StandardSocketFactory;
import io.tidemark.mysql.query.RowSizeStream;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.stream.LargeEventLimiter;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Optional;

/**
 * A Connector/J socket factory, for connections without TLS or compression, that applies {@link
 * HeapLimit#ROW} to result rows. The driver buffers a whole row before it reveals its size, so only
 * the bytes on the socket show that size in time. One thread at a time receives large rows, and
 * must call {@link #finishQuery} afterwards. Thread-safe.
 */
public final class RowSizeGuard extends StandardSocketFactory {
  private static final ThreadLocal<Boolean> HOLDS_LIMITER = ThreadLocal.withInitial(() -> false);

  /** The driver's packet, its copy of a value, and the encoded row. */
  private static final int ROW_COPY_COUNT = 3;

  /** Lets other threads receive large rows, if the current thread has received any. */
  public static void finishQuery() {
    if (HOLDS_LIMITER.get()) {
      HOLDS_LIMITER.set(false);
      LargeEventLimiter.SHARED.release();
    }
  }

  /** Returns the refusal of a row, if that has caused {@code failure}. */
  public static Optional<TidemarkException> findRefusal(SQLException failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof TidemarkException refusal) {
        return Optional.of(refusal);
      }
    }
    return Optional.empty();
  }

  @Override
  protected Socket createSocket(PropertySet properties) {
    return new Socket() {
      @Override
      public InputStream getInputStream() throws IOException {
        return new RowSizeStream(super.getInputStream(), RowSizeGuard::admitRow);
      }
    };
  }

  private static void admitRow(long previousByteCount, long byteCount) {
    if (byteCount < HeapLimit.LARGE_BUFFER_BYTES) {
      return;
    }
    if (!HOLDS_LIMITER.get()) {
      LargeEventLimiter.SHARED.acquire(byteCount);
      HOLDS_LIMITER.set(true);
    }
    // A small value after a large one needs no memory beyond what the earlier check has found.
    boolean hasGrown =
        byteCount / HeapLimit.LARGE_BUFFER_BYTES > previousByteCount / HeapLimit.LARGE_BUFFER_BYTES;
    HeapLimit.ROW.checkAllocation(byteCount, hasGrown ? ROW_COPY_COUNT : 0);
  }
}
