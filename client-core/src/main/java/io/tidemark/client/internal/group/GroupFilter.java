package io.tidemark.client.internal.group;

import io.tidemark.protocol.ChangeEvent;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link GroupOptions#filter} to one shard's events. If it throws, it runs again in each
 * attempt of the handler, so that retries and dead letters apply to it. Thread-safe.
 */
final class GroupFilter {
  private final Predicate<ChangeEvent> predicate;
  private final Set<ChangeEvent> undecidedEvents =
      Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
  private volatile boolean hasFailed;

  GroupFilter(@Nullable Predicate<ChangeEvent> predicate) {
    this.predicate = predicate == null ? event -> true : predicate;
  }

  /** Returns whether {@code event} needs a handler thread. */
  boolean admitEvent(ChangeEvent event) {
    try {
      return predicate.test(event);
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
