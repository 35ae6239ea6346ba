package io.tidemark.kafka;

import io.tidemark.client.ClientConfigFile;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.task.GuardedScheduler;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes to some shards, from their stored offsets. The client retries every temporary failure;
 * a permanent one stops its shard, or the task if it concerns all shards. The worker calls it from
 * one thread, except {@link #commitRecord}.
 */
public final class TidemarkSourceTask extends SourceTask {
  private final DeliveryWatchdog watchdog = new DeliveryWatchdog(System::nanoTime);
  private final ScheduledExecutorService timer =
      new GuardedScheduler("tidemark-delivery-watchdog", 1);
  private @Nullable TidemarkClient client;
  private volatile @Nullable RecordPoller poller;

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
    List<Integer> shards =
        Arrays.stream(
                Objects.requireNonNull(properties.get(TidemarkSourceConfig.TASK_SHARDS))
                    .split(",", -1))
            .map(Integer::valueOf)
            .toList();
    TidemarkClient connectedClient =
        TidemarkClient.connect(
            clientConfig, ClientOptions.DEFAULTS.withClientName("kafka-connect"));
    client = connectedClient;
    OffsetStorageReader storage = context.offsetStorageReader();
    if (config.getBoolean(TidemarkSourceConfig.REQUIRE_TABLES)) {
      checkTables(
          connectedClient,
          new ShardOffsets(0, connectedClient.getShardCount(), config).findNewTables(storage));
    }
    List<ShardSource> readers = new ArrayList<>();
    for (int shard : shards) {
      var offsets = new ShardOffsets(shard, clientConfig.get().shards().size(), config);
      StartPosition start = offsets.restoreStart(storage);
      var converter = new ShardConverter(offsets, start, config, events, InstantSource.system());
      readers.add(
          new ShardSource(
              from -> connectedClient.subscribe(request.build().restrictToShard(shard, from)),
              start,
              converter,
              offsets,
              storage));
    }
    var failures =
        new ShardFailures(properties.getOrDefault("name", ""), shards, InstantSource.system());
    poller = new RecordPoller(readers, failures);
    timer.scheduleWithFixedDelay(watchdog::interruptIfStalled, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    watchdog.setUnsentRecords(List.of());
    List<SourceRecord> records = Objects.requireNonNull(poller).pollRecords();
    watchdog.setUnsentRecords(records);
    return records;
  }

  @Override
  public void commitRecord(SourceRecord record, @Nullable RecordMetadata metadata) {
    watchdog.recordCommit(record);
    if (metadata == null) {
      Objects.requireNonNull(poller).recordDrop(record);
    }
  }

  @Override
  public void stop() {
    timer.shutdownNow();
    if (poller != null) {
      poller.close();
    }
    if (client != null) {
      client.close();
    }
  }

  /** Asks all shards, because a table need not exist on those of this task. */
  private static void checkTables(TidemarkClient client, List<String> tables) {
    SubscriptionRequest.Builder request = SubscriptionRequest.builder();
    tables.forEach(request::table);
    try {
      client.checkTables(request.build()).join();
    } catch (CompletionException e) {
      Throwable cause = TidemarkException.unwrapFailure(e);
      throw new ConnectException(
          "%s: %s. The connector's setting is %s"
              .formatted(
                  ErrorCode.UNKNOWN_TABLE, cause.getMessage(), TidemarkSourceConfig.REQUIRE_TABLES),
          cause);
    }
  }
}
