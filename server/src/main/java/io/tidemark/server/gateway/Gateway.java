package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.EventLoops;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.internal.transport.FrameAllocator;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.admin.FileReloader;
import io.tidemark.server.admin.ProcessMetrics;
import io.tidemark.server.admin.ServiceKeyPoller;
import io.tidemark.server.binary.BinaryServer;
import io.tidemark.server.binary.ListenerContext;
import io.tidemark.server.binary.ListenerSettings;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.config.SettingsBinder;
import io.tidemark.server.delivery.LargeTransactionCache;
import io.tidemark.server.delivery.ReplayQueue;
import io.tidemark.server.delivery.StreamMetrics;
import io.tidemark.server.http.HttpListener;
import io.tidemark.server.http.HttpSettings;
import io.tidemark.server.http.MonitoringEndpoints;
import io.tidemark.server.limit.FairLimit;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.read.ReadSettings;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.watermark.ServingState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stateless process that subscribes once to every shard and serves consumers of all shards over
 * one connection each, with the nodes' listener, read gate and row cache. Thread-safe.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final long MAX_RECENT_BYTES = 64 << 20;
  private static final int MAX_FORWARDED_WAITS = 16_384;

  private record NodeClient(TidemarkClient client, Executor thread) {}

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryBudget memory = new MemoryBudget(registry);
  private final PacingController pacing =
      new PacingController(
          ListenerSettings.DEFAULTS.toPacingSettings(), System::nanoTime, registry);
  private final ApiKeys apiKeys;
  private final @Nullable NodeTls tls;
  private final ServingState servingState = new ServingState();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private final ScheduledExecutorService scheduler = new GuardedScheduler("tidemark-gateway", 1);

  private Gateway(ApiKeys apiKeys, @Nullable NodeTls tls) {
    this.apiKeys = apiKeys;
    this.tls = tls;
    ProcessMetrics.register(registry);
  }

  /**
   * Returns once the listener is bound. Each shard is served as soon as it is reachable.
   *
   * @param configs gives the current authorities, and the cluster's built-in API key and admin key
   * @param tls may be null only for a loopback {@code address}
   * @throws IllegalArgumentException if the admin key or a required certificate is missing
   */
  public static Gateway start(
      Supplier<ClientConfig> configs, HostPort address, @Nullable NodeTls tls) throws IOException {
    checkTls(address, tls);
    ClientConfig config = configs.get();
    if (config.adminKey() == null) {
      throw new IllegalArgumentException(
          "a gateway needs admin_key to load the services' API keys");
    }
    Gateway gateway = new Gateway(new ApiKeys(config.apiKey(), config.adminKey()), tls);
    try {
      gateway.startComponents(configs, address);
    } catch (IOException | RuntimeException e) {
      gateway.close();
      throw e;
    }
    return gateway;
  }

  /** Also serves {@code /metrics} and {@code /health/replica} on {@code address}. */
  public synchronized void startMonitoring(HostPort address) throws IOException {
    checkTls(address, tls);
    HttpListener listener =
        new HttpListener(apiKeys, List.of(), HttpSettings.DEFAULTS, pacing, memory, registry);
    closeActions.push(listener::close);
    new MonitoringEndpoints(servingState, registry).addRoutes(listener.getRouter());
    listener.start(address, tls);
  }

  private static void checkTls(HostPort address, @Nullable NodeTls tls) {
    if (tls == null && !HostPort.isLoopback(address.host())) {
      throw new IllegalArgumentException(address + " is not a loopback address, so it needs TLS");
    }
  }

  private void startComponents(Supplier<ClientConfig> configs, HostPort address)
      throws IOException {
    closeActions.push(ServiceKeyPoller.start(configs, apiKeys)::close);
    // The cache is correct only if the subscription omits no table, which the admin key ensures.
    String adminKey = requireNonNull(configs.get().adminKey());
    List<ServedShard> shards =
        startShards(() -> configs.get().withGateways(List.of()).withApiKey(adminKey));
    servingState.update(NodeRole.REPLICA, true);
    ListenerContext context =
        new ListenerContext(
            "gateway " + address,
            servingState,
            shards,
            memory,
            pacing,
            apiKeys::authenticate,
            tls == null ? null : tls::newListenerHandler);
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    closeActions.push(
        BinaryServer.start(socketAddress, context, ListenerSettings.DEFAULTS, registry)::close);
    if (tls != null) {
      FileReloader reloader = new FileReloader(tls, registry);
      closeActions.push(reloader::close);
      reloader.start(() -> {}, List.of());
    }
    LOGGER.info("Serving {} shards on {}", shards.size(), address);
  }

  private List<NodeClient> connectClients(
      Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    return Stream.generate(() -> connectClient(nodes, frameAllocator))
        .limit(Math.min(nodes.get().shards().size(), ListenerSettings.DEFAULTS.threadCount()))
        .toList();
  }

  private NodeClient connectClient(Supplier<ClientConfig> nodes, FrameAllocator frameAllocator) {
    EventLoops eventLoops = new EventLoops(1, frameAllocator);
    closeActions.push(eventLoops::close);
    TidemarkClient client =
        TidemarkClient.connect(
            nodes, ClientOptions.DEFAULTS.withClientName("gateway").withEventLoops(eventLoops));
    closeActions.push(client::close);
    return new NodeClient(client, eventLoops.selectExecutor());
  }

  private List<ServedShard> startShards(Supplier<ClientConfig> nodes) {
    int shardCount = nodes.get().shards().size();
    long heapBytes = Runtime.getRuntime().maxMemory();
    long recentBytes = Math.min(MAX_RECENT_BYTES, heapBytes / 8 / shardCount);
    // Live events, replays and reads have separate threads and connections. A consumer that is
    // behind needs both of the latter, and its cache misses must not queue behind its events.
    List<NodeClient> liveClients =
        connectClients(nodes, length -> FrameAllocators.allocateLiveFrame(length, recentBytes));
    List<NodeClient> relayClients = connectClients(nodes, FrameAllocators.createForEvents(memory));
    List<NodeClient> readClients = connectClients(nodes, FrameAllocators.createForResults(memory));
    // Decoded events take about three times their encoded size.
    FairLimit relayLimit = new FairLimit(heapBytes / 3 / (3 * Relays.BUFFER_BYTES));
    FairLimit waitLimit = new FairLimit(MAX_FORWARDED_WAITS);
    ReadSettings settings =
        SettingsBinder.bind(Map.of("cache_bytes", heapBytes / 8 / shardCount), ReadSettings.class);
    StreamMetrics streamMetrics = StreamMetrics.register(registry);
    List<ServedShard> shards = new ArrayList<>();
    for (int number = 0; number < shardCount; number++) {
      int clientIndex = number % liveClients.size();
      var upstream = new Upstream(readClients.get(clientIndex).client(), waitLimit);
      var relays = new Relays(number, relayClients.get(clientIndex).client(), relayLimit, memory);
      var shard =
          new GatewayShard(
              number,
              upstream,
              relays,
              createRecentEvents(relays, recentBytes),
              settings,
              scheduler,
              liveClients.get(clientIndex).thread(),
              streamMetrics,
              registry);
      shard.subscribeUpstream(liveClients.get(clientIndex).client());
      shards.add(shard.toServedShard());
    }
    return shards;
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

  @Override
  public synchronized void close() {
    // First, so that the shards do not treat the end of their subscriptions as a failure.
    scheduler.shutdownNow();
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }
}
