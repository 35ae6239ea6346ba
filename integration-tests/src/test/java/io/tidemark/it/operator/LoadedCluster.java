package io.tidemark.it.operator;

import io.tidemark.it.support.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A cluster with a {@link ReadBackLoad} on each of its first shards. Not thread-safe. */
record LoadedCluster(TestCluster cluster, List<ReadBackLoad> loads) implements AutoCloseable {
  static LoadedCluster start(TestCluster.Builder builder, int loadCount) throws Exception {
    var loaded = new LoadedCluster(builder.start(), new ArrayList<>());
    for (int shard = 0; shard < loadCount; shard++) {
      loaded.loads.add(new ReadBackLoad(loaded.cluster, shard, "counters"));
    }
    return loaded;
  }

  /** Waits until all nodes serve, and asserts that no write was lost or read stale. */
  void verifyRecovery() throws Exception {
    FaultedCommand.waitUntilHealthy(cluster);
    for (ReadBackLoad load : loads) {
      load.waitForProgress();
    }
  }

  /** Asserts that the copies are equal, and deletes the cluster. */
  @Override
  public void close() throws IOException {
    try (cluster) {
      loads.forEach(ReadBackLoad::close);
      cluster.runCommand("check").assertSuccess();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
