package io.tidemark.mysql.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses shell scripts as the server program, to control its output and its exit status. */
class MysqlProcessTest {
  private static final int FULL_LOG_BYTES = 9 << 20;

  @Test
  void rotatesLogOfRunningProcess(@TempDir Path directory) throws Exception {
    MysqlProcess process =
        startScript(
            directory,
            "head -c "
                + FULL_LOG_BYTES
                + " /dev/zero; until [ -e \"$0.resume\" ]; do sleep 0.01; done;"
                + " echo '[ERROR] after rotation'; exit 2");
    try {
      await().until(() -> Files.size(directory.resolve("mysql.log")) == FULL_LOG_BYTES);
      process.rotateLog();
      Files.createFile(directory.resolve("mysqld.resume"));
      await().until(process::hasCrashed);
    } finally {
      process.kill();
    }

    assertThat(directory.resolve("mysql.log.1")).hasSize(FULL_LOG_BYTES);
    assertThat(directory.resolve("mysql.log")).hasContent("[ERROR] after rotation");
    assertThat(process.describeExit()).contains("status 2", "after rotation");
    assertThat(process.hasLoggedPageCorruption()).isFalse();
  }

  @Test
  void ignoresSigkillAndErrorsOfEarlierProcesses(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("mysql.log"), "[ERROR] [MY-011906] page corruption\n");
    MysqlProcess process = startScript(directory, "exec sleep 60");
    process.kill();

    assertThat(process.hasCrashed()).isFalse();
    assertThat(process.hasLoggedPageCorruption()).isFalse();
  }

  /** The kernel clears the signal in the same way when it executes a file with a capability. */
  @Test
  void endsWithItsJvmAfterTheParentDeathSignalIsCleared(@TempDir Path directory) throws Exception {
    Process jvm =
        ChildProcesses.start(
            new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ParentJvm.class.getName(),
                directory.toString()));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.exists(directory.resolve("mysqld.ready")));
    ProcessHandle server = jvm.children().findAny().orElseThrow();
    try {
      jvm.destroyForcibly();
      // A zombie has no command.
      await().until(() -> server.info().command().isEmpty());
    } finally {
      server.destroyForcibly();
    }
  }

  static final class ParentJvm {
    private ParentJvm() {}

    public static void main(String[] arguments) throws Exception {
      startScript(
          Path.of(arguments[0]),
          "exec setpriv --pdeathsig clear sh -c ': >\"$0.ready\"; exec sleep 600' \"$0\"");
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  private static MysqlProcess startScript(Path directory, String script) throws Exception {
    Path program = Files.writeString(directory.resolve("mysqld"), "#!/bin/sh\n" + script);
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    return MysqlProcess.start(
        new MysqlInstallation(program, MysqlPackageCache.DEFAULT_VERSION),
        directory.resolve("mysql"),
        Map.of());
  }
}
