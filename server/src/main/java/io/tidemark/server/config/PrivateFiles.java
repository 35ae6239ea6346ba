package io.tidemark.server.config;

import io.tidemark.mysql.control.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Writes files that only their owner can read. Thread-safe. */
public final class PrivateFiles {
  /** Mode 0600, for the creation of a file. */
  public static final FileAttribute<Set<PosixFilePermission>> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private PrivateFiles() {}

  /** Creates {@code directory} and its missing parents with mode 0700. */
  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  /** Replaces {@code file} atomically with a synced file of mode 0600. */
  public static void write(Path file, String content) throws IOException {
    Path directory = getDirectory(file);
    createDirectories(directory);
    Path temporaryFile = Files.createTempFile(directory, ".tidemark", ".tmp");
    try {
      Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      DurableFiles.rename(temporaryFile, file.toAbsolutePath());
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns the absolute directory that contains {@code file}. */
  public static Path getDirectory(Path file) {
    return Objects.requireNonNull(file.toAbsolutePath().normalize().getParent());
  }
}
