package io.tidemark.server.topology;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A model of one shard's consensus: a committed log, and a leader among the machines that accept
 * each other's generation.
 */
final class SimulatedShard {
  record Command(String stateName, byte[] body) {}

  final List<SimulatedMachine> machines = new ArrayList<>();
  final List<Command> commands = new ArrayList<>();
  @Nullable String genesisId;
  private final SimulatedTopologyFleet fleet;
  private @Nullable SimulatedMachine leader;
  private long term;

  SimulatedShard(SimulatedTopologyFleet fleet) {
    this.fleet = fleet;
    fleet.schedule(fleet.drawLatencyNs(), this::checkLeader);
  }

  @Nullable SimulatedMachine getLeader() {
    return leader;
  }

  long getTerm() {
    return term;
  }

  boolean isFollowing(SimulatedMachine machine) {
    return leader != null && (machine.equals(leader) || machine.isConnectedTo(leader));
  }

  /** Discards the commands from {@code index} on, as a fork or a restore does. */
  void truncateLog(int index) {
    commands.subList(index, commands.size()).clear();
    leader = null;
  }

  CompletableFuture<byte[]> submitCommand(SimulatedMachine proposer, Command command) {
    long proposalTerm = term;
    return fleet.sendRequest(
        () -> isFollowing(proposer) && term == proposalTerm && hasQuorum(leader),
        () -> {
          commands.add(command);
          return CompletableFuture.completedFuture(leader.applyCommands());
        });
  }

  private void checkLeader() {
    fleet.schedule(MILLISECONDS.toNanos(300), this::checkLeader);
    if (leader != null && !hasQuorum(leader)) {
      leader = null;
    } else if (leader == null) {
      SimulatedMachine candidate = machines.get(fleet.random.nextInt(machines.size()));
      if (hasQuorum(candidate)) {
        leader = candidate;
        term++;
      }
    }
    machines.stream().filter(this::isFollowing).forEach(SimulatedMachine::applyCommands);
  }

  private boolean hasQuorum(SimulatedMachine candidate) {
    return machines.stream()
        .anyMatch(peer -> candidate.isConnectedTo(peer) && candidate.formsQuorumWith(peer));
  }
}
