package io.tidemark.mysql.binlog.rewrite;

import io.tidemark.mysql.binlog.BinlogEvent;
import io.tidemark.mysql.binlog.BinlogEventReader;
import io.tidemark.mysql.binlog.row.ByteCursor;
import io.tidemark.mysql.binlog.row.RowImage;
import io.tidemark.mysql.binlog.row.StreamedBody;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies the values that were too large to load, from further readers of the same transaction.
 * Readers only move forward, so there is one for each time that a row's values are repeated, and
 * the total work stays linear. Not thread-safe.
 */
final class LargeValueCopier implements AutoCloseable {
  private static final int CHUNK_BYTES = 32 << 10;

  private final Supplier<BinlogEventReader> source;
  private final List<ForwardReader> readers = new ArrayList<>();

  LargeValueCopier(Supplier<BinlogEventReader> source) {
    this.source = source;
  }

  /** Appends {@code value} of the transaction's event at {@code eventIndex} to {@code sink}. */
  void copyValue(long eventIndex, RowImage.SkippedValue value, BinlogEventSink sink)
      throws IOException {
    for (int index = 0; ; index++) {
      if (index == readers.size()) {
        readers.add(new ForwardReader(source.get()));
      }
      StreamedBody body = readers.get(index).seekValue(eventIndex, value);
      if (body != null) {
        copyBytes(body, value.length(), sink);
        return;
      }
    }
  }

  static void copyBytes(StreamedBody body, int byteCount, BinlogEventSink sink) throws IOException {
    for (int remainingBytes = byteCount; remainingBytes > 0; remainingBytes -= CHUNK_BYTES) {
      ByteCursor chunk = body.readSlice(Math.min(remainingBytes, CHUNK_BYTES));
      sink.writeBody(chunk.getArray(), chunk.getPosition(), chunk.getRemaining());
    }
  }

  @Override
  public void close() {
    readers.forEach(reader -> reader.events.close());
  }

  private static final class ForwardReader {
    private final BinlogEventReader events;
    private long nextEventIndex;
    private @Nullable StreamedBody body;

    ForwardReader(BinlogEventReader events) {
      this.events = events;
    }

    /** Returns the body at the start of {@code value}, or null if this reader has passed it. */
    @Nullable StreamedBody seekValue(long eventIndex, RowImage.SkippedValue value) {
      for (; nextEventIndex <= eventIndex; nextEventIndex++) {
        BinlogEvent prefix = Objects.requireNonNull(events.nextPrefix());
        if (nextEventIndex == eventIndex) {
          body =
              new StreamedBody(
                  new ByteCursor(prefix), Objects.requireNonNull(events.getUnfinishedEvent()));
        }
      }
      long distanceBytes =
          Objects.requireNonNull(body).getRemainingBytes() - value.remainingBytes();
      if (distanceBytes < 0) {
        return null;
      }
      body.skipBytes(distanceBytes);
      return body;
    }
  }
}
