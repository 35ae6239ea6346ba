package io.tidemark.cli.adoption;

import io.tidemark.mysql.control.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private temporary directory for units in transit, which closing it deletes. Immutable. */
record SpoolDirectory(Path path) implements Closeable {
  static SpoolDirectory create() throws IOException {
    return new SpoolDirectory(Files.createTempDirectory("tidemark-spool-"));
  }

  @Override
  public void close() throws IOException {
    DurableFiles.deleteRecursively(path);
  }
}
