package io.tidemark.client;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.NodeRole;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLServerSocketFactory;

/**
 * Measures the I/O thread of one client that reads back every event of 48 mock shards over
 * loopback. Arguments: events per second per shard, and milliseconds between a shard's batches. It
 * uses TLS if the {@code javax.net.ssl} properties name a key store and trust store for 127.0.0.1.
 */
final class ClientCostBenchmark {
  private static final int SHARD_COUNT = 48;
  private static final long ROUND_NS = TimeUnit.SECONDS.toNanos(3);

  private final List<MockNode> nodes = new ArrayList<>();
  private final AtomicLong readBackCount = new AtomicLong();
  private final long startNs = System.nanoTime();
  private volatile long ioThreadId;

  public static void main(String[] arguments) throws Exception {
    new ClientCostBenchmark().runRounds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
  }

  private void runRounds(long eventsPerSecond, long batchIntervalMs) throws Exception {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (TidemarkClient client = TidemarkClient.connect(startNodes())) {
      Subscription subscription = client.subscribe(SubscriptionRequest.builder().build());
      subscription.setReadableListener(() -> readBackEvents(client, subscription));
      subscription.whenStarted().get();
      generateEvents(eventsPerSecond, batchIntervalMs);
      for (int round = 0; round < 3; round++) {
        long cpuNs = threads.getThreadCpuTime(ioThreadId);
        long allocatedBytes = threads.getThreadAllocatedBytes(ioThreadId);
        readBackCount.set(0);
        generateEvents(eventsPerSecond, batchIntervalMs);
        System.out.printf(
            "interval_ms=%d read_backs_per_s=%.0f cores=%.3f allocated_bytes_per_read=%d%n",
            batchIntervalMs,
            readBackCount.get() * 1e9 / ROUND_NS,
            (threads.getThreadCpuTime(ioThreadId) - cpuNs) / (double) ROUND_NS,
            (threads.getThreadAllocatedBytes(ioThreadId) - allocatedBytes) / readBackCount.get());
      }
    }
  }

  private ClientConfig startNodes() throws Exception {
    List<ClientConfig.Shard> shards = new ArrayList<>();
    ServerSocketFactory sockets =
        System.getProperty("javax.net.ssl.keyStore") == null
            ? ServerSocketFactory.getDefault()
            : SSLServerSocketFactory.getDefault();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      MockNode node = new MockNode("s" + shard, NodeRole.REPLICA, sockets);
      node.status = "x".repeat(280);
      node.maxBatchEventCount = 1000;
      nodes.add(node);
      shards.add(new ClientConfig.Shard(shard, List.of(node.getConfig())));
    }
    return new ClientConfig(MockNode.API_KEY, null, null, null, shards, List.of());
  }

  /** Advances the shards in turn, because real shards do not send at the same instant. */
  private void generateEvents(long eventsPerSecond, long batchIntervalMs) {
    long stepNs = TimeUnit.MILLISECONDS.toNanos(batchIntervalMs) / SHARD_COUNT;
    long roundStartNs = System.nanoTime();
    for (int step = 0; step * stepNs < ROUND_NS; step++) {
      long timeNs = roundStartNs + step * stepNs;
      LockSupport.parkNanos(timeNs - System.nanoTime());
      nodes.get(step % SHARD_COUNT).logPosition =
          (timeNs - startNs) * eventsPerSecond / 1_000_000_000;
    }
  }

  private void readBackEvents(TidemarkClient client, Subscription subscription) {
    ioThreadId = Thread.currentThread().getId();
    for (EventBatch batch; (batch = subscription.pollBatch()) != null; ) {
      for (ChangeEvent event : batch.events()) {
        client
            .readAsync(event)
            .thenAccept(
                result -> {
                  if (result.getFirstRow().getLong(0) == event.key().getLong(0)) {
                    readBackCount.incrementAndGet();
                  }
                });
      }
    }
  }
}
