package io.tidemark.server.admin;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.security.Principal;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the console shows of one node. Immutable.
 *
 * @param metrics null if the node is down
 */
record NodeOverview(NodeStatus status, @Nullable Metrics metrics) {
  record LatencyBucket(double upperBoundMs, double count) {}

  /** Counts are cumulative, so that each browser can derive rates for its own poll interval. */
  record Metrics(
      long uptimeMs,
      double lagMs,
      double readCount,
      double subscriptionCount,
      long latencySampleCount,
      List<LatencyBucket> latencyBuckets,
      double diskFreeBytes,
      double diskTotalBytes,
      double retainedSeconds) {}

  static NodeOverview capture(NodeStatus status, MeterRegistry registry) {
    HistogramSnapshot latency = registry.get("tidemark.read.latency").timer().takeSnapshot();
    List<LatencyBucket> buckets =
        Arrays.stream(latency.histogramCounts())
            .map(bucket -> new LatencyBucket(bucket.bucket(TimeUnit.MILLISECONDS), bucket.count()))
            .toList();
    return new NodeOverview(
        status,
        new Metrics(
            ManagementFactory.getRuntimeMXBean().getUptime(),
            registry.get(ShardMonitor.LAG_METRIC_NAME).timeGauge().value(TimeUnit.MILLISECONDS),
            registry.get("tidemark.reads").counters().stream().mapToDouble(Counter::count).sum(),
            registry.get("tidemark.stream.subscriptions").gauges().stream()
                .mapToDouble(Gauge::value)
                .sum(),
            latency.count(),
            buckets,
            registry.get("disk.free").gauge().value(),
            registry.get("disk.total").gauge().value(),
            registry.get("tidemark.log.retained.seconds").gauge().value()));
  }

  NodeOverview redactFor(Principal principal) {
    return new NodeOverview(principal.redactStatus(status), metrics);
  }
}
