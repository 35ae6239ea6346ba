package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.mysql.adoption.BackupSource;
import io.tidemark.mysql.adoption.Restore;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.supervisor.MysqlConfigs;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--source-shard",
      paramLabel = "S",
      description = "The shard of which the backup was taken. Default: --shard.")
  private @Nullable Integer sourceShard;

  @Option(names = "--check", description = "Only verify the backup's shard and checksums.")
  private boolean isCheckOnly;

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    NodeConfig seed = seedOptions.loadSeed();
    Path mysqlDirectory = isCheckOnly ? null : SeedOptions.prepareMysqlDirectory(seed);
    Backup backup = Backup.open(backupDirectory);
    BackupManifest manifest = backup.manifest();
    if (manifest != null) {
      checkManifest(manifest, seed);
    } else if (isCheckOnly) {
      throw new CommandException(
          backupDirectory + " has no manifest, so only a restore can verify it");
    } else {
      printProgress("Warning: the backup has no manifest, so its shard cannot be verified.");
    }
    if (mysqlDirectory == null) {
      backup.verifyFiles();
      printResult("All files match their checksums.");
    } else {
      restoreBackup(backup, seed, mysqlDirectory);
    }
  }

  private void checkManifest(BackupManifest manifest, NodeConfig seed) {
    BackupSource source = manifest.source();
    int expectedShard = Objects.requireNonNullElse(sourceShard, seed.self().shard());
    if (source.shard() != expectedShard) {
      throw new CommandException(
          "%s is a backup of shard %d, not of shard %d; if that is intended, pass --source-shard %d"
              .formatted(backupDirectory, source.shard(), expectedShard, source.shard()));
    }
    printProgress(
        "The backup of node %s was completed at %s, and holds at least position %d."
            .formatted(source.nodeId(), manifest.completedAt(), source.position()));
    if (source.mayBeStale()) {
      printProgress("Warning: it was taken with --allow-stale, and may lack earlier writes.");
    }
    Map<String, String> options = seed.getMysqlOptions();
    source
        .mysqlOptions()
        .forEach(
            (name, value) -> {
              if (!value.equals(options.get(name))) {
                printProgress(
                    "Warning: its cluster had %s: '%s' in mysql_options, unlike this one."
                        .formatted(name, value));
              }
            });
  }

  private void restoreBackup(Backup backup, NodeConfig seed, Path mysqlDirectory)
      throws IOException, InterruptedException, SQLException {
    MysqlInstallation installation = MysqlLocator.SYSTEM.locateForSource(backup.readVersion());
    GtidSet executed =
        Restore.restoreBackup(
            backup,
            MysqlConfigs.createServerConfig(seed, installation),
            mysqlDirectory,
            copy ->
                MysqlDataDirectory.writeState(
                    copy,
                    new DatabaseState(
                        DatabaseState.Origin.ADOPTED, HistoryIds.createRestored(), 0)),
            this::printProgress);
    printResult("Node " + seed.self().id() + " has the data of GTID set '" + executed + "'.");
    printProgress("Start the shard's three nodes, the other two with empty data directories.");
  }
}
