package io.tidemark.client;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.Supplier;

/** Micrometer binders. Only applications that call them need Micrometer. Stateless. */
public final class ClientMetrics {
  private ClientMetrics() {}

  /** Returns the binder of the meters {@code tidemark.client.*}. */
  public static MeterBinder forClient(TidemarkClient client) {
    return registry -> {
      FunctionCounter.builder(
              "tidemark.client.requests", client, each -> each.getState().requestCount())
          .description("Reads, waits and other requests that were started")
          .register(registry);
      Gauge.builder(
              "tidemark.client.requests.pending", () -> client.getState().pendingRequestCount())
          .description("Requests that have not finished")
          .register(registry);
      Gauge.builder(
              "tidemark.client.shards.unavailable",
              () -> client.getState().unavailableShards().size())
          .description("Shards in use of which no server is usable")
          .register(registry);
    };
  }

  /** Returns the binder of the meters {@code tidemark.member.*}, with the tag {@code group}. */
  public static MeterBinder forMember(GroupConsumer member) {
    return registry -> {
      registerGauge(registry, member, "owned", () -> member.getOwnedShards().size());
      registerGauge(registry, member, "failed", () -> member.getShardFailures().size());
    };
  }

  private static void registerGauge(
      MeterRegistry registry, GroupConsumer member, String state, Supplier<Number> getShardCount) {
    Gauge.builder("tidemark.member.shards." + state, getShardCount)
        .description("This group member's " + state + " shards")
        .tag("group", member.getGroup())
        .register(registry);
  }
}
