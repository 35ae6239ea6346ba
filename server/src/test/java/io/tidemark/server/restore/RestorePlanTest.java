package io.tidemark.server.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.protocol.Token;
import io.tidemark.server.archive.LogArchive;
import io.tidemark.server.archive.TestArchives;
import io.tidemark.server.archive.Unit;
import io.tidemark.server.fetch.TestShardLog;
import io.tidemark.server.log.Genesis;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.TestTransactions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In these logs, the transaction at position N is the entry N + 2 until the first fork. */
class RestorePlanTest {
  private static final long GENESIS_ID = TestTransactions.GENESIS.historyId();
  private static final RestoreTarget END = new RestoreTarget.End();

  @TempDir private Path directory;
  private TestShardLog shard;
  private LogArchive archive;

  @BeforeEach
  void archiveLog() throws Exception {
    shard = new TestShardLog(directory, TestTransactions.GENESIS);
    archive = LogArchive.ofDirectory(directory.resolve("archive"), 0, directory);
    shard.appendTransactions(100, 1000);
    TestArchives.copyLog(shard, archive);
  }

  @AfterEach
  void closeShard() throws IOException {
    shard.close();
  }

  @Test
  void refusesATargetOutsideTheBackupAndTheArchive() throws IOException {
    assertThat(resolve(50, END)).isEqualTo(100);
    assertThat(resolve(50, createTarget(50))).isEqualTo(50);
    assertRefused(50, createTarget(49), "the target precedes the backup");
    assertRefused(
        50, createTarget(101), "ends before position 101; it can be restored through position 100");
    assertRefused(101, END, "does not continue the backup");
    assertRefused(50, new RestoreTarget.Time(Instant.now()), "may lack transactions");
    assertRefused(50, new RestoreTarget.Transaction(Token.endOf(7, 0, 60)), "history is not in");
    assertRefused(50, new RestoreTarget.Transaction(Token.endOf(GENESIS_ID, 1, 60)), "of shard 1");
  }

  @Test
  void needsOnlyTheUnitsFromTheBackupToTheTargetAndAllOfThose() throws IOException {
    for (Unit unit : archive.loadIndex().getUnits()) {
      Path file = directory.resolve("archive").resolve(unit.name());
      byte[] content = Files.readAllBytes(file);
      boolean isNeeded = !unit.isCheckpoint() && unit.position() > 70 && unit.position() <= 80;
      Files.write(file, Arrays.copyOf(content, content.length - 1));
      if (isNeeded) {
        assertRefused(70, createTarget(80), unit.name() + " is damaged");
      } else if (unit.position() < 60 || unit.position() > 90) {
        assertThat(resolve(70, createTarget(80))).isEqualTo(80);
      }
      Files.delete(file);
      if (unit.isCheckpoint()) {
        assertThat(resolve(70, END)).isEqualTo(100);
      } else if (unit.position() > 70) {
        assertRefused(70, END, "a unit is missing");
      }
      Files.write(file, content);
    }
  }

  @Test
  void refusesATimeBeforeTheDataOfAnAdoptedShard() throws Exception {
    var genesis =
        new Genesis(
            HistoryIds.createInitial(),
            TestTransactions.GENESIS.baseGtidSet(),
            true,
            Catalog.EMPTY);
    LogArchive adopted = LogArchive.ofDirectory(directory.resolve("adopted-archive"), 0, directory);
    try (var adoptedShard = new TestShardLog(directory.resolve("adopted"), genesis)) {
      adoptedShard.appendTransactions(1, 1000);
      TestArchives.copyLog(adoptedShard, adopted);
    }
    assertThatThrownBy(
            () ->
                RestorePlan.create(
                        ArchiveListing.load(adopted),
                        Token.endOf(genesis.historyId(), 0, 0),
                        new RestoreTarget.Time(Instant.EPOCH))
                    .close())
        .hasMessageContaining("the target precedes the backup");
  }

  @Test
  void followsOnlyTheSurvivingHistory() throws Exception {
    shard.forkLog(62, TestShardLog.NODE_IDS);
    shard.appendTransactions(10, 1000);
    TestArchives.copyLog(shard, archive);

    assertThat(resolve(60, END)).isEqualTo(70);
    assertThat(resolve(50, createTarget(60))).isEqualTo(60);
    assertRefused(50, createTarget(61), "discarded the transactions after position 60");
    assertRefused(61, END, "does not continue the backup: the backup has position 61");
  }

  @Test
  void crossesNoGapAndUsesNoEntryThatAForkDiscardedBeforeIt() throws Exception {
    shard.forkLog(92, TestShardLog.NODE_IDS);
    shard.appendTransactions(400, 1000);
    shard.catchUpNodes();
    for (String nodeId : TestShardLog.NODE_IDS) {
      shard.getNode(nodeId).applyRetention();
    }
    TestArchives.copyLog(shard, archive);
    long forkId = ArchiveListing.load(archive).lineage().getCurrentId();

    assertThat(resolve(50, createTarget(90))).isEqualTo(90);
    assertRefused(50, END, "has a gap");
    assertRefused(
        50, new RestoreTarget.Transaction(Token.endOf(forkId, 0, 91)), "through position 90");
    try (RestorePlan plan =
        RestorePlan.create(ArchiveListing.load(archive), Token.endOf(forkId, 0, 485), END)) {
      assertThat(plan.getTargetPosition()).isEqualTo(490);
    }
  }

  private void assertRefused(long backupPosition, RestoreTarget target, String expectedMessage) {
    assertThatThrownBy(() -> resolve(backupPosition, target)).hasMessageContaining(expectedMessage);
  }

  private long resolve(long backupPosition, RestoreTarget target) throws IOException {
    try (RestorePlan plan =
        RestorePlan.create(
            ArchiveListing.load(archive), Token.endOf(GENESIS_ID, 0, backupPosition), target)) {
      return plan.getTargetPosition();
    }
  }

  private static RestoreTarget createTarget(long position) {
    return new RestoreTarget.Transaction(Token.endOf(GENESIS_ID, 0, position));
  }
}
