package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.GroupControl;
import io.tidemark.protocol.Token;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link GroupOptions#filter} and the group's skipped tokens to one shard's events. If the
 * filter throws, it runs again in each attempt of the handler, so that retries and dead letters
 * apply to it. Thread-safe.
 */
final class GroupFilter {
  private final Predicate<ChangeEvent> predicate;
  private final Set<Token> skippedTokens;
  private final Set<ChangeEvent> undecidedEvents =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
  private volatile boolean hasFailed;

  GroupFilter(@Nullable Predicate<ChangeEvent> predicate, @Nullable GroupControl control) {
    this.predicate = predicate == null ? event -> true : predicate;
    skippedTokens =
        control == null
            ? Set.of()
            : Set.copyOf(control.skippedTokens().stream().map(Token::parse).toList());
  }

  /** Returns whether {@code event} needs a handler thread. */
  boolean admitEvent(ChangeEvent event) {
    try {
      return !skippedTokens.contains(event.token()) && predicate.test(event);
    } catch (RuntimeException | Error e) {
      undecidedEvents.add(event);
      hasFailed = true;
      return true;
    }
  }

  /** Returns those of the admitted {@code events} that the handler gets. */
  List<ChangeEvent> selectEvents(List<ChangeEvent> events) {
    return hasFailed
        ? events.stream()
            .filter(event -> !undecidedEvents.contains(event) || predicate.test(event))
            .toList()
        : events;
  }

  void releaseEvents(List<ChangeEvent> events) {
    if (hasFailed) {
      events.forEach(undecidedEvents::remove);
    }
  }
}
