package io.tidemark.server.log.store;

import io.tidemark.mysql.control.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file conventions of the log: versioned, checksummed envelopes and numbered names. Stateless.
 */
public final class LogFiles {
  /** The bytes that {@link #wrapInEnvelope} adds: CRC-32C, magic number and format version. */
  static final int ENVELOPE_BYTES = 12;

  private static final int MAGIC = 0x54444d4b; // "TDMK"
  private static final int FORMAT_VERSION = 1;
  private static final int NUMBER_DIGITS = 19;

  private LogFiles() {}

  /** Returns {@code content} behind a checksum, a magic number and the format version. */
  public static byte[] wrapInEnvelope(byte[] content) {
    ByteBuffer buffer = ByteBuffer.allocate(ENVELOPE_BYTES + content.length);
    buffer.putInt(0).putInt(MAGIC).putInt(FORMAT_VERSION).put(content);
    return buffer.putInt(0, computeEnvelopeChecksum(buffer.array())).array();
  }

  /** Returns the content of an envelope that was read from {@code file}, or null if corrupt. */
  static @Nullable ByteBuffer unwrapEnvelope(Path file, byte[] envelope) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(envelope);
    if (envelope.length < ENVELOPE_BYTES
        || buffer.getInt() != computeEnvelopeChecksum(envelope)
        || buffer.getInt() != MAGIC) {
      return null;
    }
    int version = buffer.getInt();
    if (version != FORMAT_VERSION) {
      throw new UnsupportedFormatException(file, version, FORMAT_VERSION);
    }
    return buffer;
  }

  /** Returns the content of an envelope that was read from {@code file}, or throws if corrupt. */
  public static byte[] unwrapContent(Path file, byte[] envelope) throws IOException {
    ByteBuffer content = unwrapEnvelope(file, envelope);
    if (content == null) {
      throw new IOException(file + " is damaged: a checksum does not match");
    }
    return Arrays.copyOfRange(envelope, content.position(), envelope.length);
  }

  /** Returns the content of {@code file}, or null if the file is missing or corrupt. */
  public static @Nullable ByteBuffer readEnvelope(Path file) throws IOException {
    try {
      return unwrapEnvelope(file, Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Replaces {@code file} atomically and durably by an envelope around {@code content}. */
  public static void writeEnvelope(Path file, byte[] content) throws IOException {
    DurableFiles.writeAtomically(file, wrapInEnvelope(content));
  }

  /** Writes all remaining bytes of {@code buffer} at {@code offset}. */
  public static void writeFully(FileChannel channel, ByteBuffer buffer, long offset)
      throws IOException {
    long nextOffset = offset;
    while (buffer.hasRemaining()) {
      nextOffset += channel.write(buffer, nextOffset);
    }
  }

  /** Returns a file name that sorts like {@code number}. */
  public static String formatFileName(long number, String suffix) {
    return String.format(Locale.ROOT, "%0" + NUMBER_DIGITS + "d%s", number, suffix);
  }

  /** Returns, in ascending order, the numbers of the files named by {@link #formatFileName}. */
  public static List<Long> listFileNumbers(Path directory, String suffix) throws IOException {
    Pattern pattern =
        Pattern.compile("[0-8]\\d{" + (NUMBER_DIGITS - 1) + "}" + Pattern.quote(suffix));
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> String.valueOf(file.getFileName()))
          .filter(pattern.asMatchPredicate())
          .map(name -> Long.parseLong(name.substring(0, NUMBER_DIGITS)))
          .sorted()
          .toList();
    }
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static int computeEnvelopeChecksum(byte[] envelope) {
    return computeChecksum(envelope, Integer.BYTES, envelope.length - Integer.BYTES);
  }
}
