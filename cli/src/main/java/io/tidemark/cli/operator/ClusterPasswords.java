package io.tidemark.cli.operator;

import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.client.ClientConfig;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.TidemarkException;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.PasswordClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Rotates the MySQL passwords of every shard. Each step can be repeated after a failure. The caller
 * holds the lock of the cluster directory. Not thread-safe.
 */
final class ClusterPasswords {
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(60);

  private final Path credentialsDirectory;
  private final Credentials current;
  private final AdminClient client;
  private final PasswordClient passwordClient;

  /** Holds the new passwords until every shard accepts them. */
  private final Path pendingDirectory;

  /** Exists while the shards may still accept the old passwords. */
  private final Path oldPasswordsMarker;

  ClusterPasswords(ClusterConfig config) throws IOException, InterruptedException {
    credentialsDirectory = config.credentialsDirectory();
    current = Credentials.load(credentialsDirectory);
    client = new AdminClient(TopologyClient.discoverConfig(config.createClientConfig()));
    passwordClient = new PasswordClient(client, current);
    pendingDirectory = credentialsDirectory.resolve("pending");
    oldPasswordsMarker = credentialsDirectory.resolve("old-passwords-are-valid");
  }

  /** Saves new passwords to {@code secrets.yaml} once every serving node accepts them. */
  void rotatePasswords(boolean includesNodePasswords) throws IOException, InterruptedException {
    if (!isRotationPending()) {
      if (Files.exists(oldPasswordsMarker)) {
        throw new CommandException(
            "MySQL keeps only two passwords per account; run 'passwords discard-old' first");
      }
      for (ClientConfig.Shard shard : client.getConfig().shards()) {
        passwordClient.verifyPasswords(client.getPrimary(shard.shard()).id());
      }
      current.withNewPasswords(includesNodePasswords).save(pendingDirectory);
    }
    Credentials next = current.withPasswordsOf(Credentials.load(pendingDirectory));
    if (!next.equals(current)) {
      if (next.nodePassword().equals(current.nodePassword()) == includesNodePasswords) {
        throw new CommandException(
            "a rotation is incomplete; repeat it "
                + (includesNodePasswords ? "with" : "without")
                + " --application-only");
      }
      for (ClientConfig.Shard shard : client.getConfig().shards()) {
        addPasswords(shard.shard(), next);
      }
      PrivateFiles.write(oldPasswordsMarker, "");
      next.save(credentialsDirectory);
    }
    DurableFiles.deleteRecursively(pendingDirectory);
  }

  /** Ends the validity of the old passwords, unless a node may still use them. */
  void discardOldPasswords() throws IOException, InterruptedException {
    if (isRotationPending()) {
      throw new CommandException("a rotation is incomplete; repeat 'passwords rotate' first");
    }
    List<String> failures = new ArrayList<>();
    for (ClientConfig.Node node : client.getNodes()) {
      try {
        passwordClient.verifyPasswords(node.id());
      } catch (IOException | TidemarkException e) {
        failures.add(node.id() + ": " + e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new CommandException(
          "restart these nodes with the current secrets.yaml first:\n"
              + String.join("\n", failures));
    }
    for (ClientConfig.Shard shard : client.getConfig().shards()) {
      passwordClient.discardOldPasswords(client.getPrimary(shard.shard()).id());
      waitForServingNodes(shard.shard());
    }
    Files.deleteIfExists(oldPasswordsMarker);
  }

  private boolean isRotationPending() {
    return Files.exists(pendingDirectory.resolve(Credentials.FILE_NAME));
  }

  private void addPasswords(int shard, Credentials next) throws InterruptedException {
    try {
      passwordClient.addPasswords(client.getPrimary(shard).id(), next);
      waitForServingNodes(shard);
    } catch (IOException | TidemarkException e) {
      throw new CommandException(
          "shard %d failed; the current passwords remain valid, so repeat the command: %s"
              .formatted(shard, e.getMessage()),
          e);
    }
  }

  /** Any other node applies the change before it serves. */
  private void waitForServingNodes(int shard) throws IOException, InterruptedException {
    long position = Objects.requireNonNull(client.getPrimary(shard).durablePosition());
    Polling.Condition isApplied =
        () ->
            client.fetchStatuses(shard).stream()
                .filter(node -> node.role().isServing())
                .allMatch(
                    node -> Objects.requireNonNullElse(node.visiblePosition(), -1L) >= position);
    if (!Polling.waitUntil(PROPAGATION_TIMEOUT, isApplied)) {
      throw new IOException(
          "a replica of shard " + shard + " has not applied position " + position);
    }
  }
}
