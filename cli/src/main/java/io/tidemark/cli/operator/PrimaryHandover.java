package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Moves the primary role off a node that a command is about to stop. A refused switchover leaves
 * the node serving, whereas it exits after SIGTERM even without a successor. Not thread-safe.
 */
final class PrimaryHandover {
  private final AdminClient client;
  private final String nodeId;
  private final Consumer<String> progressOutput;
  private String lastFailure = "a peer lags or does not serve";

  PrimaryHandover(AdminClient client, String nodeId, Consumer<String> progressOutput) {
    this.client = client;
    this.nodeId = nodeId;
    this.progressOutput = progressOutput;
  }

  /**
   * Requests switchovers until a peer is the primary, and fails after {@code timeout}. Without an
   * {@code admin_key} it does nothing, and the node switches over when it receives SIGTERM.
   */
  void movePrimaryRole(Duration timeout) throws IOException, InterruptedException {
    if (client.getConfig().adminKey() != null && !Polling.waitUntil(timeout, this::trySwitchover)) {
      throw new CommandException(
          "node " + nodeId + " keeps running, because no peer can take over: " + lastFailure);
    }
  }

  private boolean trySwitchover() throws IOException, InterruptedException {
    if (!ReplicaLagCheck.arePeersCurrent(client, nodeId)) {
      return false;
    }
    int shard = client.getShardOf(nodeId);
    if (client.findPrimary(shard).filter(primary -> !primary.id().equals(nodeId)).isPresent()) {
      return true;
    }
    try {
      client.sendAdminRequest(nodeId, "/v1/admin/switchover", Map.of());
      return true;
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      if (!lastFailure.equals(e.getMessage())) {
        lastFailure = String.valueOf(e.getMessage());
        progressOutput.accept("Waiting for a successor of " + nodeId + ": " + lastFailure);
      }
      return false;
    }
  }
}
