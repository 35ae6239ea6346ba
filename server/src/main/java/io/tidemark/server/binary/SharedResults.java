package io.tidemark.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.row.TableSchema;
import io.tidemark.protocol.wire.MultiReadCodec;
import io.tidemark.protocol.wire.ReadResultCodec;
import io.tidemark.server.cache.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The encoded answers to one event loop's most recent MULTI_READ frames. Many consumers send the
 * same request for one event within milliseconds, and an answer that is right for a token stays
 * right. See journal/decisions/related-reads.md. Not thread-safe.
 */
final class SharedResults {
  /** A larger request is not retained. */
  static final int MAX_FRAME_BYTES = 256;

  /** Bounds how long a client that repeats a request can miss newer commits. */
  static final long LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(20);

  static final int SLOT_COUNT = 256;
  private static final int MAX_PAYLOAD_BYTES = 4 << 10;

  /** The part of a MULTI_READ_RESULT after its header, and the schemas that it refers to. */
  record Result(long position, List<TableSchema> schemas, byte[] payload, int unchangedRowCount) {}

  private record Entry(MultiReadCodec.MultiRead read, long expiryTimeNs, Result result) {}

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];

  /**
   * Returns the answer to an earlier request with an equal token, reads and held versions, or null.
   */
  @Nullable Result findResult(MultiReadCodec.MultiRead read, long nowNs) {
    Entry entry = entries[selectSlot(read)];
    return entry != null
            && nowNs - entry.expiryTimeNs() < 0
            && entry.read().token().equals(read.token())
            && entry.read().requests().equals(read.requests())
            && entry.read().heldVersions().equals(read.heldVersions())
        ? entry.result()
        : null;
  }

  /** Stores a copy of small {@code results}, which then retains no segment of the row cache. */
  void offerResults(MultiReadCodec.MultiRead read, List<RowSet> results, long nowNs) {
    Result result = encodeResults(results, HeldRows.listByRequest(read, read.token().historyId()));
    if (result != null) {
      entries[selectSlot(read)] = new Entry(read, nowNs + LIFETIME_NS, result);
    }
  }

  /** Returns an encoded copy of {@code results}, or null if it exceeds MAX_PAYLOAD_BYTES. */
  static @Nullable Result encodeResults(List<RowSet> results, List<HeldRows> heldRows) {
    long payloadBytes = FrameWriter.measureResults(results, heldRows);
    if (payloadBytes > MAX_PAYLOAD_BYTES) {
      return null;
    }
    ByteBuf payload = Unpooled.wrappedBuffer(new byte[(int) payloadBytes]).clear();
    List<TableSchema> schemas = new ArrayList<>(results.size());
    int unchangedRowCount = 0;
    for (int readIndex = 0; readIndex < results.size(); readIndex++) {
      RowSet rows = results.get(readIndex);
      schemas.add(rows.schema());
      FrameWriter.writeRowsHeader(payload, rows);
      for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
        if (heldRows.get(readIndex).isUnchanged(rows, rowIndex)) {
          ReadResultCodec.writeUnchangedRow(payload);
          unchangedRowCount++;
        } else {
          ReadResultCodec.writeRow(payload, rows.rows()[rowIndex]);
        }
      }
    }
    return new Result(results.get(0).position(), schemas, payload.array(), unchangedRowCount);
  }

  static int selectSlot(MultiReadCodec.MultiRead read) {
    // Consumers with and without rows send different requests for one event.
    int offset = read.heldVersions().isEmpty() ? 0 : SLOT_COUNT / 2;
    return Math.floorMod(read.token().position() + read.requests().hashCode() + offset, SLOT_COUNT);
  }
}
