package io.tidemark.server.delivery;

import io.tidemark.protocol.Token;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encoded batches of one shard that subscribers share, found by any token that they cover. Eviction
 * is first-in, first-out, because the access pattern is a scan; the newest batch always stays. Live
 * events, replays and large transactions have an instance each, so that none evicts another's
 * batches. Thread-safe.
 */
public final class BatchCache {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /** The events after {@code startToken}. Eviction clears it, so a cursor retains no batch. */
  private static final class Entry {
    final Token startToken;
    final Token endToken;
    final EventFormat format;
    volatile @Nullable EncodedBatch batch;
    volatile @Nullable Entry next;

    Entry(Token startToken, EventFormat format, EncodedBatch batch) {
      this.startToken = startToken;
      this.endToken = batch.getEndToken();
      this.format = format;
      this.batch = batch;
    }

    boolean coversToken(Token token) {
      return startToken.compareTo(token) <= 0 && token.compareTo(endToken) < 0;
    }
  }

  /** One subscriber's view. Sequential hits take no lock and allocate nothing. Not thread-safe. */
  public final class Cursor {
    private final EventFormat format;
    private @Nullable Entry lastEntry;

    private Cursor(EventFormat format) {
      this.format = format;
    }

    /**
     * Returns the batch that continues after {@code token}, or null. The first caller that needs
     * another format transcodes the batch of the source format.
     */
    public @Nullable EncodedBatch findBatch(Token token) {
      Entry entry = lastEntry;
      if (entry != null && entry.endToken.compareTo(token) <= 0) {
        entry = entry.next;
      }
      if (entry == null || entry.batch == null || !entry.coversToken(token)) {
        entry = findEntry(token, format);
      }
      if (entry == null && !format.equals(sourceFormat)) {
        entry = transcodeEntry(token, format);
      }
      if (entry == null) {
        return null;
      }
      lastEntry = entry;
      return entry.batch;
    }
  }

  private final EventFormat sourceFormat;
  private final long capacityBytes;
  private final Consumer<EncodedBatch> evictionListener;
  private final BatchIndexCache batchIndexes;
  private final Map<EventFormat, NavigableMap<Token, Entry>> indexesByFormat = new HashMap<>();
  private final Set<Entry> entriesByAge = new LinkedHashSet<>();
  private long retainedBytes;
  private long addedBytes;

  public BatchCache(long capacityBytes) {
    this(capacityBytes, batch -> {});
  }

  /** Creates a cache that derives the other formats from {@code sourceFormat}, not from binary. */
  public BatchCache(long capacityBytes, EventFormat sourceFormat) {
    this(capacityBytes, sourceFormat, batch -> {});
  }

  /**
   * Creates a cache that passes each added batch to {@code evictionListener} once, under its lock.
   */
  BatchCache(long capacityBytes, Consumer<EncodedBatch> evictionListener) {
    this(capacityBytes, EventFormat.BINARY, evictionListener);
  }

  private BatchCache(
      long capacityBytes, EventFormat sourceFormat, Consumer<EncodedBatch> evictionListener) {
    this.sourceFormat = sourceFormat;
    this.capacityBytes = capacityBytes;
    this.evictionListener = evictionListener;
    this.batchIndexes = new BatchIndexCache(capacityBytes / 2);
  }

  public Cursor openCursor(EventFormat format) {
    return new Cursor(format);
  }

  /** Adds {@code batch}, which has all events between {@code startToken} and its end token. */
  public void addBatch(Token startToken, EventFormat format, EncodedBatch batch) {
    addEntry(new Entry(startToken, format, batch));
  }

  /** Replaces the source format's batches after {@code startToken} by {@code merged}. */
  public synchronized void replaceBatches(Token startToken, EncodedBatch merged) {
    evictRange(getIndex(sourceFormat), startToken, merged.getEndToken());
    addBatch(startToken, sourceFormat, merged);
  }

  /** Evicts the transcoded batches that end after {@code startToken} and up to {@code endToken}. */
  public synchronized void evictTranscoded(Token startToken, Token endToken) {
    indexesByFormat.forEach(
        (format, index) -> {
          if (!format.equals(sourceFormat)) {
            evictRange(index, startToken, endToken);
          }
        });
  }

