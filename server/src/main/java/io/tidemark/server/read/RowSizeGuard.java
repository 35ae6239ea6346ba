package io.tidemark.server.read;

import com.mysql.cj.conf.PropertySet;
import com.mysql.cj.protocol.StandardSocketFactory;
import io.tidemark.mysql.query.RowSizeStream;
import io.tidemark.protocol.HeapLimit;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.limit.LargeRowAdmission;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Optional;

/**
 * A Connector/J socket factory, for connections without TLS or compression, that applies {@link
 * HeapLimit#ROW} to result rows. The driver buffers a whole row before it reveals its size, so only
 * the bytes on the socket show that size in time. One thread at a time receives large rows.
 * Thread-safe.
 */
public final class RowSizeGuard extends StandardSocketFactory {
  // The driver creates this class by name, so only the thread can give it an admission.
  private static final ThreadLocal<Scope> CURRENT_SCOPE = new ThreadLocal<>();

  /** The queries of one thread. Retain or hand off their large rows before it closes. */
  public static final class Scope implements AutoCloseable {
    private final LargeRowAdmission admission;
    private boolean holdsPermit;

    private Scope(LargeRowAdmission admission) {
      this.admission = admission;
    }

    @Override
    public void close() {
      CURRENT_SCOPE.remove();
      if (holdsPermit) {
        admission.releasePermit();
      }
    }
  }

  /** Makes the large rows that this thread receives wait for a permit of {@code admission}. */
  public static Scope startQuery(LargeRowAdmission admission) {
    Scope scope = new Scope(admission);
    CURRENT_SCOPE.set(scope);
    return scope;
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

  private static void admitRow(long byteCount) {
    if (byteCount < HeapLimit.LARGE_BUFFER_BYTES) {
      return;
    }
    HeapLimit.ROW.checkSize(byteCount);
    Scope scope = CURRENT_SCOPE.get();
    if (scope != null && !scope.holdsPermit) {
      scope.admission.acquirePermit(byteCount);
      scope.holdsPermit = true;
    }
  }
}
