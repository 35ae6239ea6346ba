package io.tidemark.server.group;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Rendezvous hashing with bounded load. Each shard's leader computes the same assignment from the
 * members that it sees, so shards need no common coordinator. Members' shard counts differ by at
 * most one. Stateless and thread-safe.
 */
final class ShardAssignment {
  private ShardAssignment() {}

  /** Returns the member for {@code shard} among {@code sortedMembers}, which is not empty. */
  static String selectOwner(List<String> sortedMembers, int shard, int shardCount) {
    int[] loads = new int[sortedMembers.size()];
    int baseLoad = shardCount / loads.length;
    int remainderCount = shardCount % loads.length;
    int ownerIndex = -1;
    for (int currentShard = 0; currentShard <= shard; currentShard++) {
      int maxLoad = remainderCount > 0 ? baseLoad + 1 : baseLoad;
      long highestWeight = Long.MIN_VALUE;
      for (int index = 0; index < loads.length; index++) {
        long weight = computeWeight(sortedMembers.get(index), currentShard);
        if (loads[index] < maxLoad && weight >= highestWeight) {
          highestWeight = weight;
          ownerIndex = index;
        }
      }
      if (++loads[ownerIndex] > baseLoad) {
        remainderCount--;
      }
    }
    return sortedMembers.get(ownerIndex);
  }

  private static long computeWeight(String member, int shard) {
    return new SplittableRandom(((long) member.hashCode() << Integer.SIZE) | shard).nextLong();
  }
}
