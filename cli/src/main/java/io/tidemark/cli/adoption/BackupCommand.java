package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.cli.support.Polling;
import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupSource;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.protocol.Token;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.consensus.recovery.TermEpochs;
import io.tidemark.server.limit.RateLimiter;
import io.tidemark.server.node.NodeSettings;
import io.tidemark.server.supervisor.MysqlConfigs;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code backup} command. Not thread-safe. */
@Command(
    name = "backup",
    description =
        "Write a consistent copy of the MySQL data of a node that serves on this machine.")
public final class BackupCommand extends BaseCommand {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);

  @Option(names = "--config", required = true, paramLabel = "FILE", description = "cluster.yaml.")
  private Path configFile;

  @Option(names = "--node-id", required = true, paramLabel = "NODE", description = "The node's id.")
  private String nodeId;

  @Option(
      names = "--output-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory to create.")
  private Path outputDirectory;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "How long to wait until the node has all acknowledged writes. Default: 30s.")
  private Duration timeout;

  @Option(
      names = "--allow-stale",
      description =
          "Back up the node even if it may lack acknowledged writes, as without a leader.")
  private boolean allowsStale;

  private @Nullable NodeStatus primaryStatus;
  private @Nullable String stalenessReason;
  private boolean mayBeStale;

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    NodeConfig node = NodeConfig.load(configFile, nodeId);
    AdminClient client =
        new AdminClient(TopologyClient.discoverConfig(node.cluster().createClientConfig()));
    fetchServingStatus(client);
    boolean isCurrent =
        Polling.waitUntil(
            allowsStale ? Duration.ZERO : timeout, () -> hasAcknowledgedWrites(client));
    NodeStatus status = fetchServingStatus(client);
    if (!isCurrent && !allowsStale) {
      throw new CommandException(
          "node %s may lack acknowledged writes, because %s; pass --allow-stale to back it up anyway"
              .formatted(nodeId, stalenessReason));
    }
    checkLocalServer(node, status);
    mayBeStale = !isCurrent || !status.quarantinedTables().isEmpty();
    long bytesPerSecond = node.bindSettings(NodeSettings.class).storage().cloneBytesPerSecond();
    Backup.create(
        MysqlConfigs.createNodeEndpoint(node),
        outputDirectory,
        bytesPerSecond,
        createReadPacer(bytesPerSecond),
        () -> {
          checkUnchanged(client, status);
          return describeSource(node, status);
        });
    printResult(outputDirectory + " holds at least position " + status.visiblePosition() + ".");
    if (mayBeStale) {
      printProgress("Warning: the backup may lack acknowledged writes.");
    }
  }

  /** The status comes from the node's configured host, but the copy from this machine. */
  private void checkLocalServer(NodeConfig node, NodeStatus status)
      throws IOException, SQLException {
    if (!isLocalServer(node, status)) {
      throw new CommandException(
          "this machine's MySQL does not belong to the node %s that answers at %s; run backup on that node's machine"
              .formatted(nodeId, node.self().getHttpUrl()));
    }
  }

  private static boolean isLocalServer(NodeConfig node, NodeStatus status)
      throws IOException, SQLException {
    // A copied data directory has the same UUID, and a container can have the same process id.
    Path directory = new MysqlDataDirectory(node.self().dataDirectory()).getPath();
    Path pidFile = directory.resolve("mysqld.pid");
    if (!Files.exists(pidFile)
        || !Files.readString(pidFile).strip().equals(String.valueOf(status.mysqlPid()))) {
      return false;
    }
    String uuid = status.mysqlUuid();
    if (uuid == null) {
      return true; // A node of an earlier release reports none.
    }
    try (AdminSession session = new AdminSession(MysqlConfigs.createNodeEndpoint(node))) {
      return uuid.equals(
          session.execute(QUERY_TIMEOUT, "SELECT @@server_uuid AS id").get(0).get("id"));
    }
  }

  private static IntConsumer createReadPacer(long bytesPerSecond) {
    RateLimiter limiter =
        new RateLimiter((int) Math.min(Integer.MAX_VALUE, bytesPerSecond), System::nanoTime);
    return byteCount -> {
      while (!limiter.tryAcquire(byteCount)) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
      }
    };
  }

  private NodeStatus fetchServingStatus(AdminClient client) {
    NodeStatus status = client.fetchStatus(nodeId);
    if (!status.role().isServing() || status.visiblePosition() == null) {
      throw new CommandException("node " + nodeId + " does not serve: " + status.detail());
    }
    if (!allowsStale && !status.quarantinedTables().isEmpty()) {
      throw new CommandException(
          "node %s has the quarantined tables %s; back up another node, or pass --allow-stale"
              .formatted(nodeId, status.quarantinedTables()));
    }
    if (!allowsStale && status.needsClone()) {
      throw new CommandException(
          "node " + nodeId + " needs a clone; back up another node, or pass --allow-stale");
    }
    return status;
  }

  private boolean hasAcknowledgedWrites(AdminClient client) throws InterruptedException {
    if (primaryStatus == null) {
      primaryStatus = findCurrentPrimary(client.fetchStatuses(client.getShardOf(nodeId)));
    }
    stalenessReason =
        primaryStatus == null
            ? "no primary and replica of its shard answer"
            : findStalenessReason(client.fetchStatus(nodeId), primaryStatus);
    return stalenessReason == null;
  }

  private static @Nullable String findStalenessReason(NodeStatus status, NodeStatus primary) {
    // A new epoch can reuse positions for other transactions.
    if (status.term() != null
        && TermEpochs.isInLaterEpoch(Objects.requireNonNull(primary.term()), status.term())) {
      return "it has missed a restore or a fork of its shard";
    }
    long requiredPosition = Objects.requireNonNull(primary.durablePosition());
    return status.visiblePosition() != null && status.visiblePosition() >= requiredPosition
        ? null
        : "it has applied position " + status.visiblePosition() + " of " + requiredPosition;
  }

  /**
   * A primary may have been deposed, unless a majority is in its term and no node in a later one.
   */
  private static @Nullable NodeStatus findCurrentPrimary(List<NodeStatus> statuses) {
    Long term =
        statuses.stream().map(NodeStatus::term).filter(Objects::nonNull).reduce(0L, Math::max);
    List<NodeStatus> members =
        statuses.stream().filter(status -> term.equals(status.term())).toList();
    return members.size() <= statuses.size() / 2
        ? null
        : members.stream()
            .filter(status -> status.role() == NodeRole.PRIMARY && status.durablePosition() != null)
            .findAny()
            .orElse(null);
  }

  /** A server that restarts can lose its latest transactions, and a table can enter quarantine. */
  private void checkUnchanged(AdminClient client, NodeStatus previous)
      throws IOException, InterruptedException {
    if (!Polling.waitUntil(
        timeout,
        () -> Objects.equals(client.fetchStatus(nodeId).mysqlPid(), previous.mysqlPid()))) {
      throw new CommandException(
          "MySQL of node " + nodeId + " restarted; delete " + outputDirectory + " and try again");
    }
    NodeStatus status = fetchServingStatus(client);
    boolean wasQuarantined =
        status.needsClone()
            || !status.quarantinedTables().isEmpty()
            || !Objects.equals(status.quarantineReleaseCount(), previous.quarantineReleaseCount());
    if (wasQuarantined && !allowsStale) {
      throw new CommandException(
          "node %s quarantined a table during the copy; delete %s and try again, or back up the primary"
              .formatted(nodeId, outputDirectory));
    }
    mayBeStale |= wasQuarantined;
  }

  private BackupSource describeSource(NodeConfig node, NodeStatus status) throws IOException {
    long historyId = new MysqlDataDirectory(node.self().dataDirectory()).readHistoryId();
    long position = Objects.requireNonNull(status.visiblePosition());
    Token token = Token.endOf(historyId, status.shard(), position);
    return new BackupSource(
        status.shard(),
        nodeId,
        position,
        token.toString(),
        mayBeStale,
        node.getMysqlOptions(),
        ShardArchive.createPlacement(node.cluster(), node.credentials()));
  }
}
