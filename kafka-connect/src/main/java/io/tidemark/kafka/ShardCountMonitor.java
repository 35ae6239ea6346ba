package io.tidemark.kafka;

import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.task.GuardedScheduler;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Notices when the cluster gains a shard. Thread-safe. */
final class ShardCountMonitor implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 2;

  private final TidemarkClient client;
  private final ScheduledExecutorService timer = new GuardedScheduler("tidemark-shard-monitor", 1);
  private volatile int shardCount;

  /** Waits some seconds for the first count. It owns {@code client} from now on. */
  ShardCountMonitor(TidemarkClient client, Runnable onChange) {
    this.client = client;
    shardCount = client.discoverShards().join();
    timer.scheduleWithFixedDelay(
        () -> checkShardCount(onChange), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  int getShardCount() {
    return shardCount;
  }

  @Override
  public void close() {
    timer.shutdownNow();
    client.close();
  }

  private void checkShardCount(Runnable onChange) {
    int newCount = client.discoverShards().join();
    if (newCount != shardCount) {
      shardCount = newCount;
      onChange.run();
    }
  }
}
