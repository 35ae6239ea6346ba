package io.tidemark.mysql.adoption;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The machines of a cluster, by which a restore tells a replacement of a shard from a second copy
 * of it. Immutable.
 *
 * @param clusterId derived from the cluster's secrets
 */
public record Placement(String clusterId, List<Voter> voters) {
  /** A node id, and the machine that has it. */
  public record Voter(int shard, String id, String address, int generation) {}

  /** Returns the part that describes {@code shard}. */
  public Placement selectShard(int shard) {
    return new Placement(clusterId, voters.stream().filter(each -> each.shard() == shard).toList());
  }

  /**
   * Returns whether a voter of {@code shard} is on a machine that has not replaced the original.
   */
  public boolean hasSecondCopy(Placement original, int shard) {
    List<Voter> originals = original.selectShard(shard).voters();
    return !originals.isEmpty()
        && selectShard(shard).voters().stream()
            .anyMatch(
                voter ->
                    originals.stream()
                        .noneMatch(
                            known ->
                                known.id().equals(voter.id())
                                    && (known.address().equals(voter.address())
                                        || known.generation() < voter.generation())));
  }

  /** Returns whether these nodes would connect to a node of {@code other}, and be accepted. */
  public boolean canReach(Placement other) {
    Set<String> addresses = other.voters().stream().map(Voter::address).collect(Collectors.toSet());
    return clusterId.equals(other.clusterId())
        && voters.stream().map(Voter::address).anyMatch(addresses::contains);
  }
}
