package io.tidemark.server.read;

import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Token reads and visibility waits on this node's copy of its shard.
 *
 * <p>Thread-safe and non-blocking. Futures fail with a {@code TidemarkException} and may complete
 * on an I/O thread, so callbacks must not block.
 */
public interface ReadService {
  /**
   * Reads {@code requests} from one committed state at or after {@code token}. A read of zero keys
   * returns only the table's schema.
   */
  CompletableFuture<MultiReadResult> read(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs);

  /** Completes once the local MySQL shows {@code token}, with a token of its visible position. */
  CompletableFuture<Token> awaitToken(Principal principal, Token token, long timeoutMs);

  /** Completes once the local MySQL shows all of {@code gtids}, with a token that covers them. */
  CompletableFuture<Token> awaitGtids(Principal principal, GtidSet gtids, long timeoutMs);
}
