package io.tidemark.server.consensus.recovery;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.server.log.store.LogFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file whose content is invalid in a copy, because it ends with a hash of the kernel's boot id
 * and the file's inode number. Not thread-safe.
 */
final class MarkerFile implements Closeable {
  /** A fixed size within one page lets a single write replace the content atomically. */
  static final int CONTENT_BYTES = 128;

  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerFile.class);
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final int FILE_ID_OFFSET = CONTENT_BYTES - Long.BYTES;

  private final Path path;
  private @Nullable FileChannel channel;
  private long fileId;

  MarkerFile(Path path) {
    this.path = path;
  }

  /** Returns the content, or null if the file is missing, corrupt or a copy. */
  @Nullable ByteBuffer readContent() throws IOException {
    ByteBuffer content = LogFiles.readEnvelope(path);
    if (content == null) {
      return null;
    }
    long storedFileId = content.getLong(content.position() + FILE_ID_OFFSET);
    // An earlier release stored no file id.
    if (storedFileId != 0 && storedFileId != readFileId(path)) {
      LOGGER.warn("Ignoring {}, which is a copy or precedes the last boot", path);
      return null;
    }
    return content;
  }

  boolean isOpen() {
    return channel != null && channel.isOpen();
  }

  /** Creates or overwrites the file. The last 8 bytes of {@code content} are reserved. */
  void open(byte[] content) throws IOException {
    openAndRename(path, content);
    replaceInode(content);
  }

  /** Overwrites the content if the file is open. */
  void writeContent(byte[] content) throws IOException {
    if (channel != null) {
      writeEnvelope(channel, fileId, content);
    }
  }

  /** Invalidates all existing copies, even if one is later written over the file in place. */
  void replaceInode(byte[] content) {
    Path nextPath = Path.of(path + ".next");
    try {
      Files.deleteIfExists(nextPath);
      openAndRename(nextPath, content);
    } catch (IOException e) {
      // The current inode stays valid, so a full file system must not stop the node.
      LOGGER.debug("Cannot replace {}", path, e);
    }
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void openAndRename(Path source, byte[] content) throws IOException {
    FileChannel newChannel = FileChannel.open(source, CREATE, WRITE);
    try {
      long newFileId = readFileId(source);
      writeEnvelope(newChannel, newFileId, content);
      Files.move(source, path, StandardCopyOption.ATOMIC_MOVE);
      close();
      channel = newChannel;
      fileId = newFileId;
    } catch (IOException e) {
      newChannel.close();
      throw e;
    }
  }

  private static void writeEnvelope(FileChannel target, long targetId, byte[] content)
      throws IOException {
    ByteBuffer.wrap(content).putLong(FILE_ID_OFFSET, targetId);
    LogFiles.writeFully(target, ByteBuffer.wrap(LogFiles.wrapInEnvelope(content)), 0);
  }

  private static long readFileId(Path file) throws IOException {
    UUID bootId = UUID.fromString(Files.readString(BOOT_ID_FILE).strip());
    return bootId.getLeastSignificantBits() ^ (Long) Files.getAttribute(file, "unix:ino");
  }
}
