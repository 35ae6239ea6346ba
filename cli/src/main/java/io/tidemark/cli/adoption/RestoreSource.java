package io.tidemark.cli.adoption;

import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.mysql.adoption.Restore;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.BackupArchive;
import io.tidemark.server.archive.DamagedArchiveException;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.restore.ArchiveListing;
import io.tidemark.server.restore.UnusableBackupException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The backup of a restore, and the log that continues it. Immutable.
 *
 * @param log null for a restore of only the backup
 */
record RestoreSource(Restore.Source backup, @Nullable ArchiveListing log) {
  /** Opens the results of {@code backup} and {@code archive}. */
  static RestoreSource openDirectories(
      Path backupDirectory, @Nullable Path logDirectory, int shard, SpoolDirectory spool)
      throws IOException {
    Backup backup = Backup.open(backupDirectory);
    if (logDirectory == null) {
      return new RestoreSource(backup, null);
    }
    if (backup.manifest() == null) {
      throw new CommandException(
          backupDirectory + " has no manifest, so no log can be shown to continue it");
    }
    return new RestoreSource(
        backup, ArchiveListing.load(LogArchive.ofDirectory(logDirectory, shard, spool.path())));
  }

  /** Opens {@code backup} of a cluster's archive. */
  static RestoreSource openArchive(BackupArchive backups, ArchivedBackup backup, ArchiveListing log)
      throws IOException {
    try {
      return new RestoreSource(
          new StoredBackup(backups, backup, backups.readManifest(backup)), log);
    } catch (DamagedArchiveException e) {
      throw new UnusableBackupException(e.getMessage(), e);
    }
  }

  private record StoredBackup(BackupArchive backups, ArchivedBackup backup, BackupManifest manifest)
      implements Restore.Source {
    @Override
    public String describeLocation() {
      return backups.store().describeKey(backups.prefix() + "backups/" + backup.formatName());
    }

    @Override
    public MysqlVersion readVersion() {
      return MysqlVersion.parse(manifest.mysqlVersion());
    }

    @Override
    public void verifyFiles() throws IOException {
      try {
        backups.verifyBackup(backup, manifest);
      } catch (DamagedArchiveException e) {
        throw new UnusableBackupException(e.getMessage(), e);
      }
    }

    @Override
    public void copyTo(Path target) throws IOException {
      try {
        backups.downloadBackup(backup, manifest, target);
      } catch (DamagedArchiveException e) {
        throw new UnusableBackupException(e.getMessage(), e);
      }
    }
  }
}
