package io.tidemark.server.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.log.store.LogFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkerFileTest {
  private final Path path;
  private final byte[] content = new byte[MarkerFile.CONTENT_BYTES];

  MarkerFileTest(@TempDir Path directory) {
    path = directory.resolve("marker");
  }

  @Test
  void ignoresCopyThatIsRestoredInPlace() throws IOException {
    try (MarkerFile file = new MarkerFile(path)) {
      file.open(content);
      byte[] copy = Files.readAllBytes(path);
      file.replaceInode(content);
      assertThat(file.readContent()).isNotNull();

      Files.write(path, copy);

      assertThat(file.readContent()).isNull();
    }
  }

  @Test
  void acceptsMarkerWithoutFileId() throws IOException {
    LogFiles.writeEnvelope(path, content);

    assertThat(new MarkerFile(path).readContent()).isNotNull();
  }

  @Test
  void staysCurrentIfNoInodeCanBeCreated() throws IOException {
    Files.createDirectories(Path.of(path + ".next", "child"));
    try (MarkerFile file = new MarkerFile(path)) {
      file.open(content);
      content[0] = 7;
      file.writeContent(content);

      assertThat(Objects.requireNonNull(file.readContent()).get()).isEqualTo((byte) 7);
    }
  }
}
