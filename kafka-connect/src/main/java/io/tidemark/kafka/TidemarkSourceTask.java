package io.tidemark.kafka;

import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.StartPosition;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.task.GuardedScheduler;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Subscribes to some shards, from their stored offsets. The client retries every temporary failure;
 * a permanent one stops its shard, or the task if it concerns all shards. The worker calls it from
 * one thread, except {@link #commitRecord}.
 */
public final class TidemarkSourceTask extends SourceTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(TidemarkSourceTask.class);
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration DISCOVERY_RETRY_DELAY = Duration.ofMillis(500);
  private static final Duration KEY_REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final DeliveryWatchdog watchdog = new DeliveryWatchdog(System::nanoTime);
  private final ScheduledExecutorService timer =
      new GuardedScheduler("tidemark-delivery-watchdog", 1);
  private @Nullable TidemarkClient client;
  private @Nullable Function<List<TableName>, RecordPoller> pollerFactory;
  private volatile @Nullable RecordPoller poller;
  private int shardCount;
  private int keyRequestCount;

  @Override
  public String version() {
    return TidemarkSourceConnector.VERSION;
  }

  @Override
  public void start(Map<String, String> properties) {
    var config = new TidemarkSourceConfig(properties);
    List<Integer> shards =
        Arrays.stream(
                Objects.requireNonNull(properties.get(TidemarkSourceConfig.TASK_SHARDS))
                    .split(",", -1))
            .map(Integer::valueOf)
            .toList();
    TidemarkClient connectedClient = config.connectClient();
    client = connectedClient;
    shardCount = discoverShards(connectedClient, Collections.max(shards));
    config.checkShardCount(shardCount);
    pollerFactory = tables -> createPoller(connectedClient, config, shards, tables);
    if (!config.getTables().isEmpty()) {
      if (config.getBoolean(TidemarkSourceConfig.REQUIRE_TABLES)) {
        var offsets = new ShardOffsets(0, shardCount, config);
        checkTables(connectedClient, offsets.findNewTables(context.offsetStorageReader()));
      }
      poller = pollerFactory.apply(config.getTables());
    }
    timer.scheduleWithFixedDelay(watchdog::interruptIfStalled, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    watchdog.setUnsentRecords(List.of());
    if (poller == null) {
      List<TableName> keyTables = fetchKeyTables();
      if (keyTables == null) {
        return List.of();
      }
      poller = Objects.requireNonNull(pollerFactory).apply(keyTables);
    }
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

  /**
   * Returns the shard count. The file can lack {@code lastShard}, which the connector has found.
   */
  private static int discoverShards(TidemarkClient connectedClient, int lastShard) {
    long deadlineNs = System.nanoTime() + DISCOVERY_TIMEOUT.toNanos();
    while (connectedClient.discoverShards().join() <= lastShard) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new ConnectException(
            "no node has reported shard %d within %d s"
                .formatted(lastShard, DISCOVERY_TIMEOUT.toSeconds()));
      }
      LockSupport.parkNanos(DISCOVERY_RETRY_DELAY.toNanos());
    }
    return connectedClient.getShardCount();
  }

  private RecordPoller createPoller(
      TidemarkClient connectedClient,
      TidemarkSourceConfig config,
      List<Integer> shards,
      List<TableName> deliveredTables) {
    var events = new EventConverter(config, InstantSource.system());
    SubscriptionRequest.Builder request = config.createRequest().requireTables(false);
    OffsetStorageReader storage = context.offsetStorageReader();
    Map<ShardOffsets, StartPosition> starts = new LinkedHashMap<>();
    for (int shard : shards) {
      var offsets = new ShardOffsets(shard, shardCount, config, deliveredTables);
      StartPosition start = offsets.restoreStart(storage);
      starts.put(offsets, start);
      request.shard(shard).from(shard, start);
    }
    checkSelection(connectedClient, request.build());
    List<ShardSource> readers = new ArrayList<>();
    for (Map.Entry<ShardOffsets, StartPosition> entry : starts.entrySet()) {
      ShardOffsets offsets = entry.getKey();
      StartPosition start = entry.getValue();
      int shard = offsets.getShard();
      var converter = new ShardConverter(offsets, start, config, events, InstantSource.system());
      readers.add(
          new ShardSource(
              from -> connectedClient.subscribe(request.build().restrictToShard(shard, from)),
              start,
              converter,
              offsets,
              storage));
    }
    String connectorName = config.originalsStrings().getOrDefault("name", "");
    return new RecordPoller(
        readers, new ShardFailures(connectorName, shards, InstantSource.system()));
  }

  /**
   * Asks the next shard, so that one that is down delays no other. Returns null without a response.
   */
  private @Nullable List<TableName> fetchKeyTables() throws InterruptedException {
    int shard = Math.floorMod(keyRequestCount++, shardCount);
    try {
      return Objects.requireNonNull(client).fetchKeyTables(shard, KEY_REQUEST_TIMEOUT).get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof RetryableException)) {
        throw new ConnectException("cannot read the tables of the API key: " + e.getCause(), e);
      }
      LOGGER.warn("Shard {} did not report the tables of the API key: {}", shard, e.getMessage());
      return null;
    }
  }

  private static void checkSelection(TidemarkClient client, SubscriptionRequest request) {
    try {
      client.checkStart(request).join();
    } catch (CompletionException e) {
      Throwable cause = TidemarkException.unwrapFailure(e);
      throw new ConnectException(cause.getMessage(), cause);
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
