package io.tidemark.server.archive;

import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCopy;
import io.tidemark.server.log.LoggedTransaction;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The surviving history of an archive as a {@link CommittedLog}. It starts at a checkpoint, and
 * grows as its owner calls {@link #advance}, until the archive's end, a gap or a missing unit. One
 * thread at a time advances it; its {@link #getLog} is thread-safe.
 */
public final class ArchivedLog implements Closeable {
  private static final int MAX_READ_AHEAD_COUNT = 8;

  private final Supplier<ArchiveIndex> indexes;
  private final Path directory;
  private final UnitCache units;
  private final LogCopy copy;
  private final Queue<StoredEntry> pendingEntries = new ArrayDeque<>();

  /** Opens the log after {@code checkpoint}, or at its first entry if that is null. */
  ArchivedLog(LogArchive archive, Supplier<ArchiveIndex> indexes, @Nullable Unit checkpoint)
      throws IOException {
    this.indexes = indexes;
    directory = Files.createTempDirectory(archive.spoolDirectory(), "checkpoint");
    long affordableCount = Runtime.getRuntime().maxMemory() / 16 / ArchiveWriter.DEFAULT_UNIT_BYTES;
    units =
        new UnitCache(
            archive, indexes, (int) Math.max(1, Math.min(MAX_READ_AHEAD_COUNT, affordableCount)));
    try {
      if (checkpoint != null) {
        archive.extractCheckpoint(checkpoint, directory);
      }
      long baseIndex = checkpoint == null ? 0 : checkpoint.lastId().index();
      copy = new LogCopy(directory, baseIndex, units, InstantSource.system());
    } catch (IOException | RuntimeException e) {
      DurableFiles.deleteRecursively(directory);
      throw e;
    }
  }

  /** Opens the log after {@code checkpoint}, or at its first entry if that is null. */
  public static ArchivedLog open(LogArchive archive, ArchiveIndex index, @Nullable Unit checkpoint)
      throws IOException {
    return new ArchivedLog(archive, () -> index, checkpoint);
  }

  /**
   * Returns the checkpoint from which to apply the transactions after {@code position}, or null if
   * only the log's first entry precedes them. Where the archive reaches back that far, it precedes
   * the XA transactions that are prepared at the last such checkpoint, because the writes beside a
   * prepared transaction decide whether its commit can be reproduced.
   */
  public static @Nullable Unit findStart(LogArchive archive, ArchiveIndex index, long position)
      throws IOException {
    List<Unit> checkpoints =
        index.listCheckpoints().stream().filter(unit -> unit.position() <= position).toList();
    if (checkpoints.isEmpty()) {
      return null;
    }
    Unit start = checkpoints.get(checkpoints.size() - 1);
    long preparePosition;
    try (ArchivedLog log = open(archive, index, start)) {
      List<LoggedTransaction> prepared = log.getLog().listPreparedTransactions();
      preparePosition = prepared.isEmpty() ? Long.MAX_VALUE : prepared.get(0).getPosition();
    }
    for (int count = checkpoints.size() - 1; start.position() > preparePosition; count--) {
      Unit earlier = count == 0 ? null : checkpoints.get(count - 1);
      if (!isContinuous(index, earlier == null ? EntryId.NONE : earlier.lastId(), start.lastId())) {
        break;
      }
      if (earlier == null) {
        return null;
      }
      start = earlier;
    }
    return start;
  }

  public CommittedLog getLog() {
    return copy.getLog();
  }

  /** Returns the last entry that this log has reached. */
  public EntryId getLastId() {
    return copy.getLastId();
  }

  /** See {@link LogCopy#setCommandListener}. */
  public void setCommandListener(BiConsumer<String, byte[]> listener) {
    copy.setCommandListener(listener);
  }

  /**
   * Adds the next entry, and passes the transactions that it completes to {@code output}. Returns
   * false if the archive lacks that entry.
   */
  public boolean advance(Consumer<LoggedTransaction> output) throws IOException {
    if (pendingEntries.isEmpty() && indexes.get().findSpanAfter(getLastId()) != null) {
      pendingEntries.addAll(units.readEntries(getLastId().index() + 1));
    }
    StoredEntry entry = pendingEntries.poll();
    if (entry != null) {
      copy.applyEntry(entry, output);
    }
    return entry != null;
  }

  @Override
  public void close() throws IOException {
    units.close();
    DurableFiles.deleteRecursively(directory);
  }

  /** Releases the loaded units, and returns the state to which a writer applies new entries. */
  LogCopy continueAsCopy() {
    units.clear();
    return copy;
  }

  private static boolean isContinuous(ArchiveIndex index, EntryId fromId, EntryId toId) {
    EntryId id = fromId;
    while (id.index() < toId.index()) {
      ArchiveIndex.Span span = index.findSpanAfter(id);
      if (span == null) {
        return false;
      }
      id = span.getLastId();
    }
    return true;
  }
}
