package io.tidemark.server.role;

import io.tidemark.server.consensus.HandoverStatus;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The shard's handovers from slow primaries in the last hour, which limit the rate of further ones.
 * Each node copies its peers' records, so they outlast the restart of any two nodes in turn. It
 * reads no clock. Not thread-safe.
 */
final class HandoverHistory {
  private static final long RETENTION_NS = TimeUnit.HOURS.toNanos(1);

  /**
   * A handover needs the n-th latest one to be n * n times this old. That permits 3 in 36 s, and 30
   * in an hour.
   */
  private static final long MIN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(4);

  private record Entry(String nodeId, long timeNs) {}

  private final NavigableMap<Long, Entry> entriesByTerm = new TreeMap<>();
  private long lastExpiredTerm;

  /**
   * Keeps the first time that it learns for a term, so that copying between nodes cannot renew a
   * record.
   */
  void addHandover(long nowNs, HandoverStatus.Handover handover) {
    if (handover.term() > lastExpiredTerm) {
      entriesByTerm.putIfAbsent(
          handover.term(),
          new Entry(
              handover.nodeId(), nowNs - TimeUnit.MILLISECONDS.toNanos(handover.ageMillis())));
    }
  }

  void removeExpired(long nowNs) {
    while (!entriesByTerm.isEmpty()
        && nowNs - entriesByTerm.firstEntry().getValue().timeNs() >= RETENTION_NS) {
      lastExpiredTerm = entriesByTerm.pollFirstEntry().getKey();
    }
  }

  List<HandoverStatus.Handover> listHandovers(long nowNs) {
    return entriesByTerm.entrySet().stream()
        .map(
            entry ->
                new HandoverStatus.Handover(
                    entry.getValue().nodeId(),
                    entry.getKey(),
                    TimeUnit.NANOSECONDS.toMillis(nowNs - entry.getValue().timeNs())))
        .toList();
  }

  boolean hasHandoverFrom(String nodeId) {
    return entriesByTerm.values().stream().anyMatch(entry -> entry.nodeId().equals(nodeId));
  }

  boolean permitsHandover(long nowNs) {
    long rank = 0;
    for (Entry entry : entriesByTerm.descendingMap().values()) {
      rank++;
      if (nowNs - entry.timeNs() < rank * rank * MIN_INTERVAL_NS) {
        return false;
      }
    }
    return true;
  }
}
