package io.tidemark.mysql.binlog;

import com.github.luben.zstd.ZstdIOException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the events of a stream, either each into an array of its own or, through {@link
 * #openNextEvent}, in constant memory. Not thread-safe.
 */
public final class StreamEventReader implements BinlogEventReader {
  private final EventStream events;
  private @Nullable EventStream payload;
  private @Nullable EventStream unfinishedEvent;

  /** Reads the events in {@code input}, and closes it when the reader is closed. */
  public StreamEventReader(InputStream input) {
    this.events = new EventStream(input);
  }

  /** Returns the unchecked exception that reports a failed read of event bytes. */
  public static RuntimeException translateFailure(IOException failure) {
    return failure instanceof EOFException || failure instanceof ZstdIOException
        ? new BinlogFormatException("Cannot read binlog event: " + failure.getMessage(), failure)
        : new UncheckedIOException(failure);
  }

  @Override
  public @Nullable BinlogEvent next() {
    return readEvent(/* allowsPrefix= */ false);
  }

  @Override
  public @Nullable BinlogEvent nextPrefix() {
    return readEvent(/* allowsPrefix= */ true);
  }

  @Override
  public @Nullable EventStream getUnfinishedEvent() {
    return unfinishedEvent;
  }

  /**
   * Returns the stream that has just read the next event's header, or null at the end. The caller
   * may read any part of the body, and the next call verifies the checksum.
   */
  public @Nullable EventStream openNextEvent() throws IOException {
    if (unfinishedEvent != null) {
      unfinishedEvent.finishEvent();
    }
    unfinishedEvent = readHeader();
    return unfinishedEvent;
  }

  /** Reads and verifies all of the event that {@link #openNextEvent} has just returned. */
  public BinlogEvent readOpenEvent() throws IOException {
    EventStream event = Objects.requireNonNull(unfinishedEvent, "no event is open");
    unfinishedEvent = null;
    return event.readEvent();
  }

  private @Nullable BinlogEvent readEvent(boolean allowsPrefix) {
    try {
      EventStream event = openNextEvent();
      if (event == null) {
        return null;
      }
      boolean isLargeRowsEvent =
          EventType.isRows(event.getType()) && event.getBodyLength() > EventStream.MAX_PREFIX_BYTES;
      return allowsPrefix && isLargeRowsEvent ? event.readPrefix() : readOpenEvent();
    } catch (IOException e) {
      throw translateFailure(e);
    }
  }

  private @Nullable EventStream readHeader() throws IOException {
    while (true) {
      if (payload != null) {
        if (payload.readHeader()) {
          return payload;
        }
        payload.close();
        payload = null;
        events.finishEvent();
      }
      if (!events.readHeader()) {
        return null;
      }
      if (events.getType() != EventType.TRANSACTION_PAYLOAD) {
        return events;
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