  /** Evicts the batches that match {@code predicate}. */
  public synchronized void evictMatching(Predicate<EncodedBatch> predicate) {
    for (Entry entry : List.copyOf(entriesByAge)) {
      if (predicate.test(Objects.requireNonNull(entry.batch))) {
        evictEntry(entry);
      }
    }
  }

  /** Returns the batch that continues after the token of {@code key}, or null. */
  @Nullable EncodedBatch findBatch(BatchKey key) {
    Entry entry = findEntry(key.afterToken(), key.format());
    return entry == null ? null : entry.batch;
  }

  synchronized void evictBatch(BatchKey key) {
    Entry entry = findEntry(key.afterToken(), key.format());
    if (entry != null) {
      evictEntry(entry);
    }
  }

  /** Evicts the oldest batches for as long as they end at or before {@code position}. */
  synchronized void evictThrough(long position) {
    while (!entriesByAge.isEmpty() && getOldestEntry().endToken.position() <= position) {
      evictEntry(getOldestEntry());
    }
  }

  /** Returns the separate cache for the selections of this cache's subscribers. */
  BatchIndexCache getBatchIndexes() {
    return batchIndexes;
  }

  EventFormat getSourceFormat() {
    return sourceFormat;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the total size of all batches added so far. */
  synchronized long getAddedBytes() {
    return addedBytes;
  }

  private synchronized @Nullable Entry findEntry(Token token, EventFormat format) {
    Map.Entry<Token, Entry> next = getIndex(format).higherEntry(token);
    return next != null && next.getValue().coversToken(token) ? next.getValue() : null;
  }

  private @Nullable Entry transcodeEntry(Token token, EventFormat format) {
    Entry source = findEntry(token, sourceFormat);
    if (source == null) {
      return null;
    }
    // Encoding JSON under the cache's lock would delay all other subscribers.
    synchronized (source) {
      Entry entry = findEntry(token, format);
      EncodedBatch batch = source.batch;
      if (entry == null && batch != null) {
        entry = new Entry(source.startToken, format, batch.transcode(format));
        addEntry(entry);
      }
      return entry;
    }
  }

  private synchronized void addEntry(Entry entry) {
    if (entry.startToken.historyId() != entry.endToken.historyId()) {
      throw new IllegalArgumentException("a batch spans a fork after " + entry.startToken);
    }
    NavigableMap<Token, Entry> index = getIndex(entry.format);
    Entry replaced = index.get(entry.endToken);
    if (replaced != null) {
      evictEntry(replaced);
    }
    Entry previous = index.get(entry.startToken);
    if (previous != null) {
      previous.next = entry;
    }
    index.put(entry.endToken, entry);
    entriesByAge.add(entry);
    long byteCount = ENTRY_OVERHEAD_BYTES + Objects.requireNonNull(entry.batch).getRetainedBytes();
    retainedBytes += byteCount;
    addedBytes += byteCount;
    while (retainedBytes > capacityBytes && entriesByAge.size() > 1) {
      evictEntry(getOldestEntry());
    }
  }

  private void evictRange(NavigableMap<Token, Entry> index, Token startToken, Token endToken) {
    List.copyOf(index.subMap(startToken, false, endToken, true).values()).forEach(this::evictEntry);
  }

  private void evictEntry(Entry entry) {
    EncodedBatch batch = Objects.requireNonNull(entry.batch);
    getIndex(entry.format).remove(entry.endToken);
    entriesByAge.remove(entry);
    retainedBytes -= ENTRY_OVERHEAD_BYTES + batch.getRetainedBytes();
    entry.batch = null;
    entry.next = null;
    evictionListener.accept(batch);
  }

  private Entry getOldestEntry() {
    return entriesByAge.iterator().next();
  }

  /** Returns the entries of {@code format} by end token. */
  private NavigableMap<Token, Entry> getIndex(EventFormat format) {
    return indexesByFormat.computeIfAbsent(format, unused -> new TreeMap<>());
  }
}
