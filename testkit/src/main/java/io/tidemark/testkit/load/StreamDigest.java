package io.tidemark.testkit.load;

import io.tidemark.testkit.check.Promise;
import io.tidemark.testkit.check.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An order-dependent hash of all events that a consumer received from a shard. Immutable. */
public record StreamDigest(
    int consumerIndex, int shard, ConsumerKind kind, long eventCount, long hash) {
  /**
   * Checks that all consumers of a shard and the same tables received the same events in the same
   * order.
   */
  static void checkAgreement(List<StreamDigest> digests, Violations violations) {
    Map<List<?>, StreamDigest> firstBySubscription = new HashMap<>();
    for (StreamDigest digest : digests) {
      StreamDigest first =
          firstBySubscription.computeIfAbsent(
              List.of(digest.shard, digest.kind.getTables()), key -> digest);
      if (first.eventCount != digest.eventCount || first.hash != digest.hash) {
        violations.add(
            Promise.EVENT_ORDER, digest.shard, "streams differ: " + first + " and " + digest);
      }
    }
  }

  /** Checks that the subscribers of all tables received one event for each row that a job wrote. */
  static void checkJobRows(
      List<StreamDigest> digests, Measurements measurements, Violations violations) {
    Map<Integer, Long> allCounts = getCountsByShard(digests, ConsumerKind.JOBS);
    Map<Integer, Long> orderCounts = getCountsByShard(digests, ConsumerKind.ALL_ORDER_TABLES);
    if (allCounts.isEmpty() || !allCounts.keySet().equals(orderCounts.keySet())) {
      return;
    }
    orderCounts.forEach((shard, count) -> allCounts.merge(shard, -count, Long::sum));
    long eventCount = allCounts.values().stream().mapToLong(Long::longValue).sum();
    long rowCount = measurements.getCount(Measurements.Counter.JOB_ROW);
    // A job's failed step may have been committed.
    boolean mayExceed = measurements.getCount(Measurements.Counter.UNSENT_WRITE) > 0;
    if (eventCount < rowCount || (eventCount > rowCount && !mayExceed)) {
      violations.add(
          Promise.SAVED_EVENTS,
          0,
          "the jobs of all shards wrote %d rows, but had %d events"
              .formatted(rowCount, eventCount));
    }
  }

  static Map<Integer, Long> getCountsByShard(List<StreamDigest> digests, ConsumerKind kind) {
    Map<Integer, Long> counts = new HashMap<>();
    digests.stream()
        .filter(digest -> digest.kind == kind)
        .forEach(digest -> counts.put(digest.shard, digest.eventCount));
    return counts;
  }
}
