package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTopology;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admin.FileReloader;
import io.tidemark.server.admin.GatewayStatus;
import io.tidemark.server.admin.ProcessMetrics;
import io.tidemark.server.admin.ServiceKeyPoller;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.binary.BinaryServer;
import io.tidemark.server.binary.ListenerContext;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.config.ConfigValue;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.GroupEndpoints;
import io.tidemark.server.http.HttpBackend;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.http.HttpServer;
import io.tidemark.server.limit.MemoryBudget;
import io.tidemark.server.pacing.PacingController;
import io.tidemark.server.security.ApiKeys;
import io.tidemark.server.security.NodeTls;
import io.tidemark.server.watermark.ServingState;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stateless process that subscribes once to each of its shards and serves their consumers over
 * one connection each, with the nodes' listener, read gate and row cache. Thread-safe.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final long TOPOLOGY_INTERVAL_MS = 200;

  /** How long a stop waits for the home shard to remove the gateway from the topology. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(3);

  /** How long it then waits for the consumers to move. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryBudget memory = new MemoryBudget(registry);
  private final PacingController pacing;
  private final GatewaySettings settings;
  private final AdmissionController admission =
      AdmissionController.start(AdmissionController.QuorumState.NONE, registry);
  private final ApiKeys apiKeys;
  private final GatewayOptions options;
  private final @Nullable NodeTls tls;
  private final ServingState servingState = new ServingState();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private volatile ClientTopology topology = ClientTopology.EMPTY;
  private volatile Message.TopologyResult clientTopology = Message.TopologyResult.EMPTY;
  private volatile ClientConfig httpConfig;
  private @Nullable PoolMembership membership;
  private @Nullable BinaryServer server;

  private Gateway(ClientConfig config, GatewayOptions options, GatewaySettings settings) {
    apiKeys = new ApiKeys(config.apiKey(), config.adminKey());
    httpConfig = config;
    this.settings = settings;
    pacing = new PacingController(settings.binary().toPacingSettings(), System::nanoTime, registry);
    this.options = options;
    tls = options.tls();
    closeActions.push(admission::close);
    ProcessMetrics.register(registry);
    ProcessMetrics.registerTopologyVersion(registry, () -> clientTopology);
  }

  /** Starts a gateway of all shards that does not register. */
  public static Gateway start(
      Supplier<ClientConfig> configs, HostPort address, @Nullable NodeTls tls) throws IOException {
    return start(
        configs, new GatewayOptions(address, null, tls, null, ConfigValue.of(Map.of()), null));
  }

  /**
   * Returns once the listeners are bound. Each shard is served as soon as it is reachable.
   *
   * @param configs gives the current authorities, and the cluster's built-in API key
   * @throws IllegalArgumentException if there is no key for the nodes, or the options do not suit
   *     the cluster
   */
  public static Gateway start(Supplier<ClientConfig> configs, GatewayOptions options)
      throws IOException {
    ClientConfig config = configs.get();
    String nodeKey = config.adminKey() == null ? options.gatewayKey() : config.adminKey();
    if (nodeKey == null) {
      throw new IllegalArgumentException(
          "a gateway needs admin_key, or --certificates with the key file of 'certificates issue-gateway', to load the services' API keys");
    }
    Gateway gateway = new Gateway(config, options, options.bindSettings());
    try {
      gateway.startComponents(() -> configs.get().withAdminKey(nodeKey));
    } catch (IOException | RuntimeException e) {
      gateway.close();
      throw e;
    }
    return gateway;
  }

  private void startComponents(Supplier<ClientConfig> files) throws IOException {
    HostPort address = options.address();
    List<ClientConfig.Shard> initialShards = fetchShards(files.get());
    Supplier<ClientConfig> configs =
        () ->
            files.get().withDiscoveredShards(initialShards).withDiscoveredShards(topology.shards());
    if (options.registration() != null) {
      membership = new PoolMembership(options.registration(), configs);
      closeActions.push(membership::close);
    }
    closeActions.push(ServiceKeyPoller.start(configs, apiKeys, options.getShards())::close);
    // The cache is correct only if the subscription omits no table, which this key ensures.
    String nodeKey = requireNonNull(configs.get().adminKey());
    var shards =
        new GatewayShards(
            () -> configs.get().withoutGateways().withApiKey(nodeKey), options, memory, registry);
    closeActions.push(shards::close);
    Gauge.builder(
            "tidemark.gateway.silent.shards", () -> shards.listShards(/* isLive= */ false).size())
        .description("The shards from which this gateway has received nothing for 3 s")
        .register(registry);
    servingState.update(NodeRole.REPLICA, true);
    ListenerContext context =
        new ListenerContext(
            options.getServerId(),
            servingState,
            shards.startNewShards(),
            /* gainsShards= */ true,
            memory,
            pacing,
            admission,
            apiKeys::authenticate,
            tls == null ? null : tls::newListenerHandler,
            () -> clientTopology);
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    var listener = BinaryServer.start(socketAddress, context, settings.binary(), registry);
    server = listener;
    closeActions.push(listener::close);
    httpConfig = configs.get().withGateways(List.of());
    Consumer<ServedShard> httpShardListener =
        options.httpPort() == null
            ? shard -> {}
            : startHttpServer(
                options.httpPort(), context.shards(), () -> getStatus(shards, listener));
    var timer = new GuardedScheduler("topology", 1);
    closeActions.push(timer::shutdownNow);
    timer.scheduleWithFixedDelay(
        () -> followTopology(shards, httpShardListener.andThen(listener::addShard), configs),
        0,
        TOPOLOGY_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
    if (tls != null) {
      FileReloader reloader = new FileReloader(tls, registry);
      closeActions.push(reloader::close);
      reloader.start(() -> {}, List.of());
    }
    LOGGER.info("Serving {} shards on {}", context.shards().size(), address);
  }

  /** Returns the action that serves an added shard too. */
  private Consumer<ServedShard> startHttpServer(
      int port, List<ServedShard> shards, Supplier<GatewayStatus> status) throws IOException {
    var httpShards =
        new GatewayHttpShards(options.getServerId(), settings.read().maxWaitingBytes(), memory);
    closeActions.push(httpShards::close);
    shards.forEach(httpShards::addShard);
    var backend =
        new HttpBackend(
            apiKeys,
            servingState,
            httpShards,
            () -> httpConfig,
            memory,
            pacing,
            admission,
            registry);
    var httpServer = new HttpServer(backend, settings.http());
    closeActions.push(httpServer::close);
    GroupEndpoints.addRoutes(httpServer);
    httpServer
        .getRouter()
        .addRoute(
            HttpMethod.GET,
            GatewayStatus.PATH,
            HttpRouter.Access.API_KEY,
            request -> ApiResponse.ofJson(status.get()).toFuture());
    httpServer.start(new HostPort(options.address().host(), port), tls);
    return shard -> {
      httpServer.addEventSource(shard.events());
      httpShards.addShard(shard);
    };
  }

  private GatewayStatus getStatus(GatewayShards shards, BinaryServer listener) {
    RegisteredGateway entry = options.registration();
    List<Integer> silentShards = shards.listShards(/* isLive= */ false);
    String state = silentShards.isEmpty() ? "serving" : "degraded";
    return new GatewayStatus(
        entry == null ? options.address().toString() : entry.id(),
        httpConfig.zone(),
        ProcessHandle.current().pid(),
        entry == null ? options.address().toString() : entry.address(),
        entry == null ? null : entry.httpUrl(),
        options.getShards(),
        servingState.getRole().isServing() ? state : "stopping",
        listener.countClients(),
        silentShards.isEmpty() ? "" : "no events from shards " + ShardRanges.format(silentShards));
  }

  private void followTopology(
      GatewayShards shards, Consumer<ServedShard> shardListener, Supplier<ClientConfig> configs) {
    for (ServedShard shard : shards.startNewShards()) {
      shardListener.accept(shard);
      LOGGER.info("Serving the added shard {}", shard.reader().getShard());
    }
    ClientTopology newTopology = shards.getTopology();
    if (!newTopology.equals(topology)) {
      topology = newTopology;
      clientTopology = newTopology.toMessage(Message.TopologyNotice.NO_SHARD);
    }
    ClientConfig config = configs.get().withGateways(List.of());
    if (!config.equals(httpConfig)) {
      httpConfig = config;
    }
    if (membership != null) {
      membership.update(topology, shards);
    }
  }

  /**
   * Moves the consumers to other servers while it still answers them. Returns after at most {@link
   * #REMOVAL_TIMEOUT} and {@link #DRAIN_TIMEOUT}.
   */
  public synchronized void drainConsumers() throws InterruptedException {
    PoolMembership pool = membership;
    if (pool != null) {
      pool.leaveTopology();
      waitUntil(() -> !pool.isListed(), REMOVAL_TIMEOUT);
    }
    // The role moves the clients that list this gateway, and all while the home shard is down.
    servingState.update(NodeRole.RECOVERING, true);
    waitUntil(() -> server == null || server.countClients() == 0, DRAIN_TIMEOUT);
  }

  private static void waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long endNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - endNs < 0) {
      Thread.sleep(20);
    }
  }

  /** The first shard count divides the heap, so it must not come from an outdated file. */
  private static List<ClientConfig.Shard> fetchShards(ClientConfig seeds)
      throws InterruptedIOException {
    try {
      return TopologyClient.discoverConfig(seeds).shards();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while fetching the topology");
    }
  }

  @Override
  public synchronized void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }
}
