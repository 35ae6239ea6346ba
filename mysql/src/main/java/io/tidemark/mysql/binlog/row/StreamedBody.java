package io.tidemark.mysql.binlog.row;

import io.tidemark.mysql.binlog.EventStream;
import io.tidemark.mysql.binlog.StreamEventReader;
import io.tidemark.protocol.HeapLimit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;

/** The rows of an event that is too large to read into one array. Not thread-safe. */
public final class StreamedBody {
  private final InputStream input;
  private long remainingBytes;

  /** Continues at the position of {@code prefix}, which ends where {@code event} continues. */
  public StreamedBody(ByteCursor prefix, EventStream event) {
    input =
        new SequenceInputStream(new ByteArrayInputStream(prefix.toByteArray()), event.getBody());
    remainingBytes = (long) prefix.getRemaining() + event.getRemainingBytes();
  }

  /** Returns the distance to the end of the event's body. */
  public long getRemainingBytes() {
    return remainingBytes;
  }

  public boolean hasRemaining() {
    return remainingBytes > 0;
  }

  /** Returns a cursor over a new array with the next {@code byteCount} bytes. */
  public ByteCursor readSlice(long byteCount) {
    consumeBytes(byteCount);
    HeapLimit.ROW.checkSize(byteCount);
    byte[] bytes = new byte[(int) byteCount];
    try {
      // The event's stream throws if it ends before the body does.
      return new ByteCursor(bytes, 0, input.readNBytes(bytes, 0, bytes.length));
    } catch (IOException e) {
      throw StreamEventReader.translateFailure(e);
    }
  }

  public void skipBytes(long byteCount) {
    consumeBytes(byteCount);
    try {
      input.skipNBytes(byteCount);
    } catch (IOException e) {
      throw StreamEventReader.translateFailure(e);
    }
  }

  private void consumeBytes(long byteCount) {
    ByteCursor.checkFieldLength(byteCount, remainingBytes);
    remainingBytes -= byteCount;
  }
}
