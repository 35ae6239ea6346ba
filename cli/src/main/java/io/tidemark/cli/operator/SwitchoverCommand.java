package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code switchover} command. Not thread-safe. */
@Command(
    name = "switchover",
    description = "Move a shard's primary to one of its replicas, without a restart.")
public final class SwitchoverCommand extends BaseCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Mixin private ClientConfigOption clientConfig;

  @Option(names = "--shard", required = true, paramLabel = "S", description = "The shard.")
  private int shard;

  @Option(
      names = "--to",
      paramLabel = "NODE",
      description = "The new primary. Default: the primary chooses.")
  private @Nullable String targetId;

  @Override
  protected void run() throws IOException, InterruptedException {
    AdminClient client = new AdminClient(clientConfig.load());
    checkUsage(
        targetId == null || client.getShardOf(targetId) == shard,
        "node " + targetId + " is not in shard " + shard);
    String previousId = client.getPrimary(shard).id();
    if (previousId.equals(targetId)) {
      printResult("Node " + previousId + " is already the primary of shard " + shard);
      return;
    }
    client.sendAdminRequest(
        previousId, "/v1/admin/switchover", Collections.singletonMap("target", targetId));
    Polling.Condition hasMoved =
        () ->
            client
                .findPrimary(shard)
                .filter(primary -> !primary.id().equals(previousId))
                .isPresent();
    if (!Polling.waitUntil(TIMEOUT, hasMoved)) {
      throw new CommandException(
          "shard "
              + shard
              + " has no new primary:\n"
              + StatusReport.formatTable(client.fetchStatuses(shard)));
    }
    String primaryId = client.getPrimary(shard).id();
    printResult("The primary of shard " + shard + " moved from " + previousId + " to " + primaryId);
    if (targetId != null && !targetId.equals(primaryId)) {
      throw new CommandException("node " + targetId + " did not become the primary");
    }
  }
}
