package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Interprets committed entries that are stored outside a node's log, such as an archive's. Of the
 * replicated states it keeps only the forks. One thread at a time changes it; its {@link #getLog}
 * is thread-safe.
 */
public final class LogCopy {
  /** Bounds the replay that precedes a cursor's first transaction. */
  private static final long SEEK_INTERVAL_BYTES = 64 << 20;

  private final CheckpointFiles files;
  private final SeekIndex seekIndex = new SeekIndex();
  private final EntryReader entryReader;
  private final AppliedLog log;
  private final List<LogState> seekStates = new ArrayList<>();
  private BiConsumer<String, byte[]> commandListener = (stateName, command) -> {};
  private long bytesSinceSeekState;

  /**
   * Opens a copy that starts after a checkpoint.
   *
   * @param directory holds the files of that checkpoint, and belongs to this object from now on
   * @param checkpointIndex its index, or 0 for the start of the log
   * @param source must have an applied entry before a reader or a checkpoint needs it
   */
  public LogCopy(Path directory, long checkpointIndex, EntrySource source, InstantSource clock)
      throws IOException {
    files = new CheckpointFiles(directory);
    LogTail tail = new LogTail(0);
    entryReader = new EntryReader(tail, seekIndex, files, error -> {});
    entryReader.setSource(source);
    log = new AppliedLog(tail, seekIndex, entryReader, clock);
    Checkpoint base =
        checkpointIndex == 0 ? Checkpoint.INITIAL : files.readCheckpoint(checkpointIndex);
    byte[] forks = base.snapshots().get(ForkStore.STATE_NAME);
    if (forks != null) {
      log.getForkStore().restoreSnapshot(forks);
    }
    log.restoreState(base.state());
    addSeekState();
  }

  /** Returns whether {@code fileName} can be that of a file of a checkpoint. */
  public static boolean isCheckpointFileName(String fileName) {
    return CheckpointFiles.isSnapshotFileName(fileName);
  }

  public CommittedLog getLog() {
    return log;
  }

  /** Returns the last applied entry. */
  public EntryId getLastId() {
    return log.getState().lastId();
  }

  /** Passes the state's name and the content of each later command to {@code listener}. */
  public void setCommandListener(BiConsumer<String, byte[]> listener) {
    commandListener = listener;
  }

  /** Applies the next entry, and passes the transactions that it completes to {@code output}. */
  public void applyEntry(StoredEntry entry, Consumer<LoggedTransaction> output) {
    if (EntryCodec.isCommand(entry.payload())) {
      ByteBuf body = EntryCodec.openBody(entry.payload());
      String stateName = FieldCodec.readName(body);
      byte[] command = FieldCodec.readBytes(body);
      if (stateName.equals(ForkStore.STATE_NAME)) {
        log.getForkStore().applyCommand(command);
      }
      commandListener.accept(stateName, command);
    }
    log.applyEntry(entry, id -> true, output);
    bytesSinceSeekState += entry.payload().length;
    if (bytesSinceSeekState >= SEEK_INTERVAL_BYTES) {
      addSeekState();
    }
  }

  /** Returns whether the last entry follows the genesis and is outside a large transaction. */
  public boolean allowsCheckpoint() {
    return log.getGenesis() != null && log.getState().firstChunkIndex() == 0;
  }

  /**
   * Writes a checkpoint after the last entry, and makes it the start of this copy. Returns its
   * files: the unresolved XA prepares, and then the checkpoint itself.
   */
  public List<Path> writeCheckpoint(long timeMillis) throws IOException {
    LogState state = log.getState();
    byte[] forks = log.getForkStore().saveSnapshot();
    var checkpoint =
        new Checkpoint(
            state, timeMillis, forks.length == 0 ? Map.of() : Map.of(ForkStore.STATE_NAME, forks));
    files.preservePrepares(state, entryReader);
    files.writeCheckpoint(checkpoint);
    seekStates.clear();
    addSeekState();
    files.deleteOtherCheckpoints(List.of(checkpoint), Long.MAX_VALUE);
    files.deleteResolvedPrepares(state);
    return files.listSnapshotFiles(state);
  }

  private void addSeekState() {
    seekStates.add(log.getState());
    seekIndex.setCheckpoints(seekStates);
    bytesSinceSeekState = 0;
  }
}
