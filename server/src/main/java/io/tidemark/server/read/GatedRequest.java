package io.tidemark.server.read;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.security.Principal;
import java.util.List;

/**
 * A request that a {@link ReadDispatcher} holds until its position is visible. It gets exactly one
 * answer, on the dispatcher's thread. Not thread-safe.
 */
public abstract class GatedRequest implements ReadGate.Waiter {
  private static final int OVERHEAD_BYTES = 128;

  final Principal principal;
  final long timeoutMs;
  private final long position;
  long submitTimeNs;
  long deadlineNs;

  /** Creates a request that waits up to {@code timeoutMs} for {@code position}. */
  protected GatedRequest(Principal principal, long position, long timeoutMs) {
    this.principal = principal;
    this.position = position;
    this.timeoutMs = timeoutMs;
  }

  @Override
  public final long getPosition() {
    return position;
  }

  @Override
  public final long getDeadlineNs() {
    return deadlineNs;
  }

  /** Receives the error that ends the request. */
  protected abstract void onFailure(TidemarkException error);

  /** Returns an estimate of the heap that the request retains. */
  long estimateBytes() {
    return OVERHEAD_BYTES;
  }

  /** A request that only waits. */
  public abstract static class Wait extends GatedRequest {
    protected Wait(Principal principal, long position, long timeoutMs) {
      super(principal, position, timeoutMs);
    }

    /** Receives the visible position, which is at or after the request's position. */
    protected abstract void onVisible(long visiblePosition);
  }

  /** A request that reads rows of a state at or after its position. */
  public abstract static class Read extends GatedRequest {
    private static final int KEY_OVERHEAD_BYTES = 56;

    final List<ReadRequest> requests;

    /** Whether an overlay has failed, so that one read view of MySQL must answer. */
    boolean isFallback;

    /** Whether a {@link ReplayLoader} has left it unanswered. */
    boolean needsQuery;

    /** Whether MySQL may have another definition than the cache, which then converts no value. */
    boolean keepsValues;

    protected Read(Principal principal, long position, long timeoutMs, List<ReadRequest> requests) {
      super(principal, position, timeoutMs);
      this.requests = requests;
    }

    /** Receives one result per request, all from one state and with one position. */
    protected abstract void onRows(List<RowSet> results);

    @Override
    final long estimateBytes() {
      long byteCount = super.estimateBytes();
      for (ReadRequest request : requests) {
        byteCount += KEY_OVERHEAD_BYTES;
        for (Key key : request.keys()) {
          byteCount += KEY_OVERHEAD_BYTES + key.getLength();
        }
      }
      return byteCount;
    }
  }
}
