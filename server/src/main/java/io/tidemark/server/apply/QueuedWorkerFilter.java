package io.tidemark.server.apply;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.EventType;
import io.tidemark.mysql.binlog.rewrite.BinlogEventSink;
import java.io.IOException;
import java.util.Arrays;

/**
 * Adapts one transaction to the DATABASE scheduler with a single worker. The other appliers treat
 * the result like the original. Not thread-safe.
 *
 * <ul>
 *   <li>It clears TM_REFERRED_FK_DB_F in table maps, for which the scheduler drains its queue.
 *   <li>It ends a transaction without changes by COMMIT, because the scheduler rejects an XID event
 *       there.
 * </ul>
 */
final class QueuedWorkerFilter implements BinlogEventSink {
  private static final int FLAGS_OFFSET = 6;
  private static final int REFERRED_BY_FOREIGN_KEY = 2;

  private final BinlogEventSink target;
  private long eventCount;
  private boolean isReplaced;

  /** The body's bytes until the flags. Negative after them, and in other events. */
  private long remainingBytes;

  QueuedWorkerFilter(BinlogEventSink target) {
    this.target = target;
  }

  @Override
  public void beginEvent(byte[] header, int bodyLength) throws IOException {
    int type = header[BinlogEvent.TYPE_OFFSET];
    remainingBytes = type == EventType.TABLE_MAP ? FLAGS_OFFSET : -1;
    isReplaced = ++eventCount == 2 && type == EventType.XID; // The first one is BEGIN.
    if (isReplaced) {
      target.writeQuery(header.clone(), "COMMIT");
    } else {
      target.beginEvent(header, bodyLength);
    }
  }

  @Override
  public void writeBody(byte[] bytes, int offset, int length) throws IOException {
    if (remainingBytes >= 0 && remainingBytes < length) {
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      int index = (int) remainingBytes;
      copy[index] = (byte) (copy[index] & ~REFERRED_BY_FOREIGN_KEY);
      target.writeBody(copy, 0, length);
    } else if (!isReplaced) {
      target.writeBody(bytes, offset, length);
    }
    remainingBytes -= length;
  }

  @Override
  public void endEvent() throws IOException {
    if (!isReplaced) {
      target.endEvent();
    }
  }
}
