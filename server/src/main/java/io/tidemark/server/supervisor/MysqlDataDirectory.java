package io.tidemark.server.supervisor;

import io.tidemark.mysql.adoption.StagingDirectories;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.role.DatabaseState;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's MySQL data directory and the {@link DatabaseState} in it. New content is prepared in a
 * staging directory and renamed into place, so a crash leaves complete data or none. Immutable.
 */
public final class MysqlDataDirectory {
  /** Data without this file counts as {@link DatabaseState.Origin#ADOPTED}. */
  public static final String STATE_FILE_NAME = "tidemark.properties";

  /**
   * In the node's data directory from the start of a restore or an adoption until the node has
   * data.
   */
  public static final String IMPORT_MARKER_NAME = "awaiting-import";

  private static final Logger LOGGER = LoggerFactory.getLogger(MysqlDataDirectory.class);
  private static final String STATE_VERSION = "1";
  private static final long LOW_SPACE_BYTES = 1 << 30;

  /** The characters of a schema name that MySQL keeps in its directory's name. */
  private static final Pattern PLAIN_CHARACTER = Pattern.compile("\\w");

  private static final Pattern SCHEMA_DIRECTORY_NAME = Pattern.compile("(?:\\w|@..)+");

  private final Path path;
  private final Path stagingDirectory;

  public MysqlDataDirectory(Path nodeDataDirectory) {
    path = nodeDataDirectory.resolve("mysql");
    stagingDirectory = nodeDataDirectory.resolve("mysql-staging");
  }

  public Path getPath() {
    return path;
  }

  /** Returns the last file of the binlog's index. */
  Optional<Path> findActiveBinlog() throws IOException {
    List<String> names = Files.readAllLines(path.resolve("binlog.index"));
    return names.stream().reduce((earlier, later) -> later).map(path::resolve);
  }

  /** Keeps the node from starting until {@link #getPath} exists. */
  public void markPendingImport() throws IOException {
    DurableFiles.writeAtomically(
        path.resolveSibling(IMPORT_MARKER_NAME),
        "`restore` or `adopt` has not succeeded yet. Delete this file to start without data.\n"
            .getBytes(StandardCharsets.UTF_8));
  }

  /** Throws if a restore or an adoption has yet to install the data, which must not start empty. */
  public void checkNoPendingImport() throws IOException {
    Optional<Path> pending = StagingDirectories.findDirectory(path.resolveSibling(""));
    if (pending.isPresent() && Files.notExists(path)) {
      throw new IOException(
          "`restore` or `adopt` still runs or was interrupted; in the latter case, delete "
              + pending.get()
              + " and run the command again");
    }
    Path marker = path.resolveSibling(IMPORT_MARKER_NAME);
    if (Files.exists(path)) {
      Files.deleteIfExists(marker);
    } else if (Files.exists(marker)) {
      throw new IOException(
          "`restore` or `adopt` has failed, so this shard would start empty; run the command again, or delete "
              + marker
              + " to start without that data");
    }
  }

  /** Returns the recorded state, or null if there is no data. */
  public @Nullable DatabaseState readState() throws IOException {
    if (!Files.exists(path) || isEmpty(path)) {
      return null;
    }
    Path file = path.resolve(STATE_FILE_NAME);
    if (!Files.exists(file)) {
      return new DatabaseState(DatabaseState.Origin.ADOPTED, 0, 0);
    }
    Properties values = new Properties();
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    try {
      values.load(new StringReader(text));
      // A truncated number would still parse.
      if (!text.endsWith("\n") || !values.containsKey("version")) {
        throw new IllegalArgumentException("the version or the last line break is missing");
      }
      if (!STATE_VERSION.equals(values.getProperty("version"))) {
        throw new IOException(file + " has unknown version " + values.getProperty("version"));
      }
      return new DatabaseState(
          DatabaseState.Origin.valueOf(values.getProperty("origin", "")),
          Long.parseLong(values.getProperty("history_id")),
          Long.parseLong(values.getProperty("primary_term")));
    } catch (IllegalArgumentException e) {
      throw new IOException(
          file
              + " is empty, truncated or malformed, so the history of the data is unknown; once the shard has a primary, stop the node, move "
              + path
              + " away and start it again",
          e);
    }
  }

  /** Records {@code state} durably. */
  public void writeState(DatabaseState state) throws IOException {
    writeState(path, state);
  }

