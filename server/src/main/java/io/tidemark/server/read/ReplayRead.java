package io.tidemark.server.read;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A read that waits for a {@link ReplayLoader}. Only its first completion counts. Thread-safe. */
final class ReplayRead implements QueryScheduler.Registration {
  final List<ReadRequest> requests;
  final long position;

  /** Whether equal reads have missed recently, so that its rows are worth caching. */
  final boolean isFrequent;

  /**
   * Set before the read is queued: the position of each key's last change, or 0 if it is cached.
   */
  long[] changePositions = {};

  private final QueryScheduler.Callback callback;
  private final AtomicBoolean isDone = new AtomicBoolean();

  ReplayRead(
      List<ReadRequest> requests,
      long position,
      boolean isFrequent,
      QueryScheduler.Callback callback) {
    this.requests = requests;
    this.position = position;
    this.isFrequent = isFrequent;
    this.callback = callback;
  }

  /** Without rows and error, the read continues as a query. */
  void completeRead(@Nullable List<RowSet> rows, @Nullable TidemarkException error) {
    if (!isDone.getAndSet(true)) {
      callback.onLoaded(rows, error);
    }
  }

  boolean isDone() {
    return isDone.get();
  }

  @Override
  public void cancel() {
    isDone.set(true);
  }

  @Override
  public boolean isLoaded() {
    return true;
  }
}
