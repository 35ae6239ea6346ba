package io.tidemark.server.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.TopologyVersion;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.log.ReplicatedState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One machine of a {@link SimulatedTopologyFleet}, with its disk and its process. */
final class SimulatedMachine implements CommandLog, TopologyCache.Storage {
  NodeSpec spec;
  byte @Nullable [] disk;
  boolean isDiskFull;

  /** Whether it needs the reports of both peers before it counts for a quorum. */
  boolean isRecovering;

  /** Machines reach each other only on the same side of a partition. */
  int side;

  private final SimulatedTopologyFleet fleet;
  private final SimulatedShard shard;
  private ClusterConfig file;
  private final List<Runnable> pausedTasks = new ArrayList<>();
  private TopologyCache cache;
  private TopologyAgent agent;
  private TopologyStore topologyStore;
  private VoterStore voterStore;
  private TopologyVersion lastVersion;
  private int appliedCount;
  private int processId;
  private boolean isRunning;
  private boolean isPaused;
  private boolean isFenced;

  SimulatedMachine(
      SimulatedTopologyFleet fleet, SimulatedShard shard, NodeSpec spec, ClusterConfig file) {
    this.fleet = fleet;
    this.shard = shard;
    this.spec = spec;
    this.file = file;
    shard.machines.add(this);
  }

  /** Starts a new process, which knows only its file and its disk. */
  void start() {
    kill();
    isRunning = true;
    int process = processId;
    appliedCount = 0;
    topologyStore = new TopologyStore();
    voterStore =
        new VoterStore((clusterId, voter) -> isFenced |= cache.isMovedAway(clusterId, voter));
    isFenced = false;
    cache =
        new TopologyCache(
            SimulatedTopologyFleet.CLUSTER_ID, spec.id(), spec.generation(), file, this);
    lastVersion = cache.getVersion();
    agent =
        new TopologyAgent(
            cache,
            new TopologyAgent.Context(
                this,
                topologyStore,
                voterStore,
                (url, request) -> fleet.sendMessage(this, url, request),
                task -> scheduleTask(process, 0, task),
                fleet::getTimeNs,
                new Random(fleet.random.nextLong()),
                view -> checkVersionOrder()));
    scheduleStep(process, fleet.drawLatencyNs());
  }

  void kill() {
    processId++;
    isRunning = false;
    isPaused = false;
    pausedTasks.clear();
  }

  void pause() {
    isPaused = true;
  }

  /** Ends every fault of this machine. */
  void recover() {
    side = 0;
    isDiskFull = false;
    isPaused = false;
    pausedTasks.forEach(task -> scheduleTask(processId, 0, task));
    pausedTasks.clear();
    if (!isRunning) {
      start();
    }
  }

  TopologyAgent getAgent() {
    return agent;
  }

  TopologyCache getCache() {
    return cache;
  }

  boolean isResponsive() {
    return isRunning && !isPaused;
  }

  boolean canReach(SimulatedMachine other) {
    return isRunning && other.isRunning && side == other.side;
  }

  /** Returns whether both are peers whose TLS filters accept each other. */
  boolean isConnectedTo(SimulatedMachine other) {
    return canReach(other) && isResponsive() && other.isResponsive() && isPeerOf(other);
  }

  /** Returns whether both would count each other's votes, in any state of the network. */
  boolean formsQuorumWith(SimulatedMachine other) {
    return !isRecovering && !other.isRecovering && isPeerOf(other);
  }

  boolean isVoter() {
    return file.shards().get(spec.shard()).isVoter(spec.id());
  }

  private boolean isPeerOf(SimulatedMachine other) {
    return !spec.id().equals(other.spec.id()) && accepts(other) && other.accepts(this);
  }

  /** Does the work of {@code MachineRunner} and {@code RecoveryRule}. */
  private void updateMembership() {
    isRecovering &=
        shard.machines.stream()
                .filter(this::isConnectedTo)
                .map(peer -> peer.spec.id())
                .distinct()
                .count()
            < 2;
    ClusterConfig cluster = cache.getView().cluster();
    Optional<NodeSpec> voter =
        cluster.getVoters().stream().filter(node -> spec.id().equals(node.machine())).findAny();
    if (voter.isPresent() && !isDiskFull) {
      spec = voter.get();
      var assigned = cluster.shards().get(spec.shard());
      file = cluster.withShard(assigned.withVoters(assigned.nodes()));
      isRecovering = true;
      start();
    }
  }

  /** Applies the committed commands, and returns the result of the last. */
  byte[] applyCommands() {
    byte[] result = new byte[0];
    while (appliedCount < shard.commands.size()) {
      SimulatedShard.Command command = shard.commands.get(appliedCount++);
      ReplicatedState state =
          command.stateName().equals(TopologyStore.STATE_NAME) ? topologyStore : voterStore;
      result = state.applyCommand(command.body());
      state.restoreSnapshot(state.saveSnapshot());
    }
    return result;
  }

  @Override
  public boolean acceptsCommands() {
    return shard.isFollowing(this);
  }

  @Override
  public @Nullable String getGenesisId() {
    return shard.genesisId;
  }

  @Override
  public long getLeaderTerm() {
    return equals(shard.getLeader()) && appliedCount == shard.commands.size()
        ? shard.getTerm()
        : NO_TERM;
  }

  @Override
  public CompletableFuture<byte[]> submitCommand(String stateName, byte[] command) {
    return shard.submitCommand(this, new SimulatedShard.Command(stateName, command));
  }

  @Override
  public CompletableFuture<byte[]> submitCommandInTerm(
      String stateName, byte[] command, long term) {
    return term == getLeaderTerm()
        ? submitCommand(stateName, command)
        : CompletableFuture.failedFuture(new IOException("term " + term + " has ended"));
  }

  @Override
  public byte @Nullable [] readValue() {
    return disk;
  }

  @Override
  public void writeValue(byte[] value) throws IOException {
    if (isDiskFull) {
      throw new IOException("No space left on device");
    }
    disk = value;
  }

  @Override
  public String toString() {
    return spec.id() + " generation " + spec.generation();
  }

  private boolean accepts(SimulatedMachine peer) {
    TopologyCache.View view = cache.getView();
    return !isFenced
        && view.acceptsPeer(peer.spec)
        && view.cluster().shards().get(spec.shard()).nodes().contains(peer.spec);
  }

  private void checkVersionOrder() {
    assertThat(lastVersion.isAfter(cache.getVersion()))
        .as("%s lowered its version", this)
        .isFalse();
    lastVersion = cache.getVersion();
  }

  private void scheduleStep(int process, long delayNs) {
    scheduleTask(
        process,
        delayNs,
        () -> {
          agent.runStep();
          scheduleStep(process, TopologyAgent.STEP_INTERVAL.toNanos());
          updateMembership();
        });
  }

  private void scheduleTask(int process, long delayNs, Runnable task) {
    fleet.schedule(
        delayNs,
        () -> {
          if (process == processId && isPaused) {
            pausedTasks.add(task);
          } else if (process == processId) {
            task.run();
          }
        });
  }
}
