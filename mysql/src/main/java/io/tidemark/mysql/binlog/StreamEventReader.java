package io.tidemark.mysql.binlog;

import com.github.luben.zstd.ZstdIOException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Copies each event of a stream into an array of its own. Not thread-safe. */
final class StreamEventReader implements BinlogEventReader {
  private final EventStream events;
  private @Nullable EventStream payload;

  StreamEventReader(EventStream events) {
    this.events = events;
  }

  @Override
  public @Nullable BinlogEvent next() {
    try {
      return readEvent();
    } catch (EOFException | ZstdIOException e) {
      throw new BinlogFormatException("Cannot read binlog event: " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private @Nullable BinlogEvent readEvent() throws IOException {
    while (true) {
      if (payload != null) {
        if (payload.readHeader()) {
          return payload.readEvent();
        }
        payload.close();
        payload = null;
        events.finishEvent();
      }
      if (!events.readHeader()) {
        return null;
      }
      if (events.getType() != EventType.TRANSACTION_PAYLOAD) {
        return events.readEvent();
      }
      payload = CompressedPayload.open(events.getBody());
    }
  }

  @Override
  public void close() {
    try (events) {
      if (payload != null) {
        payload.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
