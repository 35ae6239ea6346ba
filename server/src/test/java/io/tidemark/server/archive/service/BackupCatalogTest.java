package io.tidemark.server.archive.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.adoption.Placement;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.TestArchives;
import io.tidemark.server.archive.store.DirectoryStore;
import io.tidemark.server.log.Lineage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCatalogTest {
  private static final Lineage LINEAGE = new Lineage(1, List.of(new Lineage.Fork(2, 20, 7)));

  @TempDir private Path directory;
  private ShardArchive archive;
  private BackupCatalog catalog;

  @BeforeEach
  void createArchive() throws IOException {
    archive = new ShardArchive(new DirectoryStore(directory), 0, directory);
    archive.claimOwnership(1, new Placement("production", List.of()));
    catalog = new BackupCatalog(archive);
  }

  @Test
  void usesNoBackupBeforeAGapOrOfADiscardedHistory() throws IOException {
    ArchivedBackup kept = storeBackup(1, 10, 20);
    storeBackup(2, 15, 21);
    catalog.refreshBackups(1, null);
    assertThat(catalog.findUsable(LINEAGE, 10, 2)).isEqualTo(kept);
    assertThat(catalog.findUsable(LINEAGE, 11, 2)).isNull();
  }

  @Test
  void aBackupFromAClockThatRanAheadHidesNoLaterOne() throws IOException {
    storeBackup(999_000, 10, 10);
    ArchivedBackup later = storeBackup(1_000, 11, 11);
    catalog.refreshBackups(1, null);
    assertThat(catalog.findUsable(LINEAGE, 0, 1_500)).isEqualTo(later);
    assertThat(catalog.getAgeMillis(1_500, 0)).isEqualTo(500);
  }

  @Test
  void usesNoBackupOfAnOlderMysqlSeriesThanTheLogOrWithADamagedManifest() throws IOException {
    ArchivedBackup backup = storeBackup(1, 10, 10);
    catalog.refreshBackups(1, MysqlVersion.parse("8.4.5"));
    assertThat(catalog.findUsable(LINEAGE, 0, 1)).isEqualTo(backup);

    String name = storeBackup(2, 11, 11).formatName();
    archive
        .store()
        .writeObject(archive.getBackups(1).prefix() + "backups/" + name + ".manifest", new byte[3]);
    catalog.refreshBackups(1, MysqlVersion.parse("9.3.0"));
    assertThat(catalog.findUsable(LINEAGE, 0, 1)).isNull();
  }

  @Test
  void refusesALocationThatLacksTheLeadersLog() {
    assertThatThrownBy(() -> catalog.refreshBackups(2, null))
        .hasMessageContaining("must be the same location on all nodes");
  }

  private ArchivedBackup storeBackup(long timeMillis, long minPosition, long maxPosition)
      throws IOException {
    return TestArchives.storeBackup(
        archive, new ArchivedBackup(timeMillis, minPosition, maxPosition, 1), "8.4.2");
  }
}
