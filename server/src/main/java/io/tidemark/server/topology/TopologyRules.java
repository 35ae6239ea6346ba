package io.tidemark.server.topology;

import io.tidemark.client.RegisteredGateway;
import io.tidemark.server.topology.Topology.Shard;
import io.tidemark.server.topology.Topology.ShardState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Decides which changes of a topology are valid. Each check throws {@link IllegalArgumentException}
 * with the cause. Stateless and thread-safe.
 */
public final class TopologyRules {
  private TopologyRules() {}

  /** Checks an operator's change from {@code current} to {@code proposed}. */
  public static void checkChange(Topology current, Topology proposed) {
    if (!proposed.clusterId().equals(current.clusterId())) {
      throw new IllegalArgumentException(
          "cluster_id is %s, but this cluster's is %s"
              .formatted(proposed.clusterId(), current.clusterId()));
    }
    if (proposed.shards().size() < current.shards().size()) {
      throw new IllegalArgumentException(
          "shard %d cannot be removed".formatted(proposed.shards().size()));
    }
    if (!proposed.settings().equals(current.settings())
        || !proposed.mysqlOptions().equals(current.mysqlOptions())) {
      throw new IllegalArgumentException(
          "settings and mysql_options are copies of cluster.yaml; change them there");
    }
    for (Shard shard : proposed.shards()) {
      if (shard.shard() < current.shards().size()) {
        checkVotersUnchanged(current.shards().get(shard.shard()), shard);
        shard.toShardSpec(); // Checks the number of observers.
      } else if (shard.state() != ShardState.PENDING) {
        throw new IllegalArgumentException(
            "the added shard %d must have the state 'pending'".formatted(shard.shard()));
      } else {
        shard.toShardSpec().checkZones();
      }
    }
    checkUniqueIds(proposed);
    checkResources(proposed.listNodes());
    checkGateways(proposed);
  }

  /**
   * Returns {@code current} with the voters that a shard's leader has reported. The report of a
   * replaced generation, of a second copy of the shard, or of a shard whose predecessor is unknown,
   * changes nothing.
   */
  static Topology copyVoters(Topology current, Shard report) {
    if (report.shard() < 0 || report.shard() > current.shards().size()) {
      return current;
    }
    Shard known =
        report.shard() < current.shards().size() ? current.shards().get(report.shard()) : report;
    if (isSecondCopy(current, report)) {
      return current;
    }
    for (TopologyNode voter : report.nodes()) {
      TopologyNode knownVoter = known.findVoter(voter.id());
      if (knownVoter != null && knownVoter.generation() > voter.generation()) {
        return current;
      }
    }
    return current.withShard(
        new Shard(
                report.shard(),
                ShardState.ACTIVE,
                known.keyRange(),
                report.seed(),
                report.genesisId(),
                report.nodes(),
                known.observers())
            .withNodes(report.nodes()));
  }

  /**
   * Returns whether {@code voters} hold another log than the topology's, on a machine that has not
   * replaced the topology's. Both can have a quorum, so clients must not alternate between them.
   */
  static boolean isSecondCopy(Topology current, Shard voters) {
    if (voters.shard() >= current.shards().size()) {
      return false;
    }
    Shard known = current.shards().get(voters.shard());
    if (known.genesisId() == null || known.genesisId().equals(voters.genesisId())) {
      return false;
    }
    return voters.nodes().stream()
        .anyMatch(
            voter -> {
              TopologyNode knownVoter = known.findVoter(voter.id());
              return knownVoter == null
                  || (voter.generation() <= knownVoter.generation()
                      && !voter.getAddress().equals(knownVoter.getAddress()));
            });
  }

  /** Returns whether {@code current} differs from the voters that a shard's leader knows. */
  static boolean lacksVoters(Topology current, Shard voters) {
    if (voters.shard() >= current.shards().size()) {
      return true;
    }
    Shard known = current.shards().get(voters.shard());
    return known.state() == ShardState.PENDING
        || !known.seed().equals(voters.seed())
        || !Objects.equals(known.genesisId(), voters.genesisId())
        || !known.nodes().equals(voters.nodes());
  }

