package io.tidemark.server.archive;

import io.tidemark.protocol.task.GuardedScheduler;
import io.tidemark.server.log.EntrySource;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Reads the surviving entries of an archive. It keeps the last units in memory, and loads the next
 * ones in the background, because a request to S3 takes longer than applying a small unit.
 * Thread-safe.
 */
final class UnitCache implements EntrySource, AutoCloseable {
  /** The units that a reader and the lookups of its transactions' chunks use at once. */
  private static final int RECENT_UNIT_COUNT = 2;

  private static final int BLOCK_ENTRY_COUNT = 64;

  private final LogArchive archive;
  private final Supplier<ArchiveIndex> indexes;
  private final int readAheadCount;
  private final GuardedScheduler executor;
  private final Map<Unit, FutureTask<List<StoredEntry>>> loadsByUnit =
      new LinkedHashMap<>(16, 0.75f, true);

  UnitCache(LogArchive archive, Supplier<ArchiveIndex> indexes, int readAheadCount) {
    this.archive = archive;
    this.indexes = indexes;
    this.readAheadCount = readAheadCount;
    executor = new GuardedScheduler("archive-read", readAheadCount);
  }

  @Override
  public List<StoredEntry> readEntries(long fromIndex) throws IOException {
    ArchiveIndex index = indexes.get();
    ArchiveIndex.Span span = index.findEntrySpan(fromIndex);
    if (span == null) {
      return List.of();
    }
    long firstIndex = span.unit().previousId().index() + 1;
    long endIndex = Math.min(span.lastIndex() + 1, fromIndex + BLOCK_ENTRY_COUNT);
    FutureTask<List<StoredEntry>> load = startLoads(index, span, fromIndex == firstIndex);
    load.run();
    try {
      return load.get().subList((int) (fromIndex - firstIndex), (int) (endIndex - firstIndex));
    } catch (ExecutionException e) {
      clear();
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("reading " + span.unit().name() + " was interrupted", e);
    }
  }

  /** Releases the units' memory. */
  synchronized void clear() {
    loadsByUnit.values().forEach(load -> load.cancel(false));
    loadsByUnit.clear();
  }

  @Override
  public void close() {
    clear();
    executor.shutdown();
    try {
      // A load writes to the spool directory, which its owner deletes next.
      executor.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized FutureTask<List<StoredEntry>> startLoads(
      ArchiveIndex index, ArchiveIndex.Span span, boolean readsAhead) {
    Iterator<ArchiveIndex.Span> later = index.listSpansAfter(span.lastIndex()).iterator();
    for (int count = 0; readsAhead && count < readAheadCount && later.hasNext(); count++) {
      executor.execute(loadsByUnit.computeIfAbsent(later.next().unit(), this::createLoad));
    }
    FutureTask<List<StoredEntry>> load = loadsByUnit.computeIfAbsent(span.unit(), this::createLoad);
    while (loadsByUnit.size() > RECENT_UNIT_COUNT + readAheadCount) {
      loadsByUnit.remove(loadsByUnit.keySet().iterator().next());
    }
    return load;
  }

  private FutureTask<List<StoredEntry>> createLoad(Unit unit) {
    return new FutureTask<>(() -> archive.readEntries(unit));
  }
}
