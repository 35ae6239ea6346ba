package io.tidemark.server.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.UnsupportedFormatException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointFilesTest {
  @Test
  void refusesAnIntactCheckpointOfAnUnknownLayout(@TempDir Path directory) throws IOException {
    Path file = directory.resolve(LogFiles.formatFileName(7, ".checkpoint"));
    LogFiles.writeEnvelope(file, new byte[] {1, 2, 3});

    assertThatThrownBy(new CheckpointFiles(directory)::loadCheckpoints)
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageStartingWith(file.toString());
  }
}
