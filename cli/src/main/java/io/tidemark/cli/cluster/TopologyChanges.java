package io.tidemark.cli.cluster;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.config.ShardSpec;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Applies an operator's changes to a running cluster. Not thread-safe. */
public final class TopologyChanges {
  /** Exceeds an election. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(5);

  private final ClientConfig seeds;
  private String lastFailure = "";

  public TopologyChanges(ClientConfig seeds) {
    this.seeds = seeds;
  }

  /** Returns the topology, or nothing if no node answers or the cluster has yet to import one. */
  public Optional<Topology> fetchTopology() throws InterruptedException {
    return new TopologyClient(new AdminClient(seeds))
        .fetchTopology()
        .filter(topology -> topology.version() > 0);
  }

  /**
   * Reserves the number and machines of the last of {@code shards}, and of those before it that
   * were added while the cluster was stopped. Idempotent.
   */
  void addShard(List<ShardSpec> shards) throws IOException, InterruptedException {
    ShardSpec added = shards.get(shards.size() - 1);
    changeTopology(
        current -> {
          if (added.shard() < current.shards().size()) {
            checkSameMachines(current.shards().get(added.shard()).toShardSpec(), added);
            return current;
          }
          Topology proposed = current;
          for (ShardSpec shard : shards.subList(current.shards().size(), shards.size())) {
            proposed = proposed.withShard(Topology.Shard.of(shard, Topology.ShardState.PENDING));
          }
          return proposed;
        });
  }

  /**
   * Makes the running {@code peerIds} accept {@code replacement} instead of the previous machine.
   * One of them suffices, because it tells the other. Idempotent.
   */
  public void replaceVoter(List<String> peerIds, NodeSpec replacement)
      throws IOException, InterruptedException {
    TopologyClient topologyClient = new TopologyClient(new AdminClient(seeds));
    Polling.Condition isAccepted =
        () -> {
          boolean isAcceptedByPeer = false;
          for (String peerId : peerIds) {
            try {
              topologyClient.replaceVoter(peerId, TopologyNode.of(replacement));
              isAcceptedByPeer = true;
            } catch (IOException | TidemarkException e) {
              recordRetryableFailure(e);
            }
          }
          return isAcceptedByPeer;
        };
    if (!Polling.waitUntil(COMMIT_TIMEOUT, isAccepted)) {
      throw new CommandException(
          "shard %d did not confirm the replacement; repeat the command: %s"
              .formatted(replacement.shard(), lastFailure));
    }
  }

  /** Applies {@code change}, which must be idempotent, to the current topology. */
  public void changeTopology(UnaryOperator<Topology> change)
      throws IOException, InterruptedException {
    Polling.Condition isChanged =
        () -> {
          Topology current = getTopology();
          Topology proposed = change.apply(current);
          return proposed.equals(current) || tryChange(current, proposed);
        };
    if (!Polling.waitUntil(COMMIT_TIMEOUT, isChanged)) {
      throw new CommandException(
          "shard %d, which stores the topology, did not confirm the change; repeat the command: %s"
              .formatted(Topology.HOME_SHARD, lastFailure));
    }
  }

  /** Returns {@link #fetchTopology}, and waits briefly for the import by a new cluster. */
  public Topology getTopology() throws InterruptedException, IOException {
    List<Topology> topologies = new ArrayList<>();
    if (!Polling.waitUntil(
        SPREAD_TIMEOUT, () -> fetchTopology().map(topologies::add).isPresent())) {
      throw new CommandException(
          "no node reports a topology; start the cluster, and finish its upgrade first");
    }
    return topologies.get(0);
  }

  /** Returns whether the nodes report a topology with {@code condition} within a few seconds. */
  public boolean waitForTopology(Predicate<Topology> condition)
      throws IOException, InterruptedException {
    return Polling.waitUntil(SPREAD_TIMEOUT, () -> fetchTopology().filter(condition).isPresent());
  }

  private static void checkSameMachines(ShardSpec existing, ShardSpec added) {
    if (!existing.equals(added)) {
      throw new CommandException(
          "a concurrent or interrupted command has added shard %d on %s; run add-shard with those hosts to list it in this directory"
              .formatted(added.shard(), existing.nodes().stream().map(Machine::of).toList()));
    }
  }

  private boolean tryChange(Topology current, Topology proposed) throws InterruptedException {
    AdminClient client = new AdminClient(seeds.withDiscoveredShards(current.listClientShards()));
    for (var node : client.fetchStatuses(Topology.HOME_SHARD)) {
      try {
        if (node.role() != NodeRole.DOWN) {
          new TopologyClient(client).changeTopology(node.id(), proposed);
          return true;
        }
        lastFailure = "node " + node.id() + " is down: " + node.detail();
      } catch (IOException | TidemarkException e) {
        if (e instanceof TidemarkException refusal
            && refusal.getCode() == ErrorCode.VERSION_CONFLICT) {
          lastFailure = refusal.getMessage();
          return false;
        }
        recordRetryableFailure(e);
      }
    }
    return false;
  }

  private void recordRetryableFailure(Exception failure) {
    if (failure instanceof TidemarkException refusal && !refusal.isRetryable()) {
      throw refusal;
    }
    lastFailure = String.valueOf(failure.getMessage());
  }
}
