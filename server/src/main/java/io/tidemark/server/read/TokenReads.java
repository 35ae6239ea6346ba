package io.tidemark.server.read;

import io.tidemark.protocol.MultiReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.wire.ReadRequest;
import io.tidemark.server.security.Principal;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Token reads on a node's or gateway's copy of one shard.
 *
 * <p>Thread-safe and non-blocking. Futures fail with a {@code TidemarkException} and may complete
 * on an I/O thread, so callbacks must not block.
 */
public interface TokenReads {
  /**
   * Reads {@code requests} from one committed state at or after {@code token}. A read of zero keys
   * returns only the table's schema.
   */
  CompletableFuture<MultiReadResult> read(
      Principal principal, Token token, List<ReadRequest> requests, long timeoutMs);
}
