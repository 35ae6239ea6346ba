package io.tidemark.server.log;

import io.tidemark.server.log.store.CorruptLogException;
import io.tidemark.server.log.store.EntryExtent;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads committed entries from the tail or the store, and never an uncommitted one. Thread-safe.
 */
final class EntryReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryReader.class);

  private final LogTail tail;
  private final SeekIndex seekIndex;
  private final CheckpointFiles files;
  private final Consumer<CorruptLogException> corruptionListener;
  private volatile @Nullable SegmentStore store;
  private volatile @Nullable EntrySource source;

  EntryReader(
      LogTail tail,
      SeekIndex seekIndex,
      CheckpointFiles files,
      Consumer<CorruptLogException> corruptionListener) {
    this.tail = tail;
    this.seekIndex = seekIndex;
    this.files = files;
    this.corruptionListener = corruptionListener;
  }

  void setStore(@Nullable SegmentStore newStore) {
    store = newStore;
    source = newStore == null ? null : newStore::readEntries;
  }

  /** Reads from {@code newSource} instead of a store. */
  void setSource(EntrySource newSource) {
    source = newSource;
  }

  /**
   * Returns at least one entry from the applied index {@code fromIndex} on.
   *
   * @throws PositionExpiredException for {@code position}, if that entry is no longer retained
   */
  List<StoredEntry> readEntries(long fromIndex, long position) throws IOException {
    StoredEntry tailEntry = tail.getEntry(fromIndex);
    if (tailEntry != null) {
      return List.of(tailEntry);
    }
    checkRetained(fromIndex, position);
    // From the tail's first index on, the store may hold entries that a leader will overwrite.
    long committedCount = tail.getFirstIndex() - fromIndex;
    List<StoredEntry> entries = readFromStore(fromIndex);
    if (entries.isEmpty() || committedCount <= 0) {
      checkRetained(fromIndex, position);
      throw new IOException("entry " + fromIndex + " is unavailable until the log is repaired");
    }
    return entries.subList(0, (int) Math.min(entries.size(), committedCount));
  }

  /** Implements {@link LoggedTransaction#pollCorrection}, from an entry of that transaction on. */
  byte @Nullable [] findCorrection(long fromIndex, TransactionLocation location)
      throws IOException {
    long term = readEntries(fromIndex, location.position()).get(0).term();
    for (long index = fromIndex + 1; index <= tail.getLastIndex(); ) {
      for (StoredEntry entry : readEntries(index, location.position())) {
        if (entry.term() != term) {
          return new byte[0];
        }
        byte[] statement = EntryCodec.decodeCorrection(entry.payload(), location.info().gtid());
        if (statement != null) {
          return statement;
        }
        index++;
      }
    }
    return null;
  }

  /** Like {@link SegmentStore#locateEntries}. Only entries before the tail are committed. */
  void locateEntries(long fromIndex, Consumer<EntryExtent> listener) throws IOException {
    SegmentStore currentStore = store;
    long endIndex = tail.getFirstIndex();
    if (currentStore != null) {
      currentStore.locateEntries(
          fromIndex,
          extent -> {
            if (extent.index() < endIndex) {
              listener.accept(extent);
            }
          });
    }
  }

  /** Returns the first index of the segment after that of {@code index}, or 0 if there is none. */
  long findNextSegmentIndex(long index) {
    SegmentStore currentStore = store;
    return currentStore == null
        ? 0
        : Objects.requireNonNullElse(currentStore.findNextSegmentIndex(index), 0L);
  }

  /** Loads and indexes the segment that starts at {@code firstIndex}, if it precedes the tail. */
  void loadSegment(long firstIndex) {
    try {
      if (firstIndex < tail.getFirstIndex()) {
        readFromStore(firstIndex);
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot read entry {} ahead of a replay", firstIndex, e);
    }
  }

  /** Opens the copy that retention made of an unresolved XA prepare, at {@code offset}. */
  InputStream openPreservedPrepare(long position, long offset) throws IOException {
    Path file = files.getPreparedFile(position);
    if (Files.notExists(file)) {
      throw createExpiredError(position);
    }
    if (offset == 0) {
      verifyFile(file);
    }
    InputStream input = new BufferedInputStream(new FileInputStream(file.toFile()));
    input.skipNBytes(offset);
    return input;
  }

  /** Reports and throws the corruption of a checkpoint or prepared file. */
  void verifyFile(Path file) throws IOException {
    if (!CheckpointFiles.isIntact(file) || files.isTruncatedPrepare(file, seekIndex.getBase())) {
      var error = new CorruptLogException(file);
      corruptionListener.accept(error);
      throw error;
    }
  }

  PositionExpiredException createExpiredError(long position) {
    return new PositionExpiredException(position, seekIndex.getBase().getPosition() + 1);
  }

  private List<StoredEntry> readFromStore(long fromIndex) throws IOException {
    EntrySource currentSource = source;
    try {
      return currentSource == null ? List.of() : currentSource.readEntries(fromIndex);
    } catch (CorruptLogException e) {
      corruptionListener.accept(e);
      throw e;
    }
  }

  private void checkRetained(long index, long position) {
    if (index <= seekIndex.getBase().getIndex()) {
      throw createExpiredError(position);
    }
  }
}
