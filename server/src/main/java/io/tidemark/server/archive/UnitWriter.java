package io.tidemark.server.archive;

import com.github.luben.zstd.ZstdOutputStream;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.store.LogFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one unit to a spool file, which closing it deletes: a Zstandard frame with the content,
 * and a skippable frame with the metadata. Not thread-safe.
 */
final class UnitWriter implements Closeable {
  static final int SKIPPABLE_FRAME_MAGIC = 0x184d2a50;

  /** What surrounds the metadata's envelope: the frame's magic number and size, and a length. */
  static final int TRAILER_OVERHEAD_BYTES = 3 * Integer.BYTES;

  /** Level 3 saves 1 to 3% of the size for twice the time; see journal/decisions/log-fetch.md. */
  static final int COMPRESSION_LEVEL = 1;

  /** Supplies a part of a checkpoint's file: empty at its end, and null if it is unavailable. */
  @FunctionalInterface
  interface FileSource {
    byte @Nullable [] readFile(String fileName, long offset) throws InterruptedException;
  }

  private final LogArchive archive;
  private final Path spoolFile;
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();
  private final ZstdOutputStream compressor;
  private final List<UnitMetadata.FileEntry> files = new ArrayList<>();
  private long contentBytes;

  UnitWriter(LogArchive archive) throws IOException {
    this.archive = archive;
    spoolFile = Files.createTempFile(archive.spoolDirectory(), "unit", null);
    channel = FileChannel.open(spoolFile, StandardOpenOption.WRITE);
    compressor =
        new ZstdOutputStream(
                new CheckedOutputStream(Channels.newOutputStream(channel), checksum),
                COMPRESSION_LEVEL)
            .setCloseFrameOnFlush(true);
  }

  void writeContent(byte[] bytes) throws IOException {
    compressor.write(bytes);
    contentBytes += bytes.length;
  }

  /** Appends a local file of a checkpoint. */
  void writeFile(Path file) throws IOException {
    files.add(
        new UnitMetadata.FileEntry(
            String.valueOf(file.getFileName()), Files.copy(file, compressor)));
  }

  /** Appends a node's file of a checkpoint, and returns false if it became unavailable. */
  boolean writeFile(String fileName, FileSource source) throws IOException, InterruptedException {
    long sizeBytes = 0;
    for (byte[] part = source.readFile(fileName, 0);
        part != null;
        part = source.readFile(fileName, sizeBytes)) {
      if (part.length == 0) {
        files.add(new UnitMetadata.FileEntry(fileName, sizeBytes));
        return true;
      }
      compressor.write(part);
      sizeBytes += part.length;
    }
    return false;
  }

  /** Returns the size of the entries so far. */
  long getContentBytes() {
    return contentBytes;
  }

  /** Makes the content durable in the archive as {@code unit}, and returns its metadata. */
  UnitMetadata uploadUnit(Unit unit, Lineage lineage) throws IOException {
    compressor.flush();
    var metadata =
        new UnitMetadata(
            unit.name(),
            archive.shard(),
            lineage.genesisId(),
            lineage.forks(),
            unit.previousId(),
            unit.lastId(),
            unit.isCheckpoint() ? new UnitMetadata.CheckpointContent(unit.position(), files) : null,
            channel.position(),
            checksum.getValue());
    byte[] envelope = LogFiles.wrapInEnvelope(Json.toBytes(metadata));
    ByteBuffer trailer =
        ByteBuffer.allocate(TRAILER_OVERHEAD_BYTES + envelope.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    trailer
        .putInt(SKIPPABLE_FRAME_MAGIC)
        .putInt(envelope.length + Integer.BYTES)
        .put(envelope)
        .putInt(envelope.length);
    LogFiles.writeFully(channel, trailer.flip(), metadata.compressedBytes());
    archive.store().uploadFile(archive.prefix() + unit.name(), spoolFile);
    return metadata;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      compressor.close();
    } finally {
      Files.deleteIfExists(spoolFile);
    }
  }
}
