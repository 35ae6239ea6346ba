package io.tidemark.testkit.check;

import io.tidemark.testkit.history.History;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryRecord.Copy;
import io.tidemark.testkit.history.HistoryRecord.Event;
import io.tidemark.testkit.history.HistoryRecord.Fault;
import io.tidemark.testkit.history.HistoryRecord.GroupEvent;
import io.tidemark.testkit.history.HistoryRecord.Header;
import io.tidemark.testkit.history.HistoryRecord.KeyEvent;
import io.tidemark.testkit.history.HistoryRecord.Read;
import io.tidemark.testkit.history.HistoryRecord.Refusal;
import io.tidemark.testkit.history.HistoryRecord.Snapshot;
import io.tidemark.testkit.history.HistoryRecord.StreamEnd;
import io.tidemark.testkit.history.HistoryRecord.Subscribe;
import io.tidemark.testkit.history.HistoryRecord.Write;
import io.tidemark.testkit.history.WriteOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Checks a recorded history against every {@link Promise}. The first pass rebuilds each shard's log
 * and compares it with the writes and the copies. The second pass compares each delivery and each
 * read with that log. Memory is proportional to the number of writes. Thread-safe.
 */
public final class HistoryChecker {
  /** The default for the longest delay that a shard may show while another shard has a fault. */
  public static final Duration DEFAULT_MAX_DELAY = Duration.ofSeconds(1);

  private static final String GROUP_EVENTS = "group_events";

  private record StreamId(String consumer, int shard) {}

  private final long maxDelayUs;
  private final Violations violations = new Violations();
  private final Map<Integer, ShardLog> logs = new TreeMap<>();
  private final Map<StreamId, StreamCursor> cursors = new LinkedHashMap<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Header> headers = new ArrayList<>();
  private final Map<Promise, Long> checkedCounts = new EnumMap<>(Promise.class);
  private final Map<String, Long> recordCounts = new TreeMap<>();
  private long wrongDuringFaultCount;

  private HistoryChecker(Duration maxDelay) {
    maxDelayUs = TimeUnit.MICROSECONDS.convert(maxDelay);
  }

  /**
   * Checks {@code history}.
   *
   * @param maxDelay the longest event or read delay that a shard without a fault may show while
   *     another shard has one
   * @throws IOException if the history is unreadable, or is not the record of one run with writes
   */
  public static Verdict checkHistory(History history, Duration maxDelay) throws IOException {
    HistoryChecker checker = new HistoryChecker(maxDelay);
    history.forEachRecord(checker::collectRecord);
    if (checker.headers.size() != 1) {
      throw new IOException(
          "the history has " + checker.headers.size() + " header records; expected 1");
    }
    if (checker.logs.isEmpty()) {
      throw new IOException("the history has no writes and no events");
    }
    checker.logs.values().forEach(ShardLog::checkLog);
    history.forEachRecord(checker::checkRecord);
    checker.cursors.values().forEach(StreamCursor::checkComplete);
    if (checker.recordCounts.containsKey(GROUP_EVENTS)) {
      checker.logs.values().forEach(ShardLog::checkGroupComplete);
    }
    return checker.createVerdict();
  }

  private void collectRecord(HistoryRecord record) {
    if (record instanceof Header header) {
      headers.add(header);
    } else if (record instanceof Write write) {
      getLog(write.shard()).addWrite(write);
      countRecord(write.outcome() + "_writes");
      if (write.outcome() == WriteOutcome.ACKNOWLEDGED) {
        countCheck(Promise.DURABILITY);
      }
    } else if (record instanceof Event event) {
      getLog(event.shard()).addEvent(event);
      countRecord("events");
    } else if (record instanceof Copy copy) {
      getLog(copy.shard()).addCopy(copy);
      countRecord("copies");
    } else if (record instanceof Fault fault) {
      faults.add(fault);
      countRecord("faults");
    }
  }

