package io.tidemark.protocol.json;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.SnapshotProgress;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.row.ValueKind;
import io.tidemark.protocol.row.ValueReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Base64;
import java.util.Deque;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Produces the output of {@link EventJsonWriter#writeEvent} in chunks on demand, so that the memory
 * beyond the event's rows is constant. Not thread-safe.
 */
public final class EventJsonChunks implements Iterator<byte[]> {
  /** A multiple of 3, so that only the last base64 chunk of a value has padding. */
  private static final int CHUNK_LENGTH = 24 << 10;

  /** Writes a bounded amount of JSON. It may put further steps at the head of the queue. */
  private interface Step {
    void write() throws IOException;
  }

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Deque<Step> steps = new ArrayDeque<>();
  private final JsonOutput json;
  private final Int64Format int64Format;

  /** Takes the parameters of {@link EventJsonWriter#writeEvent}. */
  public EventJsonChunks(
      ChangeEvent event, @Nullable SnapshotProgress snapshot, Int64Format int64Format) {
    this.int64Format = int64Format;
    var writer = new EventJsonWriter(output, int64Format);
    json = writer.getOutput();
    steps.add(() -> writer.writeFieldsBeforeRows(event, snapshot));
    addRow(EventJsonWriter.BEFORE, event.before());
    addRow(EventJsonWriter.AFTER, event.after());
    steps.add(() -> writer.writeFieldsAfterRows(event));
  }

  @Override
  public boolean hasNext() {
    return !steps.isEmpty();
  }

  @Override
  public byte[] next() {
    output.reset();
    try {
      do {
        steps.remove().write();
        json.drainBuffer();
      } while (hasNext() && output.size() < CHUNK_LENGTH);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private void addRow(byte[] prefix, @Nullable Row row) {
    steps.add(() -> json.write(prefix));
    if (row == null) {
      steps.add(() -> json.write(JsonOutput.NULL));
      return;
    }
    steps.add(() -> json.write('{'));
    ValueReader values = row.openReader();
    IntStream.range(0, row.getSchema().getColumnCount())
        .forEach(index -> steps.add(() -> writeField(row.getSchema(), index, values)));
    steps.add(() -> json.write('}'));
  }

  private void writeField(TableSchema schema, int index, ValueReader values) throws IOException {
    json.write(SchemaFragments.of(schema).rowPrefixes[index]);
    ValueKind kind = values.next();
    if ((kind != ValueKind.TEXT && kind != ValueKind.BYTES)
        || values.getPayloadLength() <= CHUNK_LENGTH) {
      json.writeValue(schema.getColumn(index), values, int64Format);
      return;
    }
    json.write('"');
    steps.addFirst(() -> json.write('"'));
    steps.addFirst(
        kind == ValueKind.TEXT
            ? () -> writeText(RowJson.openText(values))
            : () -> writeBase64(values, 0));
  }

  private void writeText(Reader text) throws IOException {
    char[] characters = new char[CHUNK_LENGTH];
    int length = text.read(characters);
    if (length >= 0) {
      byte[] quoted = Json.toBytes(new String(characters, 0, length));
      output.write(quoted, 1, quoted.length - 2);
      steps.addFirst(() -> writeText(text));
    }
  }

  private void writeBase64(ValueReader value, int writtenBytes) {
    int length = Math.min(CHUNK_LENGTH, value.getPayloadLength() - writtenBytes);
    if (length > 0) {
      int offset = value.getPayloadOffset() + writtenBytes;
      output.writeBytes(
          Base64.getEncoder()
              .encode(Arrays.copyOfRange(value.getArray(), offset, offset + length)));
      steps.addFirst(() -> writeBase64(value, writtenBytes + length));
    }
  }
}
