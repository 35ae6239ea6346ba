package io.tidemark.cli.operator;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.ClientConfigOption;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.cli.support.StatusReport;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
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

  /** A primary that hardly runs misses some status requests. */
  private static final Duration SEARCH_TIMEOUT = Duration.ofSeconds(10);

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
    NodeStatus previous = awaitPrimary(client, SEARCH_TIMEOUT, primary -> true).orElse(null);
    String previousId = (previous == null ? client.getPrimary(shard) : previous).id();
    if (previousId.equals(targetId)) {
      if (client.getConfig().adminKey() != null) {
        // Starts placement.switchover_hold.
        client.sendAdminRequest(previousId, "/v1/admin/switchover", Map.of("target", previousId));
      }
      printResult("Node " + previousId + " is already the primary of shard " + shard);
      return;
    }
    String primaryId = movePrimary(client, previousId);
    printResult("The primary of shard " + shard + " moved from " + previousId + " to " + primaryId);
    if (targetId != null && !targetId.equals(primaryId)) {
      throw new CommandException("node " + targetId + " did not become the primary");
    }
  }

  /**
   * Returns the new primary's id. The shard's state decides the outcome, because the primary can
   * lose its role without a response, or to another switchover.
   */
  private String movePrimary(AdminClient client, String previousId)
      throws IOException, InterruptedException {
    String failure = "shard " + shard + " has no new primary";
    try {
      client.sendAdminRequest(
          previousId, "/v1/admin/switchover", Collections.singletonMap("target", targetId));
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return awaitPrimary(client, TIMEOUT, primary -> true)
          .map(NodeStatus::id)
          .filter(id -> !id.equals(previousId))
          .orElseThrow(() -> e);
    } catch (IOException e) {
      failure += ", and " + e.getMessage();
    }
    Optional<NodeStatus> successor =
        awaitPrimary(client, TIMEOUT, primary -> !primary.id().equals(previousId));
    if (successor.isEmpty()) {
      throw new CommandException(
          failure + ":\n" + StatusReport.formatTable(client.fetchStatuses(shard)));
    }
    return successor.get().id();
  }

  private Optional<NodeStatus> awaitPrimary(
      AdminClient client, Duration timeout, Predicate<NodeStatus> condition)
      throws IOException, InterruptedException {
    List<NodeStatus> matches = new ArrayList<>();
    Polling.waitUntil(
        timeout, () -> client.findPrimary(shard).filter(condition).map(matches::add).isPresent());
    return matches.stream().findAny();
  }
}
