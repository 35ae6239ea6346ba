package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.server.consensus.recovery.VoteStore;
import io.tidemark.server.log.store.CorruptLogException;
import io.tidemark.server.log.store.EntryId;
import io.tidemark.server.log.store.SegmentStore;
import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Adapts the {@link SegmentStore} to JRaft, and keeps the marker in step with it. Membership never
 * changes, so JRaft's configuration entries are stored as empty payloads. Thread-safe.
 */
final class JraftLogStorage implements LogStorage {
  private interface StoreChange {
    void run() throws IOException;
  }

  private final RaftContext context;
  private final SegmentStore store;
  private final VoteStore votes;
  private final EntryCache cache = new EntryCache();
  private final EntryId initialBaseId;
  private final Timer appendTimer;

  JraftLogStorage(RaftContext context, SegmentStore store, VoteStore votes) {
    this.context = context;
    this.store = store;
    this.votes = votes;
    this.initialBaseId = context.log().getBaseId();
    this.appendTimer =
        Timer.builder("tidemark.log.append")
            .description("Time to write and fsync a batch of entries")
            .register(context.registry());
  }

  /** Returns an entry's data without copying it, where it is a whole array. */
  static byte[] getPayload(@Nullable ByteBuffer data) {
    return data == null
        ? new byte[0]
        : ByteBufUtil.getBytes(Unpooled.wrappedBuffer(data), 0, data.remaining(), false);
  }

  @Override
  public boolean init(LogStorageOptions options) {
    // JRaft adopts this configuration only if its id differs from the initial (0, 0).
    options
        .getConfigurationManager()
        .setSnapshot(
            new ConfigurationEntry(
                new LogId(0, 1), new Configuration(context.getMembers()), new Configuration()));
    return true;
  }

  @Override
  public void shutdown() {}

  /** Includes the base entry, whose term JRaft needs to send the entry after it. */
  @Override
  public long getFirstLogIndex() {
    return Math.max(1, initialBaseId.index());
  }

  @Override
  public long getLastLogIndex() {
    return store.getLastId().index();
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    StoredEntry entry = index == 0 ? null : readEntry(index);
    if (entry == null) {
      return null;
    }
    boolean hasData = entry.payload().length > 0;
    LogEntry result =
        new LogEntry(hasData ? EntryType.ENTRY_TYPE_DATA : EntryType.ENTRY_TYPE_CONFIGURATION);
    result.setId(new LogId(index, entry.term()));
    if (hasData) {
      result.setData(ByteBuffer.wrap(entry.payload()));
    } else {
      result.setPeers(context.getMembers());
    }
    return result;
  }

  @Override
  @SuppressWarnings("deprecation") // The interface still requires the method.
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    List<StoredEntry> converted = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      LogId id = entry.getId();
      converted.add(new StoredEntry(id.getTerm(), id.getIndex(), getPayload(entry.getData())));
    }
    long startNs = System.nanoTime();
    boolean isStored =
        changeStore(
            () -> {
              store.appendEntries(converted);
              votes.recordLastId(store.getLastId());
              cache.addEntries(converted, cache.getGeneration());
            });
    appendTimer.record(System.nanoTime() - startNs, TimeUnit.NANOSECONDS);
    return isStored ? entries.size() : 0;
  }

  /** Matters only after a snapshot was installed, because retention deletes segments itself. */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return firstIndexKept <= getLastLogIndex() + 1 || reset(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return changeStore(
        () -> {
          votes.recordLastId(store.getId(lastIndexKept));
          store.truncateSuffix(lastIndexKept);
          cache.clear();
        });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return changeStore(
        () -> {
          EntryId baseId = context.log().getBaseId();
          if (baseId.index() + 1 < nextLogIndex) {
            throw new IllegalStateException("no snapshot precedes index " + nextLogIndex);
          }
          store.reset(baseId);
          votes.recordLastId(baseId);
          cache.clear();
        });
  }

  private @Nullable StoredEntry readEntry(long index) {
    if (index == initialBaseId.index()) {
      // JRaft never sends its first entry, because it lacks the term of the one before.
      return new StoredEntry(initialBaseId.term(), index, new byte[0]);
    }
    StoredEntry cached = cache.getEntry(index);
    if (cached != null) {
      return cached;
    }
    try {
      Object generation = cache.getGeneration();
      List<StoredEntry> entries = store.readEntries(index);
      cache.addEntries(entries, generation);
      return entries.isEmpty() ? null : entries.get(0);
    } catch (IOException e) {
      if (e instanceof CorruptLogException corruption) {
        context.log().reportCorruption(corruption);
      }
      context.tracker().setFailure("cannot read entry " + index + ": " + e);
      return null;
    }
  }

  /** After a failed read JRaft sees term 0, and would truncate entries that do not conflict. */
  private boolean changeStore(StoreChange change) {
    if (context.tracker().getState().failure() != null) {
      return false;
    }
    try {
      change.run();
      return true;
    } catch (IOException | RuntimeException e) {
      context.tracker().setFailure("cannot write the log: " + e);
      return false;
    }
  }
}
