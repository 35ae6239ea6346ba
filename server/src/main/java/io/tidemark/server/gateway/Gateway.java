package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTopology;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admin.FileReloader;
import io.tidemark.server.admin.GatewayRegistration;
import io.tidemark.server.admin.ProcessMetrics;
import io.tidemark.server.admin.ServiceKeyPoller;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.admission.AdmissionController;
import io.tidemark.server.binary.BinaryServer;
import io.tidemark.server.binary.ListenerContext;
import io.tidemark.server.binary.ListenerSettings;
import io.tidemark.server.binary.ServedShard;
import io.tidemark.server.http.HttpListener;
import io.tidemark.server.http.HttpSettings;
import io.tidemark.server.http.MonitoringEndpoints;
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
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

  /** After this time, a gateway registers even if some of its shards are down. */
  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);

  /** How long a stop waits for the home shard to remove the gateway from the topology. */
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(3);

  /** How long it then waits for the consumers to move. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final MemoryBudget memory = new MemoryBudget(registry);
  private final PacingController pacing =
      new PacingController(
          ListenerSettings.DEFAULTS.toPacingSettings(), System::nanoTime, registry);
  private final AdmissionController admission =
      AdmissionController.start(AdmissionController.QuorumState.NONE, registry);
  private final ApiKeys apiKeys;
  private final GatewayOptions options;
  private final @Nullable NodeTls tls;
  private final long startTimeNs = System.nanoTime();
  private final ServingState servingState = new ServingState();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private volatile ClientTopology topology = ClientTopology.EMPTY;
  private volatile Message.TopologyResult clientTopology = Message.TopologyResult.EMPTY;

  private @Nullable GatewayRegistration registration;
  private @Nullable BinaryServer server;
  private boolean isRegistering;

  private Gateway(ApiKeys apiKeys, GatewayOptions options) {
    this.apiKeys = apiKeys;
    this.options = options;
    tls = options.tls();
    closeActions.push(admission::close);
    ProcessMetrics.register(registry);
    ProcessMetrics.registerTopologyVersion(registry, () -> clientTopology);
  }

  /** Starts a gateway of all shards that does not register. */
  public static Gateway start(
      Supplier<ClientConfig> configs, HostPort address, @Nullable NodeTls tls) throws IOException {
    return start(configs, new GatewayOptions(address, null, tls, null, null));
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
    Gateway gateway = new Gateway(new ApiKeys(config.apiKey(), config.adminKey()), options);
    try {
      gateway.startComponents(() -> configs.get().withAdminKey(nodeKey));
    } catch (IOException | RuntimeException e) {
      gateway.close();
      throw e;
    }
    return gateway;
  }

  private void startHttpListener(HostPort address) throws IOException {
    HttpListener listener =
        new HttpListener(
            apiKeys, List.of(), HttpSettings.DEFAULTS, pacing, admission, memory, registry);
    closeActions.push(listener::close);
    new MonitoringEndpoints(servingState, registry).addRoutes(listener.getRouter());
    listener.start(address, tls);
  }

  private void startComponents(Supplier<ClientConfig> files) throws IOException {
    HostPort address = options.address();
    RegisteredGateway entry = options.registration();
    List<ClientConfig.Shard> initialShards = fetchShards(files.get());
    if (entry != null) {
      checkRegistration(entry, initialShards);
    }
    Supplier<ClientConfig> configs =
        () ->
            files.get().withDiscoveredShards(initialShards).withDiscoveredShards(topology.shards());
    closeActions.push(ServiceKeyPoller.start(configs, apiKeys, options.getShards())::close);
    // The cache is correct only if the subscription omits no table, which this key ensures.
    String nodeKey = requireNonNull(configs.get().adminKey());
    var shards =
        new GatewayShards(
            () -> configs.get().withoutGateways().withApiKey(nodeKey),
            options.getShards(),
            memory,
            registry);
    closeActions.push(shards::close);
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
    var listener = BinaryServer.start(socketAddress, context, ListenerSettings.DEFAULTS, registry);
    server = listener;
    closeActions.push(listener::close);
    if (options.httpPort() != null) {
      startHttpListener(new HostPort(address.host(), options.httpPort()));
    }
    if (entry != null) {
      registration = new GatewayRegistration(configs, entry, this::isListed);
      closeActions.push(registration::close);
    }
    var timer = new GuardedScheduler("topology", 1);
    closeActions.push(timer::shutdownNow);
    timer.scheduleWithFixedDelay(
        () -> followTopology(shards, listener), 0, TOPOLOGY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    if (tls != null) {
      FileReloader reloader = new FileReloader(tls, registry);
      closeActions.push(reloader::close);
      reloader.start(() -> {}, List.of());
    }
    LOGGER.info("Serving {} shards on {}", context.shards().size(), address);
  }

  private void followTopology(GatewayShards shards, BinaryServer listener) {
    for (ServedShard shard : shards.startNewShards()) {
      listener.addShard(shard);
      LOGGER.info("Serving the added shard {}", shard.reader().getShard());
    }
    ClientTopology newTopology = shards.getTopology();
    if (!newTopology.equals(topology)) {
      topology = newTopology;
      clientTopology = newTopology.toMessage(Message.TopologyNotice.NO_SHARD);
    }
    if (registration != null && !isRegistering && isReady(shards)) {
      isRegistering = true;
      registration.start();
    }
  }

  private boolean isReady(GatewayShards shards) {
    return shards.listShards(/* isLive= */ false).isEmpty()
        || (!shards.listShards(/* isLive= */ true).isEmpty()
            && System.nanoTime() - startTimeNs >= READINESS_TIMEOUT.toNanos());
  }

  private boolean isListed() {
    return topology.gateways().stream().anyMatch(each -> each.equals(options.registration()));
  }

  private static void checkRegistration(RegisteredGateway entry, List<ClientConfig.Shard> shards) {
    entry.shards().stream()
        .filter(shard -> shard >= shards.size())
        .findFirst()
        .ifPresent(
            shard -> {
              throw new IllegalArgumentException(
                  "shard %d does not exist; the cluster has the shards 0 to %d"
                      .formatted(shard, shards.size() - 1));
            });
    String nodeHost = HostPort.parse(shards.get(0).nodes().get(0).address()).host();
    if (HostPort.isLoopback(HostPort.parse(entry.address()).host())
        && !HostPort.isLoopback(nodeHost)) {
      throw new IllegalArgumentException(
          "consumers on other machines cannot reach the loopback address %s, so it cannot be registered"
              .formatted(entry.address()));
    }
  }

  /**
   * Moves the consumers to other servers while it still answers them. Returns after at most {@link
   * #REMOVAL_TIMEOUT} and {@link #DRAIN_TIMEOUT}.
   */
  public synchronized void drainConsumers() throws InterruptedException {
    if (registration != null) {
      registration.leaveTopology();
      waitUntil(() -> !isListed(), REMOVAL_TIMEOUT);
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
