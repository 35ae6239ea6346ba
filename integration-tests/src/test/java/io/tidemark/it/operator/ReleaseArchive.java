package io.tidemark.it.operator;

import io.tidemark.it.support.Launcher;
import java.io.IOException;
import java.nio.file.Path;

/** The archive that the {@code release} module has built. Stateless. */
final class ReleaseArchive {
  private ReleaseArchive() {}

  /** Extracts the archive into {@code directory}, and returns its top-level directory. */
  static Path extractInto(Path directory) throws IOException, InterruptedException {
    String name = "tidemark-" + System.getProperty("tidemark.version");
    Path archive = Launcher.PROJECT_DIRECTORY.resolve("target").resolve(name + ".tar.gz");
    Launcher.runProcess(
            new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
        .assertSuccess();
    return directory.resolve(name);
  }
}
