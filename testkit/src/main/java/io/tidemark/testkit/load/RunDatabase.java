package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.JdbcOptions;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.client.Subscription;
import io.tidemark.client.SubscriptionRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.RetryableException;
import io.tidemark.protocol.Token;
import io.tidemark.testkit.cluster.SingleServerClients;
import io.tidemark.testkit.history.HistoryRecord;
import io.tidemark.testkit.workload.BenchSchema;
import io.tidemark.testkit.workload.Traffic;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, marks, compares and drops a run's database on each shard. Thread-safe. */
final class RunDatabase implements AutoCloseable {

  private static final Logger LOGGER = LoggerFactory.getLogger(RunDatabase.class);
  private static final Duration MARKER_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_LOAD_ATTEMPT_COUNT = 4;
  private static final ClientOptions COPY_OPTIONS =
      ClientOptions.DEFAULTS.withRequestTimeout(COPY_TIMEOUT);
  private static final JdbcOptions JDBC_OPTIONS =
      JdbcOptions.DEFAULTS
          .withClientOptions(COPY_OPTIONS)
          .withDriverProperty("socketTimeout", "60000");

  private final ClientConfig config;

  private final JdbcClient jdbc;
  private final TidemarkClient client;
  private final BenchSchema schema;
  private final Set<Integer> createdShards = ConcurrentHashMap.newKeySet();

  RunDatabase(ClientConfig config, Set<Traffic> traffic) {
    schema =
        new BenchSchema(
            "tidemark_bench_" + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt()),
            traffic);
    this.config = config;

    jdbc = JdbcClient.connect(config, JDBC_OPTIONS);
    client = TidemarkClient.connect(config);
  }

  BenchSchema getSchema() {
    return schema;
  }

  /** Returns the registered gateways, or none if this run's configuration is direct. */
  List<RegisteredGateway> listGateways() {
    client.discoverShards().join();
    return config.direct() ? List.of() : client.getTopology().gateways();
  }

  /** Loads the tables, waits for every copy and returns the token after which the run starts. */
  Token createTables(int shard, Map<String, Integer> initialRowCounts)
      throws SQLException, IOException, InterruptedException {
    loadTables(shard, initialRowCounts);
    Token token = writeMarker(shard, BenchSchema.START_MARKER_ID);
    for (ClientConfig.Node node : config.getNodes(shard)) {
      try (TidemarkClient nodeClient =
          TidemarkClient.connect(
              SingleServerClients.restrictToNode(config, shard, node), COPY_OPTIONS)) {
        nodeClient.waitForToken(token);
      } catch (RetryableException e) {
        LOGGER.warn("The run starts without {}: {}", node.id(), e.toString());
      }
    }
    return token;
  }

  /** Starts again from an empty database if the primary changes during the load. */
  private void loadTables(int shard, Map<String, Integer> initialRowCounts) throws SQLException {
    for (int attempt = 1; ; attempt++) {
      Connection connection = jdbc.getPrimaryDataSource(shard).getConnection();
      try (connection) {
        if (!createdShards.add(shard)) {
          schema.dropTables(connection);
        }
        schema.createTables(connection, initialRowCounts);
        return;
      } catch (SQLException e) {
        if (attempt == MAX_LOAD_ATTEMPT_COUNT) {
          throw e;
        }
        LOGGER.warn("Loading shard {} again after attempt {}: {}", shard, attempt, e.toString());
      }
    }
  }

  /** Commits a marker, through a failover if necessary, and returns its event's token. */
  Token writeMarker(int shard, long markerId) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + MARKER_TIMEOUT.toNanos();
    SQLException lastError = null;
    try (Subscription markers =
        client.subscribe(
            SubscriptionRequest.builder()
                .shard(shard)
                .table(schema.getTable(BenchSchema.MARKERS))
                .build())) {
      Tasks.awaitResult(
          markers.whenStarted().orTimeout(MARKER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
      while (System.nanoTime() - deadlineNs < 0) {
        try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection()) {
          schema.writeMarker(connection, markerId);
        } catch (SQLException e) {
          lastError = e;
        }
        for (ChangeEvent event : markers.poll(ATTEMPT_TIMEOUT)) {
          if (event.key() != null && event.key().getLong(0) == markerId) {
            return event.token();
          }
        }
      }
    }
    throw new IOException(
        "shard " + shard + " delivered no marker event within " + MARKER_TIMEOUT.toSeconds() + " s",
        lastError);
  }

  /** Returns what SQL shows at {@code token} on each reachable copy of its shard. */
  List<HistoryRecord.Copy> readCopies(Token token) throws InterruptedException {
    List<HistoryRecord.Copy> copies = new ArrayList<>();
    for (ClientConfig.Node node : config.getNodes(token.shard())) {
      try (JdbcClient nodeClient =
              JdbcClient.connect(
                  SingleServerClients.restrictToNode(config, token.shard(), node), JDBC_OPTIONS);
          Connection connection = nodeClient.openReplicaConnection(token)) {
        copies.add(
            new HistoryRecord.Copy(
                token.shard(),
                node.id(),
                schema.queryDigest(connection, 1),
                schema.queryDigest(connection, 0)));
      } catch (RetryableException | SQLException e) {
        LOGGER.warn("The copy on {} is not compared: {}", node.id(), e.toString());
      }
    }
    return copies;
  }

  @Override
  public void close() {
    for (int shard : createdShards) {
      try (Connection connection = jdbc.getPrimaryDataSource(shard).getConnection()) {
        schema.dropTables(connection);
      } catch (SQLException e) {
        LOGGER.warn(
            "Cannot drop database {} on shard {}: {}", schema.database(), shard, e.toString());
      }
    }
    client.close();
    jdbc.close();
  }
}
