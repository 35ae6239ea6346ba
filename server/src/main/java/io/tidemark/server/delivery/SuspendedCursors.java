package io.tidemark.server.delivery;

import io.tidemark.server.log.CommittedLog;
import io.tidemark.server.log.LogCursor;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps the log cursors with which recent loads ended, so that the next load need not seek. They
 * belong to no subscriber, and the oldest are discarded. Thread-safe.
 */
final class SuspendedCursors {
  /**
   * A replay without a cursor reads half a segment to find each range. A cursor holds one block of
   * the log, normally 64 KiB.
   */
  private static final long MAX_CURSOR_COUNT =
      Runtime.getRuntime().maxMemory() < 512 << 20
          ? 16
          : Math.min(1024, Runtime.getRuntime().maxMemory() >> 22);

  private final CommittedLog log;

  private final Map<Long, LogCursor> cursorsByPosition = new LinkedHashMap<>();

  SuspendedCursors(CommittedLog log) {
    this.log = log;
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
}
