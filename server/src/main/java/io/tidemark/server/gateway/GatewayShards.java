package io.tidemark.server.gateway;

import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClientTopology;
import io.tidemark.client.EventLoops;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.delivery.LargeTransactionCache;
import io.tidemark.server.delivery.ReplayQueue;
import io.tidemark.server.delivery.StreamMetrics;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.read.ReadSettings;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A gateway's clients of the nodes, and the shards that it serves from them. Not thread-safe. */
final class GatewayShards implements AutoCloseable {
  private record NodeClient(TidemarkClient client, Executor thread) {}

  private final MemoryBudget memory;
  private final MeterRegistry registry;
  private final ScheduledExecutorService scheduler = new GuardedScheduler("tidemark-gateway", 1);
  private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();
  private final GatewaySettings settings;
  private final Map<String, Object> readOverrides;
  private final FairLimit relayLimit;
  private final FairLimit waitLimit;
  private final StreamMetrics streamMetrics;

  // Live events, replays and reads have separate threads and connections. A consumer that is
  // behind needs both of the latter, and its cache misses must not queue behind its events.
  private final List<NodeClient> liveClients;
  private final List<NodeClient> relayClients;
  private final List<NodeClient> readClients;
  private final KeyClients keyRelayClients;
  private final KeyClients keyReadClients;
  private final List<Integer> shardSet;
  private final List<GatewayShard> startedShards = new CopyOnWriteArrayList<>();

  /** Serves no shard before {@link #startNewShards}. */
  GatewayShards(
      Supplier<ClientConfig> nodes,
      GatewayOptions options,
      MemoryBudget memory,
      MeterRegistry registry) {
    shardSet = options.getShards();
    settings = options.bindSettings();
    readOverrides = options.settings().get("read").toPlainMap();
    // Decoded events take about three times their encoded size.
    relayLimit = new FairLimit(settings.relayBytes() / (3 * Relays.BUFFER_BYTES));
    waitLimit = new FairLimit(settings.maxForwardedWaits());
    this.memory = memory;
    this.registry = registry;
    streamMetrics = StreamMetrics.register(registry);
    long recentBytes = computeRecentBytes(countShards(nodes.get().shards().size()));
    liveClients =
        connectClients(nodes, length -> FrameAllocators.allocateLiveFrame(length, recentBytes));
    relayClients = connectClients(nodes, FrameAllocators.createForEvents(memory));
    readClients = connectClients(nodes, FrameAllocators.createForResults(memory));
    keyRelayClients = createKeyClients(nodes, FrameAllocators.createForEvents(memory));
    keyReadClients = createKeyClients(nodes, FrameAllocators.createForResults(memory));
  }

  /** Returns what the nodes have sent of the topology. */
  ClientTopology getTopology() {
    return liveClients.stream()
        .map(live -> live.client().getTopology())
        .reduce(ClientTopology.EMPTY, ClientTopology::mergeWith);
  }

  /**
   * Starts and returns the shards that are known and not started yet. Each gets the share of the
   * heap that the shard count then gives. It may wait some seconds for the nodes.
   */
  List<ServedShard> startNewShards() {
    int knownCount = getTopology().shards().size();
    List<TidemarkClient> clients =
        Stream.of(liveClients, relayClients, readClients)
            .flatMap(List::stream)
            .map(NodeClient::client)
            .toList();
    // A client without connections hears of no change.
    clients.stream()
        .filter(client -> client.getShardCount() < knownCount)
        .map(TidemarkClient::discoverShards)
        .toList()
        .forEach(CompletableFuture::join);
    int shardCount =
        countShards(clients.stream().mapToInt(TidemarkClient::getShardCount).min().orElseThrow());
    List<ServedShard> shards = new ArrayList<>();
    for (int index = startedShards.size(); index < shardCount; index++) {
      shards.add(startShard(index, shardCount));
    }
    return shards;
  }

  /** Returns the shards whose events this gateway is receiving, or is not. Thread-safe. */
  List<Integer> listShards(boolean isLive) {
    return startedShards.stream()
        .filter(shard -> shard.isLive() == isLive)
        .map(GatewayShard::shard)
        .toList();
  }

  private int countShards(int clusterShardCount) {
    return shardSet.isEmpty() ? clusterShardCount : shardSet.size();
  }

  @Override
  public void close() {
    // First, so that the shards do not treat the end of their subscriptions as a failure.
    scheduler.shutdownNow();
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  private ServedShard startShard(int index, int shardCount) {
    int number = shardSet.isEmpty() ? index : shardSet.get(index);
    int clientIndex = index % liveClients.size();
    var relays =
        new Relays(
            number, relayClients.get(clientIndex).client(), keyRelayClients, relayLimit, memory);
    Map<String, Object> readSettings = new HashMap<>(readOverrides);
    readSettings.put("cache_bytes", Math.max(1, settings.read().cacheBytes() / shardCount));
    var shard =
        new GatewayShard(
            number,
            new Upstream(
                readClients.get(clientIndex).client(),
                keyReadClients,
                waitLimit,
                settings.read().maxWait()),
            relays,
            createRecentEvents(relays, computeRecentBytes(shardCount)),
            SettingsBinder.bind(readSettings, ReadSettings.class),
            scheduler,
            liveClients.get(clientIndex).thread(),
            streamMetrics,
            registry);
    shard.subscribeUpstream(liveClients.get(clientIndex).client());
    startedShards.add(shard);
    return shard.toServedShard();
  }

  private long computeRecentBytes(int shardCount) {
    return Math.min(settings.maxRecentBytesPerShard(), settings.recentBytes() / shardCount);
  }

  private KeyClients createKeyClients(Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    var clients = new KeyClients(nodes, frameAllocator);
    closeActions.push(clients::close);
    scheduler.scheduleWithFixedDelay(clients::closeRevokedClients, 5, 5, TimeUnit.SECONDS);
    return clients;
  }

  private List<NodeClient> connectClients(
      Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    return Stream.generate(() -> connectClient(nodes, frameAllocator))
        .limit(Math.min(countShards(nodes.get().shards().size()), settings.binary().threadCount()))
        .toList();
  }

  private NodeClient connectClient(Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    EventLoops eventLoops = new EventLoops(1, frameAllocator);
    closeActions.push(eventLoops::close);
    TidemarkClient client =
        TidemarkClient.connect(
            nodes,
            ClientOptions.DEFAULTS
                .withClientName("gateway")
                .withEventLoops(eventLoops)
                .withLocalReplicaFirst(true));
    closeActions.push(client::close);
    return new NodeClient(client, eventLoops.selectExecutor());
  }

  private RecentEvents createRecentEvents(Relays relays, long recentBytes) {
    // One thread per shard, started on demand, so that one shard's transaction delays no other's.
    var executor = new GuardedScheduler("tidemark-fetch-" + relays.shard(), 1);
    closeActions.push(executor::shutdownNow);
    var queue =
        new ReplayQueue((task, delayNs) -> executor.schedule(task, delayNs, TimeUnit.NANOSECONDS));
    var fetcher = new LargeTransactionFetcher(relays, executor);
    return new RecentEvents(
        recentBytes, new LargeTransactionCache(recentBytes / 2, memory, fetcher, queue));
  }
}
