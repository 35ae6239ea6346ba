package io.tidemark.it.fault;

import io.tidemark.it.injection.ProxyNetwork;
import io.tidemark.testkit.load.Tasks;
import java.util.List;
import java.util.Random;

/**
 * A named fault in one shard. Afterwards {@link FaultRun} heals the network, resumes paused
 * processes and starts missing ones.
 */
record Scenario(String name, AllowedDelay allowedDelay, Tasks.Action<Roles> action) {
  /** The shards whose clients may have to wait for the end of the fault. */
  enum AllowedDelay {
    NONE,
    ONE_SHARD,
    ALL_SHARDS
  }

  Scenario(String name, Tasks.Action<Roles> action) {
    this(name, AllowedDelay.ONE_SHARD, action);
  }

  /** The shard's nodes, by their roles when the fault starts. */
  record Roles(
      FaultNode primary,
      FaultNode replica,
      FaultNode otherReplica,
      List<FaultGateway> gateways,
      Random random) {
    int getShard() {
      return primary.config().self().shard();
    }

    ProxyNetwork getNetwork() {
      return primary.network();
    }

    List<FaultNode> listReplicas() {
      return List.of(replica, otherReplica);
    }

    List<FaultNode> listNodes() {
      return List.of(primary, replica, otherReplica);
    }

    /** Returns a time from half the election timeout to four times that timeout. */
    long drawDurationMs() {
      return random.nextInt(500, 4000);
    }

    void holdFault() throws InterruptedException {
      Thread.sleep(drawDurationMs());
    }
  }

  /** Returns whether the scenario requires {@link FaultCluster#mountDisks}. */
  boolean needsLoopDisks() {
    return name.startsWith("disk-");
  }
}
