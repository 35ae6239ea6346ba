package io.tidemark.server.archive;

import io.tidemark.server.fetch.FetchRequest;
import io.tidemark.server.fetch.FetchResponse;
import io.tidemark.server.log.CommittedEntries;
import io.tidemark.server.log.Lineage;
import io.tidemark.server.log.LogCopy;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.Records;
import io.tidemark.server.log.store.StoredEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends to an archived log. Entries become durable in units, each of one term, between which it
 * writes checkpoints. Several writers of one log do no harm. After an exception it must be closed,
 * which discards an unfinished unit. Not thread-safe.
 */
public final class ArchiveWriter implements Closeable {
  /** The uncompressed size at which a unit ends. A reader holds several units in memory. */
  public static final long DEFAULT_UNIT_BYTES = 8 << 20;

  /** These bound what a new writer or a restore replays first, in full and in any units. */
  private static final int FULL_UNITS_PER_CHECKPOINT = 8;

  private static final int MAX_UNITS_PER_CHECKPOINT = 40;

  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveWriter.class);

  private final LogArchive archive;
  private final long unitBytes;
  private final InstantSource clock;
  private final Consumer<UnitMetadata> listener;

  /** The units since {@link #checkpointId}, at least. */
  private final List<Unit> recentUnits = new ArrayList<>();

  private volatile ArchiveIndex recentIndex = new ArchiveIndex(List.of());
  private @Nullable ArchivedLog log;
  private @Nullable UnitWriter unit;
  private EntryId durableId = EntryId.NONE;
  private EntryId checkpointId = EntryId.NONE;
  private Lineage lineage = new Lineage(0, List.of());
  private long gapPosition;
  private long bytesSinceCheckpoint;
  private int unitsSinceCheckpoint;

  private ArchiveWriter(
      LogArchive archive, long unitBytes, InstantSource clock, Consumer<UnitMetadata> listener) {
    this.archive = archive;
    this.unitBytes = unitBytes;
    this.clock = clock;
    this.listener = listener;
  }

  /**
   * Opens or creates the archived log, and verifies it from its last checkpoint on. The writer
   * continues after the last intact entry, so it copies a damaged or missing end again.
   *
   * @param listener receives each unit once it is durable
   */
  public static ArchiveWriter open(
      LogArchive archive, long unitBytes, InstantSource clock, Consumer<UnitMetadata> listener)
      throws IOException {
    ArchiveHead head;
    try {
      head = archive.readHead();
    } catch (DamagedArchiveException e) {
      LOGGER.warn("Replacing the archive's head: {}", e.getMessage());
      head = ArchiveHead.EMPTY;
    }
    ArchiveIndex index = archive.loadIndexFrom(head.checkpointId());
    if (index.listCheckpoints().isEmpty() && !head.checkpointId().equals(EntryId.NONE)) {
      index = archive.loadIndex();
    }
    var writer = new ArchiveWriter(archive, unitBytes, clock, listener);
    writer.gapPosition = head.gapPosition();
    try {
      writer.continueAt(index, Long.MAX_VALUE);
      return writer;
    } catch (IOException | RuntimeException e) {
      writer.close();
      throw e;
    }
  }

  /** Returns the position at which the archive starts, or continues after its last gap. */
  public long getGapPosition() {
    return gapPosition;
  }

  /** Returns the last appended entry. */
  public EntryId getLastId() {
    return getLog().getLastId();
  }

  /**
   * Makes all appended entries durable, and records that in the head.
   *
   * @param completeTimeMillis see {@link ArchiveHead}
   */
  public void writeHead(long completeTimeMillis) throws IOException {
    finishUnit();
    archive.writeHead(new ArchiveHead(durableId, completeTimeMillis, checkpointId, gapPosition));
  }

  @Override
  public void close() throws IOException {
    try (ArchivedLog openLog = log;
        UnitWriter openUnit = unit) {
      log = null;
      unit = null;
    }
  }

  /** Returns a request for what follows the last appended entry. */
  FetchRequest createRequest(int maxBytes) {
    return createRequestAfter(getLastId(), maxBytes);
  }

  FetchRequest createRequestAfter(EntryId previousId, int maxBytes) {
    return FetchRequest.of(archive.shard(), lineage.genesisId(), previousId, maxBytes);
  }

  /** Appends the entries of a response to {@link #createRequest}. */
  void appendEntries(FetchResponse response) throws IOException {
    LogCopy copy = getLog().continueAsCopy();
    for (StoredEntry entry : response.entries()) {
      if (unit != null
          && (entry.term() != getLastId().term() || unit.getContentBytes() >= unitBytes)) {
        finishUnit();
      }
      if (unit == null) {
        unit = new UnitWriter(archive);
      }
      unit.writeContent(Records.encodeRecords(new byte[0], List.of(entry)));
      copy.applyEntry(entry, transaction -> {});
      bytesSinceCheckpoint += entry.payload().length;
      lineage = new Lineage(response.header().genesisId(), response.header().forks());
    }
  }

  /** Continues at the base of {@code header}, and returns false if its files were unavailable. */
  boolean appendGap(FetchResponse.Header header, UnitWriter.FileSource source)
      throws IOException, InterruptedException {
    finishUnit();
    CommittedEntries.Base base = Objects.requireNonNull(header.base());
    try (var writer = new UnitWriter(archive)) {
      for (String fileName : base.fileNames()) {
        if (!writer.writeFile(fileName, source)) {
          return false;
        }
      }
      lineage = new Lineage(header.genesisId(), header.forks());
      recentUnits.clear();
      publishUnit(writer, base.id(), base.position(), true);
    }
    continueAt(recentIndex, Long.MAX_VALUE);
    writeHead(0);
    return true;
  }

  /** Makes all appended entries durable, and lists the whole archive. */
  ArchiveIndex loadIndex() throws IOException {
    finishUnit();
    return archive.loadIndex();
  }

  /** Continues after the last intact entry of {@code index} up to {@code maxIndex}. */
  void continueAt(ArchiveIndex index, long maxIndex) throws IOException {
    close();
    recentIndex = index;
    List<Unit> checkpoints = new ArrayList<>(index.listCheckpoints());
    checkpoints.removeIf(checkpoint -> checkpoint.lastId().index() > maxIndex);
    checkpoints.stream()
        .filter(Unit::isGap)
        .forEach(gap -> gapPosition = Math.max(gapPosition, gap.position()));
    ArchivedLog opened = openLastIntact(checkpoints);
    log = opened;
    checkpointId = opened.getLastId();
    try {
      boolean hasEntry = true;
      while (hasEntry && opened.getLastId().index() < maxIndex) {
        hasEntry = opened.advance(transaction -> {});
      }
    } catch (DamagedArchiveException e) {
      LOGGER.warn("Archiving the entries after {} again: {}", getLastId(), e.getMessage());
    }
    durableId = opened.getLastId();
    gapPosition = Math.min(gapPosition, opened.getLog().getLastPosition());
    if (opened.getLog().getGenesis() != null) {
      lineage = opened.getLog().getLineage();
    }
    recentUnits.clear();
    index.listSpansAfter(checkpointId.index()).stream()
        .map(ArchiveIndex.Span::unit)
        .filter(each -> each.previousId().index() < durableId.index())
        .forEach(recentUnits::add);
    unitsSinceCheckpoint = recentUnits.size();
    bytesSinceCheckpoint = 0;
  }

  /** Makes all appended entries durable. */
  void finishUnit() throws IOException {
    try (UnitWriter writer = unit) {
      unit = null;
      if (writer == null) {
        return;
      }
      publishUnit(writer, getLastId(), getLog().getLog().getLastPosition(), false);
    }
    unitsSinceCheckpoint++;
    if (getLog().continueAsCopy().allowsCheckpoint()
        && (unitsSinceCheckpoint >= MAX_UNITS_PER_CHECKPOINT
            || bytesSinceCheckpoint >= FULL_UNITS_PER_CHECKPOINT * unitBytes)) {
      writeCheckpoint();
    }
  }

  private ArchivedLog getLog() {
    return Objects.requireNonNull(log, "the writer is closed");
  }

  private ArchivedLog openLastIntact(List<Unit> checkpoints) throws IOException {
    for (int count = checkpoints.size(); count > 0; count--) {
      try {
        return new ArchivedLog(archive, () -> recentIndex, checkpoints.get(count - 1));
      } catch (DamagedArchiveException e) {
        LOGGER.warn("Continuing the archive from an earlier checkpoint: {}", e.getMessage());
      }
    }
    return new ArchivedLog(archive, () -> recentIndex, null);
  }

  private void writeCheckpoint() throws IOException {
    try (var writer = new UnitWriter(archive)) {
      for (Path file : getLog().continueAsCopy().writeCheckpoint(clock.millis())) {
        writer.writeFile(file);
      }
      recentUnits.clear();
      publishUnit(writer, durableId, getLog().getLog().getLastPosition(), true);
    }
    checkpointId = durableId;
    unitsSinceCheckpoint = 0;
    bytesSinceCheckpoint = 0;
  }

  private void publishUnit(UnitWriter writer, EntryId lastId, long position, boolean isCheckpoint)
      throws IOException {
    Unit finished =
        Unit.create(durableId, lastId, position, lineage.getHistoryId(position), isCheckpoint);
    UnitMetadata metadata = writer.uploadUnit(finished, lineage);
    durableId = lastId;
    recentUnits.add(finished);
    recentIndex = new ArchiveIndex(recentUnits);
    listener.accept(metadata);
  }
}
