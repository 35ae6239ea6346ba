package io.tidemark.testkit.check;

import io.tidemark.testkit.history.HistoryRecord.Event;
import org.jspecify.annotations.Nullable;

/** Checks that one consumer received all of one shard's log, in order. Not thread-safe. */
final class StreamCursor {
  private final String consumer;
  private final int shard;
  private final ShardLog log;
  private final Violations violations;
  private @Nullable Event previous;
  private @Nullable Event newest;
  private boolean mayRedeliver;
  private boolean hasEnded;

  StreamCursor(String consumer, int shard, ShardLog log, Violations violations) {
    this.consumer = consumer;
    this.shard = shard;
    this.log = log;
    this.violations = violations;
  }

  void allowRedelivery() {
    mayRedeliver = true;
  }

  void markEnded() {
    hasEnded = true;
  }

  void checkEvent(Event event) {
    Event expected = log.findNextEvent(mayRedeliver ? newest : previous);
    int order = expected == null ? -1 : Event.LOG_ORDER.compare(event, expected);
    if (order > 0) {
      violations.add(Promise.EVENT_ORDER, shard, event + " skips " + expected);
    } else if (order < 0 && !mayRedeliver) {
      violations.add(
          Promise.EVENT_ORDER,
          shard,
          event + " arrived after " + previous + " without a reconnect");
    }
    mayRedeliver = false;
    previous = event;
    if (newest == null || Event.LOG_ORDER.compare(event, newest) > 0) {
      newest = event;
    }
  }

  void checkComplete() {
    Event missing = log.findNextEvent(newest);
    if (missing != null) {
      violations.add(Promise.EVENT_ORDER, shard, consumer + " never received " + missing);
    } else if (!hasEnded) {
      violations.add(Promise.EVENT_ORDER, shard, consumer + " has no stream_end record");
    }
  }
}
