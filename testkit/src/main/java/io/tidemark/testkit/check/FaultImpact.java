package io.tidemark.testkit.check;

import io.tidemark.testkit.history.History;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.history.HistoryRecord.Event;
import io.tidemark.testkit.history.HistoryRecord.Fault;
import io.tidemark.testkit.history.HistoryRecord.Read;
import io.tidemark.testkit.history.HistoryRecord.Write;
import io.tidemark.testkit.history.WriteOutcome;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What writers and Java consumers of a shard noticed during one of its faults. Immutable.
 *
 * @param commitPauseMs the longest time without an acknowledged commit
 * @param eventPauseMs the longest time in which a consumer received no event
 * @param maxReadMs the longest read
 */
public record FaultImpact(
    Fault fault,
    long commitPauseMs,
    long eventPauseMs,
    long maxReadMs,
    Map<String, Long> readCountsByNode) {
  /** Returns the impact of each fault in {@code history}. */
  public static List<FaultImpact> measureFaults(History history) throws IOException {
    List<Accumulator> accumulators = new ArrayList<>();
    history.forEachRecord(
        record -> {
          if (record instanceof Fault fault) {
            accumulators.add(new Accumulator(fault));
          }
        });
    history.forEachRecord(
        record -> accumulators.forEach(accumulator -> accumulator.addRecord(record)));
    return accumulators.stream().map(Accumulator::getImpact).toList();
  }

  private static final class Accumulator {
    private static final String WRITERS = "";

    private final Fault fault;
    private final Map<String, Long> lastTimesUs = new HashMap<>();
    private final Map<String, Long> readCountsByNode = new TreeMap<>();
    private long commitPauseUs;
    private long eventPauseUs;
    private long maxReadUs;

    Accumulator(Fault fault) {
      this.fault = fault;
    }

    void addRecord(HistoryRecord record) {
      if (record instanceof Write write
          && write.shard() == fault.shard()
          && write.outcome() == WriteOutcome.ACKNOWLEDGED) {
        commitPauseUs = Math.max(commitPauseUs, measurePauseUs(WRITERS, write.endUs()));
      } else if (record instanceof Event event && isAffected(event.consumer(), event.shard())) {
        eventPauseUs = Math.max(eventPauseUs, measurePauseUs(event.consumer(), event.timeUs()));
      } else if (record instanceof Read read
          && isAffected(read.consumer(), read.shard())
          && fault.overlaps(read.startUs(), read.endUs())) {
        maxReadUs = Math.max(maxReadUs, read.endUs() - read.startUs());
        readCountsByNode.merge(read.node(), 1L, Long::sum);
      }
    }

    FaultImpact getImpact() {
      return new FaultImpact(
          fault, commitPauseUs / 1000, eventPauseUs / 1000, maxReadUs / 1000, readCountsByNode);
    }

    private boolean isAffected(String consumer, int shard) {
      return shard == fault.shard() && consumer.startsWith(HistoryRecord.JAVA_CONSUMER_PREFIX);
    }

    /** Returns the time since the previous record of {@code client}, if the fault overlaps it. */
    private long measurePauseUs(String client, long timeUs) {
      long previousUs = lastTimesUs.getOrDefault(client, timeUs);
      lastTimesUs.put(client, Math.max(previousUs, timeUs));
      return fault.overlaps(previousUs, timeUs) ? timeUs - previousUs : 0;
    }
  }
}
