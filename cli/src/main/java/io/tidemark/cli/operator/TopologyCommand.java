package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.TextTable;
import io.tidemark.client.RegisteredGateway;
import io.tidemark.protocol.json.Json;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.gateway.ShardRanges;
import io.tidemark.server.topology.Topology;
import io.tidemark.server.topology.TopologyNode;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code topology} command. Not thread-safe. */
@Command(name = "topology", description = "Show the cluster's shards, machines and zones.")
public final class TopologyCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--json", description = "Print JSON instead of a table.")
  private boolean isJson;

  @Override
  protected void run() throws IOException, InterruptedException {
    Topology topology =
        new TopologyClient(new AdminClient(clientConfig.loadSeeds()))
            .fetchTopology()
            .orElseThrow(
                () ->
                    new CommandException(
                        "no node of %s returned a topology; 'tidemark status' shows why"
                            .formatted(clientConfig.getFile())));
    printResult(isJson ? Json.MAPPER.writeValueAsString(topology) : formatTable(topology));
    if (topology.version() == 0) {
      printProgress(
          "This is a node's cluster.yaml. Shard 0 imports it once it has a leader and all its nodes are upgraded.");
    }
  }

  private static String formatTable(Topology topology) {
    TextTable table =
        new TextTable("SHARD", "STATE", "NODE", "KIND", "ZONE", "GENERATION", "ADDRESS");
    for (Topology.Shard shard : topology.shards()) {
      shard.nodes().forEach(node -> addRow(table, shard, node, "voter"));
      shard.observers().forEach(node -> addRow(table, shard, node, "observer"));
    }
    topology.spares().forEach(node -> addRow(table, null, node, "spare"));
    for (RegisteredGateway gateway : topology.gateways()) {
      table.addRow(
          ShardRanges.format(gateway.shards()),
          null,
          gateway.id(),
          "gateway",
          gateway.zone(),
          null,
          gateway.address());
    }
    return "Version %d of cluster %s%n%s"
        .formatted(topology.version(), topology.clusterId(), table);
  }

  private static void addRow(
      TextTable table, Topology.@Nullable Shard shard, TopologyNode node, String kind) {
    table.addRow(
        shard == null ? null : shard.shard(),
        shard == null ? null : shard.state().name().toLowerCase(Locale.ROOT),
        node.id(),
        kind,
        node.zone(),
        node.generation(),
        node.getAddress());
  }
}
