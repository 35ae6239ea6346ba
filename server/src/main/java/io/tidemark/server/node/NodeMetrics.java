package io.tidemark.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.tidemark.protocol.NodeRole;
import io.tidemark.server.admin.ProcessMetrics;
import io.tidemark.server.consensus.HandoverStatus;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.watermark.Watermark;
import io.tidemark.server.watermark.Watermarks;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Registers the metrics that describe a node as a whole. Stateless. */
final class NodeMetrics {
  private NodeMetrics() {}

  /**
   * Registers the metrics until the result is closed. The registry holds {@code node} weakly, so
   * the caller must keep it reachable.
   */
  static AutoCloseable register(MeterRegistry registry, LocalNodeControl node, Path dataDirectory) {
    Watermarks watermarks = node.watermarks();
    Map.of(
            "durable", watermarks.durable(),
            "primary_visible", watermarks.primaryVisible(),
            "visible", watermarks.visible())
        .forEach(
            (name, watermark) ->
                Gauge.builder("tidemark.watermark.position", watermark, Watermark::get)
                    .description("The position of a watermark; -1 while it is unknown")
                    .tag("watermark", name)
                    .register(registry));
    for (NodeRole role : List.of(NodeRole.PRIMARY, NodeRole.REPLICA, NodeRole.RECOVERING)) {
      Gauge.builder(
              "tidemark.node.role", () -> node.servingState().getReportedRole() == role ? 1 : 0)
          .description("1 for the node's current role")
          .tag("role", role.toString())
          .register(registry);
    }
    Gauge.builder("tidemark.node.is.voter", () -> node.consensus().isVoter() ? 1 : 0)
        .description("1 on a voter, and 0 on an observer")
        .register(registry);
    Gauge.builder(
            "tidemark.slow.primary.handovers",
            () -> {
              HandoverStatus status = node.consensus().getLocalState().getState().handover();
              return status == null
                  ? 0
                  : status.handovers().stream()
                      .filter(
                          handover ->
                              handover.nodeId().equals(node.admin().getNodeConfig().self().id()))
                      .count();
            })
        .description("How often this node lost the primary role for being slow in the last hour")
        .register(registry);
    QuarantineSet quarantine = watermarks.quarantine();
    Gauge.builder("tidemark.quarantine.tables", () -> quarantine.getState().marks().size())
        .description("Quarantined tables of this copy")
        .register(registry);
    Gauge.builder(
            "tidemark.quarantine.clone.pending",
            () -> quarantine.getState().cloneReason() == null ? 0 : 1)
        .description("1 while only a clone can make this copy equal to the primary")
        .register(registry);
    FunctionCounter.builder(
            "tidemark.mysql.cpu",
            node,
            source -> ProcessMetrics.readCpuSeconds(source.mysql().getPid()))
        .baseUnit("seconds")
        .register(registry);
    registerMysqlVersion(registry, node);
    ProcessMetrics.register(registry);
    new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    JvmGcMetrics gcMetrics = new JvmGcMetrics();
    gcMetrics.bindTo(registry);
    return gcMetrics;
  }

  /** The version is unknown until MySQL has started, and a clone can change it. */
  private static void registerMysqlVersion(MeterRegistry registry, LocalNodeControl node) {
    MultiGauge gauge =
        MultiGauge.builder("tidemark.mysql.version")
            .description("1, with the MySQL version as a label")
            .register(registry);
    Runnable update =
        () -> {
          String version =
              Objects.toString(
                  node.consensus().getLocalState().getState().mysqlVersion(), "unknown");
          gauge.register(List.of(MultiGauge.Row.of(Tags.of("version", version), 1)));
        };
    update.run();
    node.servingState().addListener(update);
  }
}
