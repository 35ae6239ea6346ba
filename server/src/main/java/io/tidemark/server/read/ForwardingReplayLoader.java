package io.tidemark.server.read;

import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.cache.RowCache;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends each replay miss of a gateway to a node as a read of its own, with an old position. The
 * node then treats it as a replay's, and one key that needs MySQL delays no other. The result's
 * state is too uncertain for the gateway's cache, so frequent misses use a query instead. So does a
 * {@code where}, which a node cannot answer from its log. Thread-safe.
 */
final class ForwardingReplayLoader implements ReplayLoader {
  private final RowCache cache;
  private final NodeReader node;

  ForwardingReplayLoader(RowCache cache, NodeReader node) {
    this.cache = cache;
    this.node = node;
  }

  @Override
  public boolean tryPrepareRead(ReplayRead read) {
    return !read.isFrequent && read.requests.stream().noneMatch(ReadRequest::isWhere);
  }

  @Override
  public CompletableFuture<?> loadBatch(List<ReplayRead> reads) {
    return CompletableFuture.allOf(
        reads.stream().map(this::forwardRead).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> forwardRead(ReplayRead read) {
    return node.readRows(read.requests, selectPosition(read))
        .whenComplete(
            (rows, failure) ->
                read.completeRead(
                    rows, failure == null ? null : QueryScheduler.convertFailure(failure)));
  }

  /** A node whose MySQL lags must not return a row that this gateway knows to be outdated. */
  private long selectPosition(ReplayRead read) {
    long position = read.position;
    for (ReadRequest request : read.requests) {
      long[] changes = cache.findLastChanges(request.table(), request.keys());
      for (int index = 0; changes != null && index < changes.length; index++) {
        position = Math.max(position, changes[index]);
      }
    }
    return position;
  }
}
