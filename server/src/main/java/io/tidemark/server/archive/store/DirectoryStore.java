package io.tidemark.server.archive.store;

import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.PrivateFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores objects as private files below {@code root}, which several machines may mount.
 *
 * @param createsRoot false if a missing {@code root} can mean that its file system is not mounted
 */
public record DirectoryStore(Path root, boolean createsRoot) implements ObjectStore {
  /** The suffix of a file that a writer has not finished. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  public DirectoryStore(Path root) {
    this(root, true);
  }

  @Override
  public void uploadFile(String key, Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      writeContent(root.resolve(key), content);
    }
  }

  @Override
  public void writeObject(String key, byte[] content) throws IOException {
    writeContent(root.resolve(key), new ByteArrayInputStream(content));
  }

  @Override
  public void downloadFile(String key, Path file) throws IOException {
    Files.copy(root.resolve(key), file, StandardCopyOption.REPLACE_EXISTING);
  }

  @Override
  public byte @Nullable [] readObject(String key) throws IOException {
    try {
      return Files.readAllBytes(root.resolve(key));
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  @Override
  public List<String> listNames(String prefix, String startAfter) throws IOException {
    try (Stream<Path> files = Files.list(root.resolve(prefix))) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(name -> name.compareTo(startAfter) > 0)
          .sorted()
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    Files.deleteIfExists(root.resolve(key));
  }

  @Override
  public String describeKey(String key) {
    return root.resolve(key).toString();
  }

  /** Two machines can write one key at once, so each uses a temporary name of its own. */
  private void writeContent(Path file, InputStream content) throws IOException {
    Path directory = PrivateFiles.getDirectory(file);
    createDirectory(directory);
    Path temporaryFile =
        Files.createTempFile(
            directory, file.getFileName() + ".", TEMPORARY_SUFFIX, PrivateFiles.OWNER_ONLY);
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        content.transferTo(output);
      }
      DurableFiles.sync(temporaryFile);
      DurableFiles.rename(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      if (!createsRoot && directory.equals(root)) {
        throw new IOException(root + " is not a directory; mount its file system, or create it");
      }
      Path parent = PrivateFiles.getDirectory(directory);
      createDirectory(parent);
      PrivateFiles.createDirectories(directory);
      DurableFiles.sync(parent);
    }
  }
}
