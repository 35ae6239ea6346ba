package io.tidemark.server.change;

import org.jspecify.annotations.Nullable;

/** Supplies the row cache with the effects of recent transactions. Thread-safe. */
public interface DecodedTransactionSource {
  /**
   * Returns the transaction at the committed {@code position}, decoding it on the calling thread if
   * necessary. Returns null if it is too old, in which case the caller must discard everything that
   * it has cached.
   */
  @Nullable DecodedTransaction getDecoded(long position);
}
