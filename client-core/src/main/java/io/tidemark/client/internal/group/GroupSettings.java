package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The options and callbacks of one group member, as {@code GroupOptions} defines them. Immutable.
 */
public record GroupSettings(
    String group,
    int maxAttempts,
    Duration drainTimeout,
    @Nullable Function<ChangeEvent, @Nullable Object> orderingKey,
    @Nullable Predicate<ChangeEvent> filter,
    @Nullable DeadLetterCall deadLetterHandler) {
  /** Calls the application's event or batch handler. */
  @FunctionalInterface
  public interface HandlerCall {
    void handleEvents(List<ChangeEvent> events) throws Exception;
  }

  /** Calls the application's dead-letter handler. */
  @FunctionalInterface
  public interface DeadLetterCall {
    void handleDeadLetter(ChangeEvent event, Exception error) throws Exception;
  }
}
