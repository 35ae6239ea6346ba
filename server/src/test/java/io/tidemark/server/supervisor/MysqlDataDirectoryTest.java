package io.tidemark.server.supervisor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tidemark.server.role.DatabaseState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MysqlDataDirectoryTest {
  private static final DatabaseState STATE = DatabaseState.createJoined(Long.MAX_VALUE, 7);

  private final MysqlDataDirectory directory;
  private final Path path;

  MysqlDataDirectoryTest(@TempDir Path nodeDirectory) throws IOException {
    directory = new MysqlDataDirectory(nodeDirectory);
    path = Files.createDirectory(directory.getPath());
  }

  @Test
  void hasNoStateWhileEmptyOrMissing() throws IOException {
    assertThat(directory.readState()).isNull();
    Files.delete(path);
    assertThat(directory.readState()).isNull();
  }

  @Test
  void treatsDataWithoutStateFileAsAdopted() throws IOException {
    Files.createFile(path.resolve("ibdata1"));
    assertThat(directory.readState())
        .isEqualTo(new DatabaseState(DatabaseState.Origin.ADOPTED, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({
    "version=1,version=2",
    "JOINED,OTHER",
    "primary_term=7,''",
    "primary_term=7,primary_term=x"
  })
  void refusesMalformedStateFile(String original, String replacement) throws IOException {
    directory.writeState(STATE);
    Path file = path.resolve(MysqlDataDirectory.STATE_FILE_NAME);
    Files.writeString(file, Files.readString(file).replace(original, replacement));
    assertThatIOException().isThrownBy(directory::readState).withMessageContaining(file.toString());
  }

  @Test
  void refusesEveryTruncationOfTheStateFile() throws IOException {
    directory.writeState(DatabaseState.createJoined(42, 1234));
    Path file = path.resolve(MysqlDataDirectory.STATE_FILE_NAME);
    String text = Files.readString(file);
    for (int length = 0; length < text.length(); length++) {
      Files.writeString(file, text.substring(0, length));
      assertThatIOException()
          .isThrownBy(directory::readState)
          .withMessageContainingAll(file + " is empty, truncated", "move " + path + " away");
    }
  }

  @Test
  void replacesDataAndStateTogether() throws IOException {
    Files.createFile(path.resolve("old.ibd"));
    Path staging = directory.createStagingDirectory();
    Path clone = Files.createDirectory(staging.resolve("clone"));
    Files.createFile(clone.resolve("new.ibd"));

    directory.replaceWith(clone, STATE);

    assertThat(path.toFile().list()).containsOnly("new.ibd", MysqlDataDirectory.STATE_FILE_NAME);
    assertThat(directory.readState()).isEqualTo(STATE);
    assertThat(staging).doesNotExist();
  }

  @Test
  void keepsEveryPreservedCopy() throws IOException {
    List<String> names = List.of("mysql-preserved", "mysql-preserved-2", "mysql-preserved-3");
    for (String name : names) {
      Files.writeString(Files.createDirectories(path).resolve("orders.ibd"), name);
      directory.preserveData();
    }

    for (String name : names) {
      assertThat(path.resolveSibling(name).resolve("orders.ibd")).hasContent(name);
    }
  }

  @Test
  void discardsInterruptedCloneAndKeepsData() throws IOException {
    Path data = Files.writeString(path.resolve("old.ibd"), "rows");
    Files.createFile(directory.createStagingDirectory().resolve("partial.ibd"));

    assertThat(directory.createStagingDirectory()).isEmptyDirectory();
    assertThat(directory.hasSpaceForCopy()).isTrue();
    assertThat(data).hasContent("rows");
  }

  @Test
  void removesOnlyEmptyDirectoriesWithoutSchema() throws IOException {
    for (String name : List.of("orphan", "shop", "backup", "#innodb_temp", "caf@0p")) {
      Files.createDirectory(path.resolve(name));
    }
    Files.createFile(path.resolve("backup/orders.ibd"));

    directory.removeOrphanSchemaDirectories(Set.of("shop", "café"));

    assertThat(path.toFile().list()).containsOnly("shop", "backup", "#innodb_temp", "caf@0p");
  }
}
