package io.tidemark.server.archive;

import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Appends to an archive's directory, which it locks. Entries become durable in units, each of one
 * term. Closing it discards an unfinished unit. Not thread-safe.
 */
public final class ArchiveWriter implements Closeable {
  /** The uncompressed size at which a unit ends. */
  public static final long DEFAULT_UNIT_BYTES = 64 << 20;

  private static final String LOCK_FILE_NAME = "archive.lock";
  private static final String TEMPORARY_FILE_NAME = "unit.tmp";

  /** Supplies a part of a checkpoint's file: empty at its end, and null if it is unavailable. */
  @FunctionalInterface
  interface FileSource {
    byte @Nullable [] readFile(String fileName, long offset) throws InterruptedException;
  }

  private final Path directory;
  private final int shard;
  private final long unitBytes;
  private final FileChannel lockFile;
  private final ArchiveIndex index;
  private @Nullable UnitWriter unit;
  private EntryId unitPreviousId;
  private EntryId lastId;
  private Lineage lineage;

  private ArchiveWriter(
      Path directory, int shard, long unitBytes, FileChannel lockFile, ArchiveIndex index) {
    this.directory = directory;
    this.shard = shard;
    this.unitBytes = unitBytes;
    this.lockFile = lockFile;
    this.index = index;
    lastId = index.getLastId();
    unitPreviousId = lastId;
    lineage = new Lineage(index.getGenesisId(), List.of());
  }

  /** Opens or creates the archive of {@code shard}, and verifies the content of its last unit. */
  public static ArchiveWriter open(Path directory, int shard, long unitBytes) throws IOException {
    PrivateFiles.createDirectories(directory);
    DurableFiles.sync(PrivateFiles.getDirectory(directory));
    FileChannel lockFile =
        FileChannel.open(
            directory.resolve(LOCK_FILE_NAME),
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PrivateFiles.OWNER_ONLY);
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException("another process is writing the archive " + directory);
      }
      ArchiveIndex index = ArchiveIndex.load(directory, shard);
      List<UnitMetadata> units = index.getUnits();
      if (!units.isEmpty()) {
        UnitReader.readEntries(directory, units.get(units.size() - 1), entry -> {});
      }
      return new ArchiveWriter(directory, shard, unitBytes, lockFile, index);
    } catch (IOException | RuntimeException e) {
      lockFile.close();
      throw e;
    }
  }

  /** Returns the finished units. */
  public ArchiveIndex getIndex() {
    return index;
  }

  /** Returns a request for what follows the last appended entry. */
  FetchRequest createRequest(int maxBytes) {
    return createRequestAfter(lastId, maxBytes);
  }

  FetchRequest createRequestAfter(EntryId previousId, int maxBytes) {
    return FetchRequest.of(shard, lineage.genesisId(), previousId, maxBytes);
  }

  EntryId getLastId() {
    return lastId;
  }

  /** Appends the entries of a response to {@link #createRequest}. */
  void appendEntries(FetchResponse response) throws IOException {
    for (StoredEntry entry : response.entries()) {
      if (unit != null && (entry.term() != lastId.term() || unit.getContentBytes() >= unitBytes)) {
        finishUnit();
      }
      if (unit == null) {
        unit = new UnitWriter(directory.resolve(TEMPORARY_FILE_NAME));
      }
      unit.writeContent(Records.encodeRecords(new byte[0], List.of(entry)));
      lastId = entry.getId();
      setLineage(response.header());
    }
  }

  /** Continues at the base of {@code header}, and returns false if its files were unavailable. */
  boolean appendCheckpoint(FetchResponse.Header header, FileSource source)
      throws IOException, InterruptedException {
    finishUnit();
    CommittedEntries.Base base = Objects.requireNonNull(header.base());
    List<UnitMetadata.FileEntry> files = new ArrayList<>();
    try (var writer = new UnitWriter(directory.resolve(TEMPORARY_FILE_NAME))) {
      for (String fileName : base.fileNames()) {
        long startOffset = writer.getContentBytes();
        byte[] part;
        do {
          part = source.readFile(fileName, writer.getContentBytes() - startOffset);
          if (part == null) {
            return false;
          }
          writer.writeContent(part);
        } while (part.length > 0);
        files.add(new UnitMetadata.FileEntry(fileName, writer.getContentBytes() - startOffset));
      }
      lastId = base.id();
      setLineage(header);
      publishUnit(writer, new UnitMetadata.CheckpointContent(base.position(), files));
      return true;
    }
  }

  /** Continues after the archived entry {@code commonId}. The next unit records that. */
  void rewindTo(EntryId commonId) throws IOException {
    finishUnit();
    lastId = commonId;
    unitPreviousId = commonId;
  }

  /** Makes all appended entries durable. */
  void finishUnit() throws IOException {
    try (UnitWriter writer = unit) {
      unit = null;
      if (writer != null) {
        publishUnit(writer, null);
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      if (unit != null) {
        unit.close();
      }
    }
  }

  private void setLineage(FetchResponse.Header header) {
    lineage = new Lineage(header.genesisId(), header.forks());
  }

  private void publishUnit(UnitWriter writer, UnitMetadata.@Nullable CheckpointContent checkpoint)
      throws IOException {
    long sequence = index.getUnits().size() + 1L;
    index.addUnit(
        writer.finishUnit(
            new UnitMetadata(
                sequence,
                shard,
                lineage.genesisId(),
                lineage.forks(),
                unitPreviousId,
                lastId,
                checkpoint,
                0,
                0)));
    unitPreviousId = lastId;
  }
}
