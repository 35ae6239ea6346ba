package io.tidemark.mysql.adoption;

import io.tidemark.mysql.adoption.BackupManifest.FileEntry;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.CloneStatements;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.mysql.control.MysqlEndpoint;
import io.tidemark.mysql.control.MysqlVersion;
import io.tidemark.mysql.gtid.GtidSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A physical backup: an ordinary MySQL data directory with a manifest. Immutable.
 *
 * @param manifest null for the first format, which has only a completion marker
 */
public record Backup(Path directory, @Nullable BackupManifest manifest) implements Restore.Source {
  private static final String MARKER_FILE_NAME = "tidemark-backup.txt";

  /** Checks that the server was fit to be copied during the whole clone, and describes it. */
  @FunctionalInterface
  public interface SourceCheck {
    BackupSource run() throws IOException, InterruptedException;
  }

  /**
   * Lets a running server on this machine write a consistent copy to {@code outputDirectory}. The
   * copy gets no manifest if {@code sourceCheck} throws.
   *
   * @param bytesPerSecond the rate of the copy
   * @param readPacer receives the size of each read for the manifest's hashes, and may block
   */
  public static void create(
      MysqlEndpoint endpoint,
      Path outputDirectory,
      long bytesPerSecond,
      IntConsumer readPacer,
      SourceCheck sourceCheck)
      throws IOException, InterruptedException, SQLException {
    Path directory = outputDirectory.toAbsolutePath().normalize();
    if (Files.exists(directory)) {
      throw new IOException(outputDirectory + " already exists");
    }
    try (AdminSession session = new AdminSession(endpoint)) {
      String version = new SqlRunner(session).readVariable("version");
      GtidSet executed = GtidSet.parse(new SqlRunner(session).readVariable("gtid_executed"));
      CloneStatements statements = new CloneStatements(session);
      statements.limitRate(bytesPerSecond);
      statements.cloneLocalData(directory);
      BackupSource source = sourceCheck.run();
      new BackupManifest(
              BackupManifest.FORMAT_VERSION,
              source,
              version,
              executed.toString(),
              Instant.now().toString(),
              BackupFiles.listPaths(directory, Files::isDirectory),
              BackupFiles.readInParallel(
                  BackupFiles.listPaths(directory, Files::isRegularFile),
                  path -> BackupFiles.hashFile(directory, path, readPacer)))
          .write(directory);
    }
  }

  /** Opens a complete backup, and verifies only its manifest. */
  public static Backup open(Path directory) throws IOException {
    Path realPath = directory.toRealPath();
    if (Files.exists(realPath.resolve(BackupManifest.FILE_NAME))) {
      return new Backup(realPath, BackupManifest.read(realPath));
    }
    if (Files.exists(realPath.resolve(MARKER_FILE_NAME))) {
      return new Backup(realPath, null);
    }
    throw new IOException(directory + " is not a complete backup: no " + BackupManifest.FILE_NAME);
  }

  /** Returns about the size of a backup of the MySQL data directory {@code dataDirectory}. */
  public static long estimateSizeBytes(Path dataDirectory) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory)) {
      return paths
          .filter(path -> !String.valueOf(path.getFileName()).matches("(binlog|relay)\\.\\d+"))
          .mapToLong(path -> path.toFile().length())
          .sum();
    }
  }

  @Override
  public String describeLocation() {
    return directory.toString();
  }

  /** Returns the file at a {@code path} of the manifest. */
  public Path resolveFile(String path) throws IOException {
    return BackupFiles.resolveInside(directory, path);
  }

  /** Creates the directory with the manifest's subdirectories and files, for a download. */
  public void createEmptyFiles() throws IOException {
    BackupManifest expected = Objects.requireNonNull(manifest);
    Files.createDirectory(directory);
    for (String path : expected.directories()) {
      Files.createDirectory(resolveFile(path));
    }
    for (FileEntry file : expected.files()) {
      Files.createFile(resolveFile(file.path()));
    }
  }

  /** Makes all files and directories durable. */
  public void syncFiles() throws IOException {
    for (String path : BackupFiles.listPaths(directory, each -> true)) {
      DurableFiles.sync(resolveFile(path));
    }
    DurableFiles.sync(directory);
  }

  @Override
  public MysqlVersion readVersion() throws IOException {
    return manifest != null
        ? MysqlVersion.parse(manifest.mysqlVersion())
        : MysqlVersion.readDataVersion(directory)
            .orElseThrow(() -> createDamageError("it has no valid mysql.ibd"));
  }

  @Override
  public void verifyFiles() throws IOException {
    readFiles(path -> BackupFiles.hashFile(directory, path));
  }

  @Override
  public void copyTo(Path target) throws IOException {
    List<Path> subdirectories = new ArrayList<>(List.of(Files.createDirectory(target)));
    for (String path :
        manifest == null
            ? BackupFiles.listPaths(directory, Files::isDirectory)
            : manifest.directories()) {
      subdirectories.add(Files.createDirectory(BackupFiles.resolveInside(target, path)));
    }
    readFiles(path -> BackupFiles.copyFile(directory, path, target));
    for (Path subdirectory : subdirectories) {
      DurableFiles.sync(subdirectory);
    }
  }

  private IOException createDamageError(String problem) {
    return Restore.createDamageError(this, problem);
  }

  private void readFiles(BackupFiles.FileReader reader) throws IOException {
    if (manifest == null) {
      BackupFiles.readInParallel(
          BackupFiles.listPaths(
              directory, path -> Files.isRegularFile(path) && !path.endsWith(MARKER_FILE_NAME)),
          reader);
      return;
    }
    List<FileEntry> expected = manifest.files();
    for (FileEntry entry : expected) {
      Path file = BackupFiles.resolveInside(directory, entry.path());
      if (Files.notExists(file)) {
        throw createDamageError(entry.path() + " is missing");
      }
      if (Files.size(file) != entry.sizeBytes()) {
        throw createDamageError(
            "%s has %d bytes instead of %d"
                .formatted(entry.path(), Files.size(file), entry.sizeBytes()));
      }
    }
    List<FileEntry> actual =
        BackupFiles.readInParallel(expected.stream().map(FileEntry::path).toList(), reader);
    for (int index = 0; index < expected.size(); index++) {
      if (!expected.get(index).equals(actual.get(index))) {
        throw createDamageError(expected.get(index).path() + " has a wrong checksum");
      }
    }
  }
}
