package io.tidemark.kafka;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot omits the changes of a table without a primary key until it has scanned that table.
 * This class restores them from a subscription to the log, in token order, for the tables that the
 * connector streamed before the snapshot. It holds one batch of each source. Not thread-safe.
 */
final class KeylessChangeMerger {
  private final Set<String> streamedTables;
  private final Supplier<@Nullable EventBatch> snapshotSource;
  private final Supplier<@Nullable EventBatch> logSource;
  private final Queue<ChangeEvent> snapshotEvents = new ArrayDeque<>();
  private final Queue<ChangeEvent> logEvents = new ArrayDeque<>();
  private @Nullable EventBatch pendingBatch;
  private EventBatch completedBatch;
  private Token logToken;

  /**
   * Creates a merger of {@code snapshotSource}, which starts after {@code start}, and {@code
   * logSource}, which starts after its log token. A source returns null if it has no batch.
   */
  KeylessChangeMerger(
      SnapshotCursor start,
      List<String> streamedTables,
      Supplier<@Nullable EventBatch> snapshotSource,
      Supplier<@Nullable EventBatch> logSource) {
    this.streamedTables = Set.copyOf(streamedTables);
    this.snapshotSource = snapshotSource;
    this.logSource = logSource;
    logToken = start.getLogToken();
    completedBatch = new EventBatch(List.of(), logToken, new SnapshotProgress(start, 0, 0));
  }

  /**
   * Returns the events that both sources have passed, or null if a source has no batch. The resume
   * position advances only with the last part of a snapshot's batch.
   */
  @Nullable EventBatch pollBatch() {
    if (pendingBatch == null) {
      pendingBatch = snapshotSource.get();
      if (pendingBatch == null) {
        return null;
      }
      snapshotEvents.addAll(pendingBatch.events());
    }
    Token endToken = pendingBatch.resumeToken();
    if (logEvents.isEmpty() && endToken.isAfter(logToken)) {
      EventBatch logBatch = logSource.get();
      if (logBatch == null) {
        return null;
      }
      logBatch.events().stream().filter(this::isStreamedKeylessEvent).forEach(logEvents::add);
      logToken = logBatch.resumeToken();
    }
    List<ChangeEvent> events;
    if (endToken.isAfter(logToken)) {
      events = mergeEvents(removeEvents(snapshotEvents, logToken), logToken);
    } else {
      events = mergeEvents(snapshotEvents, endToken);
      snapshotEvents.clear();
      completedBatch = new EventBatch(List.of(), endToken, pendingBatch.snapshot());
      pendingBatch = null;
    }
    return new EventBatch(events, completedBatch.resumeToken(), completedBatch.snapshot());
  }

  private boolean isStreamedKeylessEvent(ChangeEvent event) {
    return event.key() == null
        && (streamedTables.contains(event.table().toString())
            || streamedTables.contains(event.table().toWildcard().toString()));
  }

  private List<ChangeEvent> mergeEvents(Collection<ChangeEvent> batchEvents, Token endToken) {
    List<ChangeEvent> events = new ArrayList<>(batchEvents);
    Set<Token> tokens = events.stream().map(ChangeEvent::token).collect(Collectors.toSet());
    removeEvents(logEvents, endToken).stream()
        .filter(event -> !tokens.contains(event.token()))
        .forEach(events::add);
    events.sort(Comparator.comparing(ChangeEvent::token));
    return events;
  }

  private static List<ChangeEvent> removeEvents(Queue<ChangeEvent> queue, Token endToken) {
    List<ChangeEvent> events = new ArrayList<>();
    while (!queue.isEmpty() && !queue.element().token().isAfter(endToken)) {
      events.add(queue.remove());
    }
    return events;
  }
}
