package io.tidemark.server.archive;

import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.LogFiles;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads and verifies the files that {@link UnitWriter} writes. Stateless. */
public final class UnitReader {
  private static final int MAX_METADATA_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 128 << 10;

  private UnitReader() {}

  /** Returns the metadata of {@code file}, and throws unless the file has its name and size. */
  static UnitMetadata readMetadata(Path file) throws IOException {
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long envelopeEnd = input.length() - Integer.BYTES;
      checkIntact(envelopeEnd > 0, file);
      input.seek(envelopeEnd);
      int envelopeBytes = Integer.reverseBytes(input.readInt());
      long trailerOffset = input.length() - UnitWriter.TRAILER_OVERHEAD_BYTES - envelopeBytes;
      checkIntact(
          envelopeBytes > 0 && envelopeBytes <= MAX_METADATA_BYTES && trailerOffset > 0, file);
      input.seek(trailerOffset);
      checkIntact(
          Integer.reverseBytes(input.readInt()) == UnitWriter.SKIPPABLE_FRAME_MAGIC
              && Integer.reverseBytes(input.readInt()) == envelopeBytes + Integer.BYTES,
          file);
      byte[] envelope = new byte[envelopeBytes];
      input.readFully(envelope);
      UnitMetadata metadata =
          Json.MAPPER.readValue(LogFiles.unwrapContent(file, envelope), UnitMetadata.class);
      checkIntact(metadata.compressedBytes() == trailerOffset, file);
      if (!file.endsWith(metadata.formatFileName())) {
        throw new IOException(file + " was renamed from " + metadata.formatFileName());
      }
      return metadata;
    }
  }

  /**
   * Verifies the whole unit in {@code directory}, and passes its entries to {@code consumer}. A
   * checkpoint has none.
   */
  public static void readEntries(Path directory, UnitMetadata unit, Consumer<StoredEntry> consumer)
      throws IOException {
    Path file = directory.resolve(unit.formatFileName());
    try (InputStream content = openContent(directory, unit)) {
      if (unit.checkpoint() != null) {
        long expectedBytes =
            unit.checkpoint().files().stream().mapToLong(UnitMetadata.FileEntry::sizeBytes).sum();
        checkIntact(content.transferTo(OutputStream.nullOutputStream()) == expectedBytes, file);
        return;
      }
      EntryId lastId = unit.previousId();
      for (StoredEntry entry = Records.readRecord(content, lastId);
          entry != null;
          entry = Records.readRecord(content, lastId)) {
        consumer.accept(entry);
        lastId = entry.getId();
      }
      checkIntact(lastId.equals(unit.lastId()), file);
    }
  }

  /** Verifies the checksum of the unit in {@code directory}, and opens its uncompressed content. */
  public static InputStream openContent(Path directory, UnitMetadata unit) throws IOException {
    Path file = directory.resolve(unit.formatFileName());
    var checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(file)) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long remainingBytes = unit.compressedBytes();
          remainingBytes > 0;
          remainingBytes -= BUFFER_BYTES) {
        checksum.update(
            buffer, 0, input.readNBytes(buffer, 0, (int) Math.min(remainingBytes, BUFFER_BYTES)));
      }
    }
    checkIntact(checksum.getValue() == unit.checksum(), file);
    return new BufferedInputStream(new ZstdInputStream(Files.newInputStream(file)), BUFFER_BYTES);
  }

  private static void checkIntact(boolean isIntact, Path file) throws IOException {
    if (!isIntact) {
      throw new IOException(file + " is damaged: it is truncated, or a checksum does not match");
    }
  }
}
