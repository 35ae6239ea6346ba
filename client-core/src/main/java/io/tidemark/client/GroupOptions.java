package io.tidemark.client;

import io.tidemark.protocol.GroupRequest;
import java.time.Duration;

/**
 * The settings of a {@link GroupConsumer}. Immutable and thread-safe.
 *
 * @param group the name that a service's instances share
 * @param parallelism the number of handler threads
 * @param maxAttempts the failed attempts at one event after which the consumer stops with an error
 * @param drainTimeout how long accepted events may take to finish before a shard is released
 */
public record GroupOptions(String group, int parallelism, int maxAttempts, Duration drainTimeout) {
  /** Validates the values. */
  public GroupOptions {
    GroupRequest.checkName("group", group);
    if (parallelism < 1 || maxAttempts < 1 || drainTimeout.isNegative()) {
      throw new IllegalArgumentException(
          "parallelism=%d and maxAttempts=%d must be positive, and drainTimeout=%s not negative"
              .formatted(parallelism, maxAttempts, drainTimeout));
    }
  }

  /** Returns options with one handler thread, unlimited attempts and a 5 s drain timeout. */
  public static GroupOptions of(String group) {
    return new GroupOptions(group, 1, Integer.MAX_VALUE, Duration.ofSeconds(5));
  }

  /** Returns these options with another {@code parallelism}. */
  public GroupOptions withParallelism(int value) {
    return new GroupOptions(group, value, maxAttempts, drainTimeout);
  }

  /** Returns these options with another {@code maxAttempts}. */
  public GroupOptions withMaxAttempts(int value) {
    return new GroupOptions(group, parallelism, value, drainTimeout);
  }

  /** Returns these options with another {@code drainTimeout}. */
  public GroupOptions withDrainTimeout(Duration value) {
    return new GroupOptions(group, parallelism, maxAttempts, value);
  }
}
