package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.adoption.Backups;
import io.tidemark.protocol.NodeStatus;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code backup} command. Not thread-safe. */
@Command(
    name = "backup",
    description =
        "Write a consistent copy of the MySQL data of a node that serves on this machine.")
public final class BackupCommand extends BaseCommand {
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

  @Override
  protected void run() throws IOException, SQLException {
    NodeConfig node = NodeConfig.load(configFile, nodeId);
    NodeStatus status = new AdminClient(node.cluster().createClientConfig()).fetchStatus(nodeId);
    if (!status.role().isServing()) {
      throw new CommandException("node " + nodeId + " does not serve: " + status.detail());
    }
    Backups.createBackup(MysqlConfigs.createServerConfig(node).getNodeEndpoint(), outputDirectory);
    printResult(outputDirectory + " holds at least position " + status.visiblePosition() + ".");
  }
}
