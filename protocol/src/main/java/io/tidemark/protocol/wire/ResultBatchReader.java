package io.tidemark.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.ByteReader;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableSchema;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the results of one RESULT_BATCH frame. A malformed frame throws {@code
 * INVALID_REQUEST}. Not thread-safe.
 */
public final class ResultBatchReader {
  private final ByteReader input = new ByteReader();
  private int flags;
  private int id;
  private long position;
  private long fingerprint;

  /** The rows of the current result that {@link #input} has not passed. */
  private int remainingRowCount;

  /** Creates a cursor before the first result of {@code frame}, an unpooled heap buffer. */
  public ResultBatchReader(ByteBuf frame) {
    id = Frames.getId(frame, frame.readerIndex()) - 1;
    Fields.openReadableBytes(input, frame).skipBytes(Frames.HEADER_BYTES);
  }

  /** Moves to the next result, if there is one. */
  public boolean nextResult() {
    try {
      for (; remainingRowCount > 0; remainingRowCount--) {
        input.skipBytes(Math.max(0, readRowHeader() - ResultBatchWriter.FIRST_LENGTH));
      }
      if (input.getRemainingBytes() == 0) {
        return false;
      }
      readHeader();
      return true;
    } catch (IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  /** Returns the id of the current result's request. */
  public int getId() {
    return id;
  }

  /**
   * Decodes the current result, once. Its rows are copies, so none retains the frame.
   *
   * @param requestToken supplies the shard and history of the result's token
   * @param heldRows those of the request
   */
  public ReadResult readResult(
      SchemaLookup schemas, Token requestToken, String nodeId, List<@Nullable HeldRow> heldRows) {
    try {
      Token token = Token.endOf(requestToken.historyId(), requestToken.shard(), position);
      boolean isCacheable = hasFlag(ResultBatchWriter.IS_CACHEABLE);
      if (!hasFlag(ResultBatchWriter.HAS_ROWS)) {
        Row row = HeldRow.copyUnchangedRow(heldRows, 0, null);
        return new ReadResult(
            Collections.singletonList(row), row.getSchema(), token, nodeId, isCacheable);
      }
      TableSchema schema = schemas.getSchema(fingerprint);
      return new ReadResult(readRows(schema, heldRows), schema, token, nodeId, isCacheable);
    } catch (IllegalArgumentException e) {
      throw Fields.createMalformedError(e);
    }
  }

  private void readHeader() {
    flags = input.readByte();
    if (flags >= 2 * ResultBatchWriter.HAS_FINGERPRINT) {
      throw new IllegalArgumentException("unknown result flags " + flags);
    }
    id += 1 + (hasFlag(ResultBatchWriter.HAS_ID) ? (int) input.readSignedVarint() : 0);
    position += hasFlag(ResultBatchWriter.HAS_POSITION) ? input.readSignedVarint() : 0;
    fingerprint = hasFlag(ResultBatchWriter.HAS_FINGERPRINT) ? input.readLong() : fingerprint;
    remainingRowCount = hasFlag(ResultBatchWriter.HAS_ROWS) ? input.readLength() : 0;
  }

  private List<@Nullable Row> readRows(TableSchema schema, List<@Nullable HeldRow> heldRows) {
    if (remainingRowCount == 1) {
      return Collections.singletonList(readRow(schema, heldRows, 0));
    }
    @Nullable Row[] rows = new Row[remainingRowCount];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = readRow(schema, heldRows, index);
    }
    return Collections.unmodifiableList(Arrays.asList(rows));
  }

  private @Nullable Row readRow(TableSchema schema, List<@Nullable HeldRow> heldRows, int index) {
    remainingRowCount--;
    int header = readRowHeader();
    if (header == ResultBatchWriter.ABSENT_ROW) {
      return null;
    }
    if (header == ResultBatchWriter.UNCHANGED_ROW) {
      return HeldRow.copyUnchangedRow(heldRows, index, schema);
    }
    int length = header - ResultBatchWriter.FIRST_LENGTH;
    int offset = input.skipBytes(length);
    return Row.wrap(schema, Arrays.copyOfRange(input.getArray(), offset, offset + length));
  }

  private int readRowHeader() {
    return input.readBoundedVarint(Integer.MAX_VALUE);
  }

  private boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }
}
