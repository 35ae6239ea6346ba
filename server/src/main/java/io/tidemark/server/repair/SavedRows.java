package io.tidemark.server.repair;

import io.tidemark.mysql.compare.TableLayout;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An SQL file with the rows that a repair overwrites or deletes on the replicas. Running it on the
 * primary restores them. It exists only if it has rows, and the node never deletes it. Not
 * thread-safe.
 */
final class SavedRows implements AutoCloseable {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z-'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final String HEADER =
      """
      -- Rows that a repair replaced by the primary's. Running this file on the primary restores them.
      SET NAMES utf8mb4;
      SET time_zone = '+00:00', sql_mode = 'ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO';
      SET foreign_key_checks = 0;
      """;

  private final Path directory;
  private final TableLayout layout;
  private final List<Integer> baseColumnIndexes;
  private @Nullable OpenFile file;
  private long retainedBytes;

  private record OpenFile(Path path, FileChannel channel, Writer writer) {}

  SavedRows(Path dataDirectory, TableLayout layout) {
    directory = dataDirectory.resolve("repairs");
    this.layout = layout;
    baseColumnIndexes = layout.getBaseColumns().stream().map(layout.columns()::indexOf).toList();
  }

  /** Returns the file's path, or null if it retains no rows. */
  @Nullable Path findPath() {
    return file == null || retainedBytes == 0 ? null : file.path();
  }

  void writeStatement(String sql) throws IOException {
    openFile().writer().append(sql).append(";\n");
  }

  /** Writes a row of {@code nodeId}, which has an expression for each column in {@code values}. */
  void writeRow(String nodeId, List<String> values, long count) throws IOException {
    String line =
        "REPLACE INTO %s (%s) VALUES (%s); -- %s\n"
            .formatted(
                layout.table().toSql(),
                TableLayout.formatNames(layout.getBaseColumns()),
                baseColumnIndexes.stream().map(values::get).collect(Collectors.joining(", ")),
                nodeId);
    for (long index = 0; index < count; index++) {
      openFile().writer().write(line);
    }
  }

  /** Makes the rows so far durable. Call it before committing their repair. */
  void retainRows() throws IOException {
    if (file != null) {
      file.writer().flush();
      file.channel().force(true);
      DurableFiles.sync(directory);
      DurableFiles.sync(PrivateFiles.getDirectory(directory));
      retainedBytes = file.channel().size();
    }
  }

  /** Removes the rows since {@link #retainRows}, so that retries do not fill the disk. */
  void discardPendingRows() throws IOException {
    if (file != null) {
      file.writer().flush();
      file.channel().truncate(retainedBytes);
      if (retainedBytes == 0) {
        close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    OpenFile closedFile = file;
    file = null;
    if (closedFile != null) {
      closedFile.channel().close();
      if (retainedBytes == 0) {
        Files.delete(closedFile.path());
      }
    }
  }

  private OpenFile openFile() throws IOException {
    if (file == null) {
      PrivateFiles.createDirectories(directory);
      Path path = Files.createTempFile(directory, TIME_FORMAT.format(Instant.now()), ".sql");
      FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE);
      file = new OpenFile(path, channel, Channels.newWriter(channel, StandardCharsets.UTF_8));
      file.writer().write(HEADER);
    }
    return file;
  }
}
