package io.tidemark.it.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.JdbcClient;
import io.tidemark.client.TidemarkClient;
import io.tidemark.it.binlog.BinlogReaders;
import io.tidemark.it.support.Gateways;
import io.tidemark.it.support.TestCluster;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.Token;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.testkit.cluster.NodeHttp;
import io.tidemark.testkit.load.Tasks;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uses selections, column lists, current tokens, binlog addresses and group controls on a cluster
 * of one shard with gateways, and checks what they gave with a {@link FeatureChecker}.
 */
final class FeatureLoad implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FeatureLoad.class);
  private static final long RETRY_INTERVAL_MS = 100;
  private static final long SNAPSHOT_INTERVAL_MS = 5000;
  private static final long CONTROL_INTERVAL_MS = 4000;
  private static final int BINLOG_READER_COUNT = 2;

  /** At least the number of servers, so that one that does not answer delays no other's loop. */
  private static final int HTTP_TOKEN_LOOP_COUNT = 6;

  private static final Map<String, String> METRICS_BY_CASE =
      Map.of(
          "unchanged_rows", "tidemark_binary_unchanged_rows_total",
          "zstd_saved_bytes", "tidemark_compression_saved_bytes_total{codec=\"zstd\"");

  private final FaultCluster faultCluster;
  private final TestCluster cluster;
  private final Supplier<List<NodeSpec>> machines;
  private final FeatureHistory history = new FeatureHistory();
  private final RequestLoops writerLoops = new RequestLoops("feature-writer");
  private final RequestLoops readerLoops = new RequestLoops("feature-reader");
  private final List<TidemarkClient> clients = new ArrayList<>();
  private final List<Predicate<Token>> streamEndConditions = new ArrayList<>();
  private final List<BinlogRecorder> binlogRecorders = new ArrayList<>();
  private final JdbcClient jdbc;
  private final GroupControlRecorder group;

  /** Starts the load. {@code machines} returns the nodes to address, whether they run or not. */
  FeatureLoad(FaultCluster faultCluster, Supplier<List<NodeSpec>> machines, long seed)
      throws Exception {
    this.faultCluster = faultCluster;
    this.machines = machines;
    cluster = faultCluster.getCluster();
    cluster.executeSql(0, FeatureWriters.listSetupStatements());
    String restrictedKey = createRestrictedKey();
    jdbc = JdbcClient.connect(faultCluster.getClientConfig());
    startBinlogRecorders(seed);
    cluster.assertAllCopiesReturn(
        "SELECT COUNT(*) FROM " + FeatureWriters.CUSTOMERS, "" + FeatureWriters.CUSTOMER_COUNT);
    TidemarkClient nodeClient = connectClient(faultCluster.getClientConfig());
    TidemarkClient gatewayClient = connectClient(faultCluster.getGatewayConfig());
    Token start = nodeClient.getCurrentToken(0);
    startJavaRecorders("node", nodeClient, start, false);
    startJavaRecorders("gateway", gatewayClient, start, false);
    startJavaRecorders(
        "node",
        connectClient(faultCluster.getClientConfig().withApiKey(restrictedKey)),
        start,
        true);
    startJavaRecorders(
        "gateway",
        connectClient(faultCluster.getGatewayConfig().withApiKey(restrictedKey)),
        start,
        true);
    startHttpRecorders(restrictedKey, start, seed);
    readerLoops.startLoop(new NodeHttp(cluster.getClientConfig()), 1000, this::sampleMetrics);
    group = new GroupControlRecorder(List.of(nodeClient, gatewayClient), history, start);
    cluster.waitUntil("the group has an offset", () -> group.hasReached(start));
    new FeatureWriters(jdbc, history, writerLoops).startWriters(seed);
    writerLoops.startLoop(
        group, CONTROL_INTERVAL_MS, controls -> controls.runControls(writerLoops::isStopped));
  }

  /** Waits until every stream has what was committed before the call. */
  void waitForStreams() throws Exception {
    Token token = clients.get(0).getCurrentToken(0);
    String gtids = queryGtids();
    cluster.waitUntil(
        "the streams have reached " + token,
        () ->
            !history.permanentErrors.isEmpty()
                || (streamEndConditions.stream().allMatch(condition -> condition.test(token))
                    && binlogRecorders.stream().allMatch(reader -> reader.hasReached(gtids))));
  }

  /** Stops the load, throws if a promise was broken, and returns the counts for the report. */
  Map<String, Long> verifyHistory() throws Exception {
    Tasks.startTask(
            "feature-end",
            () -> {
              writerLoops.awaitEnd();
              return writerLoops;
            })
        .get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    Token end = clients.get(0).getCurrentToken(0);
    waitForStreams();
    cluster.waitUntil("the group has reached " + end, () -> group.hasReached(end));
    readerLoops.awaitEnd();
    Map<Long, Map<String, String>> rows = new HashMap<>();
    for (Map<String, String> row : queryRows("SELECT * FROM " + FeatureWriters.ORDERS)) {
      rows.put(Long.parseLong(row.get("id")), history.internRow(row, List.of()));
    }
    history.copies.add(new FeatureHistory.Copy("sql", FeatureView.FULL, end.position(), rows));
    Set<Long> savedWriteIds =
        queryRows("SELECT id FROM " + FeatureWriters.WRITES).stream()
            .map(row -> Long.parseLong(row.get("id")))
            .collect(Collectors.toSet());
    List<String> violations =
        FeatureChecker.findViolations(history, savedWriteIds, GtidSet.parse(queryGtids()));
    Map<String, Long> counts = countRecords();
    LOGGER.info("The feature checks found {} violations in {}", violations.size(), counts);
    assertThat(summarizeViolations(violations)).isEmpty();
    assertThat(counts).allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
    return counts;
  }

  @Override
  public void close() {
    writerLoops.close();
    readerLoops.close();
    group.close();
    jdbc.close();
    clients.forEach(TidemarkClient::close);
  }

  private String createRestrictedKey() throws Exception {
    String pattern =
        "%s(%s)".formatted(FeatureWriters.ORDERS, String.join(",", FeatureView.KEY_COLUMNS));
    String apiKey =
        cluster
            .runCommand("keys", "create", "restricted", "--table=" + pattern)
            .assertSuccess()
            .stdout()
            .strip();
    ClientConfig config = faultCluster.getGatewayConfig().withApiKey(apiKey);
    for (ClientConfig.Gateway gateway : config.gateways()) {
      cluster.waitUntil(
          gateway + " accepts the key",
          () -> Gateways.isAuthenticated(config.withGateways(List.of(gateway))));
    }
    return apiKey;
  }

  private TidemarkClient connectClient(ClientConfig config) {
    TidemarkClient client = TidemarkClient.connect(config);
    clients.add(client);
    return client;
  }

  private void startJavaRecorders(
      String route, TidemarkClient client, Token start, boolean hasColumnList) {
    for (FeatureView view :
        hasColumnList
            ? List.of(FeatureView.COLUMN_LIST, FeatureView.FILTERED_COLUMN_LIST)
            : List.of(FeatureView.FULL, FeatureView.FILTERED, FeatureView.PROJECTED)) {
      var recorder = new SelectionRecorder(route, client, view, history, start);
      streamEndConditions.add(recorder::hasReached);
      // With a filter, the longer interval makes each new subscription start with a backlog.
      long intervalMs = view.where().isEmpty() ? RETRY_INTERVAL_MS : 1000;
      startReader(intervalMs, recorder, each -> each.recordEvents(readerLoops::isStopped));
      if (!view.where().isEmpty()) {
        startReader(
            SNAPSHOT_INTERVAL_MS, recorder, each -> each.recordSnapshot(readerLoops::isStopped));
      }
    }
    startReader(
        RETRY_INTERVAL_MS,
        client,
        each -> {
          long startNs = System.nanoTime();
          history.currentTokens.add(
              new FeatureHistory.CurrentToken(route, startNs, each.getCurrentToken(0).position()));
        });
  }

  private void startHttpRecorders(String restrictedKey, Token start, long seed) {
    ClientConfig config = cluster.getClientConfig();
    var random = new Random(seed);
    List<HttpRecorder> recorders =
        List.of(
            new HttpRecorder(config, FeatureView.PROJECTED, history, start),
            new HttpRecorder(
                config.withApiKey(restrictedKey), FeatureView.COLUMN_LIST, history, start));
    for (HttpRecorder recorder : recorders) {
      streamEndConditions.add(recorder::hasReached);
      startReader(
          RETRY_INTERVAL_MS,
          recorder,
          each -> each.recordEvents(drawElement(listHttpServers(), random)));
    }
    for (int loopIndex = 0; loopIndex < HTTP_TOKEN_LOOP_COUNT; loopIndex++) {
      startReader(
          RETRY_INTERVAL_MS,
          loopIndex,
          index -> {
            List<ClientConfig.Node> servers = listHttpServers();
            recorders.get(0).recordCurrentToken(servers.get(index % servers.size()));
          });
    }
  }

  private void startBinlogRecorders(long seed) throws Exception {
    ClientConfig.MysqlAccount account =
        BinlogReaders.create(cluster, cluster.getDirectory(), "pipeline").account();
    for (int index = 0; index < BINLOG_READER_COUNT; index++) {
      var recorder = new BinlogRecorder("binlog_" + index, account, history, queryGtids());
      binlogRecorders.add(recorder);
      startReader(
          RETRY_INTERVAL_MS,
          new Random(seed + index),
          random ->
              recorder.recordTransactions(
                  drawElement(machines.get(), random).getBinlogAddress(),
                  random.nextLong(500, 5000)));
    }
  }

  private <T> void startReader(long intervalMs, T input, Tasks.Action<T> action) {
    readerLoops.startLoop(
        input,
        intervalMs,
        each -> {
          try {
            action.accept(each);
          } catch (TidemarkException e) {
            if (e.isRetryable()) {
              throw e;
            }
            LOGGER.error("A request failed permanently", e);
            history.permanentErrors.add(e.toString());
          }
        });
  }

  private List<ClientConfig.Node> listHttpServers() {
    return Stream.concat(
            machines.get().stream().map(machine -> machine.toClientNode(false)),
            faultCluster.getGatewayHttpServers().stream())
        .toList();
  }

  /** A restart resets a counter, so each case counts the highest value of one server. */
  private void sampleMetrics(NodeHttp http) throws IOException, InterruptedException {
    ClientConfig.Node server = drawElement(listHttpServers(), new Random());
    String prefix = faultCluster.getGatewayHttpServers().contains(server) ? "gateway_" : "node_";
    List<String> lines =
        http.sendGet(
                server, "/metrics", Duration.ofSeconds(2), HttpResponse.BodyHandlers.ofString())
            .body()
            .lines()
            .toList();
    METRICS_BY_CASE.forEach(
        (name, metric) ->
            lines.stream()
                .filter(line -> line.startsWith(metric))
                .map(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .filter(value -> value > 0)
                .forEach(value -> history.caseCounts.merge(prefix + name, value, Math::max)));
  }

  private Map<String, Long> countRecords() {
    Map<String, Long> counts = new TreeMap<>(history.caseCounts);
    counts.put("feature_writes", (long) history.writes.size());
    counts.put(
        "feature_events", history.streams.stream().mapToLong(each -> each.events().size()).sum());
    counts.put("feature_reads", (long) history.reads.size());
    counts.put("feature_copies", (long) history.copies.size());
    counts.put("current_tokens", (long) history.currentTokens.size());
    counts.put(
        "binlog_transactions",
        history.binlogsByReader.values().stream().mapToLong(Collection::size).sum());
    counts.put("group_handler_calls", (long) history.handledEvents.size());
    counts.put("group_pauses", (long) history.pauses.size());
    counts.put("group_skips", (long) history.skippedEvents.size());
    counts.put("group_backfills", (long) history.backfills.size());
    return counts;
  }

  /** Returns the count and the first violations of each check. */
  private static List<String> summarizeViolations(List<String> violations) {
    return violations.stream()
        .collect(Collectors.groupingBy(text -> text.substring(0, text.indexOf(':'))))
        .values()
        .stream()
        .map(group -> group.size() + " like " + group.subList(0, Math.min(3, group.size())))
        .toList();
  }

  private String queryGtids() throws SQLException {
    return queryRows("SELECT @@gtid_executed AS gtids").get(0).get("gtids");
  }

  private List<Map<String, String>> queryRows(String query) throws SQLException {
    List<Map<String, String>> rows = new ArrayList<>();
    try (Connection connection = jdbc.getPrimaryDataSource(0).getConnection();
        ResultSet result = connection.createStatement().executeQuery(query)) {
      while (result.next()) {
        Map<String, String> row = new HashMap<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.put(result.getMetaData().getColumnLabel(column), result.getString(column));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static <T> T drawElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
