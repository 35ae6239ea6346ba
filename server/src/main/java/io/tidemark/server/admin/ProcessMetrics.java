package io.tidemark.server.admin;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.tidemark.protocol.task.TaskGuard;

/** Registers the metrics that nodes and gateways have in common. Stateless. */
public final class ProcessMetrics {
  private ProcessMetrics() {}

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
