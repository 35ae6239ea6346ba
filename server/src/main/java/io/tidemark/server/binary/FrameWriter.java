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
import io.tidemark.protocol.wire.ResultBatchWriter;
import io.tidemark.protocol.wire.Zstandard;
import io.tidemark.server.cache.EncodedRows;
import io.tidemark.server.cache.RowSet;
import io.tidemark.server.delivery.Delivery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes one connection's responses, each schema before its first use. Not thread-safe. */
final class FrameWriter {
  /** Beyond this count the record of sent schemas restarts, and schemas are sent again. */
  private static final int MAX_SENT_SCHEMA_COUNT = 4_096;

  private final OutputQueue output;
  private final Delivery.BytesConsumer appendShared;
  private final ListenerResources resources;
  private final CompressedFrames compressedFrames;
  private final ResultBatchWriter resultBatch = new ResultBatchWriter();

  /** Each value is the last {@link TableSchema#getFingerprintWithHints} that was sent. */
  private final LongObjectMap<Long> sentFingerprints = new LongObjectHashMap<>();

  private Capabilities capabilities = Capabilities.NONE;
  private boolean hasCompactEvents;
  private boolean hasCompactReads;
  private boolean compressesEvents;
  private int unchangedRowCount;

  FrameWriter(OutputQueue output, ListenerResources resources, CompressedFrames compressedFrames) {
    this.compressedFrames = compressedFrames;
    this.resources = resources;
    this.output = output;
    this.appendShared = output::appendShared;
  }

  /** Returns what the client has announced. */
  Capabilities getCapabilities() {
    return capabilities;
  }

  void setCapabilities(Capabilities clientCapabilities) {
    if (clientCapabilities.hasCapability(Capability.COLUMN_LABELS)
        != capabilities.hasCapability(Capability.COLUMN_LABELS)) {
      sentFingerprints.clear(); // Their schemas were sent without hints.
    }
    capabilities = clientCapabilities;
    hasCompactEvents = capabilities.hasCapability(Capability.COMPACT_EVENTS);
    hasCompactReads = capabilities.hasCapability(Capability.COMPACT_READS);
    compressesEvents =
        capabilities.hasCapability(Capability.ZSTD_BLOCKS) && Zstandard.isAvailable();
  }

  void writeMessage(Message message) {
    MessageCodec.writeMessage(beginFrame(), message);
  }

  /** Writes the result of a READ, or of one read of a READ_BATCH. */
  void writeRows(int requestId, EncodedRows rows, HeldRows heldRows) {
    if (hasCompactReads && rows.getRowCount() == 1 && heldRows.isUnchanged(rows, 0)) {
      resultBatch.writeUnchangedResult(
          output.getBufferWithRoom(), requestId, rows.position(), rows.isCacheable());
      unchangedRowCount++;
      return;
    }
    long payloadBytes = measureRows(rows, heldRows);
    writeSchemaOnce(rows.schema());
    if (hasCompactReads && payloadBytes <= ResultBatchWriter.MAX_RESULT_BYTES) {
      writeBatchedRows(requestId, rows, heldRows);
      return;
    }
    long fingerprint = rows.schema().getFingerprint();
    ReadResultCodec.writeHeader(
        beginFrame(), requestId, rows.position(), fingerprint, rows.isCacheable(), payloadBytes);
    appendRows(rows, heldRows);
  }

  /** Adds the rows that were reported as unchanged since the last call to the metric. */
  void publishMetrics() {
    if (unchangedRowCount > 0) {
      resources.unchangedRows.increment(unchangedRowCount);
      unchangedRowCount = 0;
    }
  }

  /** Writes one MULTI_READ_RESULT frame. */
  void writeResults(int requestId, long historyId, List<RowSet> results, List<HeldRows> heldRows) {
    long payloadBytes = measureResults(results, heldRows);
    results.forEach(rows -> writeSchemaOnce(rows.schema()));
    MultiReadCodec.writeResultHeader(
        beginFrame(), requestId, historyId, results.get(0).position(), payloadBytes);
    for (int readIndex = 0; readIndex < results.size(); readIndex++) {
      writeRowsHeader(output.getBuffer(), results.get(readIndex));
      appendRows(results.get(readIndex), heldRows.get(readIndex));
    }
  }

  void writeResults(int requestId, long historyId, SharedResults.Result result) {
    byte[] payload = result.payload();
    result.schemas().forEach(this::writeSchemaOnce);
    MultiReadCodec.writeResultHeader(
        beginFrame(), requestId, historyId, result.position(), payload.length);
    unchangedRowCount += result.unchangedRowCount();
    output.appendShared(payload, 0, payload.length);
  }

