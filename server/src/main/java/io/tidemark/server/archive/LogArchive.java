package io.tidemark.server.archive;

import io.tidemark.server.archive.store.DirectoryStore;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The objects of one log of one shard: its units and its head. Thread-safe.
 *
 * @param prefix the start of their keys; empty, or ending with a slash
 * @param spoolDirectory an existing local directory for units in transit
 */
public record LogArchive(ObjectStore store, String prefix, int shard, Path spoolDirectory) {
  @FunctionalInterface
  private interface UnitAction<T> {
    T apply(UnitReader reader, UnitMetadata metadata) throws IOException;
  }

  /** Returns the archive whose objects are directly in {@code directory}. */
  public static LogArchive ofDirectory(Path directory, int shard, Path spoolDirectory) {
    return new LogArchive(new DirectoryStore(directory), "", shard, spoolDirectory);
  }

  /** Returns the archive's path or URL. */
  public String describeLocation() {
    return store.describeKey(prefix);
  }

  /** Lists all units. */
  public ArchiveIndex loadIndex() throws IOException {
    return loadIndexFrom(EntryId.NONE);
  }

  /** Returns the head, which is empty if none was written. */
  public ArchiveHead readHead() throws IOException {
    return Objects.requireNonNullElse(
        JsonObjects.readRecord(store, prefix + ArchiveHead.NAME, ArchiveHead.class),
        ArchiveHead.EMPTY);
  }

  /** Verifies {@code unit}, and returns its metadata. */
  public UnitMetadata readMetadata(Unit unit) throws IOException {
    return readUnit(unit.name(), (reader, metadata) -> metadata);
  }

  /** Verifies {@code unit}, and returns its entries. A checkpoint has none. */
  public List<StoredEntry> readEntries(Unit unit) throws IOException {
    return readUnit(
        unit.name(),
        (reader, metadata) -> unit.isCheckpoint() ? List.of() : reader.readEntries(metadata));
  }

  /** Throws if a unit is missing between the oldest one and {@code head}, which was read first. */
  public void checkComplete(ArchiveHead head, ArchiveIndex index) throws DamagedArchiveException {
    EntryId previousId = null;
    for (ArchiveIndex.Span span : index.getSpans()) {
      if (previousId != null && !previousId.equals(span.unit().previousId())) {
        throw createMissingUnitError(previousId);
      }
      previousId = span.getLastId();
    }
    if (!index.getLastId().isAtLeast(head.lastId())) {
      throw createMissingUnitError(index.getLastId());
    }
    if (!index.getUnits().isEmpty()
        && index.listCheckpoints().isEmpty()
        && index.findSpanAfter(EntryId.NONE) == null) {
      throw createMissingUnitError(EntryId.NONE);
    }
  }

  /** Returns the error for an archive that lacks the unit after {@code previousId}. */
  public DamagedArchiveException createMissingUnitError(EntryId previousId) {
    return new DamagedArchiveException(
        "%s is damaged: a unit is missing after entry %d of term %d"
            .formatted(describeLocation(), previousId.index(), previousId.term()));
  }

  /** Lists at least the units that end at or after {@code firstId}. */
  ArchiveIndex loadIndexFrom(EntryId firstId) throws IOException {
    List<Unit> units = new ArrayList<>();
    String startAfter = firstId.equals(EntryId.NONE) ? "" : Unit.formatNamePrefix(firstId);
    for (String name : store.listNames(prefix, startAfter)) {
      Unit unit = Unit.isFormat1Name(name) ? readFormat1Unit(name) : Unit.parseName(name);
      if (unit != null) {
        units.add(unit);
      }
    }
    return new ArchiveIndex(units);
  }

  /** Verifies the checkpoint {@code unit}, and writes its files into {@code directory}. */
  UnitMetadata extractCheckpoint(Unit unit, Path directory) throws IOException {
    return readUnit(
        unit.name(),
        (reader, metadata) -> {
          reader.extractFiles(Objects.requireNonNull(metadata.checkpoint()), directory);
          return metadata;
        });
  }

  void writeHead(ArchiveHead head) throws IOException {
    JsonObjects.writeRecord(store, prefix + ArchiveHead.NAME, head);
  }

  private Unit readFormat1Unit(String name) throws IOException {
    UnitMetadata metadata = readUnit(name, (reader, trailer) -> trailer);
    UnitMetadata.CheckpointContent checkpoint = metadata.checkpoint();
    return new Unit(
        name,
        metadata.previousId(),
        metadata.lastId(),
        checkpoint == null ? CommittedLog.NO_POSITION : checkpoint.position(),
        checkpoint != null);
  }

  private <T> T readUnit(String name, UnitAction<T> action) throws IOException {
    String location = store.describeKey(prefix + name);
    Path file = Files.createTempFile(spoolDirectory, "unit", null);
    try {
      try {
        store.downloadFile(prefix + name, file);
      } catch (NoSuchFileException e) {
        throw new DamagedArchiveException(location + " is missing", e);
      }
      var reader = new UnitReader(file, location);
      UnitMetadata metadata = reader.readMetadata();
      if (!Objects.equals(metadata.name(), Unit.isFormat1Name(name) ? null : name)) {
        throw new DamagedArchiveException(location + " was renamed from " + metadata.name());
      }
      if (metadata.shard() != shard) {
        throw new IOException(
            "%s belongs to shard %d, not to shard %d; use one directory per shard"
                .formatted(location, metadata.shard(), shard));
      }
      return action.apply(reader, metadata);
    } finally {
      Files.deleteIfExists(file);
    }
  }
}
