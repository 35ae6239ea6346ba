package io.tidemark.mysql.control;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** File operations whose result must survive a power loss, and directory removal. Stateless. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} so that a crash leaves either its old or its new content. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    writeAtomically(file, new ByteArrayInputStream(content));
  }

  /** Replaces {@code file} atomically by the rest of {@code content}. */
  public static void writeAtomically(Path file, InputStream content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.copy(content, temporaryFile, REPLACE_EXISTING);
      sync(temporaryFile);
      rename(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Renames {@code source} atomically and fsyncs the directory of {@code target}. */
  public static void rename(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    sync(target.toAbsolutePath().resolveSibling("."));
  }

  /** Fsyncs a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Deletes {@code directory} and its content, if it exists. Does not follow symbolic links. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }
}
