package io.tidemark.server.log;

import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.mysql.control.DurableFiles;
import io.tidemark.server.config.PrivateFiles;
import io.tidemark.server.log.store.CorruptLogException;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's log directory: it keeps segments and checkpoints consistent with each other, applies
 * retention, and repairs corruption. It can be closed and opened again after a storage error, while
 * its {@link CommittedLog} stays valid.
 *
 * <p>Thread-safe. Applying an entry never waits for the methods that do I/O.
 */
public final class PersistentLog implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PersistentLog.class);

  private final Path directory;
  private final LogSettings settings;
  private final InstantSource clock;
  private final CheckpointFiles files;
  private final SeekIndex seekIndex = new SeekIndex();
  private final AtomicReference<@Nullable CorruptLogException> corruption = new AtomicReference<>();
  private volatile long storedGenesisId;
  private volatile long archivedIndex = Long.MAX_VALUE;
  private final EntryReader entryReader;
  private final AppliedLog appliedLog;
  private final LogApplier applier;
  private volatile @Nullable SegmentStore store;

  /** The saved checkpoints in ascending order. The first one is the base of the retained log. */
  private volatile List<Checkpoint> checkpoints = List.of(Checkpoint.INITIAL);

  /** Creates a closed log. */
  public PersistentLog(
      Path directory,
      LogSettings settings,
      Map<String, ReplicatedState> states,
      InstantSource clock) {
    this.directory = directory;
    this.settings = settings;
    this.clock = clock;
    LogTail tail = new LogTail(settings.tailBytes());
    files = new CheckpointFiles(directory);
    entryReader = new EntryReader(tail, seekIndex, files, corruption::set);
    appliedLog = new AppliedLog(tail, seekIndex, entryReader, clock);
    applier = new LogApplier(appliedLog, states, settings, clock);
  }

  /** Opens the directory, and moves the committed end forward to the newest checkpoint. */
  public synchronized SegmentStore open() throws IOException {
    PrivateFiles.createDirectories(directory);
    DurableFiles.sync(directory.resolve(".."));
    files.deleteCorruptPrepares();
    setCheckpoints(openStore(files.loadCheckpoints()));
    int corruptCount = countCorruptCheckpoints();
    corruption.set(null);
    try {
      removeOldestCheckpoints(corruptCount < checkpoints.size() ? corruptCount : 0);
    } catch (CorruptLogException | PositionExpiredException e) {
      LOGGER.error("Discarding the whole log, which lacks an unresolved XA prepare", e);
      corruption.set(null);
      setCheckpoints(List.of(Checkpoint.INITIAL));
      getStore().reset(EntryId.NONE);
    }
    files.deleteOtherCheckpoints(checkpoints, Long.MAX_VALUE);
    long newestIndex = getNewestCheckpointId().index();
    if (newestIndex > 0) {
      applier.restoreCheckpoint(files.readCheckpoint(newestIndex));
    }
    storedGenesisId = newestIndex > 0 ? 0 : readGenesisId();
    return getStore();
  }

  /** Returns the history id of the genesis entry, even if that is not applied yet, or else 0. */
  public long getGenesisId() {
    Genesis genesis = appliedLog.getGenesis();
    return genesis == null ? storedGenesisId : genesis.historyId();
  }

  /** Returns the view for readers. */
  public CommittedLog getCommittedLog() {
    return appliedLog;
  }

  /** Returns the view for readers that copy the log. */
  public CommittedEntries getCommittedEntries() {
    return new CommittedEntries(appliedLog, seekIndex, entryReader, files);
  }

  /** Returns the last applied entry. */
  public EntryId getAppliedId() {
    return appliedLog.getState().lastId();
  }

  /** Returns the entry after which a restart continues. */
  public EntryId getNewestCheckpointId() {
    return getLast(checkpoints).state().lastId();
  }

  /** Returns the highest position up to which retention could delete the log. */
  public long getNewestCheckpointPosition() {
    return getLast(checkpoints).state().getPosition();
  }

  /**
   * Returns the position up to which the size limit would delete the log if MySQL had synced
   * nothing, with the given {@code maxDeletablePosition} of {@link #maintainCheckpoints}.
   */
  public synchronized long findOversizePosition(long maxDeletablePosition) {
    int expiredCount =
        RetentionPolicy.countExpiredCheckpoints(
            checkpoints,
            settings,
            getStore()::getSizeBytesFrom,
            CommittedLog.NO_POSITION,
            maxDeletablePosition,
            archivedIndex,
            clock.millis());
    return checkpoints.get(expiredCount).state().getPosition();
  }

  /** Returns the entry just before the retained log. */
  public EntryId getBaseId() {
    return seekIndex.getBase().lastId();
  }

  /** Returns the approximate size of the segment files. */
  public long getSizeBytes() {
    SegmentStore currentStore = store;
    return currentStore == null ? 0 : currentStore.getSizeBytesFrom(0);
  }

  /** Returns a lower bound of how far back the log has every transaction. */
  public double getRetainedSeconds() {
    return checkpoints.stream()
        .filter(checkpoint -> checkpoint.state().getPosition() > 0)
        .mapToDouble(oldest -> (clock.millis() - oldest.getCommitTimeBoundMillis()) / 1e3)
        .findFirst()
        .orElse(0);
  }

  /** Returns how many transactions the log would hold with half of its size and age limits. */
  public long countTransactionsInHalfRetention() {
    List<Checkpoint> current = checkpoints;
    SegmentStore currentStore = store;
    var halved =
        new LogSettings(
            settings.segmentBytes(),
            settings.retentionBytes() / 2,
            settings.retentionAge().dividedBy(2),
            settings.tailBytes());
    int expiredCount =
        currentStore == null
            ? 0
            : RetentionPolicy.countExpiredCheckpoints(
                current,
                halved,
                currentStore::getSizeBytesFrom,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                Long.MAX_VALUE,
                clock.millis());
    return appliedLog.getLastPosition() - current.get(expiredCount).state().getPosition();
  }

  /** Encodes a command, and throws if no state is registered as {@code stateName}. */
  public byte[] encodeCommand(String stateName, byte[] command) {
    applier.getReplicatedState(stateName);
    return EntryCodec.encodeCommand(stateName, command);
  }

  /** Applies a committed entry, which need not be stored yet. An applied one is ignored. */
  public ApplyResult applyEntry(StoredEntry entry) {
    return applier.applyEntry(entry, getStore()::hasEntry);
  }

  /** Records corruption that a reader of the store found, for the next maintenance or opening. */
  public void reportCorruption(CorruptLogException error) {
    corruption.set(error);
  }

  /** Makes retention keep the entries after {@code index}, up to twice its size limit. */
  public void setArchivedIndex(long index) {
    archivedIndex = index;
  }

  /**
   * Saves due checkpoints, and moves the base past expired or corrupt entries.
   *
   * @param mysqlPosition what the local MySQL server has synced, negative if unknown
   * @param maxDeletablePosition how far the size limit applies beyond {@code mysqlPosition}
   * @throws CorruptLogException if the log must be opened again to remove a corrupt suffix
   */
  public synchronized void maintainCheckpoints(long mysqlPosition, long maxDeletablePosition)
      throws IOException {
    saveCheckpoints();
    int corruptCount = countCorruptCheckpoints();
    if (corruptCount == checkpoints.size()) {
      throw Objects.requireNonNull(corruption.get());
    }
    int expiredCount =
        RetentionPolicy.countExpiredCheckpoints(
            checkpoints,
            settings,
            getStore()::getSizeBytesFrom,
            mysqlPosition,
            maxDeletablePosition,
            archivedIndex,
            clock.millis());
    if (corruptCount + expiredCount > 0) {
      removeOldestCheckpoints(Math.max(corruptCount, limitToOneReplay(expiredCount)));
    }
  }

  /** Returns the snapshot at the base, so that its receiver can also get all retained entries. */
  public CheckpointManifest getBaseSnapshot() {
    CommittedEntries.Base base = getCommittedEntries().getBase();
    return new CheckpointManifest(base.id(), base.fileNames());
  }

  /** Returns the path of a file of a {@link CheckpointManifest}, and throws for any other name. */
  public Path resolveSnapshotFile(String fileName) throws IOException {
    return files.resolveSnapshotFile(fileName);
  }

  /**
   * Throws if a file of a {@link CheckpointManifest} is corrupt. The next maintenance then fails.
   */
  public void verifySnapshotFile(Path file) throws IOException {
    entryReader.verifyFile(file);
  }

  /** Returns whether a copied snapshot would replace transactions that a recovery discarded. */
  public synchronized boolean conflictsWithSnapshot(long index) throws IOException {
    return DiscardedEntries.areReplacedBy(
        files.readCheckpoint(index), appliedLog, getStore(), entryReader);
  }

  /** Makes a copied snapshot the base. The caller then resets the store to follow it. */
  public synchronized void installSnapshot(long index) throws IOException {
    Checkpoint checkpoint = files.readCheckpoint(index);
    setCheckpoints(List.of(checkpoint.withoutSnapshots()));
    applier.restoreCheckpoint(checkpoint);
    deleteFilesBeforeBase();
  }

  @Override
  public synchronized void close() throws IOException {
    entryReader.setStore(null);
    SegmentStore currentStore = store;
    if (currentStore != null) {
      currentStore.close();
    }
  }

  /** Opens the store, and returns those of {@code candidates} from which it continues. */
  private List<Checkpoint> openStore(List<Checkpoint> candidates) throws IOException {
    close();
    Checkpoint newest = getLast(candidates);
    SegmentStore opened = SegmentStore.open(directory, settings.segmentBytes(), newest.getIndex());
    store = opened;
    entryReader.setStore(opened);
    List<Checkpoint> usable =
        candidates.stream()
            .filter(checkpoint -> checkpoint.getIndex() + 1 >= opened.getFirstIndex())
            .filter(checkpoint -> opened.hasEntry(checkpoint.state().lastId()))
            .toList();
    if (usable.isEmpty()) {
      opened.reset(newest.state().lastId());
      return List.of(newest);
    }
    // All entries after the restart point must be verified.
    return getLast(usable).getIndex() == newest.getIndex() ? usable : openStore(usable);
  }

  private long readGenesisId() throws IOException {
    for (long index = getStore().getFirstIndex();
        index <= getStore().getLastId().index();
        index++) {
      byte[] payload = getStore().readEntries(index).get(0).payload();
      if (EntryCodec.getType(payload) == EntryCodec.GENESIS) {
        return FieldCodec.readGenesis(EntryCodec.openBody(payload), Catalog::fromByteArray)
            .historyId();
      }
    }
    return 0;
  }

  private void saveCheckpoints() throws IOException {
    for (Checkpoint checkpoint = applier.pollCheckpoint(getStore()::hasEntry);
        checkpoint != null;
        checkpoint = applier.pollCheckpoint(getStore()::hasEntry)) {
      if (checkpoint.getIndex() > getNewestCheckpointId().index()) {
        files.writeCheckpoint(checkpoint);
        List<Checkpoint> extended = new ArrayList<>(checkpoints);
        extended.add(checkpoint.withoutSnapshots());
        setCheckpoints(extended);
      }
    }
  }

  /**
   * Returns how many checkpoints precede the end of a corrupt segment. Removing those gives up old
   * history on this copy, whereas truncating would give up its newest, acknowledged entries.
   */
  private int countCorruptCheckpoints() {
    CorruptLogException error = corruption.get();
    if (error == null || error.getLastAffectedIndex() < getBaseId().index()) {
      return 0;
    }
    LOGGER.error("Removing a corrupt part of the log: {}", error.getMessage());
    return (int)
        checkpoints.stream()
            .filter(checkpoint -> checkpoint.getIndex() <= error.getLastAffectedIndex())
            .count();
  }

  private void removeOldestCheckpoints(int count) throws IOException {
    files.preservePrepares(checkpoints.get(count).state(), entryReader);
    List<Checkpoint> retained = new ArrayList<>(checkpoints.subList(count, checkpoints.size()));
    retained.set(0, preserveConversions(count));
    setCheckpoints(retained);
    deleteFilesBeforeBase();
  }

  /** Returns how many of {@code expiredCount} checkpoints one maintenance removes. */
  private int limitToOneReplay(int expiredCount) {
    for (int count = 1; count < expiredCount; count++) {
      if (ConversionRecovery.needsReplay(
          checkpoints.get(count - 1).state(), checkpoints.get(count).state())) {
        return count;
      }
    }
    return expiredCount;
  }

  /** Stores all earlier conversions in the checkpoint at {@code baseIndex}, and returns it. */
  private Checkpoint preserveConversions(int baseIndex) throws IOException {
    LogState state = checkpoints.get(0).state();
    for (Checkpoint next : checkpoints.subList(1, baseIndex + 1)) {
      state = ConversionRecovery.advanceBase(state, next.state(), getStore(), entryReader);
    }
    Checkpoint base = checkpoints.get(baseIndex);
    if (state.conversions().equals(base.state().conversions())) {
      return base;
    }
    files.replaceState(state);
    return new Checkpoint(state, base.creationTimeMillis(), Map.of());
  }

  private void deleteFilesBeforeBase() throws IOException {
    files.deleteOtherCheckpoints(checkpoints, getBaseId().index());
    files.deleteResolvedPrepares(seekIndex.getBase());
  }

  private void setCheckpoints(List<Checkpoint> newCheckpoints) {
    checkpoints = List.copyOf(newCheckpoints);
    seekIndex.setCheckpoints(checkpoints.stream().map(Checkpoint::state).toList());
  }

  private SegmentStore getStore() {
    return Objects.requireNonNull(store, "the log has not been opened");
  }

  private static Checkpoint getLast(List<Checkpoint> checkpoints) {
    return checkpoints.get(checkpoints.size() - 1);
  }
}
