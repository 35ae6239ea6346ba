package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import java.util.List;

/**
 * Processes a consumer group's events in batches. It must be thread-safe if parallelism exceeds 1.
 */
@FunctionalInterface
public interface BatchHandler {
  /**
   * Processes consecutive events of one shard, of which there is at least one. The shard's next
   * batch waits until this call returns. After an exception the events are retried one at a time,
   * as for an {@link EventHandler}, so the effect must be idempotent.
   */
  void handleEvents(List<ChangeEvent> events) throws Exception;
}
