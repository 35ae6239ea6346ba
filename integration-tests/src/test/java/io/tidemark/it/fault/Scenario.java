package io.tidemark.it.fault;

import io.tidemark.testkit.load.Tasks;
import java.util.List;
import java.util.Random;

/**
 * A named fault in one shard. Afterwards {@link FaultRun} heals the network, resumes paused
 * processes and starts missing ones.
 */
record Scenario(String name, Tasks.Action<Roles> action) {
  /** The shard's nodes, by their roles when the fault starts. */
  record Roles(FaultNode primary, FaultNode replica, FaultNode otherReplica, Random random) {
    List<FaultNode> listReplicas() {
      return List.of(replica, otherReplica);
    }

    List<FaultNode> listNodes() {
      return List.of(primary, replica, otherReplica);
    }

    /** Returns a time from just below the election timeout to several times that. */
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