  static void writeRowsHeader(ByteBuf buffer, RowSet rows) {
    MultiReadCodec.writeRowsHeader(
        buffer, rows.schema().getFingerprint(), rows.isCacheable(), rows.getRowCount());
  }

  /** Returns the size of a MULTI_READ_RESULT frame without its header. */
  static long measureResults(List<RowSet> results, List<HeldRows> heldRows) {
    long payloadBytes = 0;
    for (int readIndex = 0; readIndex < results.size(); readIndex++) {
      payloadBytes +=
          MultiReadCodec.ROWS_HEADER_BYTES
              + measureRows(results.get(readIndex), heldRows.get(readIndex));
    }
    return payloadBytes;
  }

  /** Writes one EVENTS frame and returns the credit that it consumes. */
  int writeEvents(int subscriptionId, Delivery delivery) {
    List<TableSchema> schemas = delivery.getSchemas();
    for (int index = 0; index < schemas.size(); index++) {
      writeSchemaOnce(schemas.get(index));
    }
    List<TableName> parentTables = delivery.getParentTables();
    ByteBuf buffer = beginFrame();
    int frameIndex =
        EventCodec.beginBatch(
            buffer,
            subscriptionId,
            delivery.getResumeToken(),
            delivery.getSnapshot(),
            parentTables.isEmpty() || capabilities.hasCapability(Capability.CASCADE_PARENTS)
                ? parentTables
                : List.of());
    endHeader(buffer, frameIndex, delivery.getByteCount());
    int headerBytes = buffer.writerIndex() - frameIndex;
    if (compressesEvents && compressedFrames.shouldCompress(headerBytes, delivery.getByteCount())) {
      ByteBuf frame = compressedFrames.compressFrame(buffer, frameIndex, delivery);
      output.appendCopy(frame.array(), 0, frame.writerIndex());
    } else {
      delivery.forEachRange(appendShared);
    }
    int frameBytes = headerBytes + delivery.getByteCount();
    return EventCodec.countCreditBytes(frameBytes, delivery.getEventCount(), hasCompactEvents);
  }

  /** Returns the buffer for a frame other than a RESULT_BATCH. */
  private ByteBuf beginFrame() {
    resultBatch.endFrame();
    return output.getBuffer();
  }

  private void writeBatchedRows(int requestId, EncodedRows rows, HeldRows heldRows) {
    ByteBuf buffer = output.getBufferWithRoom();
    resultBatch.beginResult(
        buffer,
        requestId,
        rows.position(),
        rows.schema().getFingerprint(),
        rows.isCacheable(),
        rows.getRowCount());
    for (int index = 0; index < rows.getRowCount(); index++) {
      if (heldRows.isUnchanged(rows, index)) {
        ResultBatchWriter.writeUnchangedRow(buffer);
        unchangedRowCount++;
      } else {
        ResultBatchWriter.writeRow(
            buffer, rows.getArray(index), rows.getOffset(index), rows.getLength(index));
      }
    }
    resultBatch.endResult(buffer);
  }

  private static long measureRows(EncodedRows rows, HeldRows heldRows) {
    long payloadBytes = (long) rows.getRowCount() * ReadResultCodec.ROW_HEADER_BYTES;
    for (int index = 0; index < rows.getRowCount(); index++) {
      payloadBytes += heldRows.isUnchanged(rows, index) ? 0 : rows.getLength(index);
    }
    return payloadBytes;
  }

  private void appendRows(EncodedRows rows, HeldRows heldRows) {
    for (int index = 0; index < rows.getRowCount(); index++) {
      if (heldRows.isUnchanged(rows, index)) {
        ReadResultCodec.writeUnchangedRow(output.getBuffer());
        unchangedRowCount++;
      } else {
        appendRow(rows.getArray(index), rows.getOffset(index), rows.getLength(index));
      }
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
    Long sent = sentFingerprints.get(schema.getFingerprint());
    if (sent == null || sent != schema.getFingerprintWithHints()) {
      if (sentFingerprints.size() == MAX_SENT_SCHEMA_COUNT) {
        sentFingerprints.clear();
      }
      sentFingerprints.put(schema.getFingerprint(), Long.valueOf(schema.getFingerprintWithHints()));
      writeMessage(
          new Message.Schema(
              schema,
              schema.hasCommonKeyCollations()
                  && capabilities.hasCapability(Capability.KEY_COLLATIONS),
              !schema.getLabels().isEmpty()
                  && capabilities.hasCapability(Capability.COLUMN_LABELS)));
    }
  }
}
