package io.tidemark.server.log.store;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.mysql.control.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores consecutive Raft entries in preallocated, checksummed segment files.
 *
 * <p>Opening keeps the longest intact prefix. The store cannot tell a torn write from the loss of
 * synced entries; the recovery marker does that.
 *
 * <p>Thread-safe. Changes are serialized, and reads never wait for an fsync. After a change has
 * failed, the store must be closed and opened again.
 */
public final class SegmentStore implements Closeable {
  /** The largest payload of an entry. */
  public static final int MAX_PAYLOAD_BYTES = 16 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentStore.class);
  private static final int WRITE_BUFFER_BYTES = 384 << 10;
  private static final int MAX_INDEXED_SEGMENTS = 256;

  private final Path directory;
  private final long segmentBytes;
  private final SegmentAllocator allocator;
  private final ByteBuffer writeBuffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES);
  private final ConcurrentNavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** The term by the index where it starts, for all entries scanned or appended since opening. */
  private final ConcurrentNavigableMap<Long, Long> terms = new ConcurrentSkipListMap<>();

  /** The sealed segments whose offset index is in memory, oldest first. Guarded by itself. */
  private final Deque<Segment> indexedSegments = new ArrayDeque<>();

  private @Nullable FileChannel activeChannel;
  private volatile long firstIndex = 1;
  private volatile EntryId lastId = EntryId.NONE;

  /** Replaced before entries are removed, so that a reader can tell removal from corruption. */
  private volatile Object removalEpoch = new Object();

  private SegmentStore(Path directory, long segmentBytes) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.allocator = new SegmentAllocator(directory, segmentBytes);
  }

  /**
   * Opens or creates the store in an existing directory. Entries from {@code verifyFromIndex} on
   * are verified now, and earlier ones when they are read.
   */
  public static SegmentStore open(Path directory, long segmentBytes, long verifyFromIndex)
      throws IOException {
    SegmentStore store = new SegmentStore(directory, segmentBytes);
    try {
      store.recoverSegments(verifyFromIndex);
      return store;
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
  }

  /** Returns the lowest stored index, or the next index if the store is empty. */
  public long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the last synced entry, or the one before the first index if the store is empty. */
  public EntryId getLastId() {
    return lastId;
  }

  /**
   * Returns whether the log up to {@code id} has been stored. Entries before those verified at
   * opening are committed, so they match any {@code id} of their index.
   */
  public boolean hasEntry(EntryId id) {
    if (id.index() > lastId.index()) {
      return false;
    }
    Map.Entry<Long, Long> term = terms.floorEntry(id.index());
    return term == null || term.getValue() == id.term();
  }

  /** Returns the approximate size of the segments that hold {@code index} and later entries. */
  public long getSizeBytesFrom(long index) {
    return (segments.tailMap(Math.max(index, firstIndex), false).size() + 1) * segmentBytes;
  }

  /**
   * Returns about one block of entries from {@code fromIndex} on, or none if that index is not in
   * the store.
   *
   * @throws CorruptLogException if the entry at {@code fromIndex} is damaged
   */
  public List<StoredEntry> readEntries(long fromIndex) throws IOException {
    while (true) {
      Object epoch = removalEpoch;
      boolean isStored = fromIndex >= firstIndex && fromIndex <= lastId.index();
      Map.Entry<Long, Segment> segment = segments.floorEntry(fromIndex);
      if (!isStored || segment == null) {
        return List.of();
      }
      List<StoredEntry> entries = readBlock(segment.getValue(), fromIndex, null);
      if (!entries.isEmpty()) {
        return entries;
      }
      if (epoch.equals(removalEpoch)) {
        Long nextFirstIndex = segments.higherKey(fromIndex);
        throw new CorruptLogException(
            segment.getValue().getFile(),
            fromIndex,
            nextFirstIndex == null ? Long.MAX_VALUE : nextFirstIndex - 1);
      }
    }
  }

  /** Passes the locations of some entries from {@code fromIndex} on to {@code listener}. */
  public void locateEntries(long fromIndex, Consumer<EntryExtent> listener) throws IOException {
    Map.Entry<Long, Segment> segment = segments.floorEntry(fromIndex);
    if (segment != null) {
      readBlock(segment.getValue(), fromIndex, listener);
    }
  }

  /**
   * Returns the first index of the segment after that of {@code index}, or null if there is none.
   */
  public @Nullable Long findNextSegmentIndex(long index) {
    return segments.higherKey(index);
  }

  /** Appends consecutive entries and syncs them. */
  public synchronized void appendEntries(List<StoredEntry> entries) throws IOException {
    int start = 0;
    while (start < entries.size()) {
      long offset = getActiveSegment().getEndOffset();
      int end = start;
      while (end < entries.size() && hasSpace(offset, entries.get(end))) {
        offset += RecordCodec.getRecordBytes(entries.get(end++));
      }
      if (end == start) {
        createSegment();
      } else {
        writeRecords(entries.subList(start, end));
      }
      start = end;
    }
  }

  /** Returns the id of the entry at {@code index}, which was verified at opening or appended. */
  public EntryId getId(long index) {
    return new EntryId(Objects.requireNonNull(terms.floorEntry(index)).getValue(), index);
  }

  /** Durably removes the entries after {@code lastKeptIndex}. */
  public synchronized void truncateSuffix(long lastKeptIndex) throws IOException {
    if (lastKeptIndex >= lastId.index()) {
      return;
    }
    lastId = getId(lastKeptIndex);
    removalEpoch = new Object();
    terms.tailMap(lastKeptIndex, false).clear();
    deleteSegmentsAfter(lastKeptIndex + 1);
    Segment segment = getActiveSegment();
    long[] scannedIndex = {segment.getFirstIndex() - 1};
    segment.scanRecords(lastKeptIndex, entry -> scannedIndex[0] = entry.index());
    if (scannedIndex[0] != lastKeptIndex) {
      throw new CorruptLogException(segment.getFile(), scannedIndex[0] + 1, Long.MAX_VALUE);
    }
    activateLastSegment();
  }

  /** Deletes the sealed segments that lie wholly before {@code firstKeptIndex}. */
  public void truncatePrefix(long firstKeptIndex) throws IOException {
    // Deleting can be slow, so it happens outside the lock that appends take.
    for (Segment segment = removeFirstSegment(firstKeptIndex);
        segment != null;
        segment = removeFirstSegment(firstKeptIndex)) {
      Files.deleteIfExists(segment.getFile());
    }
  }

  /** Deletes all entries. The next entry will follow {@code previousId}. */
  public synchronized void reset(EntryId previousId) throws IOException {
    lastId = EntryId.NONE;
    removalEpoch = new Object();
    deleteSegmentsAfter(0);
    terms.clear();
    firstIndex = previousId.index() + 1;
    terms.put(previousId.index(), previousId.term());
    lastId = previousId;
    createSegment();
    getActiveChannel().force(false);
  }

  /** Preallocates the next segment. Call it from one thread that does not append. */
  public void prepareSpareSegment() throws IOException {
    allocator.prepareSpare(segmentBytes);
  }

  /**
   * Preallocates the next segment at twice the rate at which the current one fills, because writing
   * it at once delays appends on all three nodes together. Call it periodically, from the thread
   * that calls {@link #prepareSpareSegment}.
   */
  public void extendSpareSegment() throws IOException {
    Map.Entry<Long, Segment> active = segments.lastEntry();
    if (active != null) {
      allocator.prepareSpare(2 * active.getValue().getEndOffset());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    replaceActiveChannel(null);
  }

  private synchronized void recoverSegments(long verifyFromIndex) throws IOException {
    for (long index : LogFiles.listFileNumbers(directory, Segment.SUFFIX)) {
      segments.put(index, new Segment(directory, index));
    }
    while (!segments.isEmpty() && terms.isEmpty()) {
      verifySegments(
          Objects.requireNonNullElse(segments.floorKey(verifyFromIndex), segments.firstKey()));
    }
    if (segments.isEmpty()) {
      prepareSpareSegment();
      reset(EntryId.NONE);
    } else {
      firstIndex = segments.firstKey();
      activateLastSegment();
    }
  }

  /** Scans from the segment at {@code startIndex}, and deletes the segments after the first gap. */
  private void verifySegments(long startIndex) throws IOException {
    for (Segment segment : segments.tailMap(startIndex).values()) {
      EntryId previousId = segment.readPreviousId();
      if (previousId == null || !(terms.isEmpty() || previousId.equals(lastId))) {
        LOGGER.warn("Discarding the log from {}: it follows no intact entry", segment.getFile());
        deleteSegmentsAfter(segment.getFirstIndex() - 1);
        return;
      }
      terms.put(previousId.index(), previousId.term());
      lastId = previousId;
      segment.scanRecords(Long.MAX_VALUE, this::publishEntry);
    }
  }

  /** Opens the last segment for appends and erases all that follows its last indexed record. */
  private void activateLastSegment() throws IOException {
    Segment segment = getActiveSegment();
    synchronized (indexedSegments) {
      indexedSegments.remove(segment);
    }
    FileChannel channel = FileChannel.open(segment.getFile(), WRITE);
    replaceActiveChannel(channel);
    // Intact records behind a torn one would reappear if a new record ended where they start.
    SegmentAllocator.writeZeros(channel, segment.getEndOffset(), channel.size());
    channel.force(false);
  }

  /** Starts a new segment. Its header is synced together with its first records. */
  private void createSegment() throws IOException {
    Map.Entry<Long, Segment> sealed = segments.lastEntry();
    Segment segment = new Segment(directory, lastId.index() + 1);
    replaceActiveChannel(allocator.createSegmentFile(segment.getFile()));
    LogFiles.writeFully(getActiveChannel(), ByteBuffer.wrap(Segment.encodeHeader(lastId)), 0);
    segment.resetIndex();
    segments.put(segment.getFirstIndex(), segment);
    if (sealed != null) {
      trackIndexedSegment(sealed.getValue());
    }
  }

  private boolean hasSpace(long offset, StoredEntry entry) {
    return offset == Segment.HEADER_BYTES
        || offset + RecordCodec.getRecordBytes(entry) <= segmentBytes;
  }

  private void writeRecords(List<StoredEntry> entries) throws IOException {
    Segment segment = getActiveSegment();
    long offset = segment.getEndOffset();
    long expectedIndex = lastId.index() + 1;
    ByteBuffer buffer = writeBuffer.clear();
    for (StoredEntry entry : entries) {
      if (entry.index() != expectedIndex || entry.payload().length > MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            "cannot append index %d with %d payload bytes at index %d"
                .formatted(entry.index(), entry.payload().length, expectedIndex));
      }
      expectedIndex++;
      int recordBytes = RecordCodec.getRecordBytes(entry);
      if (recordBytes > buffer.remaining()) {
        LogFiles.writeFully(getActiveChannel(), buffer.flip(), offset);
        offset += buffer.limit();
        buffer =
            recordBytes > buffer.capacity() ? ByteBuffer.allocate(recordBytes) : buffer.clear();
      }
      RecordCodec.writeRecord(buffer, entry);
    }
    LogFiles.writeFully(getActiveChannel(), buffer.flip(), offset);
    getActiveChannel().force(false);
    for (StoredEntry entry : entries) {
      segment.indexRecord(entry.index(), RecordCodec.getRecordBytes(entry));
      publishEntry(entry);
    }
  }

  private void publishEntry(StoredEntry entry) {
    if (entry.term() != lastId.term()) {
      terms.put(entry.index(), entry.term());
    }
    lastId = entry.getId();
  }

  private List<StoredEntry> readBlock(
      Segment segment, long fromIndex, @Nullable Consumer<EntryExtent> extentListener)
      throws IOException {
    try {
      if (segments.higherKey(segment.getFirstIndex()) != null) {
        trackIndexedSegment(segment);
      }
      return segment.readBlock(fromIndex, extentListener);
    } catch (IOException e) {
      if (Files.notExists(segment.getFile())) {
        return List.of();
      }
      throw e;
    }
  }

  /** Bounds the memory of the offset indexes, whatever the length of the log. */
  private void trackIndexedSegment(Segment sealedSegment) {
    Segment evicted = null;
    synchronized (indexedSegments) {
      if (!indexedSegments.contains(sealedSegment)) {
        indexedSegments.add(sealedSegment);
        evicted = indexedSegments.size() > MAX_INDEXED_SEGMENTS ? indexedSegments.poll() : null;
      }
    }
    if (evicted != null) {
      synchronized (this) {
        if (segments.higherKey(evicted.getFirstIndex()) != null) {
          evicted.releaseIndex();
        }
      }
    }
  }

  private synchronized @Nullable Segment removeFirstSegment(long firstKeptIndex) {
    Long secondFirstIndex = segments.higherKey(firstIndex);
    if (secondFirstIndex == null || secondFirstIndex > firstKeptIndex) {
      return null;
    }
    firstIndex = secondFirstIndex;
    removalEpoch = new Object();
    return segments.remove(segments.firstKey());
  }

  /** Deletes from the end backwards, so that a crash leaves a prefix of the log. */
  private void deleteSegmentsAfter(long index) throws IOException {
    for (Segment segment : segments.tailMap(index, false).descendingMap().values()) {
      segments.remove(segment.getFirstIndex());
      Files.deleteIfExists(segment.getFile());
    }
    DurableFiles.sync(directory);
  }

  private Segment getActiveSegment() {
    return segments.lastEntry().getValue();
  }

  private FileChannel getActiveChannel() throws ClosedChannelException {
    if (activeChannel == null) {
      throw new ClosedChannelException();
    }
    return activeChannel;
  }

  private void replaceActiveChannel(@Nullable FileChannel channel) throws IOException {
    FileChannel previousChannel = activeChannel;
    activeChannel = channel;
    if (previousChannel != null) {
      previousChannel.close();
    }
  }
}
