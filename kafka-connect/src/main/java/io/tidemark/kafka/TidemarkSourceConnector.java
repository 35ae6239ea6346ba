package io.tidemark.kafka;

import io.tidemark.client.TidemarkClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;

/** Copies a cluster's events to Kafka in Debezium's record format. Not thread-safe. */
public final class TidemarkSourceConnector extends SourceConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          TidemarkSourceConnector.class.getPackage().getImplementationVersion(), "0");

  private Map<String, String> properties = Map.of();
  private @Nullable ShardCountMonitor monitor;

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return TidemarkSourceConfig.DEFINITION;
  }

  @Override
  public Config validate(Map<String, String> connectorProperties) {
    Map<String, ConfigValue> results = new TreeMap<>(config().validateAll(connectorProperties));
    BiConsumer<String, String> addError =
        (name, message) -> results.computeIfAbsent(name, ConfigValue::new).addErrorMessage(message);
    SettingChecks.findErrors(connectorProperties).forEach(addError);
    if (results.values().stream().allMatch(result -> result.errorMessages().isEmpty())) {
      try {
        new TidemarkSourceConfig(connectorProperties).loadClientConfig();
      } catch (TidemarkSourceConfig.InvalidSettingException e) {
        addError.accept(e.getSettingName(), String.valueOf(e.getMessage()));
      }
    }
    return new Config(new ArrayList<>(results.values()));
  }

  @Override
  public Class<? extends Task> taskClass() {
    return TidemarkSourceTask.class;
  }

  @Override
  public void start(Map<String, String> connectorProperties) {
    properties = connectorProperties;
    monitor =
        new ShardCountMonitor(
            new TidemarkSourceConfig(properties).connectClient(),
            () -> context().requestTaskReconfiguration());
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    int shardCount = Objects.requireNonNull(monitor).getShardCount();
    int taskCount = Math.min(maxTasks, shardCount);
    List<Map<String, String>> configs = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      StringJoiner shards = new StringJoiner(",");
      for (int shard = task; shard < shardCount; shard += taskCount) {
        shards.add(Integer.toString(shard));
      }
      Map<String, String> config = new HashMap<>(properties);
      config.put(TidemarkSourceConfig.TASK_SHARDS, shards.toString());
      configs.add(config);
    }
    return configs;
  }

  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> connectorProperties) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public boolean alterOffsets(
      Map<String, String> connectorProperties, Map<Map<String, ?>, Map<String, ?>> offsets) {
    var config = new TidemarkSourceConfig(connectorProperties);
    int currentShardCount;
    try (TidemarkClient client = config.connectClient()) {
      currentShardCount = client.discoverShards().join();
    }
    offsets.forEach(
        (partition, offset) -> {
          // Any partition can be deleted, also one of an earlier topic.prefix.
          if (offset != null) {
            ShardOffsets.checkEditedOffset(partition, offset, currentShardCount, config);
          }
        });
    return true;
  }

  @Override
  public void stop() {
    if (monitor != null) {
      monitor.close();
    }
  }
}
