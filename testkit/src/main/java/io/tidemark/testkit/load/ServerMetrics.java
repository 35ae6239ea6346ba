package io.tidemark.testkit.load;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.testkit.cluster.NodeHttp;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the counters in the nodes' and registered gateways' {@code /metrics}. Thread-safe. */
final class ServerMetrics {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMetrics.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Pattern COUNTER_LINE =
      Pattern.compile("^(tidemark_\\w+_total(?:\\{.*})?) ([-+.0-9eE]+)$", Pattern.MULTILINE);
  private static final String PROCESS_CPU_COUNTER = "tidemark_node_cpu_seconds_total";
  private static final Map<String, String> CPU_COUNTERS =
      Map.of("node", PROCESS_CPU_COUNTER, "mysql", "tidemark_mysql_cpu_seconds_total");

  /** The start of a gateway's id in read results. */
  private static final String GATEWAY_PREFIX = "gateway ";

  record Sample(String nodeId, boolean isPrimary, long timeNs, Map<String, Double> counters) {
    long countReads() {
      return counters.entrySet().stream()
          .filter(counter -> counter.getKey().startsWith("tidemark_reads_total{"))
          .mapToLong(counter -> counter.getValue().longValue())
          .sum();
    }
  }

  /**
   * The activity between two samples, summed over the nodes that answered both times.
   *
   * @param coresByRole the keys are primary_node, primary_mysql, replica_node, replica_mysql and
   *     gateway
   * @param ratesPerSecond the counters that changed
   * @param primaryReadCount the reads that the nodes answered which were a primary both times
   */
  record Usage(
      int nodeCount,
      Map<String, Double> coresByRole,
      Map<String, Double> ratesPerSecond,
      long primaryReadCount) {}

  private final NodeHttp http;
  private final List<ClientConfig.Node> nodes;

  private volatile List<ClientConfig.Node> gateways = List.of();

  ServerMetrics(NodeHttp http, List<ClientConfig.Node> nodes) {
    this.http = http;
    this.nodes = nodes;
  }

  /** Also samples those of {@code registeredGateways} that have an HTTP listener. */
  void setGateways(List<RegisteredGateway> registeredGateways) {
    List<ClientConfig.Node> targets = new ArrayList<>();
    for (RegisteredGateway gateway : registeredGateways) {
      String httpUrl = gateway.httpUrl();
      if (httpUrl == null) {
        LOGGER.warn("Gateway {} has no --http-port, so server_cores omits it", gateway.id());
      } else {
        String address = gateway.address();
        targets.add(
            new ClientConfig.Node(GATEWAY_PREFIX + gateway.id(), address, httpUrl, address));
      }
    }
    gateways = targets;
  }

  List<Sample> takeSamples() throws IOException, InterruptedException {
    List<ClientConfig.Node> servers = Stream.concat(nodes.stream(), gateways.stream()).toList();
    return Tasks.mapInParallel(servers, this::takeSample).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  static Usage computeUsage(List<Sample> startSamples, List<Sample> endSamples) {
    Map<String, Sample> startsByNode =
        startSamples.stream().collect(Collectors.toMap(Sample::nodeId, sample -> sample));
    Map<String, Double> coresByRole = new TreeMap<>();
    Map<String, Double> totalRates = new TreeMap<>();
    long primaryReadCount = 0;
    int nodeCount = 0;
    for (Sample end : endSamples) {
      Sample start = startsByNode.get(end.nodeId());
      Map<String, Double> rates = start == null ? Map.of() : computeRates(start, end);
      if (start != null && start.isPrimary() && end.isPrimary()) {
        primaryReadCount += Math.max(0, end.countReads() - start.countReads());
      }
      if (end.nodeId().startsWith(GATEWAY_PREFIX)) {
        rates.forEach((name, rate) -> totalRates.merge(name, rate, Double::sum));
        coresByRole.merge("gateway", rates.getOrDefault(PROCESS_CPU_COUNTER, 0.0), Double::sum);
      } else if (rates.keySet().containsAll(CPU_COUNTERS.values())) {
        nodeCount++;
        rates.forEach((name, rate) -> totalRates.merge(name, rate, Double::sum));
        CPU_COUNTERS.forEach(
            (process, counter) ->
                coresByRole.merge(
                    (end.isPrimary() ? "primary_" : "replica_") + process,
                    rates.getOrDefault(counter, 0.0),
                    Double::sum));
      }
    }
    totalRates.values().removeIf(rate -> rate == 0);
    return new Usage(nodeCount, coresByRole, totalRates, primaryReadCount);
  }

  /** Omits a counter that decreased, which means that its process restarted. */
  private static Map<String, Double> computeRates(Sample start, Sample end) {
    Map<String, Double> rates = new HashMap<>();
    double elapsedSeconds = (end.timeNs() - start.timeNs()) / 1e9;
    end.counters()
        .forEach(
            (name, value) ->
                rates.put(
                    name, (value - start.counters().getOrDefault(name, 0.0)) / elapsedSeconds));
    rates.values().removeIf(rate -> rate < 0);
    return rates;
  }

  private Optional<Sample> takeSample(ClientConfig.Node node) throws InterruptedException {
    try {
      String text =
          http.sendGet(node, "/metrics", TIMEOUT, HttpResponse.BodyHandlers.ofString()).body();
      long timeNs = System.nanoTime();
      Map<String, Double> counters = new HashMap<>();
      COUNTER_LINE
          .matcher(text)
          .results()
          .forEach(line -> counters.put(line.group(1), Double.valueOf(line.group(2))));
      int status =
          http.sendGet(node, "/health/primary", TIMEOUT, HttpResponse.BodyHandlers.discarding())
              .statusCode();
      return Optional.of(
          new Sample(node.id(), status == HttpURLConnection.HTTP_OK, timeNs, counters));
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot read the metrics of {}, so server_cores omits it: {}", node.id(), e.toString());
      return Optional.empty();
    }
  }
}
