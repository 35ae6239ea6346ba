package io.tidemark.server.read;

import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.limit.FairQueue;
import io.tidemark.server.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Passes the cache misses of replays to a {@link ReplayLoader}, in a bounded number of batches for
 * which the API keys take turns. {@code max_waiting_bytes} bounds its queue, and it refuses
 * nothing. Thread-safe; it starts no thread.
 */
final class ReplayScheduler {
  static final int MAX_BATCH_KEYS = 256;

  private static final int RECENT_READ_COUNT = 1 << 14;
  private static final int COUNT_MASK = 3;

  private final ReplayLoader loader;
  private final int maxRunningCount;
  private final FairQueue<ReplayRead> queue = new FairQueue<>();

  /** The hashes of recent reads, each with a count in its low bits. A race only miscounts. */
  private final int[] recentReads = new int[RECENT_READ_COUNT];

  private int runningCount;

  ReplayScheduler(ReplayLoader loader, int maxRunningCount) {
    this.loader = loader;
    this.maxRunningCount = maxRunningCount;
  }

  /** Queues a read at {@code position}, or returns null if it needs a query. */
  QueryScheduler.@Nullable Registration trySubmitRead(
      Principal principal,
      List<ReadRequest> requests,
      long position,
      QueryScheduler.Callback callback) {
    var read = new ReplayRead(requests, position, countMiss(requests), callback);
    if (!loader.tryPrepareRead(read)) {
      return null;
    }
    synchronized (this) {
      queue.addLast(principal, read);
      if (runningCount == maxRunningCount) {
        return read;
      }
    }
    startBatches();
    return read;
  }

  /** Returns true from the third of equal misses that follow each other closely. */
  private boolean countMiss(List<ReadRequest> requests) {
    long hash = requests.hashCode() * 0x9E3779B97F4A7C15L;
    int slot = (int) (hash >>> Integer.SIZE) & (RECENT_READ_COUNT - 1);
    int tag = (int) hash << 2;
    int recent = recentReads[slot];
    int count = (recent & ~COUNT_MASK) == tag ? Math.min(COUNT_MASK, (recent & COUNT_MASK) + 1) : 1;
    recentReads[slot] = tag | count;
    return count == COUNT_MASK;
  }

  private void startBatches() {
    for (List<ReplayRead> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
      startBatch(batch);
    }
  }

  private synchronized List<ReplayRead> takeBatch() {
    List<ReplayRead> batch = new ArrayList<>();
    int keyCount = 0;
    while (runningCount < maxRunningCount && keyCount < MAX_BATCH_KEYS && !queue.isEmpty()) {
      ReplayRead read = queue.removeNext();
      int weight = Math.max(1, ReadRequest.countKeys(read.requests));
      queue.chargeCost(weight);
      if (!read.isDone()) {
        batch.add(read);
        keyCount += weight;
      }
    }
    runningCount += batch.isEmpty() ? 0 : 1;
    return batch;
  }

  private void startBatch(List<ReplayRead> batch) {
    CompletableFuture<?> load = loadBatch(batch);
    // The caller's loop continues after a load that is already done; recursion would be unbounded.
    boolean isAsynchronous = !load.isDone();
    load.whenComplete(
        (result, failure) -> {
          TaskGuard.forEachGuarded(batch, read -> read.completeRead(null, null));
          releaseSlot();
          if (isAsynchronous) {
            startBatches();
          }
        });
  }

  private CompletableFuture<?> loadBatch(List<ReplayRead> batch) {
    try {
      return loader.loadBatch(batch);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(e);
    } catch (RuntimeException | Error e) {
      TaskGuard.reportFailure(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private synchronized void releaseSlot() {
    runningCount--;
  }
}
