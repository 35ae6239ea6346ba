package io.tidemark.server.delivery;

import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.limit.LargeRowAdmission;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.security.Principal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads large transactions on demand, and shares the batches among all subscribers and formats.
 * Only a subscriber that falls behind the others by the cache's capacity causes another load.
 * Thread-safe.
 */
public final class LargeTransactionCache {
  private static final int MAX_PREFETCH_COUNT = 8;

  /** A node's log or a gateway's upstream. Thread-safe and non-blocking. */
  public interface Source {
    /**
     * Reads the binary batch after {@code afterToken}, and passes it to {@code store} before the
     * result completes.
     */
    CompletableFuture<EncodedBatch> readBatch(
        LargeTransaction transaction,
        Token afterToken,
        Principal principal,
        Consumer<EncodedBatch> store);
  }

  private final BatchCache cache;
  private final LargeRowCache largeRowCache;
  private final LargeRowAdmission largeRows;
  private final Source source;
  private final ReplayQueue queue;
  // At most three per subscription: its request, the binary form of that, and a prefetch.
  private final Map<BatchKey, CompletableFuture<@Nullable EncodedBatch>> loads = new HashMap<>();

  /** Creates a cache that transcodes on the threads of {@code queue}. */
  public LargeTransactionCache(
      long capacityBytes, MemoryBudget memory, Source source, ReplayQueue queue) {
    this.cache = new BatchCache(capacityBytes);
    this.largeRowCache = new LargeRowCache(memory);
    this.largeRows = memory.getLargeRows();
    this.source = source;
    this.queue = queue;
  }

  BatchLoader createLoader(LargeTransaction transaction, long position) {
    return new Loader(transaction, position);
  }

  LargeRowAdmission getLargeRows() {
    return largeRows;
  }

  long getCapacityBytes() {
    return cache.getCapacityBytes();
  }

  /** Makes the subscribers at {@code startToken} wait until {@code decoding} has completed. */
  void awaitDecoding(Token startToken, CompletableFuture<?> decoding) {
    var unused =
        shareLoad(
            new BatchKey(startToken, EventFormat.BINARY),
            () -> decoding.<@Nullable EncodedBatch>thenApply(result -> null));
  }

  /** Adds the first binary batches of the committed transaction after {@code startToken}. */
  void addLeadingBatches(Token startToken, List<EncodedBatch> batches) {
    Token afterToken = startToken;
    for (EncodedBatch batch : batches) {

      afterToken = storeBatch(new BatchKey(afterToken, EventFormat.BINARY), batch).getEndToken();
    }
  }

  /** Returns the cached batch or the pending load of {@code key}, or else runs {@code starter}. */
  private synchronized CompletableFuture<@Nullable EncodedBatch> shareLoad(
      BatchKey key, Supplier<CompletableFuture<? extends @Nullable EncodedBatch>> starter) {
    EncodedBatch cached = cache.findBatch(key);
    cached =
        cached != null
            ? cached
            : largeRowCache.findBatch(key.format().acceptsBinary() ? key.toBinary() : key);
    if (cached != null) {
      return CompletableFuture.<@Nullable EncodedBatch>completedFuture(cached);
    }
    CompletableFuture<@Nullable EncodedBatch> pending = loads.get(key);
    if (pending != null) {
      return pending;
    }
    var started = starter.get();
    CompletableFuture<@Nullable EncodedBatch> load = new CompletableFuture<>();
    loads.put(key, load);
    var unused = started.whenComplete((batch, error) -> completeLoad(key, load, batch, error));
    return load;
  }

  private void completeLoad(
      BatchKey key,
      CompletableFuture<@Nullable EncodedBatch> load,
      @Nullable EncodedBatch batch,
      @Nullable Throwable error) {
    synchronized (this) {
      loads.remove(key);
    }
    if (error == null) {
      load.complete(batch == null || batch.isLarge() ? null : batch);
    } else {
      load.completeExceptionally(TidemarkException.unwrapFailure(error));
    }
  }

  private EncodedBatch storeBatch(BatchKey key, EncodedBatch batch) {
    if (batch.isLarge()) {
      largeRowCache.addBatch(key, batch);
    } else {
      cache.addBatch(key.afterToken(), key.format(), batch);
    }
    return batch;
  }

  private final class Loader implements BatchLoader {
    private final LargeTransaction transaction;
    private final long position;

    Loader(LargeTransaction transaction, long position) {
      this.transaction = transaction;
      this.position = position;
    }

    @Override
    public CompletableFuture<@Nullable EncodedBatch> loadBatch(
        BatchKey key, Principal principal, EventFilter filter) {
      return shareLoad(
          key,
          () ->
              key.format().equals(EventFormat.BINARY)
                  ? source.readBatch(
                      transaction, key.afterToken(), principal, batch -> storeBatch(key, batch))
                  : loadBatch(key.toBinary(), principal, filter)
                      .thenCompose(binary -> transcodeBatch(binary, key, principal)));
    }

    @Override
    public void prefetchBatches(
        BatchKey key, long maxBatchCount, Principal principal, EventFilter filter) {
      if (maxBatchCount == 0 || key.getFirstPosition() > position) {

        return;
      }
      long remainingCount = Math.min(maxBatchCount, MAX_PREFETCH_COUNT) - 1;
      var unused =
          loadBatch(key.toBinary(), principal, filter)
              .thenAccept(
                  batch -> {
                    if (batch != null && !batch.isLarge()) {
                      prefetchBatches(key.moveAfter(batch), remainingCount, principal, filter);
                    }
                  });
    }

    @Override
    public BatchCache getCache() {
      return cache;
    }

    private CompletableFuture<@Nullable EncodedBatch> transcodeBatch(
        @Nullable EncodedBatch binary, BatchKey key, Principal principal) {
      // A copy of a large row would bypass its admission. The next attempt finds the binary batch.
      return binary == null || (binary.isLarge() && key.format().acceptsBinary())
          ? CompletableFuture.<@Nullable EncodedBatch>completedFuture(null)
          : queue.<@Nullable EncodedBatch>supplyAsync(
              principal, () -> storeBatch(key, binary.transcode(key.format())));
    }
  }
}
