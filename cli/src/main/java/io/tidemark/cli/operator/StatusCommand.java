package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.GatewayStatus;
import io.tidemark.server.admin.TopologyClient;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code status} command. Not thread-safe. */
@Command(
    name = "status",
    description =
        "Show the role and watermarks of every node, and the gateways. Fails if a shard has no primary.")
public final class StatusCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", paramLabel = "S", description = "Show only this shard.")
  private @Nullable Integer shard;

  @Option(names = "--json", description = "Print JSON instead of a table.")
  private boolean isJson;

  @Override
  protected void run() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(clientConfig.load());
    List<NodeStatus> statuses =
        shard == null ? client.fetchStatuses() : client.fetchStatusesWithObservers(shard);
    List<GatewayStatus> gateways =
        new TopologyClient(client)
            .fetchGatewayStatuses().stream()
                .filter(
                    each ->
                        shard == null || each.shards().isEmpty() || each.shards().contains(shard))
                .toList();
    printResult(
        isJson
            ? StatusReport.formatJson(statuses, gateways)
            : StatusReport.formatTables(statuses, gateways));
    Set<Integer> shardsWithoutPrimary = StatusReport.findShardsWithoutPrimary(statuses);
    if (!shardsWithoutPrimary.isEmpty()) {
      throw new CommandException("shards without a primary: " + shardsWithoutPrimary);
    }
  }
}
