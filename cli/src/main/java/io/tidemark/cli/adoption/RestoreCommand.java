package io.tidemark.cli.adoption;

import io.tidemark.cli.support.BaseCommand;
import io.tidemark.cli.support.CommandException;
import io.tidemark.mysql.adoption.BackupManifest;
import io.tidemark.mysql.adoption.BackupSource;
import io.tidemark.mysql.adoption.Placement;
import io.tidemark.mysql.adoption.Restore;
import io.tidemark.mysql.control.MysqlInstallation;
import io.tidemark.mysql.control.MysqlLocator;
import io.tidemark.mysql.gtid.GtidSet;
import io.tidemark.protocol.Token;
import io.tidemark.server.admin.AdminClient;
import io.tidemark.server.admin.TopologyClient;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.BackupArchive;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.archive.store.StoreUrl;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.restore.ArchiveListing;
import io.tidemark.server.restore.LogRestore;
import io.tidemark.server.restore.RestorePlan;
import io.tidemark.server.restore.RestoreTarget;
import io.tidemark.server.restore.UnusableBackupException;
import io.tidemark.server.role.DatabaseState;
import io.tidemark.server.supervisor.MysqlConfigs;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Iterator;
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
      "Make a backup, with the log up to a token or time, the data of a shard that has none.",
      "Run it on the seed node's machine while the shard's nodes are stopped. Earlier tokens become invalid."
    })
public final class RestoreCommand extends BaseCommand {
  @Mixin private SeedOptions seedOptions;

  @Option(
      names = "--backup-dir",
      paramLabel = "DIRECTORY",
      description = "A directory that 'backup' wrote. It is not changed.")
  private @Nullable Path backupDirectory;

  @Option(
      names = "--log-dir",
      paramLabel = "DIRECTORY",
      description = "A directory that 'archive' wrote, whose log is applied to the backup.")
  private @Nullable Path logDirectory;

  @Option(
      names = "--archive",
      paramLabel = "URL",
      description = "A cluster's archive.url, instead of both directories. It is not changed.")
  private @Nullable String archiveUrl;

  @Option(
      names = "--until",
      paramLabel = "TOKEN|TIME",
      description = "Stop after that token's transaction, or at that time. Default: the log's end.")
  private @Nullable String until;

  @Option(
      names = "--before",
      paramLabel = "TOKEN",
      description = "Stop just before that token's transaction.")
  private @Nullable String before;

  @Option(
      names = "--allow-inexact",
      description = "Restore even if a quarantined table may differ from the primary's.")
  private boolean allowsInexact;

  @Option(
      names = "--source-shard",
      paramLabel = "S",
      description = "The shard of which the backup was taken. Default: --shard.")
  private @Nullable Integer sourceShard;

  @Option(names = "--check", description = "Only verify the backup, and the log up to the target.")
  private boolean isCheckOnly;

  @Override
  protected void run() throws IOException, InterruptedException, SQLException {
    checkUsage(
        archiveUrl == null
            ? backupDirectory != null
            : backupDirectory == null && logDirectory == null,
        "give either --backup-dir, with or without --log-dir, or --archive");
    RestoreTarget target = parseTarget();
    NodeConfig seed = seedOptions.loadSeed();
    Path mysqlDirectory = isCheckOnly ? null : SeedOptions.prepareMysqlDirectory(seed);
    try (var spool = SpoolDirectory.create()) {
      if (archiveUrl == null) {
        restoreSource(
            RestoreSource.openDirectories(
                Objects.requireNonNull(backupDirectory), logDirectory, getSourceShard(seed), spool),
            target,
            seed,
            mysqlDirectory);
      } else {
        restoreArchive(openArchive(archiveUrl, seed, spool), target, seed, mysqlDirectory);
      }
    }
    if (!isCheckOnly) {
      printProgress("Start the shard's three nodes, the other two with empty data directories.");
    }
  }

  private RestoreTarget parseTarget() {
    String text = until == null ? before : until;
    if (text == null) {
      return new RestoreTarget.End();
    }
    checkUsage(until == null || before == null, "give either --until or --before");
    checkUsage(
        archiveUrl != null || logDirectory != null,
        "--until and --before need --log-dir or --archive");
    RestoreTarget target = parseArgument(() -> RestoreTarget.parse(text));
    if (before == null) {
      return target;
    }
    checkUsage(
        target instanceof RestoreTarget.Transaction transaction
            && transaction.token().position() > 0,
        "--before needs the token of a transaction");
    Token token = Token.parse(text);
    return new RestoreTarget.Transaction(
        Token.endOf(token.historyId(), token.shard(), token.position() - 1));
  }

  private ShardArchive openArchive(String url, NodeConfig seed, SpoolDirectory spool) {
    ObjectStore store =
        parseArgument(() -> StoreUrl.parse(url, System.getenv()))
            .openStore(seed.cluster().credentialsDirectory());
    return new ShardArchive(store, getSourceShard(seed), spool.path());
  }

