package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.mysql.adoption.Placement;
import io.tidemark.server.archive.store.DirectoryStore;
import io.tidemark.server.fetch.TestShardLog;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.TestTransactions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardArchiveTest {
  private static final long GENESIS_ID = TestTransactions.GENESIS.historyId();

  @TempDir private Path directory;
  private ShardArchive archive;

  @BeforeEach
  void createArchive() {
    archive = new ShardArchive(new DirectoryStore(directory.resolve("archive")), 0, directory);
  }

  @Test
  void admitsOnlyARestoreThatReplacesTheOwner() throws IOException {
    Placement original = createPlacement("production", "db1:7102", 1);
    long restoredId = HistoryIds.createRestored();
    archive.claimOwnership(GENESIS_ID, original);

    assertRefused(restoredId, createPlacement("drill", "db1:7102", 1));
    assertRefused(restoredId, createPlacement("production", "drill1:7102", 1));
    assertRefused(HistoryIds.createInitial(), original);
    assertThat(archive.listGenesisIds()).containsExactly(GENESIS_ID);

    archive.claimOwnership(restoredId, createPlacement("production", "db2:7102", 2));
    archive.claimOwnership(GENESIS_ID, original);
    assertThat(archive.listGenesisIds()).containsExactly(GENESIS_ID, restoredId);
    assertRefused(restoredId + 1, original);
  }

  @Test
  void pruningKeepsWhatTheLastBackupBeforeTheRetentionNeeds() throws Exception {
    var lineage = new Lineage(GENESIS_ID, List.of());
    LogArchive log = archive.getLog(GENESIS_ID);
    BackupArchive backups = archive.getBackups(GENESIS_ID);
    try (var shard = new TestShardLog(directory.resolve("nodes"), TestTransactions.GENESIS)) {
      shard.appendTransactions(300, 1000);
      TestArchives.copyLog(shard, log);
    }
    storeBackup(1_000, 50);
    ArchivedBackup oldest = storeBackup(2_000, 150);
    ArchivedBackup newest = storeBackup(3_000, 250);
    List<Unit> units = log.loadIndex().getUnits();

    archive.pruneExpired(lineage, 3_000, Duration.ofMillis(2_001), Duration.ofHours(1));
    assertThat(log.loadIndex().getUnits()).isEqualTo(units);
    archive.pruneExpired(lineage, 3_999, Duration.ofSeconds(1), Duration.ofSeconds(1));

    assertThat(backups.listBackups()).containsExactly(oldest, newest);
    assertThat(archive.store().listNames(backups.prefix() + "backup-parts/", "")).hasSize(2);
    ArchiveIndex index = log.loadIndex();
    log.checkComplete(log.readHead(), index);
    assertThat(index.getUnits().get(0).position()).isBetween(100L, 150L);
    try (ArchivedLog rest = ArchivedLog.open(log, index, ArchivedLog.findStart(log, index, 150))) {
      List<Long> positions = new ArrayList<>();
      while (rest.advance(transaction -> positions.add(transaction.getPosition()))) {
        assertThat(positions).isNotEmpty();
      }
      assertThat(positions).contains(151L).endsWith(300L);
    }
    archive.pruneExpired(lineage, 10_000, Duration.ofSeconds(1), Duration.ofHours(1));
    assertThat(backups.listBackups()).as("the last backup never expires").containsExactly(newest);
  }

  @Test
  void aClockThatJumpsAheadExpiresNoRecentBackupAndItsOwnBackupExpiresInOrder() throws IOException {
    var lineage = new Lineage(GENESIS_ID, List.of());
    BackupArchive backups = archive.getBackups(GENESIS_ID);
    Duration retention = Duration.ofSeconds(3);
    Duration interval = Duration.ofSeconds(1);
    List<ArchivedBackup> expected =
        List.of(
            storeBackup(1_000, 10),
            storeBackup(2_000, 20),
            storeBackup(3_000, 30),
            storeBackup(999_000, 40));
    archive.pruneExpired(lineage, 999_000, retention, interval);
    assertThat(backups.listBackups()).isEqualTo(expected);

    storeBackup(5_000, 50);
    assertThat(backups.listBackups()).extracting(ArchivedBackup::minPosition).isSorted();
    for (long second = 6; second <= 8; second++) {
      storeBackup(1_000 * second, 10 * second);
    }
    archive.pruneExpired(lineage, 8_000, retention, interval);
    assertThat(backups.listBackups())
        .extracting(ArchivedBackup::minPosition)
        .containsExactly(50L, 60L, 70L, 80L);
  }

  @Test
  void findsEveryChangedByteOfABackup() throws Exception {
    ArchivedBackup backup = storeBackup(1_000, 1);
    BackupArchive backups = archive.getBackups(GENESIS_ID);
    BackupManifest manifest = backups.readManifest(backup);
    backups.downloadBackup(backup, manifest, directory.resolve("intact"));
    assertThat(directory.resolve("intact/table.ibd")).hasContent("abc");
    String key = backups.prefix() + "backup-parts/" + backup.formatName() + ".0.zst";
    byte[] part = archive.store().readObject(key);

    for (int offset = 0; offset < part.length; offset++) {
      byte[] changed = part.clone();
      changed[offset] ^= 4;
      archive.store().writeObject(key, changed);
      assertThatThrownBy(() -> backups.verifyBackup(backup, manifest))
          .hasMessageContaining(".0.zst is damaged");
    }
  }

  private void assertRefused(long genesisId, Placement placement) {
    assertThatThrownBy(() -> archive.claimOwnership(genesisId, placement))
        .hasMessageContaining("set archive.url to an unused location");
  }

  private ArchivedBackup storeBackup(long timeMillis, long position) throws IOException {
    return TestArchives.storeBackup(
        archive, new ArchivedBackup(timeMillis, position, position + 1, GENESIS_ID), "9.3.0");
  }

  private static Placement createPlacement(String clusterId, String address, int generation) {
    return new Placement(clusterId, List.of(new Placement.Voter(0, "s0-a", address, generation)));
  }
}
