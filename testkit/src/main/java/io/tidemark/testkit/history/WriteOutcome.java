package io.tidemark.testkit.history;

import java.util.Locale;

/** What a writer knows about its transaction. */
public enum WriteOutcome {
  /** MySQL confirmed the commit. */
  ACKNOWLEDGED,
  /** The transaction was refused or never sent, so it must have no effect. */
  REFUSED,
  /** The connection failed after the transaction was sent; it may or may not be saved. */
  UNKNOWN;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
