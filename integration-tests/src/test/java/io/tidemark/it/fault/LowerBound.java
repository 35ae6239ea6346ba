package io.tidemark.it.fault;

import io.tidemark.protocol.Token;

/** A read with {@code token} must return at least {@code counter}. */
record LowerBound(Token token, long counter) {
  /** The bound with the highest counter so far. Thread-safe. */
  static final class Maximum {
    private LowerBound bound;

    Maximum(Token initialToken) {
      bound = new LowerBound(initialToken, 0);
    }

    synchronized LowerBound getBound() {
      return bound;
    }

    synchronized void raiseBound(Token token, long counter) {
      if (counter > bound.counter()) {
        bound = new LowerBound(token, counter);
      }
    }
  }
}
