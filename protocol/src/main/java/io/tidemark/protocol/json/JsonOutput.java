package io.tidemark.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.tidemark.protocol.row.Column;
import io.tidemark.protocol.row.EncodedValues;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers JSON whose punctuation the caller writes. It copies integers and plain ASCII text itself,
 * and leaves every other value to Jackson. It never flushes or closes its target. Not thread-safe.
 */
final class JsonOutput extends OutputStream {
  static final byte[] NULL = "null".getBytes(StandardCharsets.UTF_8);

  private static final int BUFFER_BYTES = 1024;
  private static final int MAX_LONG_LENGTH = 20;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final long ONE_PER_BYTE = 0x0101010101010101L;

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
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (!tryWritePlainText(bytes, 0, bytes.length)) {
      getGenerator().writeString(text);
      getGenerator().flush();
    }
  }

  /** Writes the current value of {@code reader}, as {@link RowJson#writeRow} does. */
  void writeValue(Column column, ValueReader reader, Int64Format int64Format) throws IOException {
    ValueKind kind = reader.getKind();
    if (kind == ValueKind.NULL) {
      write(NULL);
    } else if (kind == ValueKind.INTEGER && !int64Format.isQuoted(column, reader)) {
      writeLong(reader.getLong());
    } else if ((kind != ValueKind.TEXT && kind != ValueKind.DECIMAL)
        || !tryWritePlainText(
            reader.getArray(), reader.getPayloadOffset(), reader.getPayloadLength())) {
      RowJson.writeValue(getGenerator(), column, reader, int64Format);
      getGenerator().flush();
    }
  }

  /** Writes the same bytes as {@link RowJson#writeRow}, without creating a string per value. */
  void writeRow(@Nullable Row row, Int64Format int64Format) throws IOException {
    if (row == null) {
      write(NULL);
    } else {
      writeValues(
          row.getSchema().getColumns(),
          SchemaFragments.of(row.getSchema()).rowPrefixes,
          row,
          int64Format);
    }
  }

  void writeValues(
      List<Column> columns, byte[][] prefixes, EncodedValues values, Int64Format int64Format)
      throws IOException {
    ValueReader reader = values.openReader();
    write('{');
    for (int index = 0; index < columns.size(); index++) {
      reader.next();
      write(prefixes[index]);
      writeValue(columns.get(index), reader, int64Format);
    }
    write('}');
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

  /** Writes the bytes as a string if each of them stands for itself in JSON. */
  private boolean tryWritePlainText(byte[] bytes, int offset, int byteCount) throws IOException {
    int limit = offset + byteCount;
    int index = offset;
    long flags = 0;
    for (; index <= limit - Long.BYTES; index += Long.BYTES) {
      flags |= flagSpecialBytes((long) LONG_VIEW.get(bytes, index));
    }
    for (; index < limit; index++) {
      flags |= flagSpecialBytes(bytes[index]) & 0xFF;
    }
    if (flags != 0) {
      return false;
    }
    write('"');
    write(bytes, offset, byteCount);
    write('"');
    return true;
  }

  /**
   * Returns 0 unless one of eight bytes is a control character, a quote, a backslash or not ASCII.
   * Each of those sets its high bit in one of the terms, and only those cause a borrow.
   */
  private static long flagSpecialBytes(long bytes) {
    long controls = bytes - ' ' * ONE_PER_BYTE;
    long quotes = (bytes ^ ('"' * ONE_PER_BYTE)) - ONE_PER_BYTE;
    long backslashes = (bytes ^ ('\\' * ONE_PER_BYTE)) - ONE_PER_BYTE;
    return (bytes | controls | quotes | backslashes) & (ONE_PER_BYTE << 7);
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
