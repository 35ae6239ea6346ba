package io.tidemark.server.consensus;

import static io.tidemark.server.log.TestTransactions.GENESIS;
import static io.tidemark.server.log.TestTransactions.createTransaction;
import static io.tidemark.server.watermark.Watermark.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.log.EntryCodec;
import io.tidemark.server.log.LogSettings;
import io.tidemark.server.log.TestLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log has five times its size limit, and both peers have applied all of it. */
class RetentionGuardTest {
  private static final int SEGMENT_BYTES = 64 << 10;
  private static final long LAST_POSITION = 40;

  private TestLog log;
  private RetentionGuard guard;

  @BeforeEach
  void fillLog(@TempDir Path directory) throws IOException {
    log =
        new TestLog(
            directory, new LogSettings(SEGMENT_BYTES, 4L * SEGMENT_BYTES, Duration.ofHours(1), 0));
    log.appendPayload(EntryCodec.encodeGenesis(GENESIS));
    for (long position = 1; position <= LAST_POSITION; position++) {
      log.appendTransaction(createTransaction(position, SEGMENT_BYTES / 2));
      log.storeEntries();
    }
    log.persistentLog.maintainCheckpoints(UNKNOWN, UNKNOWN);
    PeerStatus peer =
        new PeerStatus(
            "peer", new LocalMemberState().getState(), LAST_POSITION, LAST_POSITION, 0, 0);
    guard = new RetentionGuard(directory, () -> new ShardMembers(List.of(peer, peer)));
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
  }

  @Test
  void keepsWhatMysqlHasAppliedUntilItIsSynced() throws IOException {
    assertThat(applyRetention(4, LAST_POSITION)).isEqualTo(4);
    assertThat(applyRetention(LAST_POSITION, LAST_POSITION)).isGreaterThan(30);
  }

  @Test
  void keepsWhatACrashHasLostWhileMysqlRestartsAndCatchesUp() throws IOException {
    applyRetention(4, LAST_POSITION);

    assertThat(applyRetention(UNKNOWN, UNKNOWN)).isEqualTo(4);
    assertThat(applyRetention(UNKNOWN, 5)).isEqualTo(4);
  }

  @Test
  void deletesWhatMysqlLacksIfItLagsByTwiceTheLimit() throws IOException {
    assertThat(applyRetention(4, 10)).isGreaterThan(10);
  }

  @Test
  void keepsWhatTheArchiveLacksUpToTwiceTheLimit() throws IOException {
    log.persistentLog.setArchivedIndex(0);
    long boundedPosition = applyRetention(LAST_POSITION, LAST_POSITION);
    assertThat(boundedPosition).isPositive();

    log.persistentLog.setArchivedIndex(Long.MAX_VALUE);
    assertThat(applyRetention(LAST_POSITION, LAST_POSITION)).isGreaterThan(boundedPosition);
  }

  /** Returns the last deleted position. */
  private long applyRetention(long syncedPosition, long visiblePosition) throws IOException {
    guard.storeSyncedPosition(syncedPosition);
    log.persistentLog.maintainCheckpoints(
        syncedPosition, guard.getMaxDeletablePosition(log.persistentLog, visiblePosition));
    return log.getLog().getFirstPosition() - 1;
  }
}
