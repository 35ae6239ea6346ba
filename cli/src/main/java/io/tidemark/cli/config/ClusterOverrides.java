package io.tidemark.cli.config;

import io.tidemark.cli.cluster.TopologyChanges;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.ClientConfig;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.ConfigReport;
import io.tidemark.server.config.ConfigOverride;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The overrides of a running cluster, as of this object's creation. Not thread-safe. */
final class ClusterOverrides {
  private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(5);

  private final TopologyChanges changes;
  private final Topology topology;
  private final AdminClient client;
  private long expectedVersion;

  ClusterOverrides(ClientConfig seeds) throws IOException, InterruptedException {
    changes = new TopologyChanges(seeds);
    topology = changes.getTopology();
    client = new AdminClient(seeds.withDiscoveredShards(topology.listClientShards()));
    expectedVersion = topology.version();
  }

  List<ConfigOverride> getOverrides() {
    return topology.overrides();
  }

  /**
   * Replaces all overrides, once every running node of {@code shard}, or else of the cluster, has
   * accepted them with its own release, MySQL and heap.
   */
  void replaceOverrides(List<ConfigOverride> proposed, @Nullable Integer shard)
      throws IOException, InterruptedException {
    List<NodeStatus> nodes =
        client.fetchStatuses().stream()
            .filter(
                node -> node.role() != NodeRole.DOWN && (shard == null || shard == node.shard()))
            .toList();
    if (nodes.isEmpty()) {
      throw new CommandException(
          "no node runs that could check the change"
              + (shard == null ? "" : " for shard " + shard));
    }
    for (NodeStatus node : nodes) {
      if (node.version() == null) {
        throw new CommandException("upgrade node " + node.id() + " first; nothing has changed");
      }
      try {
        client.sendAdminRequest(
            node.id(), ConfigReport.CHECK_PATH, new ConfigReport.Proposal(proposed));
      } catch (TidemarkException e) {
        throw new CommandException(
            "node %s refuses the change: %s".formatted(node.id(), e.getMessage()));
      }
    }
    changes.changeTopology(
        current -> {
          if (current.overrides().equals(proposed)) {
            expectedVersion = current.version();
          } else if (current.overrides().equals(topology.overrides())) {
            expectedVersion = current.version() + 1;
          } else {
            throw new CommandException(
                "a concurrent command has changed the configuration, so this one has changed nothing; repeat it");
          }
          return current.withOverrides(proposed);
        });
  }

  /**
   * Returns the table of the values that a restart would change, and of the nodes that do not tell.
   */
  String formatDifferences() throws IOException, InterruptedException {
    TextTable table = new TextTable("NODE", "KEY", "RUNNING", "CONFIGURED");
    List<String> lines = new ArrayList<>();
    int restartCount = 0;
    for (NodeStatus node : client.fetchStatuses()) {
      try {
        List<ConfigReport.Difference> differences = fetchReport(node).differences();
        for (ConfigReport.Difference difference : differences) {
          table.addRow(
              node.id(),
              difference.key(),
              Objects.requireNonNullElse(difference.running(), "(default)"),
              Objects.requireNonNullElse(difference.configured(), "(default)"));
        }
        restartCount += differences.isEmpty() ? 0 : 1;
      } catch (IOException | TidemarkException e) {
        lines.add("Unknown for node %s: %s".formatted(node.id(), e.getMessage()));
      }
    }
    lines.add(
        0,
        restartCount == 0
            ? "No responding node needs a restart."
            : table + "\nNodes that need a restart: " + restartCount);
    return String.join("\n", lines);
  }

  private ConfigReport fetchReport(NodeStatus node) throws IOException, InterruptedException {
    if (node.role() == NodeRole.DOWN) {
      throw new IOException("it is down");
    }
    List<ConfigReport> reports = new ArrayList<>();
    Polling.Condition isCurrent =
        () -> {
          reports.add(
              0,
              Json.MAPPER.treeToValue(
                  client.sendAdminRequest(node.id(), ConfigReport.PATH, null), ConfigReport.class));
          return reports.get(0).topologyVersion() >= expectedVersion;
        };
    if (!Polling.waitUntil(SPREAD_TIMEOUT, isCurrent)) {
      throw new IOException("it lacks version " + expectedVersion + " of the topology");
    }
    return reports.get(0);
  }
}
