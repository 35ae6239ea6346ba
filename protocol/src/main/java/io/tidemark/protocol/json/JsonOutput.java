package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Buffers JSON whose punctuation the caller writes. It copies integers and plain ASCII text itself,
 * and leaves every other value to Jackson. It never flushes or closes its target. Not thread-safe.
 */
final class JsonOutput extends OutputStream {
  private static final int BUFFER_BYTES = 1024;
  private static final int MAX_LONG_LENGTH = 20;

  /** Whether each byte or character stands for itself in a JSON string. */
  private static final boolean[] IS_PLAIN = new boolean[256];

  static {
    for (int character = ' '; character < 128; character++) {
      IS_PLAIN[character] = character != '"' && character != '\\';
    }
  }

  private final OutputStream target;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int length;
  private @Nullable JsonGenerator generator;

  JsonOutput(OutputStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) throws IOException {
    reserveBytes(1);
    buffer[length++] = (byte) value;
  }

  @Override
  public void write(byte[] bytes, int offset, int byteCount) throws IOException {
    if (reserveBytes(byteCount)) {
      System.arraycopy(bytes, offset, buffer, length, byteCount);
      length += byteCount;
    } else {
      target.write(bytes, offset, byteCount);
    }
  }

  void writeLong(long value) throws IOException {
    reserveBytes(MAX_LONG_LENGTH);
    length = NumberOutput.outputLong(value, buffer, length);
  }

  void writeString(String text) throws IOException {
    if (!tryWritePlainString(text)) {
      getGenerator().writeString(text);
      getGenerator().flush();
    }
  }

  /** Writes the current value of {@code reader}, as {@link RowJson#writeRow} does. */
  void writeValue(Column column, ValueReader reader, boolean int64AsString) throws IOException {
    ValueKind kind = reader.getKind();
    if (kind == ValueKind.INTEGER && !(int64AsString && RowJson.isWideInteger(column))) {
      writeLong(reader.getLong());
    } else if ((kind == ValueKind.TEXT || kind == ValueKind.DECIMAL)
        && isPlain(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength())) {
      write('"');
      write(reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength());
      write('"');
    } else {
      RowJson.writeValue(getGenerator(), column, reader, int64AsString);
      getGenerator().flush();
    }
  }

  /** Passes the buffered bytes to the target. */
  void drainBuffer() throws IOException {
    target.write(buffer, 0, length);
    length = 0;
  }

  @Override
  public void close() throws IOException {
    if (generator != null) {
      generator.close();
    }
    drainBuffer();
  }

  private boolean tryWritePlainString(String text) throws IOException {
    int textLength = text.length();
    if (!reserveBytes(textLength + 2)) {
      return false;
    }
    int offset = length + 1;
    for (int index = 0; index < textLength; index++) {
      char character = text.charAt(index);
      if (character >= IS_PLAIN.length || !IS_PLAIN[character]) {
        return false;
      }
      buffer[offset + index] = (byte) character;
    }
    buffer[length] = '"';
    buffer[offset + textLength] = '"';
    length += textLength + 2;
    return true;
  }

  private static boolean isPlain(byte[] bytes, int offset, int byteCount) {
    for (int index = offset; index < offset + byteCount; index++) {
      if (!IS_PLAIN[bytes[index] & 0xFF]) {
        return false;
      }
    }
    return true;
  }

  /** Frees {@code byteCount} bytes, or empties the buffer and returns false if it is smaller. */
  private boolean reserveBytes(int byteCount) throws IOException {
    if (byteCount > BUFFER_BYTES - length) {
      drainBuffer();
    }
    return byteCount <= BUFFER_BYTES;
  }

  private JsonGenerator getGenerator() throws IOException {
    if (generator == null) {
      generator =
          RowJson.JSON_FACTORY
              .createGenerator(this)
              .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
              .setRootValueSeparator(null);
    }
    return generator;
  }
}
