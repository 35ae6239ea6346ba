package io.tidemark.server.gateway;

import static java.util.Objects.requireNonNull;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientTopology;
import io.tidemark.protocol.HostPort;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.admin.FileReloader;
import io.tidemark.server.admin.ProcessMetrics;
import io.tidemark.server.admin.ServiceKeyPoller;
import io.tidemark.server.admin.TopologyClient;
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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stateless process that subscribes once to every shard and serves consumers of all shards over
 * one connection each, with the nodes' listener, read gate and row cache. Thread-safe.
 */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final long TOPOLOGY_INTERVAL_MS = 200;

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
  private volatile ClientTopology topology = ClientTopology.EMPTY;
  private volatile Message.TopologyResult clientTopology = Message.TopologyResult.EMPTY;

  private Gateway(ApiKeys apiKeys, @Nullable NodeTls tls) {
    this.apiKeys = apiKeys;
    this.tls = tls;
    ProcessMetrics.register(registry);
    ProcessMetrics.registerTopologyVersion(registry, () -> clientTopology);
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

  private void startComponents(Supplier<ClientConfig> files, HostPort address) throws IOException {
    List<ClientConfig.Shard> initialShards = fetchShards(files.get());
    Supplier<ClientConfig> configs =
        () ->
            files.get().withDiscoveredShards(initialShards).withDiscoveredShards(topology.shards());
    closeActions.push(ServiceKeyPoller.start(configs, apiKeys)::close);
    // The cache is correct only if the subscription omits no table, which the admin key ensures.
    String adminKey = requireNonNull(configs.get().adminKey());
    var shards =
        new GatewayShards(
            () -> configs.get().withGateways(List.of()).withApiKey(adminKey), memory, registry);
    closeActions.push(shards::close);
    servingState.update(NodeRole.REPLICA, true);
    ListenerContext context =
        new ListenerContext(
            "gateway " + address,
            servingState,
            shards.startNewShards(),
            /* gainsShards= */ true,
            memory,
            pacing,
            apiKeys::authenticate,
            tls == null ? null : tls::newListenerHandler,
            () -> clientTopology);
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    var server = BinaryServer.start(socketAddress, context, ListenerSettings.DEFAULTS, registry);
    closeActions.push(server::close);
    var timer = new GuardedScheduler("topology", 1);
    closeActions.push(timer::shutdownNow);
    timer.scheduleWithFixedDelay(
        () -> followTopology(shards, server), 0, TOPOLOGY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    if (tls != null) {
      FileReloader reloader = new FileReloader(tls, registry);
      closeActions.push(reloader::close);
      reloader.start(() -> {}, List.of());
    }
    LOGGER.info("Serving {} shards on {}", context.shards().size(), address);
  }

  private void followTopology(GatewayShards shards, BinaryServer server) {
    for (ServedShard shard : shards.startNewShards()) {
      server.addShard(shard);
      LOGGER.info("Serving the added shard {}", shard.reader().getShard());
    }
    ClientTopology newTopology = shards.getTopology();
    if (!newTopology.equals(topology)) {
      topology = newTopology;
      clientTopology = newTopology.toMessage(Message.TopologyNotice.NO_SHARD);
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
