package io.tidemark.server.log;

import io.tidemark.mysql.binlog.BinlogTransaction;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A real log without Raft. Each append commits at once, and reaches the disk with the next {@link
 * #storeEntries}. Not thread-safe.
 */
public final class TestLog implements AutoCloseable {
  public final ReplicatedCounter counter = new ReplicatedCounter();
  public final PersistentLog persistentLog;
  public final SegmentStore store;
  private final List<StoredEntry> unstored = new ArrayList<>();
  private Instant now = Instant.EPOCH;
  private long term;
  private long nextSequence;

  /** Opens {@code directory}, commits all that it holds, and starts a new term. */
  public TestLog(Path directory, LogSettings settings) throws IOException {
    persistentLog =
        new PersistentLog(directory, settings, Map.of(ReplicatedCounter.NAME, counter), () -> now);
    store = persistentLog.open();
    while (getNextIndex() <= store.getLastId().index()) {
      store.readEntries(getNextIndex()).forEach(persistentLog::applyEntry);
    }
    term = store.getLastId().term();
    startTerm();
  }

  public CommittedLog getLog() {
    return persistentLog.getCommittedLog();
  }

  public void setTime(Instant time) {
    now = time;
  }

  public void startTerm() {
    term++;
    nextSequence = 0;
    commitPayload(new byte[0]);
  }

  /** Acts as if Raft had refused the writer's next append. */
  public void skipSequence() {
    nextSequence++;
  }

  /** Appends a payload of {@link EntryCodec} as the term's writer. */
  public ApplyResult appendPayload(byte[] payload) {
    EntryCodec.setSequence(payload, nextSequence++);
    return commitPayload(payload);
  }

  public ApplyResult appendTransaction(BinlogTransaction transaction) {
    return appendPayload(EntryCodec.encodeTransactions(List.of(transaction)));
  }

  /** Appends a transaction in chunks, with a command after each one but the empty last. */
  public ApplyResult appendInChunks(BinlogTransaction transaction, int chunkBytes) {
    byte[] bytes = transaction.bytes();
    for (int offset = 0; offset < bytes.length; offset += chunkBytes) {
      byte[] chunk = Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + chunkBytes));
      appendPayload(EntryCodec.encodeChunk(offset == 0, chunk));
      appendCommand();
    }
    return appendPayload(EntryCodec.encodeLastChunk(transaction.info(), new byte[0]));
  }

  public void appendCommand() {
    commitPayload(persistentLog.encodeCommand(ReplicatedCounter.NAME, new byte[1]));
  }

  public void appendFork() {
    commitPayload(
        persistentLog.encodeCommand(ForkStore.STATE_NAME, ForkStore.encodeCommand(term, 0)));
  }

  public void storeEntries() throws IOException {
    store.appendEntries(unstored);
    unstored.clear();
  }

  /** Stores all entries, saves checkpoints and applies retention. */
  public void runMaintenance(long visiblePosition) throws IOException {
    storeEntries();
    persistentLog.maintainCheckpoints(visiblePosition, Long.MAX_VALUE);
    store.truncatePrefix(persistentLog.getBaseId().index());
  }

  @Override
  public void close() throws IOException {
    storeEntries();
    persistentLog.close();
  }

  private long getNextIndex() {
    return persistentLog.getAppliedId().index() + 1;
  }

  private ApplyResult commitPayload(byte[] payload) {
    StoredEntry entry = new StoredEntry(term, getNextIndex(), payload);
    unstored.add(entry);
    return persistentLog.applyEntry(entry);
  }
}
