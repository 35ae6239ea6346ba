package io.tidemark.server.consensus;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.log.CommittedLog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Issues tokens that cover every acknowledged write. A leader that has applied an entry of its term
 * has all writes of earlier terms, and a quorum's confirmation after the request excludes later
 * terms. One round runs at a time, and the requests that arrive during it share the next one. See
 * journal/decisions/current-tokens.md. Thread-safe and non-blocking.
 */
public final class CurrentTokens {
  private final Consensus consensus;
  private final int shard;

  private @Nullable CompletableFuture<Token> nextRound;
  private boolean isRoundRunning;

  public CurrentTokens(Consensus consensus, int shard) {
    this.consensus = consensus;
    this.shard = shard;
  }

  /** Fails with {@code UNAVAILABLE} unless a quorum confirms that this node leads. */
  public CompletableFuture<Token> getCurrentToken() {
    CompletableFuture<Token> round;
    synchronized (this) {
      if (nextRound == null) {
        nextRound = new CompletableFuture<>();
      }
      round = nextRound;
    }
    startRound();
    return round.copy();
  }

  private void startRound() {
    CompletableFuture<Token> round;
    synchronized (this) {
      if (isRoundRunning || nextRound == null) {
        return;
      }
      round = nextRound;
      nextRound = null;
      isRoundRunning = true;
    }

    CompletableFuture.completedFuture(consensus.getState())
        .thenCompose(this::confirmToken)
        .whenComplete(
            (token, failure) -> {
              synchronized (this) {
                isRoundRunning = false;
              }
              if (failure == null) {
                round.complete(token);
              } else {
                round.completeExceptionally(failure);
              }
              startRound();
            });
  }

  private CompletableFuture<Token> confirmToken(ConsensusState state) {
    if (!state.isLeader()) {
      throw TidemarkException.of(ErrorCode.UNAVAILABLE, "this node does not lead shard " + shard);
    }
    // Before the confirmation, so that the replicas have had a round trip to reach this position.
    CommittedLog log = consensus.getLog();
    long position = log.getLastPosition();
    Token token = Token.endOf(log.getLineage().getHistoryId(position), shard, position);
    return consensus.confirmLeadership(state.term()).thenApply(unused -> token);
  }
}
