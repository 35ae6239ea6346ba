package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.ChangeEvent;
import io.tidemark.protocol.EventBatch;
import io.tidemark.protocol.Operation;
import io.tidemark.protocol.ReadResult;
import io.tidemark.protocol.Token;
import io.tidemark.protocol.row.Key;
import io.tidemark.protocol.row.Row;
import io.tidemark.protocol.row.TableName;
import io.tidemark.protocol.row.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a consumer that reads each event's row with a blocking call work through a backlog. Such a
 * call also reads the rows of the following events of its batch and table, more of them the more it
 * has used. See journal/decisions/read-ahead.md. Thread-safe.
 */
final class ReadAhead {
  /** Reads {@code keys} from one state at or after {@code token}. */
  interface RowReader {
    CompletableFuture<ReadResult> readRows(Token token, TableName table, List<Key> keys);
  }

  /** A row that was received longer ago is read again. */
  static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MIN_BATCH_EVENT_COUNT = 32;
  private static final int MAX_READ_KEY_COUNT = 128;
  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_ENTRY_COUNT = 1 << 16;

  /** Bounds the unused rows for a consumer that reads only some events back. */
  private static final int KEYS_PER_USED_ROW = 4;

  /** What the events of one table in one batch share. */
  private static final class Sequence {
    @Nullable Entry lastEntry;
    int usedCount;
    volatile boolean hasFailed;
  }

  /** An event whose row has not been requested. It does not retain the event's rows. */
  private static final class Entry {
    final Token token;
    final TableName table;
    final Key key;
    final int rowBytes;
    final Sequence sequence;
    @Nullable Entry next;
    @Nullable Load load;
    int rowIndex;

    Entry(ChangeEvent event, Key key, Sequence sequence) {
      token = event.token();
      table = event.table();
      rowBytes = event.after() == null ? 0 : event.after().getLength();
      this.key = key;
      this.sequence = sequence;
    }
  }

  private record Answer(ReadResult result, long receiveTimeNs) {}

  /** One read of several rows. */
  private static final class Load {
    /** Null once it has expired; completes with null if the read fails. */
    @Nullable CompletableFuture<@Nullable Answer> answer;
  }

  private final RowReader reader;
  private final LongSupplier clockNs;

  /** Each event has its own key object. */
  private final IdentityHashMap<Key, Entry> entries = new IdentityHashMap<>();

  private final List<Load> loads = new ArrayList<>();
  private volatile boolean hasBlockingReader;

  ReadAhead(RowReader reader, LongSupplier clockNs) {
    this.reader = reader;
    this.clockNs = clockNs;
  }

  /** Records a batch that the consumer has polled. */
  void addBatch(EventBatch batch) {
    if (hasBlockingReader && batch.events().size() >= MIN_BATCH_EVENT_COUNT) {
      addEvents(batch.events());
    }
  }

  /**
   * Returns a list of the row of {@code event}, or an empty list if the caller must read it. Only
   * the first call for an event can succeed, so a retried handler reads a new state.
   */
  List<@Nullable Row> takeRow(ChangeEvent event) throws InterruptedException {
    hasBlockingReader = true;
    Entry entry;
    CompletableFuture<@Nullable Answer> future;
    synchronized (this) {
      loads.removeIf(this::tryExpireLoad);
      entry = entries.get(event.key());
      if (entry == null
          || !entry.token.equals(event.token())
          || !entry.table.equals(event.table())) {
        return List.of();
      }
      future = findOrStartLoad(entry);
      entries.remove(event.key());
    }
    try {
      Answer answer = future == null ? null : future.get();
      return answer == null
          ? List.of()
          : answer.result().rows().subList(entry.rowIndex, entry.rowIndex + 1);
    } catch (ExecutionException e) {
      throw new IllegalStateException(
          "the read-ahead of " + event.table() + " failed unexpectedly", e);
    }
  }

  private synchronized void addEvents(List<ChangeEvent> events) {
    if (entries.size() >= MAX_ENTRY_COUNT) {
      entries.clear();
    }
    Map<TableSchema, Sequence> sequences = new HashMap<>();
    for (ChangeEvent event : events) {
      if (event.operation() == Operation.DDL) {
        sequences.clear(); // A token after the statement would hide that it has converted a key.
      } else if (event.key() != null && event.schema() != null) {
        Sequence sequence = sequences.computeIfAbsent(event.schema(), schema -> new Sequence());
        Entry entry = new Entry(event, event.key(), sequence);
        if (sequence.lastEntry != null) {
          sequence.lastEntry.next = entry;
        }
        sequence.lastEntry = entry;
        entries.put(entry.key, entry);
      }
    }
  }

  private boolean tryExpireLoad(Load load) {
    CompletableFuture<@Nullable Answer> future = requireNonNull(load.answer);
    if (future.isDone()) {
      Answer answer = future.join();
      if (answer == null || clockNs.getAsLong() - answer.receiveTimeNs() >= MAX_AGE_NS) {
        load.answer = null;
      }
    }
    return load.answer == null;
  }

  private @Nullable CompletableFuture<@Nullable Answer> findOrStartLoad(Entry entry) {
    Sequence sequence = entry.sequence;
    int keyCount = Math.min(MAX_READ_KEY_COUNT, KEYS_PER_USED_ROW * sequence.usedCount++);
    if (entry.load == null) {
      return keyCount == 0 || sequence.hasFailed ? null : startLoad(entry, keyCount);
    }
    if (entry.load.answer == null) {
      sequence.usedCount = 0;
    }
    return entry.load.answer;
  }

  private CompletableFuture<@Nullable Answer> startLoad(Entry first, int keyCount) {
    Load load = new Load();
    List<Key> keys = new ArrayList<>(keyCount);
    Token token = first.token;
    long byteCount = 0;
    for (Entry entry = first;
        entry != null && keys.size() < keyCount && byteCount < MAX_READ_BYTES;
        entry = entry.next) {
      if (entry.load == null && entries.containsKey(entry.key)) {
        entry.load = load;
        entry.rowIndex = keys.size();
        keys.add(entry.key);
        byteCount += entry.rowBytes;
        token = entry.token.isAfter(token) ? entry.token : token;
      }
    }
    // After a failure each event is read by itself, and so gets its own row or error.
    CompletableFuture<@Nullable Answer> answer =
        reader
            .readRows(token, first.table, keys)
            .<@Nullable Answer>handle(
                (result, failure) -> {
                  if (failure != null) {
                    first.sequence.hasFailed = true;
                    return null;
                  }
                  return new Answer(result, clockNs.getAsLong());
                });
    load.answer = answer;
    loads.add(load);
    return answer;
  }
}
