package io.tidemark.server.read;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.Token;
import io.tidemark.server.security.Principal;
import java.util.concurrent.CompletableFuture;

/** Adds visibility waits on a node's copy of its shard, which are equally non-blocking. */
public interface ReadService extends TokenReads {
  /** Completes once the local MySQL shows {@code token}, with a token of its visible position. */
  CompletableFuture<Token> awaitToken(Principal principal, Token token, long timeoutMs);

  /** Completes once the local MySQL shows all of {@code gtids}, with a token that covers them. */
  CompletableFuture<Token> awaitGtids(Principal principal, GtidSet gtids, long timeoutMs);
}
