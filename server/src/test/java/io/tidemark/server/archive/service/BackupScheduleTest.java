package io.tidemark.server.archive.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.archive.ArchivedBackup;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackupScheduleTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final BackupSchedule schedule = new BackupSchedule(Duration.ofHours(4));

  @Test
  void startsAfterTheIntervalAndLaterForEachRank() {
    var backup = new ArchivedBackup(0, 5, 6, 1);

    assertThat(schedule.shouldStart(backup, 0, 4 * HOUR_MILLIS - 1)).isFalse();
    assertThat(schedule.shouldStart(backup, 0, 4 * HOUR_MILLIS)).isTrue();
    assertThat(schedule.shouldStart(backup, 1, 5 * HOUR_MILLIS - 1)).isFalse();
    assertThat(schedule.shouldStart(backup, 1, 5 * HOUR_MILLIS)).isTrue();
    assertThat(
            schedule.shouldStart(
                new ArchivedBackup(720 * HOUR_MILLIS, 5, 6, 1), 0, 5 * HOUR_MILLIS))
        .as("after a backup from a clock that ran ahead")
        .isTrue();
  }

  @Test
  void doublesTheDelayAfterEachFailure() {
    schedule.recordFailure(0);
    schedule.recordFailure(2_000);

    assertThat(schedule.shouldStart(null, 0, 5_999)).isFalse();
    assertThat(schedule.shouldStart(null, 0, 6_000)).isTrue();
  }
}
