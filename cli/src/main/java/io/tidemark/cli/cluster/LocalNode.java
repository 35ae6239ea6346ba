package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.control.ChildProcesses;
import io.tidemark.server.config.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The process, pid file and log file of one node or gateway of a local cluster. Immutable. */
record LocalNode(ClusterDirectory directory, String id) {
  private static final int LOG_TAIL_LINE_COUNT = 15;
  private static final int LOG_TAIL_BYTES = 8192;

  Path getLogFile() {
    return directory.path().resolve("logs").resolve(id + ".log");
  }

  Optional<ProcessIdentity> findProcess() throws IOException {
    try {
      List<String> lines = Files.readAllLines(getPidFile());
      if (lines.size() != 2 || !lines.get(0).matches("[0-9]{1,10}")) {
        throw new IOException(
            getPidFile() + " is damaged; delete it if node " + id + " is stopped");
      }
      return Optional.of(new ProcessIdentity(Long.parseLong(lines.get(0)), lines.get(1)))
          .filter(ProcessIdentity::isRunning);
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  /** Starts this process as a node. */
  void startProcess(Map<String, String> environment, boolean endsWithThisProcess)
      throws IOException, InterruptedException {
    startProcess(
        List.of("node", "--config", directory.getConfigFile().toString(), "--node-id", id),
        environment,
        endsWithThisProcess);
  }

  /**
   * Starts the launcher in a session of its own, so that the terminal's signals do not reach it.
   *
   * @param endsWithThisProcess whether the kernel kills it when this JVM ends
   */
  void startProcess(
      List<String> arguments, Map<String, String> environment, boolean endsWithThisProcess)
      throws IOException, InterruptedException {
    PrivateFiles.createDirectories(PrivateFiles.getDirectory(getLogFile()));
    ProcessBuilder builder =
        new ProcessBuilder(LocalCluster.getLauncher().toString())
            .directory(directory.path().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
    builder.command().addAll(arguments);
    builder.environment().putAll(environment);
    if (!endsWithThisProcess) {
      builder.command().add(0, "setsid");
    }
    Process process = endsWithThisProcess ? ChildProcesses.start(builder) : builder.start();
    Optional<ProcessIdentity> identity = ProcessIdentity.find(process.pid());
    if (identity.isPresent()) {
      PrivateFiles.write(getPidFile(), process.pid() + "\n" + identity.get().startMarker() + "\n");
    }
  }

  /** Throws an error that quotes the log if the node has no process. */
  void checkRunning() throws IOException {
    if (findProcess().isEmpty()) {
      throw new CommandException("node " + id + " exited; " + describeLog());
    }
  }

  private String describeLog() throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES));
      List<String> lines =
          new String(input.readNBytes(LOG_TAIL_BYTES), StandardCharsets.UTF_8).lines().toList();
      return getLogFile()
          + " ends with:\n  "
          + String.join(
              "\n  ", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }
  }

  private Path getPidFile() {
    return directory.path().resolve("run").resolve(id + ".pid");
  }
}
