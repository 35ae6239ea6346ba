package io.tidemark.server.log;

import io.netty.buffer.ByteBuf;
import io.tidemark.mysql.binlog.TransactionKind;
import io.tidemark.mysql.binlog.TransactionMetadata;
import io.tidemark.mysql.catalog.Catalog;
import io.tidemark.server.log.store.EntryExtent;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds a transaction's bytes through a dense index of the newest positions. The first read of a
 * page of that index scans its part of the log. Thread-safe.
 */
final class IndexedTransactionLookup implements TransactionLookup {
  private static final int PAGE_LENGTH = 1_024;

  /** An entry above this size costs more to read than a query. */
  private static final int MAX_RECORD_BYTES = (1 << 20) - 1;

  private static final int SIZE_BITS = 20;
  private static final int MAX_INDEX_DELTA = (1 << (Integer.SIZE - SIZE_BITS)) - 1;

  /** What consecutive transactions of a page share. */
  private record Run(Path file, Catalog catalog, long firstIndex) {}

  /** The locations of {@code length} transactions, in 12 bytes each. Immutable once published. */
  private static final class Page {
    final long number;
    final NavigableMap<Integer, Run> runs = new TreeMap<>();

    /** Each record's file offset and size, or 0 if the transaction is not indexed. */
    final long[] extents = new long[PAGE_LENGTH];

    /** Each entry's distance from its run's first index, and the offset of the events in it. */
    final int[] entries = new int[PAGE_LENGTH];

    int length;

    Page(long number) {
      this.number = number;
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the contents of catalogs is slow.
    void setLocation(int slot, TransactionLocation location, EntryExtent extent) {
      Run run = runs.isEmpty() ? null : runs.lastEntry().getValue();
      if (run == null
          || !run.file().equals(extent.file())
          || run.catalog() != location.catalog()
          || extent.index() - run.firstIndex() > MAX_INDEX_DELTA) {
        run = new Run(extent.file(), location.catalog(), extent.index());
        runs.put(slot, run);
      }
      extents[slot] = extent.offset() << SIZE_BITS | extent.recordBytes();
      entries[slot] =
          (int) (extent.index() - run.firstIndex()) << SIZE_BITS | location.payloadOffset();
    }
  }

  private final class FileSession implements Session {
    private @Nullable Path openFile;
    private @Nullable RandomAccessFile input;

    @Override
    public @Nullable LoggedTransaction readTransaction(long position) {
      CommittedTransaction recent = tail.getTransaction(position);
      if (recent != null) {
        return isIndexable(recent.transaction()) ? recent.transaction() : null;
      }
      try {
        Page page = findPage(position);
        int slot = (int) (position % PAGE_LENGTH);
        return page == null || page.extents[slot] == 0 ? null : readIndexed(page, slot, position);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private @Nullable LoggedTransaction readIndexed(Page page, int slot, long position)
        throws IOException {
      Run run = Objects.requireNonNull(page.runs.floorEntry(slot)).getValue();
      var extent =
          new EntryExtent(
              run.file(),
              run.firstIndex() + (page.entries[slot] >>> SIZE_BITS),
              page.extents[slot] >>> SIZE_BITS,
              (int) page.extents[slot] & MAX_RECORD_BYTES);
      StoredEntry entry = extent.readEntry(openInput(run.file()));
      if (entry == null) {
        pages.set(getPageSlot(page.number), null);
        return null;
      }
      int payloadOffset = page.entries[slot] & MAX_RECORD_BYTES;
      ByteBuf body = EntryCodec.openBody(entry.payload());
      TransactionMetadata info = FieldCodec.readInfo(body);
      while (body.readerIndex() != payloadOffset) {
        info = FieldCodec.readInfo(body.skipBytes(Math.toIntExact(info.sizeBytes())));
      }
      var location =
          new TransactionLocation(position, info, run.catalog(), entry.index(), payloadOffset);
      return new StoredTransaction(location, entry.payload(), null, entryReader);
    }

    private RandomAccessFile openInput(Path file) throws IOException {
      if (input == null || !file.equals(openFile)) {
        close();
        input = new RandomAccessFile(file.toFile(), "r");
        openFile = file;
      }
      return input;
    }

    @Override
    public void close() {
      RandomAccessFile closedInput = input;
      input = null;
      try {
        if (closedInput != null) {
          closedInput.close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final CommittedLog log;
  private final LogTail tail;
  private final EntryReader entryReader;

  /** Soft, because after frequent DDL each page can retain other catalogs. */
  private final AtomicReferenceArray<@Nullable SoftReference<Page>> pages;

  IndexedTransactionLookup(
      CommittedLog log, LogTail tail, EntryReader entryReader, long positionCount) {
    this.log = log;
    this.tail = tail;
    this.entryReader = entryReader;
    pages = new AtomicReferenceArray<>(Math.toIntExact(2 + positionCount / PAGE_LENGTH));
  }

  @Override
  public Session openSession() {
    return new FileSession();
  }

  private @Nullable Page findPage(long position) throws IOException {
    long number = position / PAGE_LENGTH;
    // An older page would replace a newer one, and each read would then scan a page.
    if (position < log.getFirstPosition()
        || log.getLastPosition() / PAGE_LENGTH - number >= pages.length()) {
      return null;
    }
    SoftReference<Page> reference = pages.get(getPageSlot(number));
    Page page = reference == null ? null : reference.get();
    if (page == null || page.number != number || page.length <= position % PAGE_LENGTH) {
      page = scanPage(number);
      pages.set(getPageSlot(number), new SoftReference<>(page));
    }
    return page;
  }

  /** Ends at the tail, whose entries need not be stored yet. */
  private Page scanPage(long number) throws IOException {
    Page page = new Page(number);
    LogCursor cursor = log.openCursor(Math.max(number * PAGE_LENGTH, log.getFirstPosition()) - 1);
    Map<Long, EntryExtent> extents = new HashMap<>();
    while (page.length < PAGE_LENGTH && cursor.poll() instanceof StoredTransaction transaction) {
      TransactionLocation location = transaction.getLocation();
      if (location.firstIndex() >= tail.getFirstIndex()) {
        break;
      }
      int slot = (int) (location.position() % PAGE_LENGTH);
      page.length = slot + 1;
      if (isIndexable(transaction)) {
        if (!extents.containsKey(location.firstIndex())) {
          entryReader.locateEntries(
              location.firstIndex(), extent -> extents.put(extent.index(), extent));
        }
        EntryExtent extent = extents.get(location.firstIndex());
        if (extent != null && extent.recordBytes() <= MAX_RECORD_BYTES) {
          page.setLocation(slot, location, extent);
        }
      }
    }
    return page;
  }

  private static boolean isIndexable(LoggedTransaction transaction) {
    return transaction.getKind() == TransactionKind.ROWS
        && transaction instanceof StoredTransaction stored
        && stored.getLocation().payloadOffset() != TransactionLocation.CHUNKED;
  }

  private int getPageSlot(long number) {
    return (int) (number % pages.length());
  }
}
