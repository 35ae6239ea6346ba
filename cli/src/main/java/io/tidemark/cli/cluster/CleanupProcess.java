package io.tidemark.cli.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;

/** A process that deletes directories after this JVM has ended, even by SIGKILL. Thread-safe. */
final class CleanupProcess {
  /** The end of the JVM closes stdin. The delay lets the kernel kill the JVM's other children. */
  private static final String SCRIPT = "read -r _; sleep 1; exec rm -rf -- \"$@\"";

  private final Process process;

  CleanupProcess(List<Path> directories) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("setsid", "sh", "-c", SCRIPT, "tidemark-cleanup");
    directories.forEach(directory -> builder.command().add(directory.toString()));
    process = builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  void cancelCleanup() {
    process.destroyForcibly();
  }
}
