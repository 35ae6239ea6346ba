package io.tidemark.testkit.load;

import io.tidemark.testkit.check.Promise;
import io.tidemark.testkit.check.Violations;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An order-dependent hash of all events that a consumer received from a shard. Immutable. */
public record StreamDigest(int consumerIndex, int shard, long eventCount, long hash) {
  /** Checks that all consumers of a shard received the same events in the same order. */
  static void checkAgreement(List<StreamDigest> digests, Violations violations) {
    Map<Integer, StreamDigest> firstByShard = new HashMap<>();
    for (StreamDigest digest : digests) {
      StreamDigest first = firstByShard.computeIfAbsent(digest.shard, shard -> digest);
      if (first.eventCount != digest.eventCount || first.hash != digest.hash) {
        violations.add(
            Promise.EVENT_ORDER, digest.shard, "streams differ: " + first + " and " + digest);
      }
    }
  }
}