  /** Checks that {@code replacement} may succeed the voter of its id in {@code shard}. */
  static void checkReplacement(Topology current, Shard shard, TopologyNode replacement) {
    TopologyNode previous = getVoter(shard, replacement.id());
    if (previous.generation() >= replacement.generation()) {
      throw createConflictError(previous);
    }
    List<TopologyNode> voters =
        shard.nodes().stream().map(node -> node.equals(previous) ? replacement : node).toList();
    shard.withNodes(voters).toShardSpec().checkZones();
    for (TopologyNode other : current.listNodes()) {
      if (!other.id().equals(replacement.id()) && !other.id().equals(replacement.machine())) {
        checkResources(List.of(other, replacement));
      }
    }
  }

  /**
   * Checks that no concurrent command has replaced the voter of {@code move}, or used its observer.
   */
  static void checkMove(Shard shard, MoveRequest move) {
    for (TopologyNode voter : shard.nodes()) {
      if (move.observerId().equals(voter.machine())
          || (voter.id().equals(move.nodeId()) && voter.generation() > move.generation())) {
        throw createConflictError(voter);
      }
    }
  }

  static TopologyNode getVoter(Shard shard, String nodeId) {
    TopologyNode voter = shard.findVoter(nodeId);
    if (voter == null) {
      throw new IllegalArgumentException(
          "shard %d has no voter '%s'".formatted(shard.shard(), nodeId));
    }
    return voter;
  }

  static IllegalArgumentException createConflictError(TopologyNode current) {
    return new IllegalArgumentException(
        "a concurrent command has replaced node %s: it is generation %d on %s"
            .formatted(current.id(), current.generation(), current.host()));
  }

  private static void checkVotersUnchanged(Shard current, Shard proposed) {
    if (!proposed.nodes().equals(current.nodes())
        || !proposed.seed().equals(current.seed())
        || !Objects.equals(proposed.genesisId(), current.genesisId())
        || proposed.state() != current.state()) {
      throw new IllegalArgumentException(
          "the nodes, seed, genesis_id and state of shard %d are copied from that shard; use replace-node"
              .formatted(current.shard()));
    }
  }

  private static void checkUniqueIds(Topology topology) {
    Set<String> ids = new HashSet<>();
    for (TopologyNode node : topology.listNodes()) {
      if (!ids.add(node.id()) || (node.machine() != null && !ids.add(node.machine()))) {
        throw new IllegalArgumentException("duplicate node id '%s'".formatted(node.id()));
      }
    }
  }

  private static void checkResources(List<TopologyNode> nodes) {
    Map<String, String> ownersByResource = new HashMap<>();
    for (TopologyNode node : nodes) {
      for (int port : node.ports().toList()) {
        String resource = "port " + port + " on " + node.host().toLowerCase(Locale.ROOT);
        String owner = ownersByResource.putIfAbsent(resource, node.id());
        if (owner != null) {
          throw new IllegalArgumentException(
              "%s of node %s is already used by node %s".formatted(resource, node.id(), owner));
        }
      }
    }
  }

  private static void checkGateways(Topology topology) {
    Set<String> ids = new HashSet<>();
    for (RegisteredGateway gateway : topology.gateways()) {
      if (!ids.add(gateway.id())) {
        throw new IllegalArgumentException("duplicate gateway id '%s'".formatted(gateway.id()));
      }
      checkGateway(topology, gateway);
    }
  }

  static void checkGateway(Topology topology, RegisteredGateway gateway) {
    for (int shard : gateway.shards()) {
      if (shard < 0 || shard >= topology.shards().size()) {
        throw new IllegalArgumentException(
            "gateway %s lists shard %d, which does not exist".formatted(gateway.id(), shard));
      }
    }
  }
}
