package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes READ_RESULT frames. To encode, call {@link #writeHeader}, then {@code
 * writeRow} once per key. Stateless and thread-safe.
 */
public final class ReadResultCodec {
  /** The size of a frame without rows. */
  public static final int HEADER_BYTES = Frames.HEADER_BYTES + 2 * Long.BYTES + 1;

  /** The size of the length that precedes each row. */
  public static final int ROW_HEADER_BYTES = Integer.BYTES;

  private static final int ABSENT_ROW_LENGTH = -1;
  private static final int UNCHANGED_ROW_LENGTH = -2;
  private static final int CACHEABLE_FLAG = 1;

  private ReadResultCodec() {}

  /**
   * Writes the header and returns the frame index. Writes nothing and throws if the frame would be
   * too large.
   *
   * @param position the upper bound of the state from which the rows come
   * @param schemaFingerprint the table's schema, which the connection must have sent before
   * @param payloadBytes the size of the rows with their lengths, or 0 if {@link Frames#endFrame}
   *     follows them
   */
  public static int writeHeader(
      ByteBuf output,
      int id,
      long position,
      long schemaFingerprint,
      boolean cacheable,
      long payloadBytes) {
    long frameBytes = HEADER_BYTES + payloadBytes;
    Frames.checkMaximum(frameBytes, Frames.MAX_RESPONSE_BYTES);
    int frameIndex = output.writerIndex();
    // Each write checks the buffer's bounds and reference count, so six fields take four writes.
    output.writeLong((frameBytes << 32) | ((FrameType.READ_RESULT & 0xffL) << 24) | (id >>> 8));
    output.writeLong(((long) id << 56) | (position >>> 8));
    output.writeLong((position << 56) | (schemaFingerprint >>> 8));
    output.writeShort(((int) schemaFingerprint << 8) | (cacheable ? CACHEABLE_FLAG : 0));
    return frameIndex;
  }

  /** Appends a row, or the marker of an absent row for null. */
  public static void writeRow(ByteBuf output, @Nullable Row row) {
    if (row == null) {
      output.writeInt(ABSENT_ROW_LENGTH);
    } else {
      writeRow(output, row.getArray(), row.getOffset(), row.getLength());
    }
  }

  /** Appends a row from its canonical bytes. */
  public static void writeRow(ByteBuf output, byte[] array, int offset, int length) {
    output.writeInt(length).writeBytes(array, offset, length);
  }

  /** Appends the marker of a row that the request says the client holds. */
  public static void writeUnchangedRow(ByteBuf output) {
    output.writeInt(UNCHANGED_ROW_LENGTH);
  }

  /**
   * Decodes one complete frame. The rows share the array of {@code frame}, which must be an
   * unpooled heap buffer.
   *
   * @param requestToken supplies the shard and history of the result's token
   * @param heldRows those of the request
   */
  public static ReadResult readResult(
      ByteBuf frame,
      SchemaLookup schemas,
      Token requestToken,
      String nodeId,
      List<@Nullable HeldRow> heldRows) {
    try {
      frame.skipBytes(Frames.HEADER_BYTES);
      Token token = Token.endOf(requestToken.historyId(), requestToken.shard(), frame.readLong());
      TableSchema schema = schemas.getSchema(frame.readLong());
      boolean cacheable = (frame.readByte() & CACHEABLE_FLAG) != 0;
      return new ReadResult(readRows(frame, schema, heldRows), schema, token, nodeId, cacheable);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  private static List<@Nullable Row> readRows(
      ByteBuf frame, TableSchema schema, List<@Nullable HeldRow> heldRows) {
    if (!frame.isReadable()) {
      return Collections.emptyList();
    }
    List<@Nullable Row> firstRow = Collections.singletonList(readRow(frame, schema, heldRows, 0));
    if (!frame.isReadable()) {
      return firstRow;
    }
    List<@Nullable Row> rows = new ArrayList<>(firstRow);
    while (frame.isReadable()) {
      rows.add(readRow(frame, schema, heldRows, rows.size()));
    }
    return Collections.unmodifiableList(rows);
  }

  static @Nullable Row readRow(
      ByteBuf frame, TableSchema schema, List<@Nullable HeldRow> heldRows, int keyIndex) {
    int length = frame.readInt();
    if (length == UNCHANGED_ROW_LENGTH) {
      return HeldRow.copyUnchangedRow(heldRows, keyIndex, schema);
    }
    return length == ABSENT_ROW_LENGTH ? null : Fields.sliceRow(frame, schema, length);
  }
}
