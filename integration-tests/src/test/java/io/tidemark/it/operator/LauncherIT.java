package io.tidemark.it.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.it.support.CommandResult;
import io.tidemark.it.support.Launcher;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/tidemark} with a mock JDK, whose {@code java} prints its arguments. */
class LauncherIT {
  @TempDir private Path javaHome;

  @ParameterizedTest
  @CsvSource({
    "17.0.9, node,    '',        '',                    UseG1GC",
    "17.0.9, node,    '',        -Xmx512m,              UseG1GC",
    "17.0.9, gateway, '',        -Xmx511M,              UseSerialGC",
    "17.0.9, node,    -Xmx4g,    -Xmx268435456,         UseSerialGC",
    "21.0.1, node,    '',        -Xmx1g,                UseZGC ZGenerational",
    "21.0.1, node,    '',        -Xmx256m,              UseG1GC",
    "25,     node,    '',        '',                    UseZGC",
    "25,     gateway, -Xmx256m,  -Xmx1048576k,          UseZGC",
    "25,     node,    -Xmx1023m, '',                    UseG1GC",
    "25,     node,    '',        -Xmx08g,               UseZGC",
    "25,     node,    '',        -XX:+UseParallelGC,    UseParallelGC",
    "17.0.9, node,    '',        -Xmx256m -XX:+UseG1GC, UseG1GC",
    "17.0.9, bench,   '',        '',                    UseParallelGC",
    "25,     bench,   '',        -Xmx256m,              UseZGC",
    "25,     status,  '',        -XX:+UseG1GC,          UseSerialGC",
    "25,     status,  -XX:+UseG1GC, '',                 UseG1GC",
    "25,     tail,    -XX:+UseZGC,  '',                 UseZGC",
  })
  void selectsOneCollector(
      String javaVersion, String command, String options, String nodeOptions, String expectedFlags)
      throws Exception {
    CommandResult result = runLauncher(javaVersion, command, options, nodeOptions).assertSuccess();

    assertThat(result.stdout().lines())
        .filteredOn(argument -> argument.matches("-XX:\\+(Use\\w+GC|ZGenerational)"))
        .map(argument -> argument.substring("-XX:+".length()))
        .containsExactly(expectedFlags.split(" "));
  }

  @Test
  void refusesAnOldJdk() throws Exception {
    CommandResult result = runLauncher("1.8.0_392", "status", "", "");

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stderr()).contains("is older than Java 17");
  }

  private CommandResult runLauncher(
      String javaVersion, String command, String options, String nodeOptions) throws Exception {
    Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"" + javaVersion + "\"\n");
    Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
    Files.writeString(java, "#!/bin/sh\nprintf '%s\\n' \"$@\"\n");
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    ProcessBuilder builder = Launcher.createProcessBuilder(command);
    builder.environment().put("JAVA_HOME", javaHome.toString());
    builder.environment().put("TIDEMARK_JAVA_OPTS", options);
    builder.environment().put("TIDEMARK_NODE_JAVA_OPTS", nodeOptions);
    return Launcher.runProcess(builder);
  }
}
