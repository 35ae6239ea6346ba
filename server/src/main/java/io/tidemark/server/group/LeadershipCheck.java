package io.tidemark.server.group;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.consensus.Consensus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Confirms with a quorum that this node still leads, once for all requests of a short interval. A
 * deposed leader would otherwise renew the lease of an owner that its successor has replaced.
 * Thread-safe.
 */
final class LeadershipCheck {
  private static final long LINGER_MS = 10;

  private final Consensus consensus;
  private final ScheduledExecutorService executor;
  private @Nullable CompletableFuture<Long> nextRound;

  LeadershipCheck(Consensus consensus, ScheduledExecutorService executor) {
    this.consensus = consensus;
    this.executor = executor;
  }

  /** Yields, on the executor, a term that this node led at some time after this call. */
  synchronized CompletableFuture<Long> confirmTerm() {
    if (nextRound == null) {
      Executor delayed = task -> executor.schedule(task, LINGER_MS, TimeUnit.MILLISECONDS);
      try {
        nextRound =
            CompletableFuture.supplyAsync(this::startRound, delayed)
                .thenCompose(
                    term ->
                        consensus.confirmLeadership(term).thenApplyAsync(unused -> term, executor));
      } catch (RejectedExecutionException e) {
        throw TidemarkException.of(ErrorCode.UNAVAILABLE, "the node is stopping", e);
      }
    }
    return nextRound;
  }

  private synchronized long startRound() {
    nextRound = null;
    return consensus.getState().term();
  }
}
