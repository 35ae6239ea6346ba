package io.tidemark.server.archive;

import com.github.luben.zstd.ZstdOutputStream;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.config.PrivateFiles;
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
import java.util.Set;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Writes one unit to a temporary file: a Zstandard frame with the content, and a skippable frame
 * with the metadata. Closing it without {@link #finishUnit} deletes the file. Not thread-safe.
 */
final class UnitWriter implements Closeable {
  static final int SKIPPABLE_FRAME_MAGIC = 0x184d2a50;

  /** What surrounds the metadata's envelope: the frame's magic number and size, and a length. */
  static final int TRAILER_OVERHEAD_BYTES = 3 * Integer.BYTES;

  /** Level 3 saves 1 to 3% of the size for twice the time; see journal/decisions/log-fetch.md. */
  private static final int COMPRESSION_LEVEL = 1;

  private final Path temporaryFile;
  private final FileChannel channel;
  private final CRC32C checksum = new CRC32C();
  private final ZstdOutputStream compressor;
  private long contentBytes;

  UnitWriter(Path temporaryFile) throws IOException {
    this.temporaryFile = temporaryFile;
    Files.deleteIfExists(temporaryFile);
    channel =
        FileChannel.open(
            temporaryFile,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PrivateFiles.OWNER_ONLY);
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

  long getContentBytes() {
    return contentBytes;
  }

  /**
   * Makes the unit durable under its name, and returns {@code draft} with its size and checksum.
   */
  UnitMetadata finishUnit(UnitMetadata draft) throws IOException {
    compressor.flush();
    var metadata =
        new UnitMetadata(
            draft.sequence(),
            draft.shard(),
            draft.genesisId(),
            draft.forks(),
            draft.previousId(),
            draft.lastId(),
            draft.checkpoint(),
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
    channel.force(true);
    compressor.close();
    DurableFiles.rename(temporaryFile, temporaryFile.resolveSibling(metadata.formatFileName()));
    return metadata;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      compressor.close();
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
