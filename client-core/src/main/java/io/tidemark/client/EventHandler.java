package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;

/** Processes a consumer group's events. It must be thread-safe if parallelism exceeds 1. */
@FunctionalInterface
public interface EventHandler {
  /**
   * Processes one event. An exception retries the event and holds back later events of its key. An
   * interrupted call is repeated too, even if it returns normally. Delivery is at least once, so
   * the effect must be idempotent.
   */
  void handleEvent(ChangeEvent event) throws Exception;
}
