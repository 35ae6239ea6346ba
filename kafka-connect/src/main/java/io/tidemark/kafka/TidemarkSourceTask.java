package io.tidemark.kafka;

import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.StartPosition;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to some shards, from their stored offsets. The client retries every temporary failure;
 * any other failure stops the task. The worker calls it from one thread.
 */
public final class TidemarkSourceTask extends SourceTask {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final Map<Integer, ShardConverter> convertersByShard = new HashMap<>();
  private @Nullable TidemarkClient client;
  private @Nullable Subscription subscription;

  @Override
  public String version() {
    return TidemarkSourceConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> properties) {
    var config = new TidemarkSourceConfig(properties);
    ClientConfigFile clientConfig = config.loadClientConfig();
    var events = new EventConverter(config, InstantSource.system());
    SubscriptionRequest.Builder request = SubscriptionRequest.builder();
    config.getTables().forEach(request::table);
    for (String text :
        Objects.requireNonNull(properties.get(TidemarkSourceConfig.TASK_SHARDS)).split(",", -1)) {
      int shard = Integer.parseInt(text);
      var offsets = new ShardOffsets(shard, clientConfig.get().shards().size(), config);
      StartPosition start = offsets.restoreStart(context.offsetStorageReader());
      request.shard(shard).from(shard, start);
      convertersByShard.put(
          shard, new ShardConverter(offsets, start, config, events, InstantSource.system()));
    }
    client =
        TidemarkClient.connect(
            clientConfig, ClientOptions.DEFAULTS.withClientName("kafka-connect"));
    // A table may exist only on the shards of other tasks.
    subscription = client.subscribe(request.requireTables(false).build());
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    EventBatch batch = Objects.requireNonNull(subscription).pollBatch(POLL_TIMEOUT);
    return batch == null
        ? List.of()
        : Objects.requireNonNull(convertersByShard.get(batch.getShard())).convertBatch(batch);
  }

  @Override
  public void stop() {
    if (client != null) {
      client.close();
    }
  }
}