  private void checkRecord(HistoryRecord record) {
    if (record instanceof Event event) {
      checkEvent(event);
    } else if (record instanceof KeyEvent keyEvent) {
      countRecord("key_events");
      Event event = getLog(keyEvent.shard()).resolveKeyEvent(keyEvent);
      if (event != null) {
        checkEvent(event);
      }
    } else if (record instanceof Read read) {
      checkRead(read);
    } else if (record instanceof GroupEvent event) {
      countRecord(GROUP_EVENTS);
      countCheck(Promise.EVENT_ORDER);
      getLog(event.shard()).checkGroupEvent(event);
    } else if (record instanceof Snapshot snapshot) {
      countRecord("snapshots");
      countCheck(Promise.SAVED_EVENTS);
      getLog(snapshot.shard()).checkSnapshot(snapshot);
    } else if (record instanceof Refusal refusal) {
      checkRefusal(refusal);
    } else if (record instanceof Subscribe subscribe) {
      getCursor(subscribe.consumer(), subscribe.shard()).allowRedelivery();
    } else if (record instanceof StreamEnd end) {
      getCursor(end.consumer(), end.shard()).markEnded();
    }
  }

  private void checkEvent(Event event) {
    countCheck(Promise.SAVED_EVENTS);
    countCheck(Promise.EVENT_ORDER);
    ShardLog log = getLog(event.shard());
    runSafetyCheck(
        event.shard(),
        event.timeUs(),
        event.timeUs(),
        () -> {
          log.checkEvent(event);
          getCursor(event.consumer(), event.shard()).checkEvent(event);
        });
    Write write = log.findWrite(event);
    if (write != null) {
      checkIsolation(event, event.shard(), write.startUs(), event.timeUs());
    }
  }

  private void checkRead(Read read) {
    countRecord("reads");
    countCheck(Promise.FRESH_READS);
    runSafetyCheck(
        read.shard(),
        read.startUs(),
        read.endUs(),
        () -> getLog(read.shard()).checkRead(read, headers.get(0).initialRowCounts()));
    checkIsolation(read, read.shard(), read.startUs(), read.endUs());
  }

  private void checkRefusal(Refusal refusal) {
    countRecord("refusals");
    countCheck(Promise.FRESH_READS);
    runSafetyCheck(
        refusal.shard(),
        refusal.timeUs(),
        refusal.timeUs(),
        () -> {
          if (!refusal.retryable()) {
            violations.add(Promise.FRESH_READS, refusal.shard(), refusal + " is not retryable");
          }
        });
  }

  /** Runs {@code check}, and also counts it for fault safety if a fault overlaps the interval. */
  private void runSafetyCheck(int shard, long startUs, long endUs, Runnable check) {
    long previousCount = violations.getTotalCount();
    check.run();
    if (hasFault(fault -> fault.shard() == shard, startUs, endUs)) {
      countCheck(Promise.FAULT_SAFETY);
      wrongDuringFaultCount += violations.getTotalCount() - previousCount;
    }
  }

  private void checkIsolation(HistoryRecord record, int shard, long startUs, long endUs) {
    if (hasFault(fault -> fault.shard() != shard, startUs, endUs)
        && !hasFault(fault -> fault.shard() == shard, startUs, endUs)) {
      countCheck(Promise.SHARD_ISOLATION);
      if (endUs - startUs > maxDelayUs) {
        violations.add(
            Promise.SHARD_ISOLATION,
            shard,
            "%s took %d ms during another shard's fault"
                .formatted(record, (endUs - startUs) / 1000));
      }
    }
  }

  private boolean hasFault(Predicate<Fault> filter, long startUs, long endUs) {
    for (Fault fault : faults) {
      if (fault.overlaps(startUs, endUs) && filter.test(fault)) {
        return true;
      }
    }
    return false;
  }

  private ShardLog getLog(int shard) {
    return logs.computeIfAbsent(shard, key -> new ShardLog(shard, violations));
  }

  private StreamCursor getCursor(String consumer, int shard) {
    return cursors.computeIfAbsent(
        new StreamId(consumer, shard),
        id -> new StreamCursor(id.consumer(), id.shard(), getLog(shard), violations));
  }

  private void countCheck(Promise promise) {
    checkedCounts.merge(promise, 1L, Long::sum);
  }

  private void countRecord(String kind) {
    recordCounts.merge(kind, 1L, Long::sum);
  }

  private Verdict createVerdict() {
    List<Verdict.PromiseResult> results = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      results.add(
          new Verdict.PromiseResult(
              promise,
              checkedCounts.getOrDefault(promise, 0L),
              promise == Promise.FAULT_SAFETY
                  ? wrongDuringFaultCount
                  : violations.getCount(promise)));
    }
    return new Verdict(violations.getTotalCount(), results, recordCounts, violations.getExamples());
  }
}
