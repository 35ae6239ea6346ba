package io.tidemark.server.log.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.mysql.control.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps one zero-filled spare segment file. Overwriting written blocks changes no file metadata, so
 * an append's {@code fdatasync} needs no file system journal commit.
 *
 * <p>One thread may prepare the spare while another one creates segments.
 */
final class SegmentAllocator {
  /** Zeros are synced in steps, so that an append never queues behind a long write. */
  private static final int ZERO_STEP_BYTES = 256 << 10;

  /** Larger writes create large page cache folios, which make each later append cost more. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(16 << 10);

  private final Path spareFile;
  private final long segmentBytes;
  private volatile boolean hasSpare;

  /** The length of an incomplete spare. Confined to the thread that prepares it. */
  private long preparedBytes;

  SegmentAllocator(Path directory, long segmentBytes) {
    this.spareFile = directory.resolve("spare");
    this.segmentBytes = segmentBytes;
  }

  /**
   * Extends the spare file towards {@code targetBytes}. It is used once it has a segment's size.
   */
  void prepareSpare(long targetBytes) throws IOException {
    long endOffset =
        targetBytes >= segmentBytes ? segmentBytes : targetBytes - targetBytes % ZERO_STEP_BYTES;
    if (hasSpare || endOffset <= preparedBytes) {
      return;
    }
    try (FileChannel channel = FileChannel.open(spareFile, CREATE, WRITE)) {
      writeZeros(channel.truncate(preparedBytes), preparedBytes, endOffset);
    } catch (IOException e) {
      preparedBytes = 0;
      Files.deleteIfExists(spareFile);
      throw e;
    }
    preparedBytes = endOffset % segmentBytes;
    hasSpare = endOffset == segmentBytes;
  }

  /** Creates {@code file} from the spare, or empty if appends have outpaced the allocation. */
  FileChannel createSegmentFile(Path file) throws IOException {
    if (hasSpare) {
      DurableFiles.rename(spareFile, file);
      hasSpare = false;
    } else {
      Files.createFile(file);
      DurableFiles.sync(file.resolveSibling("."));
    }
    return FileChannel.open(file, WRITE);
  }

  /** Durably overwrites the range from {@code startOffset} to {@code endOffset} with zeros. */
  static void writeZeros(FileChannel channel, long startOffset, long endOffset) throws IOException {
    for (long offset = startOffset; offset < endOffset; offset += ZERO_STEP_BYTES) {
      long stepEndOffset = Math.min(offset + ZERO_STEP_BYTES, endOffset);
      for (long writeOffset = offset; writeOffset < stepEndOffset; ) {
        int length = (int) Math.min(ZEROS.capacity(), stepEndOffset - writeOffset);
        writeOffset += channel.write(ZEROS.slice(0, length), writeOffset);
      }
      channel.force(false);
    }
  }
}
