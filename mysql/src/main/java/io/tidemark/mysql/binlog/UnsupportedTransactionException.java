package io.tidemark.mysql.binlog;

import io.tidemark.mysql.gtid.Gtid;

/** Reports a well-formed transaction from which no correct events follow. Not thread-safe. */
public final class UnsupportedTransactionException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public UnsupportedTransactionException(Gtid gtid, String reason) {
    super("Transaction " + gtid + " cannot be captured: " + reason);
  }
}
