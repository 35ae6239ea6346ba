package io.tidemark.server.archive;

import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.EntryId;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What one immutable file of an archive holds. Immutable.
 *
 * @param sequence the unit's number in its directory, from 1
 * @param forks the log's forks when the unit was written
 * @param previousId the archived entry that the unit follows; after a fork, it is not the last one
 * @param lastId the unit's last entry, or its checkpoint's
 * @param checkpoint null if the content is the entries after {@code previousId}, all of one term
 * @param compressedBytes the size of the compressed content
 * @param checksum the CRC-32C of the compressed content
 */
public record UnitMetadata(
    long sequence,
    int shard,
    long genesisId,
    List<Lineage.Fork> forks,
    EntryId previousId,
    EntryId lastId,
    @Nullable CheckpointContent checkpoint,
    long compressedBytes,
    long checksum) {
  static final String SUFFIX = ".unit";

  /** A checkpoint that replaces the log through {@code position}, as concatenated files. */
  public record CheckpointContent(long position, List<FileEntry> files) {}

  /** One of the files of a checkpoint, by its name in a node's log directory. */
  public record FileEntry(String name, long sizeBytes) {}

  /** Returns {@code SEQUENCE-HISTORY-TERM-INDEX.unit}, with the index of the first entry. */
  String formatFileName() {
    long historyId = genesisId;
    for (Lineage.Fork fork : forks) {
      historyId = fork.term() <= lastId.term() ? fork.historyId() : historyId;
    }
    return String.format(
        Locale.ROOT,
        "%010d-%016x-%d-%d%s",
        sequence,
        historyId,
        lastId.term(),
        computeFirstIndex(),
        SUFFIX);
  }

  /** Returns the first index whose id the unit records; for a checkpoint, that is its own. */
  long computeFirstIndex() {
    return checkpoint == null ? previousId.index() + 1 : lastId.index();
  }
}
