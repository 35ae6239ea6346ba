package io.tidemark.server.admin;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.tidemark.protocol.task.TaskGuard;
import io.tidemark.protocol.wire.Message;
import io.tidemark.server.config.BuildVersion;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    FunctionCounter.builder(
            "tidemark.node.cpu",
            ProcessMetrics.class,
            unused -> readCpuSeconds(ProcessHandle.current().pid()))
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("tidemark.node.version", () -> 1)
        .description("1, with the Tidemark version as a label")
        .tag("version", BuildVersion.getVersion())
        .register(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
  }

  /** Returns the CPU time of the process {@code pid}, or 0 if there is none. */
  public static double readCpuSeconds(@Nullable Long pid) {
    return Optional.ofNullable(pid)
        .flatMap(ProcessHandle::of)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(duration -> duration.toNanos() / 1e9)
        .orElse(0.0);
  }
}
