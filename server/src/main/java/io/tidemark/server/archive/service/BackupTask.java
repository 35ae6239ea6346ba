package io.tidemark.server.archive.service;

import io.tidemark.mysql.adoption.Backup;
import io.tidemark.mysql.adoption.BackupSource;
import io.tidemark.mysql.control.AdminSession;
import io.tidemark.mysql.control.CloneStatements;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.protocol.NodeRole;
import io.tidemark.protocol.Token;
import io.tidemark.server.apply.SourceVersions;
import io.tidemark.server.archive.ArchivedBackup;
import io.tidemark.server.archive.ShardArchive;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.quarantine.QuarantineSet;
import io.tidemark.server.quarantine.QuarantineState;
import io.tidemark.server.supervisor.MysqlConfigs;
import io.tidemark.server.supervisor.MysqlDataDirectory;
import io.tidemark.server.watermark.Watermarks;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's scheduled backups, and prunes the archive after each. {@link #runStep} is for
 * one thread; all else is thread-safe.
 */
final class BackupTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupTask.class);
  private static final Duration LIST_INTERVAL = Duration.ofSeconds(10);
  private static final Duration MAX_STALENESS = Duration.ofSeconds(5);
  private static final Duration MAX_YIELD_TIME = Duration.ofHours(3);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);

  /** A backup leaves this share of the disk to MySQL and the log. */
  private static final double MIN_FREE_SHARE = 0.05;

  private final ArchiveContext context;
  private final ShardArchive archive;
  private final ArchiveProgress progress;
  private final Pacer pacer;
  private final BackupSchedule schedule;
  private final Path directory;
  private final long startTimeMillis = System.currentTimeMillis();
  private final BackupCatalog catalog;

  /** The role in which the running copy of the data started, or null if none runs. */
  private volatile @Nullable NodeRole copyRole;

  private long nextListTimeNs = System.nanoTime();

  private long peersIntactTimeNs = System.nanoTime();

  BackupTask(ArchiveContext context, ShardArchive archive, ArchiveProgress progress, Pacer pacer) {
    this.context = context;
    this.archive = archive;
    this.progress = progress;
    this.pacer = pacer;
    catalog = new BackupCatalog(archive);
    schedule = new BackupSchedule(context.settings().backupInterval());
    directory = archive.spoolDirectory().resolve("backup");
  }

  /** Does the work that is due, which can take hours. */
  void runStep() throws IOException, InterruptedException, SQLException {

    // Until the leader has caught up once, this cluster may not even own the archive.
    if (progress.getReport().gapPosition() < 0
        || context.consensus().getLog().getGenesis() == null) {
      return;
    }
    if (System.nanoTime() - nextListTimeNs >= 0) {
      listBackups();
    }
    if (!isDue() || !isFit()) {
      return;
    }
    try {
      listBackups();
      if (isDue()) {
        takeBackup();
        listBackups();
        archive.pruneExpired(
            getLineage(),
            System.currentTimeMillis(),
            context.settings().retention(),
            context.settings().backupInterval());
      }
    } catch (IOException | SQLException | RuntimeException e) {
      schedule.recordFailure(System.currentTimeMillis());
      throw e;
    }
  }

  /** Returns the age of the newest backup, or the time since this node started if it knows none. */
  double getBackupAgeSeconds() {
    long nowMillis = System.currentTimeMillis();
    return catalog.getAgeMillis(nowMillis, nowMillis - startTimeMillis) / 1e3;
  }

  /** Returns whether the archive has a backup from which its end can be restored. */
  boolean isRestorable() {
    return findUsableBackup() != null;
  }

  /**
   * Ends the running copy of the data if it is in the way: a donor serves one clone at a time, a
   * promotion makes it compete with commits, and the data can grow beside it.
   */
  void cancelCopyIfNeeded() throws IOException, SQLException {
    boolean yields = yieldsToPeer();
    NodeRole role = copyRole;
    if (role == null || (role == context.servingState().getRole() && !yields && hasFreeSpace(0))) {
      return;
    }
    try (var session = new AdminSession(MysqlConfigs.createNodeEndpoint(context.configs().get()))) {
      new CloneStatements(session).cancelLocalClone(directory, QUERY_TIMEOUT);
    }
  }

  private void listBackups() throws IOException {
    nextListTimeNs = System.nanoTime() + LIST_INTERVAL.toNanos();
    catalog.refreshBackups(
        getLineage().genesisId(),
        SourceVersions.readLastVersion(context.consensus().getLog()).orElse(null));
  }

  private @Nullable ArchivedBackup findUsableBackup() {
    return catalog.isEmpty()
        ? null
        : catalog.findUsable(getLineage(), getMinPosition(), System.currentTimeMillis());
  }

  private boolean isDue() {
    boolean isPrimary = context.servingState().getRole() == NodeRole.PRIMARY;
    String nodeId = context.getSelf().id();
    long precedingCount =
        context
            .consensus()
            .getMembers()
            .listLivePeers()
            .filter(peer -> peer.role() == NodeRole.REPLICA && !peer.state().mayLackChanges())
            .filter(peer -> isPrimary || peer.nodeId().compareTo(nodeId) < 0)
            .count();
    int rank = (int) Math.max(isPrimary ? 1 : 0, precedingCount);
    return schedule.shouldStart(findUsableBackup(), rank, System.currentTimeMillis());
  }

  private boolean isFit() {
    return context.servingState().getRole().isServing()
        && context.consensus().isCurrentWithin(MAX_STALENESS)
        && context.watermarks().visible().get() >= getMinPosition()
        && context.watermarks().quarantine().getState().equals(QuarantineState.EMPTY)
        && !yieldsToPeer();
  }

  /** A peer that cannot be rebuilt must not end the backups, which then matter most. */
  private synchronized boolean yieldsToPeer() {
    boolean needsClone =
        context
            .consensus()
            .getMembers()
            .listLivePeers()
            .anyMatch(peer -> !peer.role().isServing() && !peer.state().hasUsableData());
    if (!needsClone) {
      peersIntactTimeNs = System.nanoTime();
    }
    return needsClone && System.nanoTime() - peersIntactTimeNs < MAX_YIELD_TIME.toNanos();
  }

  private void takeBackup() throws IOException, InterruptedException, SQLException {
    NodeConfig node = context.configs().get();
    Watermarks watermarks = context.watermarks();
    long dataBytes =
        Backup.estimateSizeBytes(new MysqlDataDirectory(node.self().dataDirectory()).getPath());
    if (!hasFreeSpace(dataBytes)) {
      throw new IOException(
          "a backup needs %d free bytes in %s, beside 5%% of the disk"
              .formatted(dataBytes, directory));
    }
    long epoch = watermarks.getVisibleEpoch();
    long releaseCount = watermarks.quarantine().getReleaseCount();
    long minPosition = watermarks.visible().get();
    var described = new AtomicReference<ArchivedBackup>();
    copyRole = context.servingState().getRole();
    try {
      Backup.create(
          MysqlConfigs.createNodeEndpoint(node),
          directory,
          context.bytesPerSecond(),
          pacer,
          () -> {
            copyRole = null;
            long historyId = getLineage().getCurrentId();
            described.set(
                new ArchivedBackup(
                    System.currentTimeMillis(),
                    minPosition,
                    watermarks.submitted().get(),
                    historyId));
            checkUnchanged(minPosition, epoch, releaseCount);
            return describeSource(node, minPosition, historyId);
          });
      ArchivedBackup backup = Objects.requireNonNull(described.get());
      archive
          .getBackups(getLineage().genesisId())
          .uploadBackup(backup, Backup.open(directory), pacer);
      LOGGER.info("Archived the backup {}", backup.formatName());
    } finally {
      copyRole = null;
      DurableFiles.deleteRecursively(directory);
    }
  }

  /** A server that restarts can lose its latest transactions, and a table can enter quarantine. */
  private void checkUnchanged(long minPosition, long epoch, long releaseCount) throws IOException {
    QuarantineSet quarantine = context.watermarks().quarantine();
    if (minPosition < 0
        || context.watermarks().getVisibleEpoch() != epoch
        || !quarantine.getState().equals(QuarantineState.EMPTY)
        || quarantine.getReleaseCount() != releaseCount) {
      throw new IOException("MySQL restarted or a table was quarantined during the copy");
    }
  }

  private BackupSource describeSource(NodeConfig node, long position, long historyId) {
    return new BackupSource(
        archive.shard(),
        node.self().id(),
        position,
        Token.endOf(historyId, archive.shard(), position).toString(),
        false,
        node.getMysqlOptions(),
        context.createPlacement());
  }

  private boolean hasFreeSpace(long requiredBytes) throws IOException {
    FileStore disk = Files.getFileStore(archive.spoolDirectory());
    return disk.getUsableSpace() - requiredBytes > MIN_FREE_SHARE * disk.getTotalSpace();
  }

  private long getMinPosition() {
    return Math.max(
        progress.getReport().gapPosition(), context.quarantineEnds().getUnreproducedPosition());
  }

  private Lineage getLineage() {
    return context.entries().getLineage();
  }
}
