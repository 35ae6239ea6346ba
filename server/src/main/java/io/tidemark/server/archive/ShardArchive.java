package io.tidemark.server.archive;

import io.tidemark.mysql.adoption.Placement;
import io.tidemark.server.archive.store.ObjectStore;
import io.tidemark.server.config.ClusterConfig;
import io.tidemark.server.config.Credentials;
import io.tidemark.server.log.HistoryIds;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * One shard's part of a cluster's archive: its logs, of which each restore starts another, and
 * their backups. Thread-safe.
 *
 * @param spoolDirectory an existing local directory for units in transit
 */
public record ShardArchive(ObjectStore store, int shard, Path spoolDirectory) {
  /** The shard that may write here, and the genesis ids of its logs, oldest first. */
  record Owner(Placement placement, List<Long> genesisIds) {}

  /** Returns the placement of {@code cluster}, whose secrets are {@code credentials}. */
  public static Placement createPlacement(ClusterConfig cluster, Credentials credentials) {
    return new Placement(
        Topology.deriveClusterId(credentials),
        cluster.shards().stream()
            .flatMap(spec -> spec.nodes().stream())
            .map(
                node ->
                    new Placement.Voter(
                        node.shard(),
                        node.id(),
                        node.getBinaryAddress().toString(),
                        node.generation()))
            .toList());
  }

  /** Returns the genesis ids of the shard's logs, oldest first, and throws if there is none. */
  public List<Long> listGenesisIds() throws IOException {
    Owner owner = JsonObjects.readRecord(store, getOwnerKey(), Owner.class);
    if (owner == null) {
      throw new IOException(
          "%s holds no archive of shard %d".formatted(store.describeKey(""), shard));
    }
    return owner.genesisIds();
  }

  public LogArchive getLog(long genesisId) {
    return new LogArchive(store, formatPrefix(genesisId) + "log/", shard, spoolDirectory);
  }

  public BackupArchive getBackups(long genesisId) {
    return new BackupArchive(store, formatPrefix(genesisId));
  }

  /**
   * Throws unless the log {@code genesisId} on the machines of {@code placement} may write here. A
   * new log may only if it is the first, or a restore that replaces the owner. A drill that has
   * copied {@code archive.url} would otherwise become what the next restore finds.
   */
  public void claimOwnership(long genesisId, Placement placement) throws IOException {
    Owner owner = JsonObjects.readRecord(store, getOwnerKey(), Owner.class);
    List<Long> genesisIds = new ArrayList<>(owner == null ? List.of() : owner.genesisIds());
    if (!genesisIds.contains(genesisId)) {
      if (owner != null
          && (!HistoryIds.isRestored(genesisId)
              || !placement.clusterId().equals(owner.placement().clusterId())
              || placement.hasSecondCopy(owner.placement(), shard))) {
        throw new IOException(
            "%s belongs to another cluster or another log of shard %d; set archive.url to an unused location"
                .formatted(store.describeKey(getOwnerKey()), shard));
      }
      genesisIds.add(genesisId);
    }
    var claim = new Owner(placement.selectShard(shard), genesisIds);
    if (genesisIds.get(genesisIds.size() - 1) == genesisId && !claim.equals(owner)) {
      JsonObjects.writeRecord(store, getOwnerKey(), claim);
    }
  }

  /**
   * Deletes what no restore within {@code retention} needs: the backups before the last one that is
   * older, and then the units before the checkpoint of the earliest remaining one. A clock that
   * jumps ahead would expire everything, so it also keeps as many backups as one per {@code
   * backupInterval} gives in that time.
   */
  public void pruneExpired(
      Lineage lineage, long nowMillis, Duration retention, Duration backupInterval)
      throws IOException {
    BackupArchive backups = getBackups(lineage.genesisId());
    List<ArchivedBackup> usable =
        backups.listBackups().stream().filter(backup -> backup.isInLineage(lineage)).toList();
    long oldestTimeMillis =
        usable.stream()
            .map(ArchivedBackup::timeMillis)
            .filter(timeMillis -> timeMillis <= nowMillis)
            .sorted(Comparator.reverseOrder())
            .skip(retention.dividedBy(backupInterval))
            .filter(timeMillis -> timeMillis <= nowMillis - retention.toMillis())
            .findFirst()
            .orElse(0L);
    if (oldestTimeMillis == 0) {
      return;
    }
    long minPosition =
        usable.stream()
            .filter(
                backup ->
                    backup.timeMillis() >= oldestTimeMillis && backup.timeMillis() <= nowMillis)
            .mapToLong(ArchivedBackup::minPosition)
            .min()
            .orElseThrow();
    // A backup with a time in the future expires by its position.
    backups.deleteBackups(
        backup ->
            backup.timeMillis() < oldestTimeMillis
                || (backup.timeMillis() > nowMillis && backup.minPosition() < minPosition));
    LogArchive log = getLog(lineage.genesisId());
    ArchiveIndex index = log.loadIndex();
    Unit start = ArchivedLog.findStart(log, index, minPosition);
    for (Unit unit : start == null ? List.<Unit>of() : index.getUnits()) {
      if (!unit.lastId().isAtLeast(Objects.requireNonNull(start).lastId())) {
        store.deleteObject(log.prefix() + unit.name());
      }
    }
  }

  private String getOwnerKey() {
    return "shard-" + shard + "/owner";
  }

  private String formatPrefix(long genesisId) {
    return "shard-%s/%016x/".formatted(Integer.toString(shard), genesisId);
  }
}
