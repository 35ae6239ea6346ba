package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.Capabilities;
import io.tidemark.protocol.wire.Capability;
import io.tidemark.protocol.wire.EventCodec;
import io.tidemark.protocol.wire.Frames;
import io.tidemark.protocol.wire.Message;
import io.tidemark.protocol.wire.MessageCodec;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadResultCodec;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.delivery.Delivery;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes one connection's responses, each schema before its first use. Not thread-safe. */
final class FrameWriter {
  /** Beyond this count the record of sent schemas restarts, and schemas are sent again. */
  private static final int MAX_SENT_SCHEMA_COUNT = 4_096;

  private final OutputQueue output;
  private final Delivery.BytesConsumer appendShared;
  private final Supplier<Capabilities> clientCapabilities;

  /** Each value is the last {@link Message.Schema#hasCommonKeyCollations} that was sent. */
  private final LongObjectMap<Boolean> sentFingerprints = new LongObjectHashMap<>();

  FrameWriter(OutputQueue output, Supplier<Capabilities> clientCapabilities) {
    this.clientCapabilities = clientCapabilities;
    this.output = output;
    this.appendShared = output::appendShared;
  }

  void writeMessage(Message message) {
    MessageCodec.writeMessage(output.getBuffer(), message);
  }

  void writeRows(int requestId, EncodedRows rows) {
    long payloadBytes = measureRows(rows);
    writeSchemaOnce(rows.schema());
    long fingerprint = rows.schema().getFingerprint();
    ReadResultCodec.writeHeader(
        output.getBuffer(),
        requestId,
        rows.position(),
        fingerprint,
        rows.isCacheable(),
        payloadBytes);
    appendRows(rows);
  }

  /** Writes one MULTI_READ_RESULT frame. */
  void writeResults(int requestId, long historyId, List<RowSet> results) {
    long payloadBytes = measureResults(results);
    results.forEach(rows -> writeSchemaOnce(rows.schema()));
    MultiReadCodec.writeResultHeader(
        output.getBuffer(), requestId, historyId, results.get(0).position(), payloadBytes);
    for (RowSet rows : results) {
      writeRowsHeader(output.getBuffer(), rows);
      appendRows(rows);
    }
  }

  void writeResults(int requestId, long historyId, SharedResults.Result result) {
    byte[] payload = result.payload();
    result.schemas().forEach(this::writeSchemaOnce);
    MultiReadCodec.writeResultHeader(
        output.getBuffer(), requestId, historyId, result.position(), payload.length);
    output.appendShared(payload, 0, payload.length);
  }

  static void writeRowsHeader(ByteBuf buffer, RowSet rows) {
    MultiReadCodec.writeRowsHeader(
        buffer, rows.schema().getFingerprint(), rows.isCacheable(), rows.getRowCount());
  }

  /** Returns the size of a MULTI_READ_RESULT frame without its header. */
  static long measureResults(List<RowSet> results) {
    long payloadBytes = 0;
    for (RowSet rows : results) {
      payloadBytes += MultiReadCodec.ROWS_HEADER_BYTES + measureRows(rows);
    }
    return payloadBytes;
  }

  /** Writes one EVENTS frame and returns its length. */
  int writeEvents(int subscriptionId, Delivery delivery) {
    List<TableSchema> schemas = delivery.getSchemas();
    for (int index = 0; index < schemas.size(); index++) {
      writeSchemaOnce(schemas.get(index));
    }
    List<TableName> parentTables = delivery.getParentTables();
    ByteBuf buffer = output.getBuffer();
    int frameIndex =
        EventCodec.beginBatch(
            buffer,
            subscriptionId,
            delivery.getResumeToken(),
            delivery.getSnapshot(),
            parentTables.isEmpty()
                    || clientCapabilities.get().hasCapability(Capability.CASCADE_PARENTS)
                ? parentTables
                : List.of());
    endHeader(buffer, frameIndex, delivery.getByteCount());
    int frameBytes = buffer.writerIndex() - frameIndex + delivery.getByteCount();
    delivery.forEachRange(appendShared);
    return frameBytes;
  }

  private static long measureRows(EncodedRows rows) {
    return rows.countBytes() + (long) rows.getRowCount() * ReadResultCodec.ROW_HEADER_BYTES;
  }

  private void appendRows(EncodedRows rows) {
    for (int index = 0; index < rows.getRowCount(); index++) {
      appendRow(rows.getArray(index), rows.getOffset(index), rows.getLength(index));
    }
  }

  /** Appends a row, or the marker of an absent row if {@code array} is null. */
  private void appendRow(byte @Nullable [] array, int offset, int length) {
    if (array == null) {
      ReadResultCodec.writeRow(output.getBuffer(), null);
    } else {
      output.getBuffer().writeInt(length);
      output.appendShared(array, offset, length);
    }
  }

  /** Sets the frame's length, or removes its header and throws if the frame is too large. */
  private static void endHeader(ByteBuf buffer, int frameIndex, long payloadBytes) {
    try {
      Frames.endFrame(buffer, frameIndex, (int) Math.min(payloadBytes, Integer.MAX_VALUE));
    } catch (TidemarkException e) {
      buffer.writerIndex(frameIndex);
      throw e;
    }
  }

  private void writeSchemaOnce(TableSchema schema) {
    Boolean hint =
        schema.hasCommonKeyCollations()
            && clientCapabilities.get().hasCapability(Capability.KEY_COLLATIONS);
    if (!hint.equals(sentFingerprints.get(schema.getFingerprint()))) {
      if (sentFingerprints.size() == MAX_SENT_SCHEMA_COUNT) {
        sentFingerprints.clear();
      }
      sentFingerprints.put(schema.getFingerprint(), hint);
      writeMessage(new Message.Schema(schema, hint));
    }
  }
}
