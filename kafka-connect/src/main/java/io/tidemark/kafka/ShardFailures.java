package io.tidemark.kafka;

import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task's permanently failed shards. Connect has no status for a partly failed task, so they are
 * reported through JMX and a repeated log message. Only the JMX attributes are thread-safe.
 */
final class ShardFailures implements ShardFailuresMXBean, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardFailures.class);
  private static final long LOG_INTERVAL_MS = 60_000;

  private final Map<Integer, String> messagesByShard = new ConcurrentSkipListMap<>();
  private final int shardCount;
  private final InstantSource clock;
  private @Nullable ObjectName registeredName;
  private long nextLogTimeMs;

  ShardFailures(String connectorName, List<Integer> shards, InstantSource clock) {
    this.shardCount = shards.size();
    this.clock = clock;
    try {
      // A task's number equals that of its first shard.
      var name =
          new ObjectName(
              "io.tidemark.kafka:type=shard-failures,connector=%s,task=%d"
                  .formatted(ObjectName.quote(connectorName), shards.get(0)));
      ManagementFactory.getPlatformMBeanServer().registerMBean(this, name);
      registeredName = name;
    } catch (JMException e) {
      LOGGER.warn("Cannot register the MBean of connector {}", connectorName, e);
    }
  }

  /** Records that {@code shard} has failed, and throws if the task has no other working shard. */
  void recordFailure(int shard, Throwable error) {
    messagesByShard.putIfAbsent(shard, "shard " + shard + ": " + error.getMessage());
    if (messagesByShard.size() == shardCount) {
      throw new ConnectException(
          "All shards of the task have failed: " + getErrorMessages(), error);
    }
    LOGGER.error("Shard {} has failed; the task continues with its other shards", shard, error);
  }

  boolean hasFailed(int shard) {
    return messagesByShard.containsKey(shard);
  }

  void logFailuresIfDue() {
    if (!messagesByShard.isEmpty() && clock.millis() >= nextLogTimeMs) {
      nextLogTimeMs = clock.millis() + LOG_INTERVAL_MS;
      LOGGER.error("Failed shards send no records until the task restarts: {}", getErrorMessages());
    }
  }

  @Override
  public int getFailedShardCount() {
    return messagesByShard.size();
  }

  @Override
  public List<String> getErrorMessages() {
    return List.copyOf(messagesByShard.values());
  }

  @Override
  public void close() {
    if (registeredName != null) {
      try {
        ManagementFactory.getPlatformMBeanServer().unregisterMBean(registeredName);
      } catch (JMException e) {
        LOGGER.warn("Cannot unregister the MBean {}", registeredName, e);
      }
      registeredName = null;
    }
  }
}
