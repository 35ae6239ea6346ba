package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;

/** Stores events that keep failing. It must be thread-safe if parallelism exceeds 1. */
@FunctionalInterface
public interface DeadLetterHandler {
  /**
   * Stores {@code event}, whose last attempt threw {@code error}. The event counts as handled once
   * this call returns. An exception retries this call, without a limit.
   */
  void handleDeadLetter(ChangeEvent event, Exception error) throws Exception;
}
