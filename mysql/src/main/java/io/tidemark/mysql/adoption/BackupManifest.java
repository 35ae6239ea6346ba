package io.tidemark.mysql.adoption;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * The description of a complete backup. Paths are relative to its directory. Immutable.
 *
 * @param gtidExecuted the GTID set at the start of the backup, all of which it contains
 * @param completedAt an ISO 8601 time
 */
public record BackupManifest(
    int formatVersion,
    BackupSource source,
    String mysqlVersion,
    String gtidExecuted,
    String completedAt,
    List<String> directories,
    List<FileEntry> files) {
  static final int FORMAT_VERSION = 1;
  static final String FILE_NAME = "tidemark-backup.json";
  private static final String CHECKSUM_FILE_NAME = "tidemark-backup.sha256";

  /** One file of the MySQL data directory. */
  public record FileEntry(String path, long sizeBytes, String sha256) {}

  /** Reads and verifies the manifest of {@code directory}, without reading the listed files. */
  static BackupManifest read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Arrays.equals(
        Files.readAllBytes(directory.resolve(CHECKSUM_FILE_NAME)), formatChecksumLine(directory))) {
      throw new IOException(file + " is damaged: it does not match " + CHECKSUM_FILE_NAME);
    }
    JsonNode tree = Json.MAPPER.readTree(file.toFile());
    if (tree.path("format_version").asInt() != FORMAT_VERSION) {
      throw new IOException(
          file
              + " has format_version "
              + tree.path("format_version")
              + ", which needs a newer Tidemark");
    }
    return Json.MAPPER.treeToValue(tree, BackupManifest.class);
  }

  void write(Path directory) throws IOException {
    DurableFiles.writeAtomically(
        directory.resolve(FILE_NAME),
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
    DurableFiles.writeAtomically(
        directory.resolve(CHECKSUM_FILE_NAME), formatChecksumLine(directory));
  }

  /** Returns the manifest file's checksum in the format of {@code sha256sum}. */
  private static byte[] formatChecksumLine(Path directory) throws IOException {
    return (BackupFiles.hashFile(directory, FILE_NAME).sha256() + "  " + FILE_NAME + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }
}
