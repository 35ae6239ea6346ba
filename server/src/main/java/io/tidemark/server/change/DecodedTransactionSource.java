package io.tidemark.server.change;

import org.jspecify.annotations.Nullable;

/** Supplies the row cache with the row images of recent transactions. Thread-safe. */
public interface DecodedTransactionSource {
  /**
   * Returns the transaction at the committed {@code position}, decoding it on the calling thread if
   * necessary. Returns null if row images cannot describe it (DDL, a decode error, a large or old
   * transaction), in which case the caller must discard everything that it has cached.
   */
  @Nullable DecodedTransaction getDecoded(long position);
}
