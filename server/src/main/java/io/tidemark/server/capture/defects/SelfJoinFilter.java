package io.tidemark.server.capture.defects;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.binlog.rewrite.StatementTracker;
import io.tidemark.mysql.protocol.DumpClient;
import io.tidemark.server.capture.inspection.CapturedTransaction;
import io.tidemark.server.capture.inspection.RecentTableMaps;
import io.tidemark.server.capture.inspection.WriterInspector;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the repeated table maps of a statement that writes one table through several aliases.
 * Under {@code LOCK TABLES} the same events can mean that rows are missing, so they are kept unless
 * the writer's metadata locks exclude that. For one transaction; not thread-safe.
 */
public final class SelfJoinFilter extends OutputStream {
  private final OutputStream target;
  private final CapturedTransaction captured;
  private final WriterInspector inspector;
  private final ByteBuffer header =
      ByteBuffer.allocate(BinlogEvent.HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);

  /** The consecutive table maps that no other event has followed yet. */
  private final List<ByteArrayOutputStream> pendingMaps = new ArrayList<>();

  private OutputStream eventTarget;
  private int remainingBytes;
  private long removedBytes;
  private boolean hasInspectedWriter;
  private boolean isOutsideLockTables;

  public SelfJoinFilter(
      OutputStream target, CapturedTransaction captured, WriterInspector inspector) {
    this.target = target;
    this.captured = captured;
    this.inspector = inspector;
    eventTarget = target;
  }

  /** Like {@link DumpClient#readTransaction}, with the size of the remaining events. */
  public @Nullable TransactionMetadata readTransaction(DumpClient dump) throws IOException {
    TransactionMetadata info = dump.readTransaction(this, captured);
    return info == null || removedBytes == 0
        ? info
        : new TransactionMetadata(
            info.gtid(),
            info.kind(),
            info.xid(),
            info.commitTimeMicros(),
            info.sizeBytes() - removedBytes);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int byteCount) throws IOException {
    int endOffset = offset + byteCount;
    for (int index = offset; index < endOffset; ) {
      int count =
          Math.min(endOffset - index, remainingBytes > 0 ? remainingBytes : header.remaining());
      if (remainingBytes > 0) {
        eventTarget.write(bytes, index, count);
        remainingBytes -= count;
      } else if (!header.put(bytes, index, count).hasRemaining()) {
        beginEvent();
      }
      index += count;
    }
  }

  private void beginEvent() throws IOException {
    if (header.get(BinlogEvent.TYPE_OFFSET) == EventType.TABLE_MAP) {
      ByteArrayOutputStream map = new ByteArrayOutputStream();
      pendingMaps.add(map);
      eventTarget = map;
    } else {
      writePendingMaps();
      eventTarget = target;
    }
    eventTarget.write(header.array(), header.arrayOffset(), BinlogEvent.HEADER_BYTES);
    remainingBytes = header.getInt(BinlogEvent.LENGTH_OFFSET) - BinlogEvent.HEADER_BYTES;
    header.clear();
  }

  private void writePendingMaps() throws IOException {
    int keptCount = pendingMaps.size();
    if (keptCount > 1) {
      int period =
          StatementTracker.findPeriod(pendingMaps.stream().map(SelfJoinFilter::readId).toList());
      keptCount = period < keptCount && isOutsideLockTables() ? period : keptCount;
    }
    for (int index = 0; index < pendingMaps.size(); index++) {
      if (index < keptCount) {
        pendingMaps.get(index).writeTo(target);
      } else {
        removedBytes += pendingMaps.get(index).size();
      }
    }
    pendingMaps.clear();
  }

  private boolean isOutsideLockTables() throws IOException {
    if (!hasInspectedWriter && captured.hasWriter()) {
      hasInspectedWriter = true;
      try {
        isOutsideLockTables = inspector.isOutsideLockTables(captured.getConnectionId());
      } catch (SQLException e) {
        throw new IOException("Cannot read the locks of a writer: " + e.getMessage(), e);
      }
    }
    return isOutsideLockTables;
  }

  private static long readId(ByteArrayOutputStream map) {
    return RecentTableMaps.readTableId(BinlogEvent.wrap(map.toByteArray(), 0, map.size()));
  }
}
