package io.tidemark.server.admin;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.Message;
import java.util.function.Supplier;

/** Registers the metrics that nodes and gateways have in common. Stateless. */
public final class ProcessMetrics {
  private ProcessMetrics() {}

  /** Reports the version of the topology that a node or gateway gives its clients. */
  public static void registerTopologyVersion(
      MeterRegistry registry, Supplier<Message.TopologyResult> topology) {
    Gauge.builder("tidemark.topology.version", () -> topology.get().notice().version().number())
        .description("The highest version of the topology that this process has seen")
        .register(registry);
  }

  /** Adds the metrics to {@code registry}. */
  public static void register(MeterRegistry registry) {
    FunctionCounter.builder(
            "tidemark.task.failures", TaskGuard.class, unused -> TaskGuard.getFailureCount())
        .description("Unexpected failures of background tasks, after which the process continued")
        .register(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }
}
