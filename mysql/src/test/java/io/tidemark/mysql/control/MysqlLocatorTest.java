package io.tidemark.mysql.control;

import static io.tidemark.mysql.control.MysqlInstallation.HOME_VARIABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses shell scripts that print a version as the programs of each installation. */
class MysqlLocatorTest {
  private static final MysqlVersion OLD_VERSION = MysqlVersion.parse("8.4.2");
  private static final MysqlVersion NEW_VERSION = MysqlVersion.parse("9.3.0");

  private final Map<String, String> environment = new HashMap<>();
  private final MysqlLocator locator = new MysqlLocator(environment);
  @TempDir private Path directory;

  @BeforeEach
  void fillCache() throws IOException {
    environment.put("XDG_CACHE_HOME", directory.toString());
    createInstallation("tidemark/mysql-8.4.2", "8.4.2", "8.4.2");
    createInstallation("tidemark/mysql-9.3.0", "9.3.0", "9.3.0");
  }

  @Test
  void existingDataKeepsItsSeriesUntilTheVariableIsSet() throws IOException {
    assertThat(locator.locateForData(directory).version()).isEqualTo(NEW_VERSION);

    Files.write(directory.resolve("mysql.ibd"), ByteBuffer.allocate(64).putInt(8, 80_406).array());
    String home = createInstallation("distribution", "9.4.0", "9.4.0");
    environment.put("PATH", home + "/bin");
    assertThat(locator.locateDefault().version()).hasToString("9.4.0");
    assertThat(locator.locateForData(directory).version()).isEqualTo(OLD_VERSION);

    environment.put(HOME_VARIABLE, home);
    assertThat(locator.locateForData(directory).version()).hasToString("9.4.0");
    assertThat(locator.locateSeries(OLD_VERSION).version()).isEqualTo(OLD_VERSION);
    assertThatIOException()
        .isThrownBy(() -> locator.locateForSource(OLD_VERSION))
        .withMessageContainingAll(HOME_VARIABLE, "9.4.0", "8.4.2");
  }

  @Test
  void rejectsDowngrade() throws IOException {
    environment.put(HOME_VARIABLE, createInstallation("old", "8.4.6", "8.4.6"));
    assertThatIOException()
        .isThrownBy(() -> locator.locateForData(NEW_VERSION))
        .withMessageContainingAll(HOME_VARIABLE, "8.4.6", "9.3.0");
  }

  @Test
  void namesMissingSeries() {
    assertThatIOException()
        .isThrownBy(() -> locator.locateForSource(MysqlVersion.parse("9.1.0")))
        .withMessageContainingAll("MySQL 9.1 was not found", HOME_VARIABLE);
  }

  @ParameterizedTest
  @CsvSource({"8.4.2,8.0.36,8.0.36", "8.0.36,8.4.2,8.0.36", "10.11.6-MariaDB,8.4.2,MariaDB"})
  void rejectsUnsupportedServerOrClient(
      String serverVersion, String clientVersion, String expectedText) throws IOException {
    String home = createInstallation("mixed", serverVersion, clientVersion);
    environment.put("PATH", home + "/bin");
    assertThat(locator.locateDefault().version()).isEqualTo(NEW_VERSION);

    environment.put(HOME_VARIABLE, home);
    assertThatIOException()
        .isThrownBy(locator::locateDefault)
        .withMessageContainingAll(HOME_VARIABLE, expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "8.4.0,true",
    "8.4.4-log,true",
    "8.4.5,false",
    "8.4.10,false",
    "9.1.0,true",
    "9.2.0,false"
  })
  void recognizesVersionsThatLoseRows(String version, boolean expected) {
    assertThat(MysqlVersion.parse(version).hasInPlaceRebuildBug()).isEqualTo(expected);
  }

  private String createInstallation(String name, String serverVersion, String clientVersion)
      throws IOException {
    Path programDirectory = Files.createDirectories(directory.resolve(name).resolve("bin"));
    writeProgram(programDirectory.resolve("mysqld"), serverVersion);
    writeProgram(programDirectory.resolve("mysql"), clientVersion);
    return directory.resolve(name).toString();
  }

  private static void writeProgram(Path file, String version) throws IOException {
    Files.writeString(file, "#!/bin/sh\necho \"$0  Ver " + version + " for Linux\"\n");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
