package io.tidemark.protocol.snapshot;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.SnapshotCursor;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.Token;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Derives the snapshot cursor after each event of a batch from the cursor after the whole batch. A
 * batch holds either log events or rows of one chunk. Immutable and thread-safe.
 */
public final class EventCursors {
  private final List<ChangeEvent> events;
  private final Token endToken;
  private final ScanState endState;

  /** Creates the cursors of {@code events}, which {@code endCursor} follows. */
  public EventCursors(List<ChangeEvent> events, SnapshotCursor endCursor) {
    this.events = events;
    this.endToken = endCursor.getLogToken();
    this.endState = ScanState.fromCursor(endCursor);
  }

  /** Returns {@code batch} with a cursor in each token, if it is part of a snapshot. */
  public static EventBatch attachCursors(EventBatch batch) {
    SnapshotProgress snapshot = batch.snapshot();
    if (snapshot == null) {
      return batch;
    }
    var cursors = new EventCursors(batch.events(), snapshot.cursor());
    List<ChangeEvent> events = new ArrayList<>(batch.events().size());
    for (ChangeEvent event : batch.events()) {
      events.add(
          event.withToken(
              event.token().withCursor(cursors.getProgressAfter(events.size()).cursor())));
    }
    return new EventBatch(
        Collections.unmodifiableList(events),
        batch.resumeToken().withCursor(snapshot.cursor()),
        snapshot);
  }

  /** Returns the progress just after the event at {@code index}. */
  public SnapshotProgress getProgressAfter(int index) {
    ChangeEvent event = events.get(index);
    return event.operation() == Operation.READ
        ? endState.moveByRows(index + 1 - events.size(), event.key()).toProgress(endToken)
        : endState.toProgress(event.token());
  }
}
