package io.tidemark.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.SourceConnector;

/** Copies a cluster's events to Kafka in Debezium's record format. Not thread-safe. */
public final class TidemarkSourceConnector extends SourceConnector {
  static final String VERSION =
      Objects.requireNonNullElse(
          TidemarkSourceConnector.class.getPackage().getImplementationVersion(), "0");

  private Map<String, String> properties = Map.of();
  private int shardCount;

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return TidemarkSourceConfig.DEFINITION;
  }

  @Override
  public Class<? extends Task> taskClass() {
    return TidemarkSourceTask.class;
  }

  @Override
  public void start(Map<String, String> connectorProperties) {
    properties = connectorProperties;
    shardCount = new TidemarkSourceConfig(properties).loadClientConfig().get().shards().size();
  }

  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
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
  public void stop() {}
}
