package io.tidemark.client;

import io.tidemark.client.internal.group.GroupSettings;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupRequest;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link GroupConsumer}. Immutable and thread-safe.
 *
 * @param group the name that a service's instances share
 * @param parallelism the number of handler threads
 * @param maxAttempts the failed attempts at one event after which it goes to {@code
 *     deadLetterHandler} or, without one, the consumer stops with an error
 * @param drainTimeout how long accepted events may take to finish before a shard is released
 * @param maxBufferedBytes the memory for unfinished events, which the member's shards share equally
 * @param orderingKey see {@link #withOrderingKey}
 * @param filter see {@link #withFilter}
 * @param deadLetterHandler see {@link #withDeadLetterHandler}
 */
public record GroupOptions(
    String group,
    int parallelism,
    int maxAttempts,
    Duration drainTimeout,
    long maxBufferedBytes,
    @Nullable Function<ChangeEvent, @Nullable Object> orderingKey,
    @Nullable Predicate<ChangeEvent> filter,
    @Nullable DeadLetterHandler deadLetterHandler) {
  private static final long DEFAULT_MAX_BUFFERED_BYTES = 64L << 20;

  /** Validates the values. */
  public GroupOptions {
    GroupRequest.checkName("group", group);
    if (parallelism < 1 || maxAttempts < 1 || drainTimeout.isNegative()) {
      throw new IllegalArgumentException(
          "parallelism=%d and maxAttempts=%d must be positive, and drainTimeout=%s not negative"
              .formatted(parallelism, maxAttempts, drainTimeout));
    }
    if (maxBufferedBytes < 1) {
      throw new IllegalArgumentException(
          "maxBufferedBytes=" + maxBufferedBytes + " must be positive");
    }
  }

  /** Creates options with a 64 MiB buffer and no ordering key, filter or dead-letter handler. */
  public GroupOptions(String group, int parallelism, int maxAttempts, Duration drainTimeout) {
    this(
        group,
        parallelism,
        maxAttempts,
        drainTimeout,
        DEFAULT_MAX_BUFFERED_BYTES,
        null,
        null,
        null);
  }

  /** Returns options with one handler thread, unlimited attempts and a 5 s drain timeout. */
  public static GroupOptions of(String group) {
    return new GroupOptions(group, 1, Integer.MAX_VALUE, Duration.ofSeconds(5));
  }

  /** Returns these options with another {@code parallelism}. */
  public GroupOptions withParallelism(int value) {
    return copyWith(copy -> copy.parallelism = value);
  }

  /** Returns these options with another {@code maxAttempts}. */
  public GroupOptions withMaxAttempts(int value) {
    return copyWith(copy -> copy.maxAttempts = value);
  }

  /** Returns these options with another {@code drainTimeout}. */
  public GroupOptions withDrainTimeout(Duration value) {
    return copyWith(copy -> copy.drainTimeout = value);
  }

  /** Returns these options with another {@code maxBufferedBytes}. */
  public GroupOptions withMaxBufferedBytes(long value) {
    return copyWith(copy -> copy.maxBufferedBytes = value);
  }

  /**
   * Returns options under which a shard's row events with {@linkplain Object#equals equal} results
   * of {@code function} are handled in commit order, across tables. Each row's events stay in order
   * too, and a null result adds no order. The function must not block. If it throws, the event runs
   * alone on its shard.
   */
  public GroupOptions withOrderingKey(Function<ChangeEvent, @Nullable Object> function) {
    return copyWith(copy -> copy.orderingKey = function);
  }

  /**
   * Returns options under which the handler gets only the events that satisfy {@code predicate}. It
   * must not block. An exception from it counts as a failure of the handler.
   */
  public GroupOptions withFilter(Predicate<ChangeEvent> predicate) {
    return copyWith(copy -> copy.filter = predicate);
  }

  /** Returns options that pass an event to {@code handler} after {@code attemptCount} failures. */
  public GroupOptions withDeadLetterHandler(int attemptCount, DeadLetterHandler handler) {
    return withMaxAttempts(attemptCount).copyWith(copy -> copy.deadLetterHandler = handler);
  }

  private GroupOptions copyWith(Consumer<Builder> change) {
    Builder copy = new Builder();
    change.accept(copy);
    return new GroupOptions(
        group,
        copy.parallelism,
        copy.maxAttempts,
        copy.drainTimeout,
        copy.maxBufferedBytes,
        copy.orderingKey,
        copy.filter,
        copy.deadLetterHandler);
  }

  /** A mutable copy of the enclosing options. */
  private final class Builder {
    int parallelism = parallelism();
    int maxAttempts = maxAttempts();
    Duration drainTimeout = drainTimeout();
    long maxBufferedBytes = maxBufferedBytes();
    @Nullable Function<ChangeEvent, @Nullable Object> orderingKey = orderingKey();
    @Nullable Predicate<ChangeEvent> filter = filter();
    @Nullable DeadLetterHandler deadLetterHandler = deadLetterHandler();
  }

  GroupSettings toSettings() {
    return new GroupSettings(
        group,
        maxAttempts,
        drainTimeout,
        orderingKey,
        filter,
        deadLetterHandler == null ? null : deadLetterHandler::handleDeadLetter);
  }
}
