package io.tidemark.mysql.control;

import static io.tidemark.mysql.control.BinlogWriteback.RANGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BinlogWritebackTest {
  @Test
  void followsGrowthRotationAndTruncationWithoutChangingFiles(@TempDir Path directory)
      throws IOException {
    Path indexFile = directory.resolve("binlog.index");
    Path firstFile = directory.resolve("binlog.000001");
    Path secondFile = directory.resolve("binlog.000002");
    var writeback = new BinlogWriteback(indexFile);
    assertThat(writeback.syncNextRange()).isFalse();

    Files.writeString(indexFile, "./binlog.000001\n");
    assertThat(countRangesAfterResize(writeback, firstFile, 2 * RANGE_BYTES)).isZero();
    assertThat(countRangesAfterResize(writeback, firstFile, 4 * RANGE_BYTES - 1)).isEqualTo(1);
    assertThat(countRangesAfterResize(writeback, firstFile, 100)).isZero();
    assertThat(countRangesAfterResize(writeback, firstFile, RANGE_BYTES + 100)).isEqualTo(1);

    Files.writeString(indexFile, "./binlog.000001\n./binlog.000002\n");
    assertThat(writeback.syncNextRange()).isFalse();
    assertThat(secondFile).doesNotExist();
    assertThat(countRangesAfterResize(writeback, secondFile, 3 * RANGE_BYTES)).isEqualTo(3);
    // A remaining mapping would keep the disk space of a purged file allocated.
    assertThat(Files.readString(Path.of("/proc/self/maps"))).doesNotContain(directory.toString());
  }

  private static int countRangesAfterResize(BinlogWriteback writeback, Path file, int sizeBytes)
      throws IOException {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    Files.write(file, content);
    int rangeCount = 0;
    while (writeback.syncNextRange()) {
      rangeCount++;
    }
    assertThat(Files.readAllBytes(file)).isEqualTo(content);
    return rangeCount;
  }
}
