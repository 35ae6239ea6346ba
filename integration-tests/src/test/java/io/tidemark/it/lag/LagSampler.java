package io.tidemark.it.lag;

import io.tidemark.it.support.TestCluster;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Measures the lag of a shard's most current replica from the nodes' positions, without using their
 * own estimates. Thread-safe.
 */
final class LagSampler implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 100;

  private final TestCluster cluster;
  private final AtomicLong maxLagNs = new AtomicLong();
  private final FutureTask<Void> task = new FutureTask<>(this::sampleLag);

  LagSampler(TestCluster cluster) {
    this.cluster = cluster;
    new Thread(task, "lag-sampler").start();
  }

  /** Returns the highest age of a position that no replica had applied, since the previous call. */
  long takeMaxLagMs() throws ExecutionException, InterruptedException {
    if (task.isDone()) {
      task.get();
    }
    return TimeUnit.NANOSECONDS.toMillis(maxLagNs.getAndSet(0));
  }

  @Override
  public void close() {
    task.cancel(true);
  }

  private Void sampleLag() throws Exception {
    NavigableMap<Long, Long> timesByPosition = new TreeMap<>();
    while (!task.isCancelled()) {
      List<NodeStatus> nodes = cluster.getLocalCluster().getAdminClient().fetchStatuses(0);
      long nowNs = System.nanoTime();
      timesByPosition.putIfAbsent(
          findMaxPosition(nodes.stream().map(NodeStatus::durablePosition)), nowNs);
      long appliedPosition =
          findMaxPosition(
              nodes.stream()
                  .filter(node -> node.role() == NodeRole.REPLICA)
                  .map(NodeStatus::visiblePosition));
      timesByPosition.headMap(appliedPosition, true).clear();
      if (!timesByPosition.isEmpty()) {
        maxLagNs.accumulateAndGet(nowNs - timesByPosition.firstEntry().getValue(), Math::max);
      }
      Thread.sleep(SAMPLE_INTERVAL_MS);
    }
    return null;
  }

  private static long findMaxPosition(Stream<Long> positions) {
    return positions.filter(Objects::nonNull).reduce(0L, Math::max);
  }
}
