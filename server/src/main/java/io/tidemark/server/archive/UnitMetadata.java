package io.tidemark.server.archive;

import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.EntryId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The trailer of a unit. Immutable.
 *
 * @param name the unit's name; null in format 1
 * @param forks the log's forks when the unit was written
 * @param checkpoint null if the content is entries
 * @param compressedBytes the size of the compressed content
 * @param checksum the CRC-32C of the compressed content
 */
public record UnitMetadata(
    @Nullable String name,
    int shard,
    long genesisId,
    List<Lineage.Fork> forks,
    EntryId previousId,
    EntryId lastId,
    @Nullable CheckpointContent checkpoint,
    long compressedBytes,
    long checksum) {
  /** A checkpoint that replaces the log through {@code position}, as concatenated files. */
  public record CheckpointContent(long position, List<FileEntry> files) {}

  /** One of the files of a checkpoint, by its name in a node's log directory. */
  public record FileEntry(String name, long sizeBytes) {}

  /** Returns the histories that the writer knew. */
  public Lineage toLineage() {
    return new Lineage(genesisId, forks);
  }
}
