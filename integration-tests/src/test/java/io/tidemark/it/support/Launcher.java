package io.tidemark.it.support;

import io.tidemark.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Runs {@code bin/tidemark} and other programs as child processes. Thread-safe. */
public final class Launcher {
  public static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("tidemark.project.directory"));

  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private Launcher() {}

  /** Returns a builder for {@code bin/tidemark} with the string forms of {@code arguments}. */
  public static ProcessBuilder createProcessBuilder(Object... arguments) {
    ProcessBuilder builder = new ProcessBuilder(LocalCluster.getLauncher().toString());
    Arrays.stream(arguments).map(String::valueOf).forEach(builder.command()::add);
    return builder;
  }

  /** Runs {@code bin/tidemark} to its end. */
  public static CommandResult runCommand(Object... arguments)
      throws IOException, InterruptedException {
    return runProcess(createProcessBuilder(arguments));
  }

  /** Returns the path of a program on PATH or in {@code /usr/sbin}, or fails the test. */
  public static Path findProgram(String name) {
    return Arrays.stream((System.getenv("PATH") + ":/usr/sbin").split(":"))
        .map(directory -> Path.of(directory, name))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError(name + " is not on PATH; .ci/run installs it"));
  }

  /** Runs a process to its end, with an empty stdin unless {@code builder} redirects it. */
  public static CommandResult runProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    Path stdout = Files.createTempFile("tidemark-stdout-", null);
    Path stderr = Files.createTempFile("tidemark-stderr-", null);
    Process process =
        builder.redirectOutput(stdout.toFile()).redirectError(stderr.toFile()).start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
        throw new AssertionError(builder.command() + " timed out:\n" + Files.readString(stderr));
      }
      return new CommandResult(
          process.exitValue(), Files.readString(stdout), Files.readString(stderr));
    } finally {
      process.destroy();
      Files.delete(stdout);
      Files.delete(stderr);
    }
  }
}
