package io.tidemark.it.routing;

import io.tidemark.client.ClientConfig;
import io.tidemark.client.ClientOptions;
import io.tidemark.it.injection.ProcessPauser;
import io.tidemark.it.routing.ReadBackConsumers.Period;
import io.tidemark.it.routing.RoutedCluster.SlowableServer;
import io.tidemark.it.support.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Measures read-backs while one replica or gateway is slow. {@code benchmarks/slow-servers.sh} runs
 * it and describes the arguments.
 */
public final class RoutingBenchmark {
  /** The case in which every server pauses for 20 to 100 ms at random times, 5% of the time. */
  private static final String RANDOM_PAUSES = "RANDOM_PAUSES";

  private static final int GATEWAY_COUNT = 3;
  private static final long WARM_UP_MS = 10_000;
  private static final long MAX_WARM_MEDIAN_US = 30_000;
  private static final long CONTROL_MS = 3000;
  private static final long REACTION_MS = 5000;

  private RoutingBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    String mode = arguments[0];
    int consumerCount = Integer.parseInt(arguments[2]);
    long durationMs = 1000L * Integer.parseInt(arguments[3]);
    boolean usesGateways = !mode.equals("replicas");
    ClientOptions options = ClientOptions.DEFAULTS;
    if (mode.equals("one-gateway") || mode.equals("two-gateways")) {
      options = options.withRedundantStreams(mode.equals("two-gateways"));
    }
    var builder = TestCluster.builder().nodeJavaOptions("-Xmx1g", "-XX:TieredStopAtLevel=4");
    try (var cluster = new RoutedCluster(builder, usesGateways ? GATEWAY_COUNT : 0, "-Xmx1g")) {
      cluster.startWriters(Integer.parseInt(arguments[1]));
      List<SlowableServer> servers = usesGateways ? cluster.gateways : cluster.listReplicas();
      ClientConfig config = cluster.createConfig(cluster.gateways);
      int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 3);
      for (int index = 4; index < arguments.length; index++) {
        try (var consumers = new ReadBackConsumers(config, options, consumerCount, threadCount)) {
          Thread.sleep(index == 4 ? WARM_UP_MS : 1000);
          cluster.cluster.waitUntil(
              "the writers and consumers keep up",
              () ->
                  consumers.measurePeriod(1000).latenciesUs().getValueAtPercentile(50)
                      < MAX_WARM_MEDIAN_US);
          System.out.println(
              mode + " " + measureCase(arguments[index], servers, consumers, durationMs));
          if (!consumers.violations.isEmpty()) {
            throw new AssertionError(consumers.violations.peek());
          }
        }
      }
    }
  }

  private static String measureCase(
      String name, List<SlowableServer> servers, ReadBackConsumers consumers, long durationMs)
      throws Exception {
    long[] initialBytes = servers.stream().mapToLong(SlowableServer::getSentBytes).toArray();
    long initialCpuNs = sumCpuNs(servers);
    Period control = consumers.measurePeriod(CONTROL_MS);
    long cpuNs = sumCpuNs(servers) - initialCpuNs;
    long totalBytes = 0;
    int victimIndex = 0;
    long victimBytes = 0;
    for (int index = 0; index < servers.size(); index++) {
      long sentBytes = servers.get(index).getSentBytes() - initialBytes[index];
      totalBytes += sentBytes;
      if (sentBytes > victimBytes) {
        victimIndex = index;
        victimBytes = sentBytes;
      }
    }
    SlowableServer victim = servers.get(victimIndex);
    AutoCloseable fault =
        name.equals(RANDOM_PAUSES)
            ? pauseRandomly(servers)
            : ServerFault.valueOf(name).inject(victim, victimBytes * 1000 / CONTROL_MS);
    try (fault) {
      Period reaction = consumers.measurePeriod(REACTION_MS);
      Period later = consumers.measurePeriod(durationMs);
      long readCount = control.latenciesUs().getTotalCount();
      return "%s control %s %dB %.1fus; 5s %s; then %s; share %.2f>%.2f"
          .formatted(
              name,
              formatLatency(control),
              totalBytes / readCount,
              cpuNs / 1e3 / readCount,
              formatLatency(reaction),
              formatLatency(later),
              control.computeShare(victim.id),
              later.computeShare(victim.id));
    }
  }

  private static AutoCloseable pauseRandomly(List<SlowableServer> servers) throws Exception {
    List<ProcessPauser> pausers = new ArrayList<>();
    for (SlowableServer server : servers) {
      Random random = new Random();
      pausers.add(
          new ProcessPauser(
              server.processes,
              () -> random.nextLong(20, 100),
              () -> (long) (1140 * random.nextExponential())));
    }
    return () -> {
      for (ProcessPauser pauser : pausers) {
        pauser.close();
      }
    };
  }

  private static long sumCpuNs(List<SlowableServer> servers) {
    return servers.stream()
        .map(server -> ProcessHandle.of(server.processes.get(0).pid()).orElseThrow())
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private static String formatLatency(Period period) {
    return "%.1f/%.1f"
        .formatted(
            period.latenciesUs().getValueAtPercentile(50) / 1e3,
            period.latenciesUs().getValueAtPercentile(99) / 1e3);
  }
}
