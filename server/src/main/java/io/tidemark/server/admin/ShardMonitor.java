package io.tidemark.server.admin;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.netty.handler.codec.http.HttpMethod;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.config.NodeSpec;
import io.tidemark.server.consensus.Consensus;
import io.tidemark.server.http.ApiRequest;
import io.tidemark.server.http.ApiResponse;
import io.tidemark.server.http.HttpRouter;
import io.tidemark.server.watermark.Watermarks;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Records the shard's failovers and this node's lag, also while no console is open. Thread-safe.
 */
public final class ShardMonitor implements AutoCloseable {
  static final String LAG_METRIC_NAME = "tidemark.visible.lag";

  private final FailoverHistory failovers;
  private final LagTracker lagTracker = new LagTracker();
  private final OverviewCollector collector;
  private final GuardedScheduler timer = new GuardedScheduler("shard-monitor", 1);

  /** {@code configs} gives the current addresses and authorities. */
  public ShardMonitor(NodeSpec self, Supplier<ClientConfig> configs, MeterRegistry registry) {
    failovers = new FailoverHistory(self);
    collector = new OverviewCollector(configs);
    TimeGauge.builder(LAG_METRIC_NAME, lagTracker, TimeUnit.MILLISECONDS, LagTracker::getLagMs)
        .description("How long the oldest transaction that is not visible has been durable")
        .register(registry);
  }

  /** Starts the periodic sampling. */
  public void start(Consensus consensus, Watermarks watermarks) {
    timer.scheduleWithFixedDelay(
        () ->
            failovers.recordState(
                consensus.getState(), consensus.getMembers(), consensus.getLocalState().getState()),
        0,
        FailoverHistory.POLL_INTERVAL.toNanos(),
        TimeUnit.NANOSECONDS);
    timer.scheduleWithFixedDelay(
        () ->
            lagTracker.addSample(
                System.nanoTime(), watermarks.durable().get(), watermarks.visible().get()),
        0,
        LagTracker.SAMPLE_INTERVAL.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  /** Adds the route of the failover history. */
  public void addTo(HttpRouter router) {
    router.addRoute(
        HttpMethod.GET,
        OverviewCollector.FAILOVERS_PATH,
        HttpRouter.Access.API_KEY,
        this::getFailovers);
  }

  /**
   * Returns this node's records, or with {@code shard} the merged records of that shard's nodes.
   */
  private CompletableFuture<ApiResponse> getFailovers(ApiRequest request) {
    request.checkParameterNames(List.of("shard"));
    String shard = request.getParameter("shard");
    CompletableFuture<List<PrimaryChange>> result =
        shard == null
            ? CompletableFuture.completedFuture(failovers.getChanges())
            : collector.collectFailovers(
                ApiRequest.parseValue("shard", () -> Integer.valueOf(shard)));
    return result.thenApply(
        changes ->
            ApiResponse.ofJson(
                changes.stream().map(change -> change.redactFor(request.getPrincipal())).toList()));
  }

  @Override
  public void close() {
    timer.shutdown();
    collector.close();
  }
}
