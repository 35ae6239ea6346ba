package io.tidemark.server.restore;

import io.tidemark.server.archive.ArchiveHead;
import io.tidemark.server.archive.ArchiveIndex;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.DamagedArchiveException;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.Unit;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.Lineage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An archived log at one time. Its writer can go on meanwhile. Immutable.
 *
 * @param lineage the histories that its last intact unit knows
 */
public record ArchiveListing(
    LogArchive archive, ArchiveHead head, ArchiveIndex index, Lineage lineage) {

  /** Lists {@code archive}, and throws if it has no unit. */
  public static ArchiveListing load(LogArchive archive) throws IOException {
    // In this order, the index has every unit that the head names.
    ArchiveHead head = archive.readHead();
    ArchiveIndex index = archive.loadIndex();
    List<Unit> units = index.getUnits();
    IOException failure = new IOException(archive.describeLocation() + " holds no archive");
    long lastTerm = index.getLastId().term();
    // A fork starts a term, so a damaged end hides none if a unit of its term is intact.
    for (int count = units.size();
        count > 0 && units.get(count - 1).lastId().term() == lastTerm;
        count--) {
      try {
        return new ArchiveListing(
            archive, head, index, archive.readMetadata(units.get(count - 1)).toLineage());
      } catch (DamagedArchiveException e) {
        failure = e;
      }
    }
    throw failure;
  }

  /** Lists the log of {@code archive} that has {@code target}: without one, its newest. */
  public static ArchiveListing load(ShardArchive archive, RestoreTarget target) throws IOException {
    List<Long> genesisIds = archive.listGenesisIds();
    long selectedId = genesisIds.get(0);
    for (long genesisId : genesisIds) {
      if (target instanceof RestoreTarget.Transaction transaction) {
        long historyId = transaction.token().historyId();
        if (historyId == genesisId || HistoryIds.isLaterFork(historyId, genesisId)) {
          selectedId = genesisId;
        }
      } else if (!(target instanceof RestoreTarget.Time time)
          || HistoryIds.getCreationTimeMs(genesisId) <= time.time().toEpochMilli()) {
        selectedId = genesisId;
      }
    }
    return load(archive.getLog(selectedId));
  }

  /**
   * Returns those of {@code backups} that should precede {@code target}, newest first. If there is
   * none, it returns the oldest, whose data then decides.
   */
  public List<ArchivedBackup> selectBackups(List<ArchivedBackup> backups, RestoreTarget target)
      throws IOException {
    List<ArchivedBackup> usable =
        backups.stream().filter(backup -> backup.isInLineage(lineage)).toList();
    if (usable.isEmpty()) {
      throw new IOException("the log " + archive.describeLocation() + " has no backup yet");
    }
    List<ArchivedBackup> preceding = new ArrayList<>(usable);
    preceding.removeIf(backup -> !precedesTarget(backup, target));
    Collections.reverse(preceding);
    return preceding.isEmpty() ? usable.subList(0, 1) : preceding;
  }

  private boolean precedesTarget(ArchivedBackup backup, RestoreTarget target) {
    if (target instanceof RestoreTarget.Transaction transaction) {
      return backup.maxPosition() <= transaction.token().position();
    }
    // A backup can be ahead of the archived log, if the shard was lost during an outage of uploads.
    Unit last = index.getUnits().get(index.getUnits().size() - 1);
    return backup.maxPosition() <= last.position()
        && (!(target instanceof RestoreTarget.Time time)
            || backup.timeMillis() <= time.time().toEpochMilli());
  }
}
