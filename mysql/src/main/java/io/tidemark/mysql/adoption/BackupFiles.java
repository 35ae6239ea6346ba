package io.tidemark.mysql.adoption;

import io.tidemark.mysql.adoption.BackupManifest.FileEntry;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists, hashes and copies the files of a backup, several at a time. Stateless. */
final class BackupFiles {
  private static final int BUFFER_BYTES = 128 << 10;

  /** Reads the file at a relative path. */
  interface FileReader {
    FileEntry readFile(String path) throws IOException;
  }

  private BackupFiles() {}

  /** Returns the relative paths below {@code root} that match {@code filter}, parents first. */
  static List<String> listPaths(Path root, Predicate<Path> filter) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths
          .skip(1)
          .filter(filter)
          .map(path -> root.relativize(path).toString())
          .sorted()
          .toList();
    }
  }

  /** Returns the results in the order of {@code paths}. Throws only after all reads have ended. */
  static List<FileEntry> readInParallel(List<String> paths, FileReader reader) throws IOException {
    FileEntry[] entries = new FileEntry[paths.size()];
    AtomicReference<IOException> failure = new AtomicReference<>();
    IntStream.range(0, entries.length)
        .parallel()
        .filter(index -> failure.get() == null)
        .forEach(
            index -> {
              try {
                entries[index] = reader.readFile(paths.get(index));
              } catch (IOException e) {
                failure.compareAndSet(null, e);
              }
            });
    IOException firstFailure = failure.get();
    if (firstFailure != null) {
      throw firstFailure;
    }
    return List.of(entries);
  }

  static FileEntry hashFile(Path root, String path) throws IOException {
    return hashFile(root, path, byteCount -> {});
  }

  /** Like {@link #hashFile(Path, String)}, and passes the size of each read to {@code pacer}. */
  static FileEntry hashFile(Path root, String path, IntConsumer pacer) throws IOException {
    return transferFile(root, path, OutputStream.nullOutputStream(), pacer);
  }

  /** Copies and fsyncs one file, and returns the size and hash of the copied bytes. */
  static FileEntry copyFile(Path root, String path, Path targetRoot) throws IOException {
    try (FileChannel target =
        FileChannel.open(
            resolveInside(targetRoot, path),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      FileEntry entry = transferFile(root, path, Channels.newOutputStream(target), byteCount -> {});
      target.force(true);
      return entry;
    }
  }

  static Path resolveInside(Path root, String path) throws IOException {
    Path resolved = root.resolve(path).toAbsolutePath().normalize();
    if (!resolved.startsWith(root.toAbsolutePath().normalize())) {
      throw new IOException("the manifest's path " + path + " is outside the backup");
    }
    return resolved;
  }

  private static FileEntry transferFile(
      Path root, String path, OutputStream output, IntConsumer pacer) throws IOException {
    try (InputStream input = Files.newInputStream(resolveInside(root, path))) {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      byte[] buffer = new byte[BUFFER_BYTES];
      long sizeBytes = 0;
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        digest.update(buffer, 0, count);
        output.write(buffer, 0, count);
        sizeBytes += count;
        pacer.accept(count);
      }
      return new FileEntry(path, sizeBytes, HexFormat.of().formatHex(digest.digest()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM has no SHA-256", e);
    }
  }
}
