package io.tidemark.server.archive;

import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.mysql.adoption.BackupSource;
import io.tidemark.server.fetch.TestShardLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/** Writes archives with small units from a {@link TestShardLog}. Stateless. */
public final class TestArchives {
  private TestArchives() {}

  /** Stores {@code backup} with one file, {@code table.ibd}, and returns it. */
  public static ArchivedBackup storeBackup(
      ShardArchive archive, ArchivedBackup backup, String mysqlVersion) throws IOException {
    Path source = Files.createDirectories(archive.spoolDirectory().resolve("backup"));
    Files.writeString(source.resolve("table.ibd"), "abc");
    var file =
        new BackupManifest.FileEntry(
            "table.ibd", 3, "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
    var manifest =
        new BackupManifest(
            1,
            new BackupSource(0, "a", backup.minPosition(), "", false, Map.of(), null),
            mysqlVersion,
            "",
            "",
            List.of(),
            List.of(file));
    archive
        .getBackups(backup.historyId())
        .uploadBackup(backup, new Backup(source, manifest), byteCount -> {});
    return backup;
  }

  /** Copies what {@code archive} lacks of the log of {@code shard}. */
  public static void copyLog(TestShardLog shard, LogArchive archive) throws Exception {
    shard.catchUpNodes();
    try (ArchiveWriter writer =
        ArchiveWriter.open(archive, 1 << 12, InstantSource.system(), unit -> {})) {
      new Archiver(TestShardLog.createFetcher(shard, () -> {}), writer).copyCommittedLog();
      writer.writeHead(0);
    }
  }
}
