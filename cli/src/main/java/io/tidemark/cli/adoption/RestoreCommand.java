package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.mysql.adoption.Backups;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.supervisor.MysqlConfigs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code restore} command. Not thread-safe. */
@Command(
    name = "restore",
    description = {
      "Make a backup the data of a shard that has none. Earlier tokens become invalid.",
      "Run it on the seed node's machine while the shard's nodes are stopped."
    })
public final class RestoreCommand extends BaseCommand {
  @Mixin private SeedOptions seedOptions;

  @Option(
      names = "--backup-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A directory that 'backup' wrote. It is not changed.")
  private Path backupDirectory;

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    NodeConfig seed = seedOptions.loadSeed();
    MysqlInstallation installation =
        MysqlLocator.SYSTEM.locateForSource(Backups.readVersion(backupDirectory));
    GtidSet executed =
        Backups.restoreBackup(
            backupDirectory,
            MysqlConfigs.createServerConfig(seed, installation),
            SeedOptions.prepareMysqlDirectory(seed),
            this::printProgress);
    printResult("Node " + seed.self().id() + " has the data of GTID set '" + executed + "'.");
    printProgress("Start the shard's three nodes, the other two with empty data directories.");
  }
}
