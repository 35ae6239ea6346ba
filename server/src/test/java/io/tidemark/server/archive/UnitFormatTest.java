package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.TestTransactions;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads an archive of format 1, which every later release must read. Never regenerate it. */
class UnitFormatTest {
  private static final Path GOLDEN_ARCHIVE = Path.of("src/test/resources/archive-v1");

  @TempDir private Path directory;

  @Test
  void readsTheGoldenArchive() throws IOException {
    LogArchive archive = LogArchive.ofDirectory(GOLDEN_ARCHIVE, 0, directory);
    ArchiveIndex index = archive.loadIndex();

    assertThat(index.getSpans())
        .extracting(span -> span.unit().name() + " " + span.lastIndex())
        .containsExactly(
            "0000000001-000000000000002a-1-1.unit 4",
            "0000000002-800000000000002a-100002-5.unit 6",
            "0000000003-800000000000002a-100002-348.unit 348",
            "0000000004-800000000000002a-100002-349.unit 357");
    List<StoredEntry> entries = new ArrayList<>();
    for (Unit unit : index.getUnits()) {
      entries.addAll(archive.readEntries(unit));
    }
    assertThat(entries).hasSize(17);
    assertThat(entries.get(2).payload())
        .endsWith(TestTransactions.createTransaction(1, 40).bytes());
    assertThat(archive.readMetadata(index.getUnits().get(1)).forks())
        .extracting(Lineage.Fork::position)
        .containsExactly(2L);
    assertThat(
            Objects.requireNonNull(archive.readMetadata(index.getUnits().get(2)).checkpoint())
                .files())
        .hasSize(2);
  }

  @Test
  void findsEveryChangedByteAndEveryTruncation() throws IOException {
    Unit unit = LogArchive.ofDirectory(GOLDEN_ARCHIVE, 0, directory).loadIndex().getUnits().get(0);
    String name = unit.name();
    byte[] bytes = Files.readAllBytes(GOLDEN_ARCHIVE.resolve(name));
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 4;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(bytes, offset))) {
        Files.write(directory.resolve(name), damaged);
        assertThatThrownBy(() -> LogArchive.ofDirectory(directory, 0, directory).readEntries(unit))
            .hasMessageContaining(name + " is damaged");
      }
    }
  }
}