  /** Records {@code state} durably in {@code directory}, which is about to become the data. */
  public static void writeState(Path directory, DatabaseState state) throws IOException {
    String text =
        "version=%s\norigin=%s\nhistory_id=%s\nprimary_term=%s\n"
            .formatted(STATE_VERSION, state.origin(), state.historyId(), state.primaryTerm());
    DurableFiles.writeAtomically(
        directory.resolve(STATE_FILE_NAME), text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the id of the history that the data follows. The data must exist. */
  public long readHistoryId() throws IOException {
    HistoryFile.Verification verification = HistoryFile.readVerification(this);
    return verification != null
        ? verification.historyId()
        : Objects.requireNonNull(readState()).historyId();
  }

  /**
   * Gives the stopped server a random UUID that ends with {@code serverId}, unless it has one. With
   * the UUID of a peer's copied data, it would assign that peer's GTIDs.
   */
  void assignServerUuid(long serverId) throws IOException {
    Path file = path.resolve("auto.cnf");
    String suffix = "%08x\n".formatted(serverId);
    if (Files.notExists(file)
        || !Files.readString(file, StandardCharsets.ISO_8859_1).endsWith(suffix)) {
      String text = "[auto]\nserver-uuid=%.28s%s".formatted(UUID.randomUUID(), suffix);
      DurableFiles.writeAtomically(file, text.getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  /** Returns an empty directory on the same file system. */
  Path createStagingDirectory() throws IOException {
    deleteStagingDirectory();
    return Files.createDirectories(stagingDirectory);
  }

  void deleteStagingDirectory() throws IOException {
    DurableFiles.deleteRecursively(stagingDirectory);
  }

  /** Replaces the data with {@code stagedData}, a directory within the staging directory. */
  void replaceWith(Path stagedData, DatabaseState state) throws IOException {
    writeState(stagedData, state);
    delete();
    DurableFiles.rename(stagedData, path);
    deleteStagingDirectory();
  }

  /**
   * Moves the data to the first unused name of {@code mysql-preserved}, {@code mysql-preserved-2}
   * and so on. Only an operator deletes these.
   */
  void preserveData() throws IOException {
    Path preserved = path.resolveSibling("mysql-preserved");
    for (int number = 2; Files.exists(preserved, LinkOption.NOFOLLOW_LINKS); number++) {
      preserved = path.resolveSibling("mysql-preserved-" + number);
    }
    DurableFiles.rename(path, preserved);
    LOGGER.error(
        "Kept the replaced data in {}, because it may have rows that the clone lacks", preserved);
  }

  /** Returns whether the disk can hold a second copy of the same size. */
  boolean hasSpaceForCopy() throws IOException {
    if (!Files.exists(path)) {
      return true;
    }
    long sizeBytes;
    try (Stream<Path> files = Files.walk(path)) {
      sizeBytes = files.mapToLong(file -> file.toFile().length()).sum();
    }
    return getFreeBytes() >= sizeBytes;
  }

  /** Deletes the data. The staging directory must exist. */
  void delete() throws IOException {
    if (Files.exists(path)) {
      Path discarded = stagingDirectory.resolve("discarded");
      DurableFiles.rename(path, discarded);
      DurableFiles.deleteRecursively(discarded);
    }
  }

  /**
   * Deletes the stopped server's relay logs if the disk is nearly full. Nothing in them is needed,
   * but otherwise only a running server discards them.
   */
  void reclaimRelayLogs() throws IOException {
    if (getFreeBytes() >= LOW_SPACE_BYTES) {
      return;
    }
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(path, "{relay.*,large-relay-log.link}")) {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
    }
  }

  long getFreeBytes() {
    return path.toFile().getUsableSpace();
  }

  /**
   * Removes what a rolled-back {@code CREATE DATABASE} leaves behind, which would stop the applier
   * if the statement is applied again.
   */
  void removeOrphanSchemaDirectories(Set<String> schemaNames) throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      for (Path directory : entries.filter(Files::isDirectory).toList()) {
        String name = path.relativize(directory).toString();
        if (SCHEMA_DIRECTORY_NAME.matcher(name).matches()
            && isEmpty(directory)
            && schemaNames.stream().noneMatch(schema -> mayBeDirectoryOf(schema, name))) {
          LOGGER.info("Removing orphan schema directory {}", directory);
          Files.delete(directory);
        }
      }
    }
  }

  /**
   * MySQL encodes a character as four hexadecimal digits, or a non-ASCII letter as two characters,
   * and can add a suffix to a device name of Windows.
   */
  private static boolean mayBeDirectoryOf(String schemaName, String directoryName) {
    StringBuilder pattern = new StringBuilder();
    for (int index = 0; index < schemaName.length(); index++) {
      char character = schemaName.charAt(index);
      if (PLAIN_CHARACTER.matcher(String.valueOf(character)).matches()) {
        pattern.append(character);
      } else {
        pattern.append("@(?:%04x%s)".formatted((int) character, character < 128 ? "" : "|.."));
      }
    }
    return directoryName.matches(pattern + "(?:@@@)?");
  }

  private static boolean isEmpty(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.findAny().isEmpty();
    }
  }
}