  /** Uses the newest backup that is intact and precedes {@code target}. */
  private void restoreArchive(
      ShardArchive archive, RestoreTarget target, NodeConfig seed, @Nullable Path mysqlDirectory)
      throws IOException, InterruptedException, SQLException {
    ArchiveListing log = ArchiveListing.load(archive, target);
    BackupArchive backups = archive.getBackups(log.lineage().genesisId());
    Iterator<ArchivedBackup> candidates =
        log.selectBackups(backups.listBackups(), target).iterator();
    while (true) {
      try {
        restoreSource(
            RestoreSource.openArchive(backups, candidates.next(), log),
            target,
            seed,
            mysqlDirectory);
        return;
      } catch (UnusableBackupException e) {
        if (!candidates.hasNext()) {
          throw e;
        }
        printProgress("Warning: " + e.getMessage() + ". Trying the previous backup.");
      }
    }
  }

  /** Only verifies {@code source} if {@code mysqlDirectory} is null. */
  private void restoreSource(
      RestoreSource source, RestoreTarget target, NodeConfig seed, @Nullable Path mysqlDirectory)
      throws IOException, InterruptedException, SQLException {
    Restore.Source backup = source.backup();
    BackupManifest manifest = backup.manifest();
    if (manifest != null) {
      checkManifest(backup.describeLocation(), manifest, seed);
    } else if (isCheckOnly) {
      throw new CommandException(
          backupDirectory + " has no manifest, so only a restore can verify it");
    } else {
      printProgress("Warning: the backup has no manifest, so its shard cannot be verified.");
    }
    if (mysqlDirectory != null) {
      checkIsolated(seed, manifest);
    }
    try (RestorePlan plan = createPlan(source, target)) {
      if (mysqlDirectory == null) {
        backup.verifyFiles();
        printResult("All files match their checksums.");
      } else {
        restoreBackup(backup, plan, seed, mysqlDirectory);
      }
      if (plan != null) {
        printResult(
            (isCheckOnly ? "The log continues the backup through " : "It has the log through ")
                + plan.describeTarget()
                + ".");
      }
    }
  }

  private @Nullable RestorePlan createPlan(RestoreSource source, RestoreTarget target)
      throws IOException {
    if (source.log() == null) {
      return null;
    }
    printProgress("Verifying " + source.log().archive().describeLocation() + " ...");
    String token = Objects.requireNonNull(source.backup().manifest()).source().token();
    return RestorePlan.create(source.log(), Token.parse(token), target);
  }

  private int getSourceShard(NodeConfig seed) {
    return Objects.requireNonNullElse(sourceShard, seed.self().shard());
  }

  /**
   * Refuses a drill whose files are an edited copy of a serving cluster's. Its nodes would join
   * that cluster, and send their clients to its machines.
   */
  private static void checkIsolated(NodeConfig seed, @Nullable BackupManifest manifest)
      throws IOException, InterruptedException {
    Placement own = ShardArchive.createPlacement(seed.cluster(), seed.credentials());
    // A node that accepts this cluster's key knows better than the backup.
    Placement original =
        new TopologyClient(new AdminClient(seed.cluster().createClientConfig()))
            .fetchTopology()
            .map(topology -> topology.shards().stream().map(Topology.Shard::toShardSpec).toList())
            .map(
                shards ->
                    ShardArchive.createPlacement(
                        seed.cluster().withShards(shards), seed.credentials()))
            .orElse(manifest == null ? null : manifest.source().placement());
    if (original != null
        && own.canReach(original)
        && own.hasSecondCopy(original, seed.self().shard())) {
      throw new CommandException(
          "%s puts shard %d on other machines, but has the secrets and other nodes of the original cluster. For a separate cluster, create new files with 'cluster init'. To replace the shard, raise the generation of each moved node and renew the certificates"
              .formatted(seed.file(), seed.self().shard()));
    }
  }

  private void checkManifest(String location, BackupManifest manifest, NodeConfig seed) {
    BackupSource source = manifest.source();
    int expectedShard = getSourceShard(seed);
    if (source.shard() != expectedShard) {
      throw new CommandException(
          "%s is a backup of shard %d, not of shard %d; if that is intended, pass --source-shard %d"
              .formatted(location, source.shard(), expectedShard, source.shard()));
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

  private void restoreBackup(
      Restore.Source backup, @Nullable RestorePlan plan, NodeConfig seed, Path mysqlDirectory)
      throws IOException, InterruptedException, SQLException {
    MysqlInstallation installation = MysqlLocator.SYSTEM.locateForSource(backup.readVersion());
    GtidSet executed =
        Restore.restoreBackup(
            backup,
            plan == null
                ? null
                : new LogRestore(plan, allowsInexact, this::printProgress)::applyLog,
            MysqlConfigs.createServerConfig(seed, installation),
            mysqlDirectory,
            copy ->
                MysqlDataDirectory.writeState(
                    copy,
                    new DatabaseState(
                        DatabaseState.Origin.ADOPTED, HistoryIds.createRestored(), 0)),
            this::printProgress);
    printResult("Node " + seed.self().id() + " has the data of GTID set '" + executed + "'.");
  }
}
