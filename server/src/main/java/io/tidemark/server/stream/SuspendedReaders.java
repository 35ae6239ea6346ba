package io.tidemark.server.stream;

import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the log cursors and decoders with which recent loads ended, so that the next load need not
 * seek. They belong to no subscriber, and the oldest are discarded. Thread-safe.
 */
final class SuspendedReaders {
  /**
   * A replay without a cursor reads half a segment to find each range. A cursor holds one block of
   * the log, normally 64 KiB.
   */
  private static final long MAX_CURSOR_COUNT =
      Runtime.getRuntime().maxMemory() < 512 << 20
          ? 16
          : Math.min(1024, Runtime.getRuntime().maxMemory() >> 22);

  private final CommittedLog log;
  private final long maxDecoderBytes;
  private final Map<Long, LogCursor> cursorsByPosition = new LinkedHashMap<>();
  private final Map<BatchKey, ReplayDecoder> decoders = new LinkedHashMap<>();
  private long decoderBytes;

  SuspendedReaders(CommittedLog log, long maxDecoderBytes) {
    this.log = log;
    this.maxDecoderBytes = maxDecoderBytes;
  }

  synchronized LogCursor takeCursor(long afterPosition) {
    LogCursor cursor = cursorsByPosition.remove(afterPosition);
    return cursor != null ? cursor : log.openCursor(afterPosition);
  }

  synchronized void suspendCursor(LogCursor cursor) {
    cursorsByPosition.put(cursor.getPosition(), cursor);
    if (cursorsByPosition.size() > MAX_CURSOR_COUNT) {
      cursorsByPosition.remove(cursorsByPosition.keySet().iterator().next());
    }
  }

  synchronized @Nullable ReplayDecoder takeDecoder(BatchKey key) {
    ReplayDecoder decoder = decoders.remove(key);
    if (decoder != null) {
      decoderBytes -= decoder.getRetainedBytes();
    }
    return decoder;
  }

  synchronized void suspendDecoder(BatchKey nextKey, ReplayDecoder decoder) {
    if (!decoder.hasRemaining() || decoders.putIfAbsent(nextKey, decoder) != null) {
      decoder.close();
      return;
    }
    decoderBytes += decoder.getRetainedBytes();
    var iterator = decoders.values().iterator();
    while (decoderBytes > maxDecoderBytes && decoders.size() > 1) {
      ReplayDecoder oldest = iterator.next();
      iterator.remove();
      decoderBytes -= oldest.getRetainedBytes();
      oldest.close();
    }
  }
}
