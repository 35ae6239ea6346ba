package io.tidemark.server.log;

import io.tidemark.server.log.store.StoredEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A cursor that reads the tail, and replays entries from disk behind it. Not thread-safe. */
final class ReplayCursor implements LogCursor {
  private final CommittedLog log;
  private final LogTail tail;
  private final SeekIndex seekIndex;
  private final EntryReader entryReader;
  private final Queue<CommittedTransaction> replayed = new ArrayDeque<>();
  private @Nullable LogReplayer replayer;
  private long position;
  private long readAheadIndex;

  ReplayCursor(
      CommittedLog log, LogTail tail, SeekIndex seekIndex, EntryReader entryReader, long position) {
    this.log = log;
    this.tail = tail;
    this.seekIndex = seekIndex;
    this.entryReader = entryReader;
    this.position = position;
  }

  @Override
  public @Nullable LoggedTransaction poll() {
    CommittedTransaction next = pollCommitted(false);
    return next == null ? null : next.transaction();
  }

  @Override
  public long getPosition() {
    return position;
  }

  @Override
  public void readAhead(Executor executor) {
    long firstIndex =
        replayer == null ? 0 : entryReader.findNextSegmentIndex(replayer.getNextIndex());
    if (firstIndex > readAheadIndex) {
      readAheadIndex = firstIndex;
      executor.execute(() -> entryReader.loadSegment(firstIndex));
    }
  }

  /** Returns the next transaction. A search leaves hints, so that repeating it is cheap. */
  @Nullable CommittedTransaction pollCommitted(boolean isSearch) {
    if (position >= log.getLastPosition()) {
      return null;
    }
    CommittedTransaction next = replayed.poll();
    if (next == null) {
      next = tail.getTransaction(position + 1);
      if (next == null) {
        next = replayNext(isSearch);
      } else {
        replayer = null;
      }
    }
    if (next.prefix().position() != position + 1) {
      throw new IllegalStateException(next.transaction() + " does not follow " + position);
    }
    position++;
    return next;
  }

  private CommittedTransaction replayNext(boolean isSearch) {
    boolean isSeeking = replayer == null;
    if (replayer == null) {
      LogState start = seekIndex.findLastState(prefix -> prefix.position() <= position);
      if (start == null) {
        throw entryReader.createExpiredError(position + 1);
      }
      replayer = new LogReplayer(start, entryReader);
    }
    LogReplayer activeReplayer = replayer;
    while (replayed.isEmpty()) {
      if (isSearch || isSeeking) {
        seekIndex.addHint(activeReplayer.getState());
      }
      replayBlock(activeReplayer);
    }
    return replayed.remove();
  }

  private void replayBlock(LogReplayer activeReplayer) {
    try {
      for (StoredEntry entry :
          entryReader.readEntries(activeReplayer.getNextIndex(), position + 1)) {
        activeReplayer.applyEntry(entry, this::enqueueIfUnread);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void enqueueIfUnread(CommittedTransaction transaction) {
    if (transaction.prefix().position() > position) {
      replayed.add(transaction);
    }
  }
}
