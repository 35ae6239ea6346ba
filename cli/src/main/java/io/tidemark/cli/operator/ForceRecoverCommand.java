package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code force-recover} command. Not thread-safe. */
@Command(
    name = "force-recover",
    description = {
      "Let a recovering node vote although a peer is lost for good.",
      "Acknowledged writes that only the lost peer still held are lost. Prefer replace-node."
    })
public final class ForceRecoverCommand extends BaseCommand {
  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that acknowledged writes may be lost.")
  private boolean isDataLossAccepted;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for a primary. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Override
  protected void run() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(clientConfig.load());
    List<NodeStatus> statuses = client.fetchStatuses(shard);
    printProgress(StatusReport.formatTable(statuses));
    checkIsNeeded(statuses.stream().map(NodeStatus::role).toList());
    checkUsage(
        isDataLossAccepted,
        "force-recover can lose acknowledged writes; confirm with --accept-data-loss");
    for (NodeStatus status : statuses) {
      if (status.role() == NodeRole.RECOVERING) {
        client.sendAdminRequest(status.id(), "/v1/admin/force-recover", Map.of());
      }
    }
    if (!Polling.waitUntil(timeout, () -> client.findPrimary(shard).isPresent())) {
      throw new CommandException(
          "shard "
              + shard
              + " still has no primary:\n"
              + StatusReport.formatTable(client.fetchStatuses(shard)));
    }
    printResult("The primary of shard " + shard + " is " + client.getPrimary(shard).id());
  }

  private void checkIsNeeded(List<NodeRole> roles) {
    int downCount = Collections.frequency(roles, NodeRole.DOWN);
    if (roles.contains(NodeRole.PRIMARY)) {
      throw new CommandException("shard " + shard + " has a primary and needs no forced recovery");
    } else if (downCount > 1) {
      throw new CommandException("a quorum needs two running nodes; start or replace one first");
    } else if (downCount == 0 || !roles.contains(NodeRole.RECOVERING)) {
      throw new CommandException("no node of shard " + shard + " is waiting for a lost peer");
    }
  }
}
