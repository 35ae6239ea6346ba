package io.tidemark.server.log;

import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The committed log as Raft entries, for readers that keep a copy of it. It pins nothing, so
 * retention can overtake a reader. Thread-safe; the methods that throw read from disk.
 */
public final class CommittedEntries {
  /**
   * The last committed entry that this node knows. Immutable.
   *
   * @param position the position of the last transaction up to that entry
   */
  public record End(EntryId id, long position) {}

  /**
   * The checkpoint just before the retained entries. Immutable.
   *
   * @param fileNames its prepared XA transactions, and then the checkpoint itself
   */
  public record Base(EntryId id, long position, List<String> fileNames) {}

  private final AppliedLog log;
  private final SeekIndex seekIndex;
  private final EntryReader entryReader;
  private final CheckpointFiles files;

  CommittedEntries(
      AppliedLog log, SeekIndex seekIndex, EntryReader entryReader, CheckpointFiles files) {
    this.log = log;
    this.seekIndex = seekIndex;
    this.entryReader = entryReader;
    this.files = files;
  }

  public End getEnd() {
    LogState state = log.getState();
    return new End(state.lastId(), state.getPosition());
  }

  public EntryId getBaseId() {
    return seekIndex.getBase().lastId();
  }

  public Base getBase() {
    LogState base = seekIndex.getBase();
    return new Base(
        base.lastId(),
        base.getPosition(),
        files.listSnapshotFiles(base).stream()
            .map(file -> String.valueOf(file.getFileName()))
            .toList());
  }

  /** Returns the histories through at least an earlier result of {@link #getEnd}. */
  public Lineage getLineage() {
    return log.getLineage();
  }

  /**
   * Returns the entries from {@code firstIndex} through {@code lastIndex}, or as many as fit into
   * {@code maxBytes} of records, but at least one. {@code lastIndex} must be committed.
   *
   * @throws PositionExpiredException if one of them is no longer retained
   */
  public List<StoredEntry> readEntries(long firstIndex, long lastIndex, int maxBytes)
      throws IOException {
    if (lastIndex > log.getState().getIndex()) {
      throw new IllegalArgumentException("lastIndex=" + lastIndex + " is not committed");
    }
    List<StoredEntry> entries = new ArrayList<>();
    long byteCount = 0;
    while (firstIndex + entries.size() <= lastIndex) {
      for (StoredEntry entry : entryReader.readEntries(firstIndex + entries.size(), 0)) {
        byteCount += Records.getRecordBytes(entry);
        if (entry.index() > lastIndex || (byteCount > maxBytes && !entries.isEmpty())) {
          return entries;
        }
        entries.add(entry);
      }
    }
    return entries;
  }

  /**
   * Returns up to {@code maxBytes} of a file of a {@link Base}, and none at its end. A read at
   * offset 0 first verifies the whole file.
   */
  public byte[] readBaseFile(String fileName, long offset, int maxBytes) throws IOException {
    Path file = files.resolveSnapshotFile(fileName);
    if (offset == 0) {
      entryReader.verifyFile(file);
    }
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(offset);
      return input.readNBytes(maxBytes);
    }
  }
}
