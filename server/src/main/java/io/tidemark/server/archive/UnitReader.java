package io.tidemark.server.archive;

import com.github.luben.zstd.ZstdInputStream;
import io.tidemark.server.log.LogCopy;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads and verifies a file that {@link UnitWriter} wrote. Immutable.
 *
 * @param location the unit's path or URL in its archive, for messages
 */
record UnitReader(Path file, String location) {
  private static final int MAX_METADATA_BYTES = 16 << 20;
  private static final int BUFFER_BYTES = 128 << 10;

  /** Returns the metadata, and throws unless the file has its size and checksum. */
  UnitMetadata readMetadata() throws IOException {
    UnitMetadata metadata;
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long envelopeEnd = input.length() - Integer.BYTES;
      checkIntact(envelopeEnd > 0);
      input.seek(envelopeEnd);
      int envelopeBytes = Integer.reverseBytes(input.readInt());
      long trailerOffset = input.length() - UnitWriter.TRAILER_OVERHEAD_BYTES - envelopeBytes;
      checkIntact(envelopeBytes > 0 && envelopeBytes <= MAX_METADATA_BYTES && trailerOffset > 0);
      input.seek(trailerOffset);
      checkIntact(
          Integer.reverseBytes(input.readInt()) == UnitWriter.SKIPPABLE_FRAME_MAGIC
              && Integer.reverseBytes(input.readInt()) == envelopeBytes + Integer.BYTES);
      byte[] envelope = new byte[envelopeBytes];
      input.readFully(envelope);
      metadata = JsonObjects.decodeRecord(location, envelope, UnitMetadata.class);
      checkIntact(metadata.compressedBytes() == trailerOffset);
    }
    checkIntact(computeChecksum(metadata.compressedBytes()) == metadata.checksum());
    return metadata;
  }

  /** Returns the entries of the unit with {@code metadata}, which is no checkpoint. */
  List<StoredEntry> readEntries(UnitMetadata metadata) throws IOException {
    List<StoredEntry> entries = new ArrayList<>();
    EntryId lastId = metadata.previousId();
    try (InputStream content = openContent()) {
      for (StoredEntry entry = Records.readRecord(content, lastId);
          entry != null;
          entry = Records.readRecord(content, lastId)) {
        entries.add(entry);
        lastId = entry.getId();
      }
    }
    checkIntact(lastId.equals(metadata.lastId()));
    return entries;
  }

  /** Writes the files of {@code checkpoint} into {@code directory}. */
  void extractFiles(UnitMetadata.CheckpointContent checkpoint, Path directory) throws IOException {
    try (InputStream content = openContent()) {
      for (UnitMetadata.FileEntry entry : checkpoint.files()) {
        checkIntact(LogCopy.isCheckpointFileName(entry.name()));
        try (OutputStream output = Files.newOutputStream(directory.resolve(entry.name()))) {
          for (long offset = 0; offset < entry.sizeBytes(); offset += BUFFER_BYTES) {
            int partBytes = (int) Math.min(BUFFER_BYTES, entry.sizeBytes() - offset);
            byte[] part = content.readNBytes(partBytes);
            checkIntact(part.length == partBytes);
            output.write(part);
          }
        }
      }
    }
  }

  private long computeChecksum(long sizeBytes) throws IOException {
    var checksum = new CRC32C();
    try (InputStream input = Files.newInputStream(file)) {
      byte[] buffer = new byte[BUFFER_BYTES];
      for (long remainingBytes = sizeBytes; remainingBytes > 0; remainingBytes -= BUFFER_BYTES) {
        checksum.update(
            buffer, 0, input.readNBytes(buffer, 0, (int) Math.min(remainingBytes, BUFFER_BYTES)));
      }
    }
    return checksum.getValue();
  }

  private InputStream openContent() throws IOException {
    return new BufferedInputStream(new ZstdInputStream(Files.newInputStream(file)), BUFFER_BYTES);
  }

  private void checkIntact(boolean isIntact) throws DamagedArchiveException {
    if (!isIntact) {
      throw new DamagedArchiveException(
          location + " is damaged: it is truncated, or a checksum does not match");
    }
  }
}
