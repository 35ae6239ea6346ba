package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies each committed entry once, to the log and the replicated states, and captures consistent
 * checkpoints of both. Thread-safe; it does no I/O.
 */
final class LogApplier {
  private static final byte[] NO_RESULT = new byte[0];
  private static final int MAX_UNSAVED_CHECKPOINTS = 64;

  /** Retention by age deletes up to a checkpoint, so this sets its precision. */
  private static final int CHECKPOINTS_PER_RETENTION_AGE = 16;

  private final AppliedLog log;
  private final Map<String, ReplicatedState> states;
  private final LogSettings settings;
  private final InstantSource clock;
  private final Queue<Checkpoint> unsavedCheckpoints = new ArrayDeque<>();
  private long bytesSinceCheckpoint;
  private long lastCheckpointMillis;

  LogApplier(
      AppliedLog log,
      Map<String, ReplicatedState> states,
      LogSettings settings,
      InstantSource clock) {
    this.log = log;
    this.states = new HashMap<>(states);
    this.states.put(ForkStore.STATE_NAME, log.getForkStore());
    this.settings = settings;
    this.clock = clock;
    this.lastCheckpointMillis = clock.millis();
  }

  synchronized ApplyResult applyEntry(StoredEntry entry, Predicate<EntryId> isStored) {
    if (isApplied(entry.getId())) {
      return new ApplyResult(false, log.getLastPosition(), NO_RESULT);
    }
    byte[] result = EntryCodec.isCommand(entry.payload()) ? applyCommand(entry) : NO_RESULT;
    boolean isAccepted = log.applyEntry(entry, isStored);
    bytesSinceCheckpoint += entry.payload().length;
    if (bytesSinceCheckpoint >= settings.segmentBytes()) {
      captureCheckpoint();
    }
    return new ApplyResult(isAccepted, log.getLastPosition(), result);
  }

  /** Continues from {@code checkpoint}, unless the log is already beyond it. */
  synchronized void restoreCheckpoint(Checkpoint checkpoint) {
    if (isApplied(checkpoint.state().lastId())) {
      return;
    }
    checkpoint
        .snapshots()
        .forEach((name, snapshot) -> getReplicatedState(name).restoreSnapshot(snapshot));
    log.restoreState(checkpoint.state());
    unsavedCheckpoints.clear();
    bytesSinceCheckpoint = 0;
  }

  /** Removes and returns the oldest unsaved checkpoint, once the store holds its entry. */
  synchronized @Nullable Checkpoint pollCheckpoint(Predicate<EntryId> isStored) {
    long intervalMillis = settings.retentionAge().toMillis() / CHECKPOINTS_PER_RETENTION_AGE;
    if (bytesSinceCheckpoint > 0 && clock.millis() - lastCheckpointMillis >= intervalMillis) {
      captureCheckpoint();
    }
    Checkpoint oldest = unsavedCheckpoints.peek();
    return oldest != null && isStored.test(oldest.state().lastId())
        ? unsavedCheckpoints.remove()
        : null;
  }

  ReplicatedState getReplicatedState(String name) {
    ReplicatedState state = states.get(name);
    if (state == null) {
      throw new IllegalStateException("this node has no replicated state named '" + name + "'");
    }
    return state;
  }

  /** Raft delivers entries again after it has restarted within the process. */
  private boolean isApplied(EntryId id) {
    EntryId appliedId = log.getState().lastId();
    if (id.index() > appliedId.index()) {
      return false;
    }
    if (id.index() == appliedId.index() ? !id.equals(appliedId) : id.term() > appliedId.term()) {
      throw new IllegalStateException(
          "committed entry %s conflicts with applied entry %s; restart this node"
              .formatted(id, appliedId));
    }
    return true;
  }

  private byte[] applyCommand(StoredEntry entry) {
    ByteBuf body = EntryCodec.openBody(entry.payload());
    return getReplicatedState(FieldCodec.readName(body)).applyCommand(FieldCodec.readBytes(body));
  }

  /** A checkpoint never splits a large transaction, so retention and snapshots do not either. */
  private void captureCheckpoint() {
    LogState state = log.getState();
    if (state.genesis() == null
        || state.firstChunkIndex() != 0
        || unsavedCheckpoints.size() == MAX_UNSAVED_CHECKPOINTS) {
      return;
    }
    Map<String, byte[]> snapshots = new HashMap<>();
    states.forEach((name, replicated) -> snapshots.put(name, replicated.saveSnapshot()));
    // A peer of an older version can install a checkpoint that omits the unused states.
    snapshots.values().removeIf(snapshot -> snapshot.length == 0);
    lastCheckpointMillis = clock.millis();
    bytesSinceCheckpoint = 0;
    unsavedCheckpoints.add(new Checkpoint(state, lastCheckpointMillis, snapshots));
  }
}
