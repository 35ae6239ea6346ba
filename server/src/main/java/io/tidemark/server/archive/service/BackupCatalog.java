package io.tidemark.server.archive.service;

import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.BackupArchive;
import io.tidemark.server.archive.DamagedArchiveException;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.log.Lineage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The archive's backups as of the last {@link #refreshBackups}, which is for one thread.
 * Thread-safe.
 */
final class BackupCatalog {
  private final ShardArchive archive;

  /** Manifests are immutable, and large if the shard has many tables. */
  private final Map<ArchivedBackup, MysqlVersion> versions = new HashMap<>();

  private volatile List<ArchivedBackup> backups = List.of();

  BackupCatalog(ShardArchive archive) {
    this.archive = archive;
  }

  /**
   * Lists the backups of the log {@code genesisId} whose MySQL can apply its end.
   *
   * @param logVersion the version that wrote the log's last transaction, or null if it has none
   * @throws IOException also if this node sees another archive than the leader does
   */
  void refreshBackups(long genesisId, @Nullable MysqlVersion logVersion) throws IOException {
    if (!archive.listGenesisIds().contains(genesisId)) {
      throw new IOException(
          archive.store().describeKey("")
              + " lacks this shard's log; archive.url must be the same location on all nodes");
    }
    BackupArchive stored = archive.getBackups(genesisId);
    List<ArchivedBackup> listed = stored.listBackups();
    versions.keySet().retainAll(listed);
    List<ArchivedBackup> applicable = new ArrayList<>();
    for (ArchivedBackup backup : listed) {
      MysqlVersion version = readVersion(stored, backup);
      if (version != null && (logVersion == null || !version.hasOlderSeriesThan(logVersion))) {
        applicable.add(backup);
      }
    }
    backups = List.copyOf(applicable);
  }

  /**
   * Returns the backup from which the log's end can be restored and whose time is nearest to {@code
   * nowMillis}, or null. One from a clock that ran ahead must not hide those after it.
   *
   * @param minPosition the end of the archive's last gap, or of what the log does not reproduce
   */
  @Nullable ArchivedBackup findUsable(Lineage lineage, long minPosition, long nowMillis) {
    return backups.stream()
        .filter(backup -> backup.isInLineage(lineage) && backup.minPosition() >= minPosition)
        .min(Comparator.comparingLong(backup -> Math.abs(nowMillis - backup.timeMillis())))
        .orElse(null);
  }

  /**
   * Returns the least distance of a backup's time from {@code nowMillis}, or {@code defaultMillis}.
   */
  long getAgeMillis(long nowMillis, long defaultMillis) {
    return backups.stream()
        .mapToLong(backup -> Math.abs(nowMillis - backup.timeMillis()))
        .min()
        .orElse(defaultMillis);
  }

  boolean isEmpty() {
    return backups.isEmpty();
  }

  /** Returns null if the manifest is damaged, or has just been pruned. */
  private @Nullable MysqlVersion readVersion(BackupArchive stored, ArchivedBackup backup)
      throws IOException {
    if (!versions.containsKey(backup)) {
      try {
        versions.put(backup, MysqlVersion.parse(stored.readManifest(backup).mysqlVersion()));
      } catch (DamagedArchiveException e) {
        LoggerFactory.getLogger(BackupCatalog.class).warn("Ignoring a backup: {}", e.getMessage());
      }
    }
    return versions.get(backup);
  }
}
