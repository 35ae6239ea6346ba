package io.tidemark.testkit.observe;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.cluster.SingleServerClients;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.history.RowId;
import io.tidemark.testkit.load.RunClock;
import io.tidemark.testkit.load.Tasks;
import io.tidemark.testkit.workload.BenchSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Records the access paths that the load's consumers do not use: snapshots, a consumer group, reads
 * of several rows, replica connections, and HTTP and SQL on every node. The Java client avoids a
 * faulty node, so only these observers see what such a node answers. Not thread-safe.
 */
public final class Observers implements AutoCloseable {
  private static final Duration END_TIMEOUT = Duration.ofMinutes(2);

  private final JdbcClient jdbc;
  private final TidemarkClient client;
  private final TidemarkClient gatewayClient;
  private final ConcurrentMap<String, Long> caseCounts = new ConcurrentHashMap<>();
  private final List<Future<?>> tasks = new ArrayList<>();
  private final List<StreamObserver> streams = new ArrayList<>();
  private final List<ObservedShard> shards = new ArrayList<>();
  private final List<TidemarkClient> singleServerClients = new ArrayList<>();
  private volatile boolean isStopped;

  /** Starts observing the shard of each of {@code startTokens}. */
  public Observers(
      ClientConfig config,
      ClientConfig gatewayConfig,
      BenchSchema schema,
      List<Token> startTokens,
      RunClock clock,
      HistoryWriter history) {
    NodeHttp http = new NodeHttp(config);
    jdbc = JdbcClient.connect(config);
    client = TidemarkClient.connect(config);
    gatewayClient = TidemarkClient.connect(gatewayConfig);
    startObserver(
        new GroupObserver(client, schema, startTokens, history), GroupObserver::recordGroup);
    for (Token token : startTokens) {
      var firstChange = new ObservedShard.ObservedChange(token, new RowId(BenchSchema.ORDERS, 1));
      ObservedShard shard =
          new ObservedShard(
              config,
              http,
              schema,
              token,
              clock,
              history,
              caseCounts,
              new AtomicReference<>(firstChange));
      shards.add(shard);
      startObserver(shard, this::recordSnapshots);
      startObserver(client, new ClientObserver(shard, "multi_key", () -> isStopped)::recordReads);
      startObserver(jdbc, new ClientObserver(shard, "jdbc", () -> isStopped)::recordSqlReads);
      if (!gatewayConfig.equals(config)) {
        startObserver(
            gatewayClient,
            new ClientObserver(shard, "gateway_multi_key", () -> isStopped)::recordReads);
      }
      for (ClientConfig.Node node : config.getNodes(token.shard())) {
        StreamObserver stream = new StreamObserver(shard, node);
        streams.add(stream);
        startObserver(stream, StreamObserver::recordStream);
        startObserver(
            new ReadObserver(shard, node, jdbc), reads -> reads.recordReads(() -> isStopped));
      }
    }
  }

  /**
   * Adds keys-only subscriptions, and binary reads from each node and each gateway of {@code
   * gatewayConfig}, whatever its health.
   */
  public void startExtendedObservers(ClientConfig gatewayConfig) {
    for (ObservedShard shard : shards) {
      startObserver(client, new KeysOnlyObserver(shard, "keys_only")::recordEvents);
      startObserver(gatewayClient, new KeysOnlyObserver(shard, "gateway_keys_only")::recordEvents);
      for (TidemarkClient reader :
          SingleServerClients.connectAll(gatewayConfig, shard.getShard())) {
        singleServerClients.add(reader);
        startObserver(
            reader, new ClientObserver(shard, "single_server", () -> isStopped)::recordReads);
      }
    }
  }

  /** Returns whether every stream has received a write that is at most {@code maxLag} old. */
  public boolean areCaughtUp(Duration maxLag) {
    return streams.stream()
        .allMatch(stream -> stream.getLagUs() <= TimeUnit.MICROSECONDS.convert(maxLag));
  }

  /** Returns how often the observers have exercised each case that the history does not show. */
  public Map<String, Long> getCaseCounts() {
    return Map.copyOf(caseCounts);
  }

  /**
   * Stops the reads and snapshots, and waits until every stream has reached the run's end marker.
   */
  public void awaitEnd() throws InterruptedException, ExecutionException, TimeoutException {
    isStopped = true;
    for (Future<?> task : tasks) {
      task.get(END_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  @Override
  public void close() {
    isStopped = true;
    tasks.forEach(task -> task.cancel(true));
    jdbc.close();
    client.close();
    gatewayClient.close();
    singleServerClients.forEach(TidemarkClient::close);
  }

  private <T> void startObserver(T observer, Tasks.Action<T> action) {
    tasks.add(
        Tasks.startTask(
            "observer",
            () -> {
              action.accept(observer);
              return observer;
            }));
  }

  private void recordSnapshots(ObservedShard shard) throws InterruptedException {
    while (!isStopped) {
      new SnapshotObserver(shard, client).recordSnapshot(() -> isStopped);
    }
  }
}
