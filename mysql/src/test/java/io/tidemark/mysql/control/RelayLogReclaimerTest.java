package io.tidemark.mysql.control;

import static io.tidemark.mysql.control.RelayLogReclaimer.MIN_FILE_BYTES;
import static io.tidemark.mysql.control.RelayLogReclaimer.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelayLogReclaimerTest {
  @Test
  void truncatesOnlyAfterMysqlHasDeletedTheFileAndResumesAfterARestart(@TempDir Path directory)
      throws IOException {
    Path relayLog = directory.resolve("relay.000002");
    try (var file = new RandomAccessFile(relayLog.toFile(), "rw")) {
      var reclaimer = new RelayLogReclaimer(directory);
      assertThat(reclaimer.reclaimStep(relayLog)).isFalse();
      assertThat(Files.getAttribute(relayLog, "unix:nlink")).isEqualTo(1);
      file.setLength(MIN_FILE_BYTES);
      assertThat(reclaimer.reclaimStep(relayLog)).isFalse();
      assertThat(reclaimer.reclaimStep(directory.resolve("relay.000003"))).isFalse();
      assertThat(relayLog).hasSize(MIN_FILE_BYTES);

      Files.delete(relayLog);
      for (long sizeBytes = MIN_FILE_BYTES - STEP_BYTES; sizeBytes >= 0; sizeBytes -= STEP_BYTES) {
        assertThat(new RelayLogReclaimer(directory).reclaimStep(null)).isTrue();
        assertThat(file.length()).isEqualTo(sizeBytes);
      }
    }
    assertThat(directory).isEmptyDirectory();
  }
}
